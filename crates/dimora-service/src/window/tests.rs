//! Thirteen windows behind one bottleneck, in steps of 1 ms.

use std::collections::VecDeque;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Window;
use crate::config::WorkLimits;

const LANE_COUNT: usize = 13;
const REQUEST_WORK: u64 = 5;

#[derive(Clone)]
struct Transit {
    due_ms: u64,
    admitted_ms: u64,
    /// The wait before the bottleneck, and the jitter behind it.
    queued_ms: u64,
}

struct Model {
    windows: Vec<Window>,
    /// The requests that wait for each window.
    backlogs: [u64; LANE_COUNT],
    baselines_ms: [u64; LANE_COUNT],
    /// The lane and the admission time of each request before the bottleneck.
    queue: VecDeque<(usize, u64)>,
    /// For each lane, the requests behind it.
    in_transit: Vec<VecDeque<Transit>>,
    requests_per_ms: usize,
    capacity_per_ms: usize,
    distance_ms: u64,
    /// Certificates come only at multiples of this.
    period_ms: u64,
    now_ms: u64,
    random: ChaCha8Rng,
}

#[derive(Debug)]
struct Measurement {
    requests_per_ms: f64,
    delay_p99_ms: u64,
    max_backlog: u64,
}

impl Model {
    fn new(requests_per_ms: usize, capacity_per_ms: usize, distance_ms: u64) -> Self {
        Self {
            windows: (0..LANE_COUNT)
                .map(|_| Window::new(WorkLimits::default()))
                .collect(),
            backlogs: [0; LANE_COUNT],
            baselines_ms: [0; LANE_COUNT],
            queue: VecDeque::new(),
            in_transit: vec![VecDeque::new(); LANE_COUNT],
            requests_per_ms,
            capacity_per_ms,
            distance_ms,
            period_ms: 5,
            now_ms: 0,
            random: ChaCha8Rng::seed_from_u64(1),
        }
    }

    fn run(&mut self, duration_ms: u64) -> Measurement {
        let (mut delays_ms, mut max_backlog) = (vec![0], 0);
        for _ in 0..duration_ms {
            self.now_ms += 1;
            for _ in 0..self.requests_per_ms {
                self.backlogs[self.random.random_range(0..LANE_COUNT)] += 1;
            }
            (0..LANE_COUNT).for_each(|lane| self.step_lane(lane, &mut delays_ms));
            for (lane, admitted_ms) in self
                .queue
                .drain(..self.capacity_per_ms.min(self.queue.len()))
            {
                let jitter_ms = lane as u64 + self.random.random_range(0..15);
                self.in_transit[lane].push_back(Transit {
                    due_ms: self.now_ms + self.distance_ms + jitter_ms,
                    admitted_ms,
                    queued_ms: self.now_ms - admitted_ms + jitter_ms,
                });
            }
            max_backlog = max_backlog.max(self.backlogs.iter().sum());
        }
        delays_ms.sort_unstable();
        let measurement = Measurement {
            requests_per_ms: delays_ms.len() as f64 / duration_ms as f64,
            delay_p99_ms: delays_ms[delays_ms.len() * 99 / 100],
            max_backlog,
        };
        println!("{measurement:?}");
        measurement
    }

    fn step_lane(&mut self, lane: usize, delays_ms: &mut Vec<u64>) {
        let (now_ms, at) = (self.now_ms, Duration::from_millis);
        let (window, mut work, mut queued_ms) = (&mut self.windows[lane], 0, 0);
        // The core knows a longer path only as far as the oldest request has come.
        let oldest = self.in_transit[lane].front();
        let age_ms = oldest.map_or(0, |it| now_ms - it.admitted_ms);
        let path_ms = self.distance_ms + self.period_ms;
        self.baselines_ms[lane] = self.baselines_ms[lane].max(age_ms).min(path_ms);
        window.record_status(at(self.baselines_ms[lane]), Duration::ZERO, at(now_ms));
        while now_ms.is_multiple_of(self.period_ms)
            && let Some(transit) = self.in_transit[lane].pop_front_if(|it| it.due_ms <= now_ms)
        {
            (work, queued_ms) = (work + REQUEST_WORK, transit.queued_ms);
            delays_ms.push(now_ms - transit.admitted_ms);
        }
        if work > 0 {
            window.record_delivery(work, at(queued_ms), at(now_ms));
        }
        while self.backlogs[lane] > 0 && window.has_room() {
            self.backlogs[lane] -= 1;
            window.take_work(REQUEST_WORK);
            self.queue.push_back((lane, now_ms));
        }
    }
}

#[test]
fn overload_keeps_the_bottleneck_busy_and_its_queue_short_for_minutes() {
    for (capacity_per_ms, distance_ms) in [(25, 80), (8, 80), (100, 80), (25, 5), (25, 300)] {
        let mut model = Model::new(3 * capacity_per_ms, capacity_per_ms, distance_ms);
        model.run(3000);
        let measurement = model.run(90_000);
        assert!(measurement.requests_per_ms >= 0.93 * capacity_per_ms as f64);
        assert!(measurement.delay_p99_ms <= 2 * distance_ms + 180);
    }
}

#[test]
fn farther_quorum_carries_the_full_load_within_a_second() {
    for (distance_ms, period_ms) in [(480, 5), (170, 5), (480, 400)] {
        let mut model = Model::new(40, 140, 80);
        assert_eq!(model.run(3000).max_backlog, 0);
        (model.distance_ms, model.period_ms) = (distance_ms, period_ms);
        assert!(model.run(10_000).max_backlog <= 40 * 700);
        assert_eq!(model.run(30_000).max_backlog, 0);
    }
}

#[test]
fn backlog_of_a_stall_drains_at_capacity() {
    let mut model = Model::new(40, 140, 80);
    model.run(3000);
    model.capacity_per_ms = 0;
    model.run(3000);
    model.capacity_per_ms = 140;
    // 120,000 requests need 1.2 s of the spare capacity.
    model.run(1700);
    assert_eq!(model.run(1000).max_backlog, 0);
}

/// Hostile nodes can switch the quorum between a near one and a far one.
#[test]
fn alternating_distance_costs_no_throughput() {
    for half_period_ms in [300, 700, 2000] {
        let mut model = Model::new(40, 140, 80);
        model.run(3000);
        for distance_ms in [480, 80].repeat(10) {
            model.distance_ms = distance_ms;
            assert!(model.run(half_period_ms).max_backlog <= 40 * 1000);
        }
    }
}

#[test]
fn longer_baseline_widens_the_window_only_without_a_queue() {
    let (mut window, at) = (Window::new(WorkLimits::default()), Duration::from_millis);
    window.record_status(at(300), at(0), at(0));
    assert_eq!(window.get_size(), 16_000);
    window.take_work(5010);
    window.record_status(at(300), at(601), at(1000));
    assert_eq!(
        window.get_size(),
        16_000,
        "a stall must not close the window"
    );
    window.record_delivery(10, at(0), at(1000));
    window.record_status(at(900), at(601), at(1100));
    assert_eq!(window.get_size(), 5000);
}

/// The acks in transit are delayed once, and later ones in both directions.
#[test]
fn distance_that_rises_in_two_steps_costs_no_throughput() {
    let mut model = Model::new(40, 140, 80);
    model.run(3000);
    model.distance_ms = 280;
    model.run(40);
    model.distance_ms = 480;
    assert!(model.run(10_000).max_backlog <= 40 * 700);
    assert_eq!(model.run(30_000).max_backlog, 0);
}
