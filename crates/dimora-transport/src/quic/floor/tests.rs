use super::*;

const BASE: Duration = Duration::from_millis(60);

/// Reports `round_count` rounds of 100 kB each, and returns the time of the last one.
fn run_rounds(
    floor: &mut Floor,
    round_count: u32,
    loss_percent: u64,
    round_trip: Duration,
) -> Instant {
    for _ in 0..round_count {
        let now = floor.sample.start + round_trip + Duration::from_millis(1);
        if loss_percent > 0 {
            floor.record_loss(now, 1000 * loss_percent);
        }
        floor.record_ack(now, 1000 * (100 - loss_percent), round_trip, round_trip);
    }
    floor.sample.start
}

#[test]
fn floor_stands_under_random_loss() {
    let mut floor = Floor::new(Instant::now());
    let now = run_rounds(&mut floor, 100, 15, BASE);
    assert_eq!(floor.get_window_bytes(), 300_000);
    assert!(floor.has_random_loss(now));
    let now = run_rounds(&mut floor, 100, 0, BASE);
    assert!(!floor.has_random_loss(now));
}

#[test]
fn floor_stands_while_a_busy_peer_delays_only_some_packets() {
    let mut floor = Floor::new(Instant::now());
    for _ in 0..20 {
        floor.record_ack(floor.sample.start, 1200, BASE, 2 * BASE);
        run_rounds(&mut floor, 1, 3, 2 * BASE);
    }
    assert_eq!(floor.mbit_s, MAX_FLOOR_MBIT_S);
}

#[test]
fn delayed_acknowledgements_of_a_quiet_link_are_no_queue() {
    let mut floor = Floor::new(Instant::now());
    let now = run_rounds(&mut floor, 1, 0, BASE) + Duration::from_secs(1);
    floor.record_loss(now, 500);
    floor.record_ack(now, 70_000, BASE + Duration::from_millis(25), BASE);
    assert_eq!(floor.mbit_s, MAX_FLOOR_MBIT_S);
}

#[test]
fn floor_retreats_on_a_full_or_policed_link_and_returns() {
    for (loss_percent, round_trip) in [(1, BASE + BASE / 3), (15, BASE + BASE / 6), (30, BASE)] {
        let mut floor = Floor::new(Instant::now());
        run_rounds(&mut floor, 1, 0, BASE);
        let now = run_rounds(&mut floor, 1, loss_percent, round_trip);
        assert!(floor.mbit_s < 10.0 && !floor.has_random_loss(now));
        run_rounds(&mut floor, 4, loss_percent, round_trip);
        assert!(floor.mbit_s < 3.0, "{}", floor.mbit_s);
        run_rounds(&mut floor, 30, 1, BASE);
        assert_eq!(floor.mbit_s, MAX_FLOOR_MBIT_S);
    }
}

#[test]
fn floor_follows_a_new_route_but_not_a_queue() {
    let mut floor = Floor::new(Instant::now());
    run_rounds(&mut floor, 1, 0, BASE);
    run_rounds(&mut floor, 2, 0, Duration::from_millis(480));
    assert_eq!(floor.get_window_bytes(), 450_000);
    run_rounds(&mut floor, 22, 0, Duration::from_millis(480));
    assert_eq!(floor.get_window_bytes(), 1_875_000);
}
