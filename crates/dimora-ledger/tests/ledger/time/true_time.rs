//! A passing error of the nodes' clocks, in either direction, changes no later outcome and no
//! entry's period.

use dimora_ledger::{DEFAULT_PENDING_TIMEOUT, MAX_RESTRICTED_RECORD_COUNT};
use dimora_types::TransferStatus::*;
use dimora_types::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};

use crate::fixture::*;
use crate::time::fixture::Cluster;
use crate::time::fixture::EXPIRED;
use crate::time::fixture::add_seconds;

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
