//! Random histories against the model. Few ids, banks and amounts make collisions common.
//!
//! `PROPTEST_CASES=100000` runs a longer search.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use dimora_ledger::testing::get_reservation_times;
use dimora_types::*;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::{Config, RngSeed, TestRunner};

use crate::fixture::*;
use crate::model::Model;

/// The times in a step are offsets from [`START_TIME`], and are shifted to the time of execution.
#[derive(Clone, Debug)]
enum Step {
    Submit(BankId, Operation),
    Administer(AdminAction),
    Replay(Index),
    AdvanceTime(Duration),
    /// Like `AdvanceTime`, but with blocks meanwhile. Version 1 makes no difference.
    Run(Duration),
    SetClocksBack(Duration),
    Upgrade(RuleVersion),
    /// Restores the ledger from its snapshot and drops the expired records.
    Restart,
}

fn generate_time() -> impl Strategy<Value = Timestamp> + Clone {
    let minutes = prop_oneof![6 => Just(0), 2 => select(&[-61, -60, -30, -5, 5, 6, 30, 120, 1500])];
    minutes.prop_map(|minutes: i64| Timestamp(START_TIME.0.saturating_add_signed(minutes * 60_000)))
}

fn generate_bank() -> impl Strategy<Value = BankId> + Clone {
    prop_oneof![3 => 1..=2u32, 1 => 3..=BANK_COUNT].prop_map(BankId)
}

fn generate_money() -> impl Strategy<Value = Money> + Clone {
    let currency = prop_oneof![9 => Just(Currency::EUR), 1 => Just(Currency::USD)];
    (select(&[1, 300, 700]), currency).prop_map(|(amount, currency)| Money {
        amount: Amount(amount),
        currency,
    })
}

fn generate_guard() -> impl Strategy<Value = Option<Guard>> {
    use GuardMode::*;
    let guard = (0..6u8, 0..2u8, select(&[AnyOutcome, OnSuccess, CheckOnly]));
    prop::option::weighted(
        0.3,
        guard.prop_map(|(key, value, mode)| Guard::new(&key, &value, mode)),
    )
}

prop_compose! {
    fn generate_checks()(
        is_undated in prop::bool::weighted(0.2),
        guards in [generate_guard(), generate_guard()],
        extra_guards in [generate_guard(), generate_guard()],
        customer_digest in prop::option::weighted(0.3, 0..2u32),
    ) -> RepeatChecks {
        RepeatChecks { is_undated, guards, extra_guards, customer_digest }
    }
}

prop_compose! {
    fn generate_transfer()(
        id in 0..8u128,
        payee in prop_oneof![20 => generate_bank(), 1 => Just(BankId(BANK_COUNT + 1))],
        money in generate_money(),
        is_zero in prop::bool::weighted(0.03),
        created_at in generate_time(),
        expires_at in prop::option::weighted(0.2, generate_time()),
        has_reference in prop::bool::weighted(0.1),
        is_two_phase in prop::bool::weighted(0.4),
        is_linked in prop::bool::weighted(0.3),
        repeat_checks in generate_checks(),
    ) -> Transfer {
        let reference = Reference::new(if has_reference { "x" } else { "" }).unwrap();
        let amount = if is_zero { Amount::ZERO } else { money.amount };
        let transfer = Transfer::new(id.into(), payee, amount, money.currency, created_at);
        Transfer { expires_at, reference, is_two_phase, is_linked, repeat_checks, ..transfer }
    }
}

prop_compose! {
    fn generate_resolution()(
        payer in generate_bank(),
        id in 0..8u128,
        decision in select(&[Decision::Accept, Decision::Reject]),
        created_at in generate_time(),
    ) -> Resolution {
        Resolution { key: build_key(payer.0, id), decision, created_at }
    }
}

fn generate_step() -> impl Strategy<Value = Step> {
    let (bank, operands) = (generate_bank(), (generate_bank(), generate_money()));
    let action = prop_oneof![
        1 => bank.clone().prop_map(|bank| AdminAction::SuspendBank { bank }),
        3 => bank.clone().prop_map(|bank| AdminAction::ResumeBank { bank }),
        2 => operands.clone().prop_map(|(bank, amount)| AdminAction::Fund { bank, amount }),
        2 => operands.clone().prop_map(|(bank, amount)| AdminAction::Withdraw { bank, amount }),
        2 => operands.prop_map(|(bank, limit)| AdminAction::SetCreditLimit { bank, limit }),
    ];
    let operation = prop_oneof![
        prop::collection::vec(generate_transfer(), 1..5).prop_map(Operation::Transfers),
        prop::collection::vec(generate_resolution(), 1..8).prop_map(Operation::Resolve),
    ];
    prop_oneof![
        10 => (bank, operation).prop_map(|(bank, operation)| Step::Submit(bank, operation)),
        2 => action.prop_map(Step::Administer),
        5 => any::<Index>().prop_map(Step::Replay),
        3 => select(&[1, 5, 30, 60, 61]).prop_map(|minutes| Step::AdvanceTime(Duration::from_secs(minutes * 60))),
        1 => select(&[1, 30, 61]).prop_map(|minutes| Step::Run(Duration::from_secs(minutes * 60))),
        1 => select(&[10, 11, 1800, 3660]).prop_map(|seconds| Step::SetClocksBack(Duration::from_secs(seconds))),
        1 => select(&[RuleVersion::V2, RuleVersion::V3, RuleVersion::V4, RuleVersion::V5]).prop_map(Step::Upgrade),
        1 => Just(Step::Restart),
    ]
}

struct Run {
    fixture: Fixture,
    /// No `Step::Upgrade` goes beyond it.
    final_version: RuleVersion,
    model: Model,
    requests: Vec<Arc<SignedRequest>>,
    /// The transfers, as (request, index), that have had a result other than `unknown`.
    answered: BTreeSet<(Digest, usize)>,
}

impl Run {
    fn execute_step(&mut self, step: Step) -> Vec<TransferResult> {
        let fixture = &mut self.fixture;
        match step {
            Step::Submit(bank, mut operation) => {
                shift_times(&mut operation, fixture.time);
                if let Operation::Transfers(transfers) = &mut operation
                    && fixture.cluster.rule_version < RuleVersion::V4
                {
                    (transfers.iter_mut()).for_each(|it| it.repeat_checks = RepeatChecks::NONE);
                }
                let request = match self.requests.len() % 3 {
                    0 => (fixture.cluster).sign_request(Submitter::Bank(bank), &operation),
                    _ => (fixture.cluster).sign_call(bank, self.requests.len() as u64, &operation),
                };
                self.requests.push(request.clone());
                return self.execute_request(request);
            }
            Step::Replay(_) if self.requests.is_empty() => {}
            Step::Replay(index) => return self.execute_request(index.get(&self.requests).clone()),
            Step::Administer(action) => {
                self.model.start_block(fixture.time);
                assert_eq!(
                    self.model.apply_action(&action),
                    fixture.execute_action(action).is_ok()
                );
            }
            Step::Run(duration) if self.model.is_version_2 => {
                self.model.start_block(fixture.time);
                let times = (10..=duration.as_secs())
                    .step_by(10)
                    .map(Duration::from_secs);
                times
                    .for_each(|offset| self.model.start_block(fixture.time.saturating_add(offset)));
                fixture.run_for(duration);
            }
            Step::AdvanceTime(duration) | Step::Run(duration) => fixture.advance_time(duration),
            Step::SetClocksBack(duration) => fixture.time = fixture.time.saturating_sub(duration),
            Step::Upgrade(version) => {
                let version = (version.min(self.final_version)).max(fixture.cluster.rule_version);
                fixture.cluster.rule_version = version;
                (self.model.is_version_2, self.model.is_version_3) =
                    (true, version >= RuleVersion::V3);
            }
            Step::Restart => fixture.restart(),
        }
        Vec::new()
    }

    fn execute_request(&mut self, request: Arc<SignedRequest>) -> Vec<TransferResult> {
        let bank = request.submitter().as_bank().unwrap();
        self.model.start_block(self.fixture.time);
        let has_version_4_rules = self.fixture.cluster.rule_version >= RuleVersion::V4;
        self.model.is_version_5 = self.fixture.cluster.rule_version >= RuleVersion::V5;
        self.model.request_digest =
            (has_version_4_rules && request.reads_replays()).then(|| request.digest());
        let mut expected: Vec<_> = match request.decode_operation() {
            Operation::Transfers(transfers) => self.model.send_transfers(bank, &transfers),
            Operation::Resolve(list) => (list.iter().enumerate())
                .map(|(index, each)| self.model.resolve_transfer(bank, index, each))
                .collect(),
            operation => panic!("the model does not cover {operation:?}"),
        };
        let is_earlier_program = !request.reads_replays() && !request.has_version_4_fields();
        for result in expected.iter_mut().filter(|_| is_earlier_program) {
            if let TransferStatus::CheckConflict(_, first_status) = result.status {
                result.status = TransferStatus::Conflict(first_status);
            }
        }
        let results = extract_results(self.fixture.execute_request(request.clone()));
        assert_eq!(results, expected);
        for (index, result) in results.iter().enumerate().take(request.transfer_count()) {
            if !matches!(result.status, TransferStatus::Unknown(_)) {
                let is_first_answer = self.answered.insert((request.digest(), index));
                let has_executed = result.status.is_success() && !result.is_duplicate;
                assert!(
                    is_first_answer || !has_executed,
                    "a replay executed transfer {index}"
                );
            }
        }
        results
    }

    fn check_reservations(&self) {
        for (key, (time, expiry)) in self.model.list_reservations() {
            let actual = get_reservation_times(&self.fixture.ledger, key);
            assert_eq!(actual, Some((Timestamp(time), Timestamp(expiry))));
        }
    }

    /// Each account matches the model, and its opening balance plus its entries.
    fn check_accounts(&self) {
        for bank in (1..=BANK_COUNT).map(BankId) {
            for currency in [Currency::EUR, Currency::USD] {
                let accounts = self.fixture.ledger.get_accounts(bank);
                let account = accounts.iter().find(|account| account.currency == currency);
                let account = account.copied().unwrap_or(AccountState::new(currency));
                assert_eq!(account.balance.0, self.model.get_balance(bank, currency));
                assert_eq!(
                    account.reserved.0 as i64,
                    self.model.get_reserved(bank, currency)
                );

                let mut balance = i128::from(if currency == Currency::EUR {
                    OPENING_BALANCE
                } else {
                    0
                });
                let mut entry_count = 0;
                for entry in self
                    .fixture
                    .store
                    .entries
                    .get(&(bank, currency))
                    .into_iter()
                    .flatten()
                {
                    (entry_count, balance) = (entry_count + 1, balance + entry.balance_change());
                    assert_eq!(
                        (entry.sequence, entry.balance.0.into()),
                        (entry_count, balance)
                    );
                }
                assert_eq!(
                    (account.entry_count, account.balance.0.into()),
                    (entry_count, balance)
                );
            }
        }
    }
}

fn shift_times(operation: &mut Operation, now: Timestamp) {
    let shift = |time: Timestamp| Timestamp(time.0 + now.0 - START_TIME.0);
    match operation {
        Operation::Transfers(transfers) => {
            transfers.last_mut().unwrap().is_linked = false;
            for transfer in transfers {
                transfer.created_at = shift(transfer.created_at);
                transfer.expires_at = transfer.expires_at.map(shift);
            }
        }
        Operation::Resolve(resolutions) => {
            resolutions
                .iter_mut()
                .for_each(|each| each.created_at = shift(each.created_at));
        }
        _ => {}
    }
}

#[test]
fn version_2_matches_the_model_and_no_replay_moves_money() {
    check_random_histories(RuleVersion::V1..=RuleVersion::V2);
}

#[test]
fn the_ledger_matches_the_model_and_no_replay_moves_money() {
    check_random_histories(RuleVersion::V1..=RuleVersion::CURRENT);
}

#[test]
fn a_new_ledger_matches_the_model_and_no_replay_moves_money() {
    check_random_histories(RuleVersion::CURRENT..=RuleVersion::CURRENT);
}

fn check_random_histories(versions: RangeInclusive<RuleVersion>) {
    let (&first_version, &final_version) = (versions.start(), versions.end());
    let config = Config {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    };
    let reasons = std::cell::RefCell::new(BTreeSet::new());
    let result =
        TestRunner::new(config).run(&prop::collection::vec(generate_step(), 1..200), |steps| {
            let (fixture, model) = (Fixture::with_version_1(), Model::new());
            let mut run = Run {
                fixture,
                final_version,
                model,
                requests: Vec::new(),
                answered: BTreeSet::new(),
            };
            if first_version > RuleVersion::V1 {
                run.execute_step(Step::Upgrade(first_version));
            }
            for step in steps {
                let results = run.execute_step(step);
                reasons
                    .borrow_mut()
                    .extend(results.iter().filter_map(|result| result.status.reason()));
                run.check_accounts();
                run.check_reservations();
            }
            Ok(())
        });
    result.unwrap_or_else(|error| panic!("{error}"));

    // The table tests cover customer payments, and the limits that these small amounts cannot reach.
    let all_reasons = RejectReason::ALL.iter().map(|reason| reason.as_str());
    let all_reasons = all_reasons.chain(UnknownReason::ALL.iter().map(|reason| reason.as_str()));
    let conflicts = ConflictReason::ALL
        .iter()
        .filter(|_| final_version >= RuleVersion::V4);
    let all_reasons = all_reasons.chain(conflicts.map(|reason| reason.as_str()));
    let missing: Vec<_> = all_reasons
        .filter(|reason| !reasons.borrow().contains(reason))
        .collect();
    assert_eq!(
        missing,
        [
            "amount_too_large",
            "balance_overflow",
            "too_many_pending",
            "too_many_expired",
            "original_not_found",
            "return_too_large",
            "no_details_key",
            "record_limit",
            "stale_details_key",
            "date_required"
        ]
    );
}
