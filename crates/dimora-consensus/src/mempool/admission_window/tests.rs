//! The window of one lane against a model: a FIFO link, and then a route. A step is 10 ms.

use dimora_types::BankId;

use super::*;

const STEP: Duration = Duration::from_millis(10);
const REQUEST_BYTES: usize = 200;
/// Bank 1 offers this many requests per step, and bank 2 one in every tenth step.
const BUSY_REQUEST_COUNT: usize = 50;

#[derive(Default)]
struct Model {
    window: AdmissionWindow,
    now: Duration,
    height: Height,
    link_idle_at: Duration,
    link_time_per_request: Duration,
    route_delay: Duration,
    /// What other lanes have certified in each step.
    other_lane_bytes: usize,
    /// The time, height and size of each coming certificate.
    certificates: VecDeque<(Duration, Height, usize)>,
}

#[derive(Debug, Default)]
struct Measurement {
    admitted_count: usize,
    /// Of the busy bank and of the quiet one.
    refusal_counts: [usize; 2],
    max_delay: Duration,
}

impl Model {
    fn run(&mut self, duration_s: usize) -> Measurement {
        let mut measurement = Measurement::default();
        for step in 0..duration_s * 100 {
            self.now += STEP;
            let mut count = 0;
            let banks = std::iter::repeat_n(0, BUSY_REQUEST_COUNT);
            for index in banks.chain((step % 10 == 0).then_some(1)) {
                let bank = BankId(index as u32 + 1);
                let bytes = count * REQUEST_BYTES;
                if (self.window).try_admit_request(Submitter::Bank(bank), REQUEST_BYTES, bytes) {
                    count += 1
                } else {
                    measurement.refusal_counts[index] += 1
                }
            }
            measurement.admitted_count += count;
            if count > 0 {
                measurement.max_delay = measurement.max_delay.max(self.seal_batch(count));
            }
            self.certify_batches();
        }
        measurement
    }

    /// Returns the time until the batch's certificate.
    fn seal_batch(&mut self, request_count: usize) -> Duration {
        let byte_count = request_count * REQUEST_BYTES;
        self.height += 1;
        self.window.record_batch(self.height, byte_count, self.now);
        self.link_idle_at =
            self.link_idle_at.max(self.now) + self.link_time_per_request * request_count as u32;
        let certified_at = self.link_idle_at + self.route_delay;
        (self.certificates).push_back((certified_at, self.height, byte_count));
        certified_at - self.now
    }

    fn certify_batches(&mut self) {
        let due_count = self.certificates.iter().take_while(|it| it.0 <= self.now);
        let due: Vec<_> = self.certificates.drain(..due_count.count()).collect();
        if let Some(limit) = &mut self.window.limit {
            let own_bytes: usize = due.iter().map(|it| it.2).sum();
            limit.round.certified_bytes += own_bytes + self.other_lane_bytes;
        }
        if let Some((_, height, _)) = due.last() {
            self.window.record_certified(*height, self.now);
        }
    }
}

fn create_model() -> Model {
    let mut model = Model {
        route_delay: Duration::from_millis(80),
        ..Model::default()
    };
    model.window.expected_time = model.route_delay;
    model.run(1);
    model
}

#[test]
fn full_link_stays_busy_with_a_short_queue_and_refuses_the_busiest_bank() {
    for requests_per_s in [500, 2000, 4500] {
        let mut model = create_model();
        model.link_time_per_request = Duration::from_secs(1) / requests_per_s;
        model.run(30);
        let measurement = model.run(60);
        let case = format!("{requests_per_s} requests/s: {measurement:?}");
        let capacity = 60 * requests_per_s as usize;
        assert!(measurement.admitted_count >= capacity * 9 / 10, "{case}");
        assert!(measurement.max_delay < Duration::from_secs(2), "{case}");
        assert!(measurement.refusal_counts[1] < 600 / 20, "{case}");

        model.link_time_per_request = Duration::ZERO;
        model.run(3);
        assert_eq!(model.run(15).refusal_counts, [0, 0], "{case}");
        assert!(model.window.limit.is_none(), "{case}");
    }
}

#[test]
fn longer_route_or_pause_refuses_nothing() {
    for delay_ms in (500..4000).step_by(250) {
        for duration_s in [1, 20] {
            let mut model = create_model();
            model.route_delay = Duration::from_millis(delay_ms);
            let during = model.run(duration_s).refusal_counts;
            model.route_delay = Duration::from_millis(80);
            let after = model.run(10).refusal_counts;
            assert_eq!([during, after], [[0, 0]; 2], "delay_ms {delay_ms}");
        }
    }
}

#[test]
fn route_whose_directions_grow_in_turn_loses_less_than_one_round_of_load() {
    for delay_ms in (300..2000).step_by(100) {
        let mut model = create_model();
        model.route_delay += Duration::from_millis(delay_ms);
        model.run(2);
        model.route_delay += Duration::from_millis(delay_ms + 200);
        let refusal_count = model.run(30).refusal_counts[0];
        let round_count = model.route_delay.div_duration_f64(STEP) as usize * BUSY_REQUEST_COUNT;
        assert!(
            refusal_count < round_count,
            "delay_ms {delay_ms}: {refusal_count} of {round_count}"
        );
    }
}

#[test]
fn refusals_end_after_a_route_has_grown_in_two_steps() {
    for (other_lane_bytes, duration_s) in [(0, 20), (100_000, 60)] {
        let mut model = create_model();
        model.other_lane_bytes = other_lane_bytes;
        model.route_delay = Duration::from_millis(800);
        model.run(2);
        model.route_delay = Duration::from_millis(1600);
        model.run(duration_s);
        let refusal_counts = model.run(30).refusal_counts;
        assert!(
            refusal_counts.iter().all(|count| *count == 0),
            "{refusal_counts:?}"
        );
    }
}

/// A route that grows gradually looks like a queue. Hostile lanes can hide that the limit costs throughput.
#[test]
fn limit_that_does_not_shorten_the_delay_ends() {
    for (other_lane_bytes, duration_s) in [(0, 60), (100_000, 120)] {
        let mut model = create_model();
        model.other_lane_bytes = other_lane_bytes;
        for _ in 0..16 {
            model.route_delay = model.route_delay.mul_f64(1.28);
            model.run(1);
        }
        assert!(model.run(duration_s).refusal_counts[0] > 0);
        let refusal_counts = model.run(30).refusal_counts;
        assert_eq!(
            refusal_counts,
            [0, 0],
            "other_lane_bytes {other_lane_bytes}"
        );
    }
}
