//! A passing error of the nodes' clocks, in either direction, changes no later outcome. The tests
//! know the true time, and the ledger does not.

use std::time::Duration;

use dimora_ledger::{DEFAULT_PENDING_TIMEOUT, MAX_RESTRICTED_RECORD_COUNT};
use dimora_types::TransferStatus::*;
use dimora_types::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};

use crate::fixture::*;

const EXPIRED: TransferStatus = Rejected(RejectReason::Expired);

struct Cluster {
    fixture: Fixture,
    true_time: Timestamp,
    error_s: i64,
}

fn add_seconds(time: Timestamp, seconds: i64) -> Timestamp {
    Timestamp(time.0.saturating_add_signed(seconds * 1000))
}

impl Cluster {
    fn start() -> Self {
        Self::start_with_version(RuleVersion::CURRENT)
    }

    fn start_with_version(version: RuleVersion) -> Self {
        let mut fixture = Fixture::new();
        fixture.cluster.rule_version = version;
        fixture.execute_block(Vec::new());
        Self {
            true_time: fixture.time,
            fixture,
            error_s: 0,
        }
    }

    /// Resumes after `outage_s` seconds without blocks, with clocks that are `error_s` ahead.
    fn resume(&mut self, outage_s: i64, error_s: i64) {
        (self.true_time, self.error_s) = (add_seconds(self.true_time, outage_s), error_s);
        self.fixture.time = add_seconds(self.true_time, error_s);
        self.fixture.execute_block(Vec::new());
    }

    fn run_for(&mut self, seconds: i64) {
        self.fixture.run_for(Duration::from_secs(seconds as u64));
        self.true_time = add_seconds(self.true_time, seconds);
    }

    /// Returns a transfer that is created at ledger time, and expires `lifetime_s` later.
    fn build_transfer(&self, id: u128, lifetime_s: Option<i64>) -> Transfer {
        let created_at = self.fixture.ledger.time();
        Transfer {
            created_at,
            expires_at: lifetime_s.map(|seconds| add_seconds(created_at, seconds)),
            ..self.fixture.build_transfer(id, 2, 1)
        }
    }

    fn reserve_amount(&mut self, id: u128, lifetime_s: Option<i64>) {
        let transfer = Transfer {
            is_two_phase: true,
            ..self.build_transfer(id, lifetime_s)
        };
        assert_eq!(self.fixture.send_transfer(1, &transfer).status, Pending);
    }

    fn read_status(&mut self, id: u128) -> Option<TransferStatus> {
        match (self.fixture).execute_query(1, Query::Transfer(build_key(1, id))) {
            Outcome::Transfer(record) => record.map(|record| record.status),
            outcome => panic!("expected a transfer, got {outcome:?}"),
        }
    }

    fn assert_expires_after(&mut self, id: u128, seconds: i64) {
        self.run_for(seconds - 1);
        assert_eq!(self.read_status(id), Some(Pending));
        self.run_for(1);
        assert_eq!(self.read_status(id), Some(EXPIRED));
    }
}

#[test]
fn a_reservation_keeps_its_expiry_through_slow_clocks() {
    for (lifetime_s, outage_s) in [(Some(3600), 0), (None, 0), (Some(3600), 20)] {
        let mut cluster = Cluster::start();
        cluster.reserve_amount(1, lifetime_s);
        cluster.resume(0, -7200);
        cluster.run_for(3);
        cluster.resume(outage_s, 0);
        cluster.assert_expires_after(1, 3597 - outage_s);
    }
}

/// Each history is a list of an outage, the error after it, and how long that lasts.
#[test]
fn a_reservation_keeps_its_expiry_however_slow_clocks_are_corrected() {
    for history in [
        &[(0, -100, 25), (20, 0, 0)][..],
        &[(0, -7200, 4), (0, -3600, 4), (0, 0, 0)],
        &[(0, -600, 200), (15, -300, 100), (90, 0, 0)],
    ] {
        for (outage_s, earlier_error_s) in [(0, 0), (100, 0), (600, 0), (0, -7200), (0, -7000)] {
            let mut cluster = Cluster::start();
            cluster.resume(0, earlier_error_s);
            cluster.run_for(4);
            cluster.resume(outage_s, 0);
            cluster.reserve_amount(1, Some(3000));
            let mut remaining_s = 3000;
            for &(outage_s, error_s, duration_s) in history {
                cluster.resume(outage_s, error_s);
                cluster.run_for(duration_s);
                remaining_s -= outage_s + duration_s;
            }
            cluster.assert_expires_after(1, remaining_s);
        }
    }
}

/// Returns the true and the corrected time of an entry between an outage and slow clocks of the same
/// size, which end in a restart.
fn date_entry_before_slow_clocks(right_s: i64, slow_s: i64) -> (Timestamp, Timestamp) {
    let mut cluster = Cluster::start();
    cluster.resume(40, 0);
    cluster.run_for(right_s);
    let (height, time) = (cluster.fixture.ledger.height(), cluster.true_time);
    cluster.resume(0, -40);
    cluster.run_for(slow_s);
    cluster.resume(15, 0);
    (
        time,
        cluster
            .fixture
            .ledger
            .time_falls()
            .correct_time(height, time),
    )
}

#[test]
fn an_entry_keeps_its_period_if_slow_clocks_undo_an_outage_and_end_in_a_restart() {
    let (time, corrected_time) = date_entry_before_slow_clocks(30, 3);
    assert_eq!(corrected_time, time);
}

/// The same stamps come from fast clocks for 3 s, right ones for 30 s, and an outage.
#[test]
#[should_panic(expected = "a right period is taken for the error")]
fn an_entry_keeps_its_period_if_the_error_outlasts_it() {
    let (time, corrected_time) = date_entry_before_slow_clocks(3, 30);
    assert_eq!(
        corrected_time, time,
        "a right period is taken for the error"
    );
}

/// The first 3 s have the right time in the first history, and are 40 s ahead in the second.
#[test]
fn the_ledger_cannot_tell_slow_clocks_after_an_outage_from_fast_clocks_before_one() {
    let histories = [[(40, 0), (0, -40), (15, 0)], [(0, 40), (0, 0), (55, 0)]];
    let [first, second] = histories.map(|history| {
        let mut cluster = Cluster::start();
        for ((outage_s, error_s), duration_s) in history.into_iter().zip([3, 30, 0]) {
            cluster.resume(outage_s, error_s);
            cluster.run_for(duration_s);
        }
        (cluster.true_time, cluster.fixture.ledger.state_hash())
    });
    assert_eq!(first, second);
}

#[test]
fn a_reservation_expires_on_time_while_the_clocks_are_slow() {
    let mut cluster = Cluster::start();
    cluster.reserve_amount(1, Some(60));
    cluster.resume(0, -7200);
    cluster.assert_expires_after(1, 60);
}

#[test]
fn a_reservation_of_fast_clocks_gains_nothing_from_an_outage_during_the_error() {
    for error_s in [30, 3600] {
        for errors_s in [[error_s, 0], [0, 0]] {
            let mut cluster = Cluster::start();
            cluster.run_for(10);
            cluster.resume(0, error_s);
            cluster.reserve_amount(1, Some(300));
            cluster.resume(0, errors_s[0]);
            cluster.run_for(10);
            cluster.resume(100, errors_s[0]);
            cluster.resume(0, errors_s[1]);
            // An outage after the correction looks like the end of slow clocks.
            let gain_s = if errors_s[0] == 0 {
                error_s.min(100)
            } else {
                0
            };
            cluster.assert_expires_after(1, 190 + gain_s);
        }
    }
}

#[test]
fn a_reservation_between_joined_steps_expires_on_time() {
    let mut cluster = Cluster::start();
    for _ in 0..600 {
        cluster.resume(60, 0);
    }
    cluster.resume(0, 1800);
    cluster.reserve_amount(1, Some(300));
    cluster.resume(0, 1900);
    cluster.resume(0, 0);
    cluster.assert_expires_after(1, 300);
}

#[test]
fn a_reservation_of_version_2_is_corrected_after_the_upgrade() {
    let mut fixture = Fixture::new();
    fixture.cluster.rule_version = RuleVersion::V2;
    let mut cluster = Cluster {
        true_time: fixture.time,
        fixture,
        error_s: 0,
    };
    for (id, error_s) in [(1, 0), (2, 600)] {
        cluster.resume(0, error_s);
        cluster.reserve_amount(id, None);
        cluster.run_for(60);
    }
    cluster.fixture.restart();
    cluster.fixture.cluster.rule_version = RuleVersion::V3;
    cluster.resume(30, 600);
    cluster.resume(0, 0);
    cluster.assert_expires_after(1, 3600 - 150);
    cluster.assert_expires_after(2, 60);
}

#[test]
fn an_entry_keeps_its_period_through_slow_clocks() {
    let mut cluster = Cluster::start();
    let mut blocks = Vec::new();
    for error_s in [0, -7200, 0] {
        cluster.resume(0, error_s);
        cluster.run_for(3);
        blocks.push((
            cluster.fixture.ledger.height(),
            cluster.fixture.ledger.time(),
        ));
    }
    let falls = cluster.fixture.ledger.time_falls();
    let times = blocks.iter().map(|it| falls.correct_time(it.0, it.1));
    assert_eq!(
        times.collect::<Vec<_>>(),
        [3, 3, 9].map(|seconds| add_seconds(START_TIME, seconds))
    );
}

/// The fall undoes exactly the outage, like the end of a forward error.
#[test]
fn a_fall_that_stops_at_confirmed_time_changes_no_entry_and_no_expiry() {
    let mut cluster = Cluster::start();
    cluster.run_for(ID_WINDOW.as_secs() as i64);
    cluster.resume(120, 0);
    cluster.reserve_amount(1, Some(600));
    let (height, time) = (cluster.fixture.ledger.height(), cluster.true_time);
    cluster.resume(0, -7200);
    cluster.run_for(60);
    cluster.resume(0, 0);
    let falls = cluster.fixture.ledger.time_falls();
    assert_eq!(falls.correct_time(height, time), time);
    cluster.assert_expires_after(1, 540);
}

#[test]
#[should_panic(expected = "ledger time stays ahead after a gradual error")]
fn ledger_time_follows_the_correction_of_a_gradual_error() {
    let mut cluster = Cluster::start();
    cluster.run_for(ID_WINDOW.as_secs() as i64);
    for error_s in (0..=600).step_by(5) {
        cluster.resume(1, error_s);
    }
    cluster.resume(1, 0);
    let time = cluster.fixture.ledger.time();
    assert_eq!(
        time, cluster.true_time,
        "ledger time stays ahead after a gradual error"
    );
}

#[test]
fn an_attempt_never_settles_after_a_final_not_found() {
    let bank = BankId(1);
    for (is_suspended, is_past_limit) in [(false, false), (true, false), (true, true)] {
        let mut cluster = Cluster::start();
        let [attempt, unread] = [1, 2].map(|id| cluster.build_transfer(id, Some(300)));
        let fixture = &mut cluster.fixture;
        if is_suspended {
            (fixture.execute_action(AdminAction::SuspendBank { bank })).unwrap();
        }
        if is_past_limit {
            let requests = (0..MAX_RESTRICTED_RECORD_COUNT).map(|index| {
                let query = Query::Transfer(build_key(1, u128::from(index) + 3));
                let operation = Operation::Query {
                    nonce: [0; 16],
                    query,
                };
                fixture
                    .cluster
                    .sign_request(Submitter::Bank(bank), &operation)
            });
            fixture.execute_block(requests.collect());
        }
        // The second read is earlier in ledger time, and must not replace the first.
        for error_s in [3600, 0] {
            cluster.resume(0, error_s);
            assert_eq!(cluster.read_status(1), None);
        }
        let fixture = &mut cluster.fixture;
        if is_suspended {
            (fixture.execute_action(AdminAction::ResumeBank { bank })).unwrap();
        }
        fixture.restart();
        assert_eq!(fixture.send_transfer(1, &attempt).status, EXPIRED);
        let expected = if is_past_limit { EXPIRED } else { Settled };
        assert_eq!(fixture.send_transfer(1, &unread).status, expected);
    }
}

/// Rule version 2 has recorded no read.
#[test]
fn a_not_found_from_before_the_upgrade_stays_final() {
    for falls_before_upgrade in [false, true] {
        let mut cluster = Cluster::start_with_version(RuleVersion::V2);
        let attempt = cluster.build_transfer(1, Some(1800));
        cluster.resume(0, 3600);
        assert_eq!(cluster.read_status(1), None);
        if falls_before_upgrade {
            cluster.resume(0, 0);
        }
        cluster.fixture.cluster.rule_version = RuleVersion::V3;
        cluster.resume(30, 0);
        cluster.run_for(301);
        cluster.fixture.restart();
        assert_eq!(cluster.fixture.send_transfer(1, &attempt).status, EXPIRED);
        if falls_before_upgrade {
            let later = cluster.build_transfer(2, Some(20));
            assert_eq!(cluster.fixture.send_transfer(1, &later).status, Settled);
        }
    }
}

/// An outage lets ledger time fall by 10 minutes, to before the attempt's creation.
fn send_read_attempt_under_slow_clocks(falls_before_upgrade: bool) -> TransferStatus {
    let mut cluster = Cluster::start_with_version(RuleVersion::V2);
    cluster.resume(3600, 0);
    let attempt = cluster.build_transfer(1, Some(30));
    cluster.run_for(60);
    assert_eq!(cluster.read_status(1), None);
    if falls_before_upgrade {
        cluster.resume(0, -600);
    }
    cluster.fixture.cluster.rule_version = RuleVersion::V3;
    cluster.run_for(1);
    cluster.resume(0, -600);
    cluster.run_for(300);
    cluster.fixture.restart();
    cluster.fixture.send_transfer(1, &attempt).status
}

#[test]
fn a_not_found_from_before_the_upgrade_stays_final_under_slow_clocks() {
    assert_eq!(send_read_attempt_under_slow_clocks(false), EXPIRED);
}

/// The payer's clock was as fast as those of the nodes, or right while theirs become slow.
#[test]
fn a_not_found_stays_final_if_time_falls_in_the_first_block_of_the_upgrade() {
    for (error_s, later_error_s) in [(600, 0), (0, -600)] {
        let mut cluster = Cluster::start_with_version(RuleVersion::V2);
        cluster.resume(3600, error_s);
        let attempt = cluster.build_transfer(1, Some(30));
        cluster.run_for(60);
        assert_eq!(cluster.read_status(1), None);
        cluster.fixture.cluster.rule_version = RuleVersion::V3;
        cluster.resume(0, later_error_s);
        cluster.run_for(300);
        assert_eq!(cluster.fixture.send_transfer(1, &attempt).status, EXPIRED);
    }
}

/// Rule version 2 has kept neither the read nor the time from which it fell.
#[test]
#[should_panic(expected = "an attempt settles after a final not_found")]
fn a_not_found_stays_final_if_the_clocks_are_slow_at_the_upgrade() {
    let status = send_read_attempt_under_slow_clocks(true);
    assert_eq!(
        status, EXPIRED,
        "an attempt settles after a final not_found"
    );
}

/// Returns a cluster whose ledger time was `error_s` ahead at the upgrade, and is now right.
fn upgrade_under_fast_clocks(error_s: i64) -> Cluster {
    let mut cluster = Cluster::start_with_version(RuleVersion::V2);
    cluster.resume(0, error_s);
    cluster.fixture.cluster.rule_version = RuleVersion::V3;
    cluster.resume(30, 0);
    cluster
}

/// The stamps are also those of an outage that is followed by slow clocks.
#[test]
#[should_panic(expected = "a new attempt expires early")]
fn an_expiring_attempt_settles_after_an_upgrade_under_fast_clocks() {
    let mut cluster = upgrade_under_fast_clocks(3600);
    cluster.run_for(301);
    let attempt = cluster.build_transfer(1, Some(20));
    let status = cluster.fixture.send_transfer(1, &attempt).status;
    assert_eq!(status, Settled, "a new attempt expires early");
}

#[test]
fn early_expiry_after_an_upgrade_under_fast_clocks_ends() {
    let max_duration_s = 2 * ID_WINDOW.as_secs() as i64 + 301;
    for (error_s, duration_s) in [(3600, 3570), (100 * max_duration_s, max_duration_s)] {
        let mut cluster = upgrade_under_fast_clocks(error_s);
        let transfer = cluster.build_transfer(1, None);
        assert_eq!(cluster.fixture.send_transfer(1, &transfer).status, Settled);
        cluster.run_for(duration_s);
        let attempt = cluster.build_transfer(2, Some(20));
        assert_eq!(cluster.fixture.send_transfer(1, &attempt).status, Settled);
    }
}

#[test]
fn the_upgrade_expires_no_attempt_under_right_clocks() {
    let mut cluster = Cluster::start_with_version(RuleVersion::V2);
    let attempt = cluster.build_transfer(1, Some(60));
    cluster.fixture.cluster.rule_version = RuleVersion::V3;
    cluster.resume(30, 0);
    assert_eq!(cluster.fixture.send_transfer(1, &attempt).status, Settled);
}

/// The stamps are those of `ledger_time_follows_the_correction_of_a_gradual_error`, if an idle
/// cluster has a block every 6 s.
#[test]
fn an_expired_attempt_does_not_settle_while_the_clocks_are_slow() {
    let mut cluster = Cluster::start();
    cluster.run_for(ID_WINDOW.as_secs() as i64);
    let attempt = cluster.build_transfer(1, Some(300));
    for _ in (0..=600).step_by(5) {
        cluster.resume(6, 0);
    }
    cluster.resume(1, -600);
    assert_eq!(cluster.fixture.send_transfer(1, &attempt).status, EXPIRED);
}

/// The ledger keeps the remaining lifetime, which is right if the payer's clock was fast too.
#[test]
#[should_panic(expected = "a reservation of fast clocks ends before its signed expiry")]
fn a_reservation_of_fast_clocks_lasts_until_the_expiry_that_a_right_clock_signed() {
    let mut cluster = Cluster::start();
    let transfer = Transfer {
        is_two_phase: true,
        ..cluster.build_transfer(1, Some(900))
    };
    cluster.resume(0, 600);
    assert_eq!(cluster.fixture.send_transfer(1, &transfer).status, Pending);
    cluster.resume(0, 0);
    cluster.run_for(899);
    assert_eq!(
        cluster.read_status(1),
        Some(Pending),
        "a reservation of fast clocks ends before its signed expiry"
    );
}

#[test]
fn slow_clocks_do_not_use_up_the_record_limit() {
    let mut cluster = Cluster::start();
    let transfers: Vec<_> = (0..=u128::from(MAX_RESTRICTED_RECORD_COUNT))
        .map(|id| cluster.build_transfer(id, None))
        .collect();
    cluster.resume(0, -200_000);
    for chunk in transfers.chunks(8192) {
        cluster.fixture.send_transfers(1, chunk);
    }
    cluster.resume(0, 0);
    let result = cluster.fixture.send_transfer(1, transfers.last().unwrap());
    assert_eq!(result.status, Settled);
}

/// What a random history has done, in true time.
#[derive(Default)]
struct History {
    /// The id and the true expiry of each reservation that no fast clock has passed, and the latest
    /// time at which it may end: for one of fast clocks, that is the expiry in their time.
    reservations: Vec<(u128, Timestamp, Timestamp)>,
    /// The height and the ledger time of blocks, and whether the clocks were right.
    blocks: Vec<(Height, Timestamp, bool)>,
    /// Delayed attempts, each with true if its `not_found` is final.
    attempts: Vec<(Transfer, bool)>,
    next_id: u128,
}

impl History {
    fn take_id(&mut self) -> u128 {
        self.next_id += 1;
        self.next_id
    }

    fn add_activity(&mut self, cluster: &mut Cluster, random: &mut StdRng) {
        let (time, is_right) = (cluster.fixture.ledger.time(), cluster.error_s == 0);
        (self.blocks).push((cluster.fixture.ledger.height(), time, is_right));
        // What expires during a forward error stays expired.
        if cluster.error_s > 0 {
            self.reservations.retain(|(_, expiry, _)| *expiry > time);
        }
        for (attempt, is_final) in &mut self.attempts {
            let id = u128::from_be_bytes(attempt.id.0);
            *is_final |= cluster.read_status(id).is_none() && attempt.expires_at < Some(time);
        }
        let lifetime_s = *[None, Some(100), Some(2000), Some(9000)]
            .choose(random)
            .unwrap();
        // A signed expiry of slow clocks has passed once they are right.
        let lifetime_s = lifetime_s.filter(|_| cluster.error_s >= 0);
        let id = self.take_id();
        cluster.reserve_amount(id, lifetime_s);
        let lifetime_s = lifetime_s.unwrap_or(DEFAULT_PENDING_TIMEOUT.as_secs() as i64);
        // A correction postpones an expiry by at most the id window.
        if cluster.true_time.duration_since(time) <= ID_WINDOW {
            let [expiry, latest] = [cluster.true_time, cluster.true_time.max(time)]
                .map(|start| add_seconds(start, lifetime_s));
            self.reservations.push((id, expiry, latest));
        }
        if is_right {
            let attempt = cluster.build_transfer(self.take_id(), Some(900));
            self.attempts.push((attempt, false));
        }
    }

    /// The clocks are right. Returns the number of attempts that only their read made expire.
    fn check_outcomes(&mut self, cluster: &mut Cluster, seed: u64) -> usize {
        let now = cluster.true_time;
        assert_eq!(cluster.fixture.ledger.time(), now, "seed {seed}");
        for &(id, expiry, _) in (self.reservations.iter())
            .filter(|(_, expiry, latest)| !(*expiry..*latest).contains(&now))
        {
            let expected = if expiry <= now { EXPIRED } else { Pending };
            let status = cluster.read_status(id);
            assert_eq!(status, Some(expected), "seed {seed}, id {id}");
        }
        self.reservations.retain(|(_, _, latest)| *latest > now);
        let falls = cluster.fixture.ledger.time_falls();
        let mut previous_time = Timestamp(0);
        for &(height, time, is_right) in &self.blocks {
            let corrected_time = falls.correct_time(height, time);
            assert!(
                corrected_time >= previous_time && (!is_right || corrected_time == time),
                "seed {seed}, block {height}"
            );
            previous_time = corrected_time;
        }
        let mut read_expiry_count = 0;
        for (attempt, is_final) in self.attempts.drain(..) {
            let status = cluster.fixture.send_transfer(1, &attempt).status;
            let is_late = attempt.expires_at <= Some(now);
            let expected = if is_final || is_late {
                EXPIRED
            } else {
                Settled
            };
            assert_eq!(status, expected, "seed {seed}, {attempt:?}");
            read_expiry_count += usize::from(is_final && !is_late);
        }
        read_expiry_count
    }
}

/// Errors are shorter than the periods between them, and outages occur in both.
#[test]
fn no_history_of_passing_errors_and_outages_changes_a_later_outcome() {
    const ERRORS_S: [i64; 9] = [0, 40, -40, 660, -660, 3100, -3100, 400_000, -400_000];
    const OUTAGES_S: [i64; 5] = [0, 0, 25, 170, 1400];
    let mut read_expiry_count = 0;
    for seed in 0..150 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut cluster, mut history) = (Cluster::start(), History::default());
        for _ in 0..4 {
            let error_s = *ERRORS_S.choose(&mut random).unwrap();
            for (error_s, durations_s) in [(0, 100..200), (error_s, 1..20)] {
                for outage_s in [0, *OUTAGES_S.choose(&mut random).unwrap()] {
                    cluster.resume(outage_s, error_s);
                    if error_s == 0 {
                        read_expiry_count += history.check_outcomes(&mut cluster, seed);
                    }
                    cluster.run_for(random.random_range(durations_s.clone()));
                    history.add_activity(&mut cluster, &mut random);
                }
                cluster.fixture.restart();
            }
        }
    }
    assert!(read_expiry_count > 20, "{read_expiry_count} attempts");
}

#[test]
fn a_not_found_stays_final_through_a_later_correction_and_through_later_slow_clocks() {
    for errors_s in [[3600, 0], [0, -600]] {
        let mut cluster = Cluster::start_with_version(RuleVersion::V2);
        cluster.resume(3600, 0);
        let attempt = cluster.build_transfer(1, Some(1800));
        cluster.resume(0, 3600);
        assert_eq!(cluster.read_status(1), None);
        cluster.fixture.cluster.rule_version = RuleVersion::V3;
        for error_s in errors_s {
            cluster.resume(0, error_s);
            cluster.run_for(301);
        }
        assert_eq!(cluster.fixture.send_transfer(1, &attempt).status, EXPIRED);
    }
}
