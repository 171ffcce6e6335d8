//! Each test alters one thing in a correct run, and expects exactly the matching violations.

use dimora_types::{FirstStatus, RejectReason, Rule, TransferResult, TransferStatus, View};

use super::ViolationKind::*;
use super::*;
use crate::fault_log::{Fault, FaultLog, FaultSpan, OPEN_END_US};
use crate::history::{Exchange, Purpose, ReadCall, Response, TransferCall};
use crate::scenario::{Action, Quantity};
use crate::terms::{Term, TermEnd};

const SECOND_US: u64 = 1_000_000;

/// Two banks with 100 units each, and four nodes. Block `h` is complete at `h` seconds.
struct Run {
    history: History,
    ledger: LedgerImage,
    terms: Vec<Term>,
    faults: FaultLog,
}

fn build_exchange(height: Height) -> Exchange {
    let (sent_us, ended_us) = (height * SECOND_US - 1000, height * SECOND_US);
    Exchange {
        scheduled_us: sent_us,
        sent_us,
        ended_us,
        response: Response::Receipt { height, index: 0 },
    }
}

impl Run {
    /// Bank 1 pays 10 in block 1 and 20 in block 2, and reads its account in block 3.
    fn build_correct() -> Self {
        let opening = AccountSnapshot {
            balance: 100,
            reserved: 0,
            entry_count: 0,
        };
        let chain: BTreeMap<_, _> = (1..=4)
            .map(|height| (height, Digest([height as u8; 32])))
            .collect();
        let mut run = Self {
            history: History {
                blocks: chain.clone().into_iter().collect(),
                ..History::default()
            },
            ledger: LedgerImage {
                duplicate_percent: None,
                accounts: vec![
                    Account {
                        opening,
                        ..Account::default()
                    };
                    2
                ],
                balance_changes: Vec::new(),
                chains: (0..4).map(|node| (node, chain.clone())).collect(),
                retained_heights: vec![1..=chain.len() as u64; 4],
            },
            terms: Vec::new(),
            faults: FaultLog::default(),
        };
        for (height, amount) in [(1, 10), (2, 20)] {
            run.add_call(height, height.into(), amount, TransferStatus::Settled);
            run.add_entries(height, height.into(), amount, EntryKind::Transfer);
        }
        run.history.reads.push(ReadCall {
            exchange: build_exchange(3),
            bank: BankId(1),
            nonce: TransferId::default(),
            result: Some(AccountSnapshot {
                balance: 70,
                reserved: 0,
                entry_count: 2,
            }),
        });
        run
    }

    fn add_call(
        &mut self,
        height: Height,
        id: u128,
        amount: u64,
        status: TransferStatus,
    ) -> &mut TransferCall {
        self.history.transfers.push_mut(TransferCall {
            exchange: build_exchange(height),
            purpose: Purpose::Payment,
            is_first_in_request: true,
            payer: BankId(1),
            id: id.into(),
            payee: BankId(2),
            amount,
            is_two_phase: false,
            is_linked: false,
            result: Some(TransferResult {
                status,
                height,
                is_duplicate: false,
                is_replay: false,
            }),
        })
    }

    fn add_entries(&mut self, height: Height, id: u128, amount: u64, kind: EntryKind) {
        let sides = [
            (Direction::Debit, BankId(2), -1),
            (Direction::Credit, BankId(1), 1),
        ];
        for (account, (direction, counterparty, sign)) in self.ledger.accounts.iter_mut().zip(sides)
        {
            let change = sign * amount as i64 * i64::from(kind.is_booked());
            let balance = account.entries.last().map_or(100, |entry| entry.balance) + change;
            account.entries.push(Entry {
                height,
                kind,
                direction,
                counterparty,
                id: id.into(),
                amount,
                balance,
            });
        }
    }

    fn add_term(&mut self, primary: usize, end_s: Option<u64>) {
        let end = end_s.map(|end_s| TermEnd {
            next_primary: primary + 1,
            first_vote_us: end_s * SECOND_US,
            left_at_us: end_s * SECOND_US,
            first_receipt_us: end_s * SECOND_US,
            rule: Some(Rule::Lag),
            banks: Vec::new(),
        });
        self.terms.push(Term {
            view: View(primary as u64),
            primary,
            start_us: 0,
            end,
        });
    }

    fn list_violations(&self) -> Vec<ViolationKind> {
        let violations = Violations::default();
        check_safety(&self.history, &self.ledger, &violations);
        check_liveness(&self.history, &self.terms, &self.faults, &violations);
        violations.list_kinds()
    }
}

#[test]
fn correct_run_has_no_violation() {
    assert_eq!(Run::build_correct().list_violations(), []);
}

#[test]
fn lost_transfer_is_detected() {
    let mut run = Run::build_correct();
    run.add_call(4, 9, 5, TransferStatus::Settled);
    assert_eq!(run.list_violations(), [LostTransfer]);
}

/// Bank 1 reserves 60 of its 70 in block 4, then pays `amount` and reads `reserved` in block 5. That block
/// has time 5,000 and releases another reservation, and block 6 releases this one.
#[test]
fn reservation_holds_cover_until_its_expiry_and_not_its_release() {
    for (expires_at_ms, amount, reserved, expected_kinds) in [
        (5000, 70, 0, vec![]),
        (5000, 71, 0, vec![WrongBalance]),
        (5000, 70, 60, vec![StaleRead]),
        (5001, 70, 60, vec![WrongBalance]),
        (5001, 10, 0, vec![StaleRead]),
        (5001, 10, 60, vec![]),
    ] {
        let mut run = Run::build_correct();
        let reservations = [(8, 1, 5000, 5), (9, 60, expires_at_ms, 6)];
        for (id, amount, expires_at_ms, release_height) in reservations {
            run.add_call(4, id, amount, TransferStatus::Pending)
                .is_two_phase = true;
            run.add_entries(4, id, amount, EntryKind::Reservation);
            run.ledger.accounts[0].expiries.push(Expiry {
                id: id.into(),
                expires_at: Timestamp(expires_at_ms),
                release_height,
                released_at: Timestamp(release_height * 1000),
            });
        }
        run.add_entries(5, 8, 1, EntryKind::Release);
        run.add_call(5, 10, amount, TransferStatus::Settled);
        run.add_entries(5, 10, amount, EntryKind::Transfer);
        run.add_entries(6, 9, 60, EntryKind::Release);
        run.history.reads.push(ReadCall {
            exchange: build_exchange(5),
            result: Some(AccountSnapshot {
                balance: 70 - amount as i64,
                reserved,
                entry_count: 6,
            }),
            ..run.history.reads[0]
        });
        let case = format!("expires_at_ms {expires_at_ms}, amount {amount}, reserved {reserved}");
        assert_eq!(run.list_violations(), expected_kinds, "{case}");
    }
}

#[test]
fn lost_block_is_detected() {
    let mut run = Run::build_correct();
    run.history.blocks.insert((5, Digest([5; 32])));
    assert_eq!(run.list_violations(), [LostTransfer]);
}

#[test]
fn block_that_no_node_stores_is_lost_unless_a_node_has_pruned_it() {
    // Node 0 was down or has joined at block 5, and the other nodes have one log.
    for (stored_heights, retained_heights, expected_kinds) in [
        ([&[1][..], &[4, 5]], [1..=1, 4..=5], vec![]),
        ([&[1, 5], &[4, 5]], [5..=5, 4..=5], vec![]),
        ([&[5], &[2, 4, 5]], [5..=5, 2..=5], vec![LostTransfer]),
        ([&[1], &[4]], [1..=1, 4..=4], vec![LostTransfer]),
    ] {
        let mut run = Run::build_correct();
        let build_block = |height: &u64| (*height, Digest([*height as u8; 32]));
        run.history.blocks = [1, 2, 3, 4, 5].iter().map(build_block).collect();
        let chains = stored_heights.map(|heights| heights.iter().map(build_block).collect());
        run.ledger.chains = chains.into_iter().enumerate().collect();
        run.ledger.retained_heights = retained_heights.into();
        assert_eq!(run.list_violations(), expected_kinds, "{stored_heights:?}");
    }
}

#[test]
fn doubled_transfer_is_detected() {
    let mut run = Run::build_correct();
    run.add_entries(4, 1, 10, EntryKind::Transfer);
    assert_eq!(run.list_violations(), [DoubledTransfer]);
}

#[test]
fn read_of_an_old_balance_is_detected() {
    let mut run = Run::build_correct();
    run.history.reads[0].result = Some(AccountSnapshot {
        balance: 90,
        reserved: 0,
        entry_count: 1,
    });
    assert_eq!(run.list_violations(), [StaleRead]);
}

#[test]
fn read_from_an_old_block_is_detected() {
    let mut run = Run::build_correct();
    run.history.reads[0].exchange.response = Response::Receipt {
        height: 1,
        index: 1,
    };
    run.history.reads[0].result = Some(AccountSnapshot {
        balance: 90,
        reserved: 0,
        entry_count: 1,
    });
    assert_eq!(run.list_violations(), [StaleRead]);
}

#[test]
fn diverged_ledgers_are_detected() {
    let mut run = Run::build_correct();
    run.ledger
        .chains
        .get_mut(&3)
        .unwrap()
        .insert(2, Digest([9; 32]));
    assert_eq!(run.list_violations(), [DivergedLedgers]);
}

#[test]
fn receipt_from_another_chain_is_detected() {
    let mut run = Run::build_correct();
    run.history.blocks.insert((2, Digest([9; 32])));
    assert_eq!(run.list_violations(), [DivergedLedgers]);
}

#[test]
fn transfer_that_nobody_signed_is_detected() {
    let mut run = Run::build_correct();
    run.add_entries(4, 9, 5, EntryKind::Transfer);
    assert_eq!(run.list_violations(), [PhantomTransfer]);
}

#[test]
fn missing_credit_is_detected() {
    let mut run = Run::build_correct();
    run.ledger.accounts[1].entries.pop();
    assert_eq!(run.list_violations(), [WrongBalance]);
}

#[test]
fn overdraft_is_detected() {
    let mut run = Run::build_correct();
    run.add_call(4, 9, 71, TransferStatus::Settled);
    run.add_entries(4, 9, 71, EntryKind::Transfer);
    assert_eq!(run.list_violations(), [WrongBalance]);
}

#[test]
fn rejection_is_checked_against_the_balance() {
    for (amount, expected_kinds) in [(70, vec![WrongOutcome]), (71, vec![])] {
        let mut run = Run::build_correct();
        run.add_call(
            4,
            9,
            amount,
            TransferStatus::Rejected(RejectReason::InsufficientFunds),
        );
        assert_eq!(run.list_violations(), expected_kinds);
    }
}

#[test]
fn id_conflict_needs_different_details_and_the_first_outcome() {
    let settled = TransferStatus::Conflict(FirstStatus::Settled);
    for (amount, status, expected_kinds) in [
        (11, settled, vec![]),
        (10, settled, vec![WrongOutcome]),
        (
            11,
            TransferStatus::Conflict(FirstStatus::Pending),
            vec![WrongOutcome],
        ),
        (
            11,
            TransferStatus::Rejected(RejectReason::IdConflict),
            vec![WrongOutcome],
        ),
    ] {
        let mut run = Run::build_correct();
        run.add_call(4, 1, amount, status)
            .result
            .as_mut()
            .unwrap()
            .height = 1;
        assert_eq!(run.list_violations(), expected_kinds);
    }
}

#[test]
fn partly_settled_chain_is_detected() {
    let mut run = Run::build_correct();
    run.add_call(4, 8, 5, TransferStatus::Settled).is_linked = true;
    run.add_entries(4, 8, 5, EntryKind::Transfer);
    run.add_call(
        4,
        9,
        500,
        TransferStatus::Rejected(RejectReason::InsufficientFunds),
    );
    assert_eq!(run.list_violations(), [WrongOutcome]);
}

#[test]
fn two_phase_transfer_settles_only_after_an_accept() {
    let mut run = Run::build_correct();
    run.add_call(4, 9, 5, TransferStatus::Pending).is_two_phase = true;
    run.add_entries(4, 9, 5, EntryKind::Reservation);
    run.add_entries(5, 9, 5, EntryKind::Transfer);
    assert_eq!(run.list_violations(), [PhantomTransfer]);
    run.add_call(5, 9, 5, TransferStatus::Settled).purpose = Purpose::Accept;
    assert_eq!(run.list_violations(), []);
}

#[test]
fn throttling_primary_must_be_replaced_within_30_s() {
    for (end_s, expected_kinds) in [(29, vec![]), (31, vec![MissedReplacement])] {
        let mut run = Run::build_correct();
        let fault = Fault::Hostile(Action::Throttle {
            ratio: Quantity(0.75),
        });
        run.faults.spans.push(FaultSpan {
            node: 0,
            fault,
            time_us: 0..OPEN_END_US,
        });
        run.add_term(0, Some(end_s));
        assert_eq!(run.list_violations(), expected_kinds);
    }
}

#[test]
fn slow_syncs_excuse_a_late_first_receipt_and_no_late_view() {
    for (slow_until_s, left_at_s, receipt_s, expected_kinds) in [
        (60, 11, 36, vec![]),
        (0, 11, 36, vec![MissedReplacement]),
        (18, 11, 36, vec![MissedReplacement]),
        (60, 26, 36, vec![MissedReplacement]),
        (60, 11, 50, vec![MissedReplacement]),
    ] {
        let mut run = Run::build_correct();
        run.faults.set_sync_delay(2 * SECOND_US, 0);
        run.faults.set_sync_delay(0, slow_until_s * SECOND_US);
        run.faults.set_fault(0, Fault::Down, true, 0);
        run.add_term(0, Some(left_at_s));
        run.terms[0].end.as_mut().unwrap().first_receipt_us = receipt_s * SECOND_US;
        assert_eq!(run.list_violations(), expected_kinds);
    }
}

#[test]
fn second_false_replacement_in_10_minutes_is_detected() {
    for (end_s, expected_kinds) in [(609, vec![ExcessReplacements]), (611, vec![])] {
        let mut run = Run::build_correct();
        run.add_term(0, Some(10));
        run.add_term(1, Some(end_s));
        run.add_term(2, None);
        assert_eq!(run.list_violations(), expected_kinds);
    }
}

#[test]
fn receipt_without_a_quorum_is_detected() {
    let mut run = Run::build_correct();
    run.faults
        .quorum_outages_us
        .push(SECOND_US + 1..2 * SECOND_US + 1);
    assert_eq!(run.list_violations(), [ProgressWithoutQuorum]);
}

#[test]
fn unanswered_request_is_a_violation_only_with_a_quorum() {
    let mut run = Run::build_correct();
    let call = run.add_call(4, 9, 5, TransferStatus::Settled);
    (call.exchange.response, call.result) = (Response::Unanswered, None);
    assert_eq!(run.list_violations(), [Unanswered]);
    run.faults
        .quorum_outages_us
        .push(3 * SECOND_US + 1..OPEN_END_US);
    assert_eq!(run.list_violations(), []);
}

#[test]
fn pruned_ledger_is_checked_by_its_closing_balances() {
    // The correct payer ends with 70. A lost transfer leaves 80, and a doubled one 60.
    for (closing, expected_kinds) in [
        (70, vec![]),
        (80, vec![WrongBalance]),
        (60, vec![WrongBalance]),
    ] {
        let mut run = Run::build_correct();
        run.add_call(4, 1, 10, TransferStatus::Settled).purpose = Purpose::Replay;
        run.ledger.accounts.clear();
        run.ledger.balance_changes = [closing, 200 - closing]
            .map(|closing| BalanceChange {
                opening: 100,
                closing,
            })
            .into();
        assert_eq!(run.list_violations(), expected_kinds);
    }
}
