//! The window of one lane against a model: a FIFO link, and then a route. A step is 5 ms.

use super::*;

const STEP: Duration = Duration::from_millis(5);
const INITIAL_BYTES: usize = 64 << 10;
const ROUTE_DELAY: Duration = Duration::from_millis(80);

struct Model {
    window: AdmissionWindow,
    now: Duration,
    height: Height,
    offered_bytes_per_s: f64,
    link_bytes_per_s: f64,
    link_idle_at: Duration,
    route_delay: Duration,
    /// The time and height of each coming certificate.
    certificates: VecDeque<(Duration, Height)>,
}

#[derive(Debug, Default)]
struct Measurement {
    bytes_per_s: f64,
    max_delay: Duration,
}

impl Model {
    /// Starts with a light load on a link without a limit.
    fn new() -> Self {
        let mut model = Self {
            window: AdmissionWindow::new(INITIAL_BYTES),
            now: Duration::ZERO,
            height: 0,
            offered_bytes_per_s: 100e3,
            link_bytes_per_s: f64::INFINITY,
            link_idle_at: Duration::ZERO,
            route_delay: ROUTE_DELAY,
            certificates: VecDeque::new(),
        };
        model.window.set_expected_time(CertificationTime {
            recent: ROUTE_DELAY,
            long_term: ROUTE_DELAY,
            has_link_queue: false,
        });
        model.run(1.0);
        model
    }

    /// What the window has no room for is dropped.
    fn run(&mut self, duration_s: f64) -> Measurement {
        let mut measurement = Measurement::default();
        let end = self.now + Duration::from_secs_f64(duration_s);
        while self.now < end {
            self.now += STEP;
            let room = (self.window.limit_bytes()).saturating_sub(self.window.uncertified_bytes());
            let byte_count = room.min((self.offered_bytes_per_s * STEP.as_secs_f64()) as usize);
            if byte_count > 0 {
                measurement.bytes_per_s += byte_count as f64 / duration_s;
                measurement.max_delay = measurement.max_delay.max(self.seal_batch(byte_count));
            }
            let mut certified_height = 0;
            while let Some((_, height)) = self.certificates.pop_front_if(|it| it.0 <= self.now) {
                certified_height = height;
            }
            self.window.record_certified(certified_height, self.now);
        }
        measurement
    }

    /// Returns the time until the batch's certificate.
    fn seal_batch(&mut self, byte_count: usize) -> Duration {
        self.height += 1;
        self.window.record_batch(self.height, byte_count, self.now);
        let link_time = Duration::from_secs_f64(byte_count as f64 / self.link_bytes_per_s);
        self.link_idle_at = self.link_idle_at.max(self.now) + link_time;
        let certified_at = self.link_idle_at + self.route_delay;
        self.certificates.push_back((certified_at, self.height));
        certified_at - self.now
    }

    fn assert_load_passes(&mut self, duration_s: f64, case: &str) {
        let measurement = self.run(duration_s);
        let ratio = measurement.bytes_per_s / self.offered_bytes_per_s;
        assert!(ratio > 0.99, "{case}: {measurement:?}");
    }
}

#[test]
fn window_opens_for_200_times_the_load_within_a_second() {
    let mut model = Model::new();
    model.offered_bytes_per_s = 20e6;
    model.run(0.7);
    model.assert_load_passes(1.0, "20 MB/s");
}

#[test]
fn full_link_stays_busy_with_a_short_queue() {
    for (link_bytes_per_s, max_delay_ms) in [(20e6, 250), (1e6, 250), (200e3, 600), (40e3, 1500)] {
        let mut model = Model::new();
        model.link_bytes_per_s = link_bytes_per_s;
        model.offered_bytes_per_s = 3.0 * link_bytes_per_s;
        model.run(5.0);
        let measurement = model.run(60.0);
        let case = format!("{link_bytes_per_s} bytes/s: {measurement:?}");
        assert!(measurement.bytes_per_s >= 0.98 * link_bytes_per_s, "{case}");
        assert!(measurement.max_delay.as_millis() < max_delay_ms, "{case}");

        model.link_bytes_per_s = f64::INFINITY;
        model.run(2.0);
        model.assert_load_passes(2.0, &case);
    }
}

#[test]
fn capacity_that_falls_during_an_overload_leaves_no_longer_queue() {
    let mut model = Model::new();
    model.offered_bytes_per_s = 30e6;
    model.link_bytes_per_s = 10e6;
    model.run(3.0);
    model.link_bytes_per_s = 2e6;
    model.run(3.0);
    let measurement = model.run(5.0);
    assert!(measurement.max_delay.as_millis() < 250, "{measurement:?}");
}

#[test]
fn longer_route_limits_the_load_for_a_few_round_trips_only() {
    for delay_ms in [200, 300, 500, 750, 1500, 4000] {
        let mut model = Model::new();
        model.offered_bytes_per_s = 2e6;
        model.run(2.0);
        model.route_delay = Duration::from_millis(delay_ms);
        model.run(delay_ms as f64 / 1000.0 * 12.0);
        model.assert_load_passes(20.0, &format!("delay_ms {delay_ms}"));
    }
}

/// Known issue: the window opens only as the late certificates arrive. The service's steady rate makes up
/// for that only if no gap between two certificates exceeds `MAX_GAP`.
#[test]
#[should_panic(expected = "a longer route limits the load")]
fn longer_route_or_pause_refuses_nothing() {
    for delay_ms in (500..4000).step_by(250) {
        for duration_s in [1.0, 20.0] {
            let mut model = Model::new();
            model.offered_bytes_per_s = 1e6;
            model.run(2.0);
            model.assert_load_passes(1.0, "the control");
            model.route_delay = Duration::from_millis(delay_ms);
            let case = format!("a longer route limits the load at delay_ms {delay_ms}");
            model.assert_load_passes(duration_s, &case);
            model.route_delay = ROUTE_DELAY;
            model.assert_load_passes(10.0, &case);
        }
    }
}

/// A route that grows gradually looks like a queue.
#[test]
fn limit_that_does_not_shorten_the_delay_ends() {
    let mut model = Model::new();
    for _ in 0..32 {
        model.route_delay = model.route_delay.mul_f64(1.1);
        model.run(0.5);
    }
    assert!(model.run(5.0).bytes_per_s < model.offered_bytes_per_s / 2.0);
    model.run(40.0);
    model.assert_load_passes(20.0, "after the growth");
}

#[test]
fn paced_lane_admits_its_share_of_the_target_delay_less_its_debt() {
    let mut window = Model::new().window;
    let unpaced_bytes = window.limit_bytes();
    window.classify_delay(Duration::from_secs(1));
    // The target is 180 ms, and an operation counts as 128 bytes.
    for (operations_per_s, credit, expected_bytes) in [
        (2001.0, 0.0, 360 * 128),
        (2001.0, -100.0, 260 * 128),
        (2001.0, -800.0, MIN_WINDOW_BYTES),
        (100_000.0, 0.0, unpaced_bytes),
    ] {
        window.set_share(Some(LaneShare {
            operations_per_s,
            credit,
        }));
        assert_eq!(window.limit_bytes(), expected_bytes, "{credit}");
        assert!(!window.is_delay_sudden());
    }
    window.set_share(None);
    assert!(window.is_delay_sudden());
}

#[test]
fn queue_on_the_links_counts_neither_as_route_nor_as_jitter() {
    let mut model = Model::new();
    model
        .window
        .classify_delay(model.now + Duration::from_secs(1));
    for (has_link_queue, expected_ms) in [(false, [130, 200]), (true, [80, 0])] {
        model.window.set_expected_time(CertificationTime {
            recent: Duration::from_millis(270),
            long_term: ROUTE_DELAY,
            has_link_queue,
        });
        let delays = [model.window.get_baseline(), model.window.get_jitter()];
        assert_eq!(delays.map(|it| it.as_millis()), expected_ms);
    }
}
