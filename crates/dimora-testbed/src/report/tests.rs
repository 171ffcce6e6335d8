//! Reports of small histories that are written by hand.

use dimora_types::{
    Amount, BankId, Currency, RejectReason, Rule, Timestamp, Transfer, TransferId, TransferResult,
    TransferStatus, View,
};

use super::*;
use crate::checker::Violations;
use crate::history::{Exchange, History, Purpose, Response, TransferCall};
use crate::scenario::Scenario;
use crate::terms::{Term, TermEnd};

fn build_report(history: &History, terms: &[Term], observed: Observations) -> Report {
    let scenario: Scenario = toml::from_str("phase = [{ duration_s = 3 }]").unwrap();
    Report::build(&scenario, history, terms, observed)
}

fn build_refused_history(wait_us: u64) -> History {
    let (id, amount) = (TransferId::default(), Amount(1));
    let transfer = Transfer::new(id, BankId(2), amount, Currency::EUR, Timestamp(0));
    let call = TransferCall {
        exchange: Exchange {
            ended_us: wait_us,
            response: Response::Refused,
            ..Exchange::default()
        },
        is_first_in_request: true,
        ..TransferCall::new(BankId(7), &transfer, Purpose::Payment)
    };
    History {
        transfers: vec![call],
        ..History::default()
    }
}

#[test]
fn refused_request_counts_with_the_time_until_its_refusal() {
    let report = build_report(
        &build_refused_history(2_500_000),
        &[],
        Observations::default(),
    );
    assert_eq!(report.latency_ms.max, 2500.0);
    assert_eq!(
        (report.worst_bank.rank, report.worst_bank.max_wait_ms),
        (7, 2500.0)
    );
    assert_eq!(
        (report.timeline[2].refused, report.timeline[2].max_ms),
        (1, 2500.0)
    );
}

/// Returns the violations of `expect_keys` by a load of 2 s with four payments: one is rejected,
/// and they end at 0.5, 1.5, 2.5 and 3.5 s after attempts of 400 ms.
fn list_unmet_expectations(expect_keys: &str) -> Vec<String> {
    let text = format!("phase = [{{ duration_s = 2 }}]\nexpect = {{ {expect_keys} }}");
    let scenario = Scenario::parse(&text).unwrap();
    let mut history = History::default();
    for index in 0..4 {
        let mut call = build_refused_history(index * 1_000_000 + 500_000).transfers[0];
        call.exchange.response = Response::Receipt {
            height: index,
            index: 0,
        };
        let status = match index {
            0 => TransferStatus::Rejected(RejectReason::InsufficientFunds),
            _ => TransferStatus::Settled,
        };
        call.result = Some(TransferResult {
            status,
            height: index,
            is_duplicate: false,
            is_replay: false,
        });
        history.transfers.push(call);
        history.attempt_durations_us.push(400_000);
    }
    let report = Report::build(&scenario, &history, &[], Observations::default());
    let violations = Violations::default();
    check_expectations(&scenario, &report, &violations);
    violations.list_messages()
}

#[test]
fn limits_on_rejections_goodput_attempts_and_recovery_are_checked() {
    let met_keys = "max_rejected_percent = 25, min_goodput_per_s = 1, max_attempt_p99_ms = 400";
    assert_eq!(list_unmet_expectations(met_keys), [""; 0]);
    for (keys, expected_message) in [
        ("max_rejected_percent = 24", "is 24, and the run had 25"),
        ("min_goodput_per_s = 2", "is 2, and the run had 1"),
        (
            "min_goodput_per_s = 6, goodput_window_s = [2.4, 2.6]",
            "is 6, and the run had 5",
        ),
        ("max_attempt_p99_ms = 399", "is 399, and the run had 400"),
        ("max_recovery_ms = 9000", "is 9000, and the run had inf"),
    ] {
        let messages = list_unmet_expectations(keys);
        assert!(
            messages.len() == 1 && messages[0].ends_with(expected_message),
            "{messages:?}"
        );
    }
}

#[test]
fn second_without_a_sample_has_no_rate() {
    let sample = ClusterSample {
        instance_transfers_per_s: vec![900, 900],
        ..ClusterSample::default()
    };
    let observed = Observations {
        samples: vec![sample],
        ..Observations::default()
    };
    let report = build_report(&build_refused_history(2_500_000), &[], observed);
    assert_eq!(
        report.timeline[0].cluster.instance_transfers_per_s,
        [900, 900]
    );
    assert!(
        report.timeline[2]
            .cluster
            .instance_transfers_per_s
            .is_empty()
    );
}

#[test]
fn handover_is_listed_apart_and_is_no_false_replacement() {
    let build_term = |(view, rule): (u64, Rule)| Term {
        view: View(view),
        primary: view as usize,
        start_us: 0,
        end: Some(TermEnd {
            next_primary: view as usize + 1,
            first_vote_us: 1000,
            left_at_us: 1000,
            first_receipt_us: 2000,
            rule: Some(rule),
            banks: Vec::new(),
        }),
    };
    let terms = [(0, Rule::Handover), (1, Rule::Lag)].map(build_term);
    let report = build_report(&History::default(), &terms, Observations::default());
    let summarize = |ends: &[Replacement]| -> Vec<_> {
        ends.iter().map(|end| (end.view, end.is_false)).collect()
    };
    assert_eq!(summarize(&report.handovers), [(0, false)]);
    assert_eq!(summarize(&report.replacements), [(1, true)]);

    let html = render_html("run", &report);
    assert!(html.contains(">handover 0 → 1<") && html.contains(">replacement 1 → 2<"));
    assert!(
        html.split_once("</style>")
            .unwrap()
            .1
            .starts_with("<h1 class=\"passed\">Passed")
    );
}
