//! Errors of all the nodes' clocks.

use std::time::Duration;

use dimora_ledger::{LedgerStore as _, decode_id_page};
use dimora_types::TransferStatus::*;
use dimora_types::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};

use crate::fixture::*;

const MINUTE: Duration = Duration::from_secs(60);

/// Returns a ledger whose first step is closed.
fn start_ledger() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.run_for(ID_WINDOW);
    fixture
}

#[test]
fn a_step_past_the_window_forgets_no_id_and_payments_resume_with_the_clocks() {
    let mut fixture = start_ledger();
    let (true_time, transfer) = (fixture.time, fixture.build_transfer(1, 2, 10));
    fixture.send_transfer(1, &transfer);
    fixture.advance_time(ID_WINDOW * 4);
    fixture.run_for(MINUTE);
    fixture.restart();
    assert!(
        fixture
            .send_transfer(1, &fixture.build_transfer(1, 2, 10))
            .is_duplicate
    );
    fixture.time = true_time.saturating_add(MINUTE);
    assert!(fixture.send_transfer(1, &transfer).is_duplicate);
    assert_eq!(
        fixture
            .send_transfer(1, &fixture.build_transfer(2, 2, 10))
            .status,
        Settled
    );
    assert_eq!(fixture.ledger.time(), fixture.time);
    assert_eq!(fixture.get_balances(), [980, 1020, 1000, 1000]);
}

#[test]
fn a_first_start_with_wrong_clocks_is_undone() {
    let mut fixture = Fixture::new();
    fixture.advance_time(ID_WINDOW * 8);
    fixture.run_for(MINUTE);
    fixture.time = START_TIME;
    let transfer = Transfer {
        expires_at: Some(START_TIME.saturating_add(MINUTE)),
        ..fixture.build_transfer(1, 2, 10)
    };
    assert_eq!(fixture.send_transfer(1, &transfer).status, Settled);
}

#[test]
fn time_never_falls_below_confirmed_time() {
    let mut fixture = start_ledger();
    let confirmed_time = fixture.time;
    fixture.advance_time(MINUTE);
    fixture.execute_block(Vec::new());
    fixture.time = Timestamp(5);
    fixture.execute_block(Vec::new());
    assert_eq!(fixture.ledger.time(), confirmed_time);
}

#[test]
fn only_a_reservation_of_the_error_moves_back() {
    let mut fixture = start_ledger();
    let true_time = fixture.time;
    let reserve = |fixture: &mut Fixture, id, amount| {
        let transfer = Transfer {
            is_two_phase: true,
            ..fixture.build_transfer(id, 2, amount)
        };
        assert_eq!(fixture.send_transfer(1, &transfer).status, Pending);
    };
    reserve(&mut fixture, 1, 1);
    fixture.advance_time(MINUTE * 10);
    fixture.run_for(MINUTE);
    reserve(&mut fixture, 2, 2);
    fixture.time = true_time.saturating_add(MINUTE);
    // Each expires an hour of true time after it was made.
    for (duration, expected) in [(MINUTE * 58, 3), (MINUTE, 2), (MINUTE, 0)] {
        fixture.run_for(duration);
        assert_eq!(fixture.get_account(1).reserved, Amount(expected));
    }
}

/// From 256 open steps on, the error joins the step before the reservation. 10 steps are the control.
#[test]
fn a_fall_keeps_the_lifetime_of_an_earlier_reservation_with_any_number_of_open_steps() {
    for step_count in [10, 256, 300] {
        let mut fixture = start_ledger();
        for _ in 0..step_count {
            fixture.advance_time(MINUTE);
            fixture.execute_block(Vec::new());
        }
        let true_time = fixture.time;
        let transfer = Transfer {
            is_two_phase: true,
            ..fixture.build_transfer(1, 2, 1)
        };
        assert_eq!(fixture.send_transfer(1, &transfer).status, Pending);
        fixture.advance_time(MINUTE * 30);
        fixture.execute_block(Vec::new());
        fixture.time = true_time;
        for (duration, expected) in [(MINUTE * 59, 1), (MINUTE, 0)] {
            fixture.run_for(duration);
            let reserved = fixture.get_account(1).reserved;
            assert_eq!(reserved, Amount(expected), "{step_count} steps");
        }
    }
}

#[test]
fn a_submission_that_was_too_old_only_during_an_error_cannot_be_replayed() {
    let mut fixture = start_ledger();
    let corrected = fixture.build_transfer(1, 2, 10);
    let early = Transfer {
        created_at: fixture.time.saturating_add(ID_WINDOW * 2),
        ..corrected.clone()
    };
    fixture.advance_time(ID_WINDOW * 9);
    assert_eq!(
        fixture.send_transfer(1, &early).status,
        Unknown(UnknownReason::CreatedTooLongAgo)
    );
    fixture.time = corrected.created_at;
    assert_eq!(fixture.send_transfer(1, &corrected).status, Settled);
    fixture.run_for(ID_WINDOW * 2);
    assert!(fixture.send_transfer(1, &early).is_duplicate);
}

#[test]
fn a_generation_from_an_error_is_compacted_although_a_later_one_was_first() {
    let mut fixture = start_ledger();
    let true_time = fixture.time;
    for (id, time) in [(1, true_time.saturating_add(ID_WINDOW * 2)), (2, true_time)] {
        fixture.time = time;
        let transfer = Transfer {
            created_at: Timestamp(u64::MAX),
            ..fixture.build_transfer(id, 2, 1)
        };
        fixture.send_transfer(1, &transfer);
    }
    fixture.run_for(ID_WINDOW * 4);
    let id_log = fixture.ledger.id_log();
    let pages = id_log
        .list_generations()
        .flat_map(|generation| generation.pages.clone());
    let records = pages.flat_map(|page_number| fixture.store.read_id_page(page_number).unwrap());
    let records = records.chain(decode_id_page(id_log.open_page()).unwrap());
    let mut keys: Vec<_> = records.map(|(key, _)| key).collect();
    keys.sort_unstable();
    assert_eq!(keys, [build_key(1, 1), build_key(1, 2)]);
}

/// An id is early if it is forgotten within one window of true time after its transfer.
#[test]
fn no_history_of_clock_errors_and_outages_forgets_an_id_early() {
    const ERRORS_S: [i64; 9] = [0, 0, 0, 9, -9, 20, -600, 3605, 400_000];
    let (mut forgotten_count, mut fall_count) = (0, 0);
    for seed in 0..300 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut fixture = Fixture::new();
        let (mut true_time, mut paid_at, mut block_times) = (START_TIME, Vec::new(), Vec::new());
        for _ in 0..12 {
            let outage = Duration::from_secs(*[0, 0, 0, 30, 4000].choose(&mut random).unwrap());
            true_time = true_time.saturating_add(outage);
            let error_s = *ERRORS_S.choose(&mut random).unwrap();
            fixture.time = Timestamp(true_time.0.saturating_add_signed(error_s * 1000));
            let previous_time = fixture.ledger.time();
            fixture.execute_block(Vec::new());
            fall_count += usize::from(fixture.ledger.time() < previous_time);
            // All errors together last less than a window, after which one would be permanent.
            let duration =
                Duration::from_secs(random.random_range(0..if error_s == 0 { 2500 } else { 250 }));
            fixture.run_for(duration);
            true_time = true_time.saturating_add(duration);
            let transfer = Transfer {
                created_at: fixture.ledger.time(),
                ..fixture.build_transfer(paid_at.len() as u128, 2, 1)
            };
            assert_eq!(fixture.send_transfer(1, &transfer).status, Settled);
            paid_at.push(true_time);
            block_times.push((fixture.ledger.height(), fixture.ledger.time()));
            fixture.restart();
            for (id, paid_at) in (0..).zip(&paid_at) {
                let is_forgotten = !fixture.store.records.contains_key(&build_key(1, id));
                assert!(
                    !is_forgotten || true_time.duration_since(*paid_at) > ID_WINDOW,
                    "seed {seed}, id {id}"
                );
                forgotten_count += usize::from(is_forgotten);
            }
        }
        let falls = fixture.ledger.time_falls();
        assert!(
            block_times
                .iter()
                .map(|(height, time)| falls.correct_time(*height, *time))
                .is_sorted(),
            "seed {seed}"
        );
    }
    assert!(
        forgotten_count > 1000 && fall_count > 300,
        "{forgotten_count} ids, {fall_count} falls"
    );
}
