//! The model's explanation of the jumps of ledger time under rule version 3. It reads nothing from
//! the ledger. `time/true_time.rs` checks that these rules approximate true time.

use dimora_types::Height;

const TOLERANCE_MS: i64 = 10_000;
const EVENT_COST_MS: i64 = 3_600_000;

#[derive(Clone, Default)]
struct Segment {
    height: Height,
    /// Ledger time less running time.
    offset: i64,
    running_ms: i64,
    is_clamped: bool,
    expiry_correction: i64,
}

#[derive(Clone, Default)]
pub struct ModelTimeline(Vec<Segment>);

impl ModelTimeline {
    /// `steps` has the size, the running time since, and the height of each open step.
    pub fn from_steps(time: u64, running_ms: u64, steps: &[(u64, u64, Height)]) -> Self {
        let mut offset = (time - running_ms - steps.iter().map(|it| it.0).sum::<u64>()) as i64;
        let mut segments = vec![Segment {
            offset,
            ..Segment::default()
        }];
        for &(size, age_ms, height) in steps.iter().filter(|step| step.0 > 0) {
            offset += size as i64;
            segments.push(Segment {
                height,
                offset,
                running_ms: (running_ms - age_ms) as i64,
                ..Segment::default()
            });
        }
        Self(segments)
    }

    pub fn get_expiry_correction(&self, height: Height) -> i64 {
        let segment = self.0.iter().rfind(|segment| segment.height <= height);
        segment.map_or(0, |segment| segment.expiry_correction)
    }

    pub fn add_jump(&mut self, height: Height, time: u64, running_ms: u64, is_clamped: bool) {
        let offset = (time - running_ms) as i64;
        let fall = (self.0.last().unwrap().offset - offset).max(0);
        self.0.push(Segment {
            height,
            offset,
            running_ms: running_ms as i64,
            is_clamped,
            expiry_correction: 0,
        });
        let offsets: Vec<_> = self.0.iter().map(|segment| segment.offset).collect();
        let true_offsets = estimate_true_offsets(&offsets, &self.select_trusted(&offsets));
        for (index, segment) in self.0.iter_mut().enumerate() {
            let below_peak = offsets[index..].iter().max().unwrap() - offset;
            let below_peak = below_peak * i64::from(below_peak > TOLERANCE_MS);
            segment.expiry_correction = (true_offsets[index] - offsets[index])
                .max(-below_peak)
                .max(segment.expiry_correction - fall);
        }
    }

    /// Returns the cheapest descending list of trusted segments that starts with the last one.
    fn select_trusted(&self, offsets: &[i64]) -> Vec<usize> {
        let compute_error_cost = |start: usize, end: usize| {
            let duration = self.0[end].running_ms - self.0[start].running_ms;
            duration + (end - start) as i64 * (EVENT_COST_MS + 1)
        };
        let compute_jump = |index: usize| offsets[index] - offsets[index - 1];
        let mut cheapest: Vec<(i64, Vec<usize>)> = Vec::new();
        for (last, segment) in self.0.iter().enumerate() {
            let mut candidates = vec![(compute_error_cost(0, last), vec![last])];
            for (earlier, (cost, list)) in cheapest.iter().enumerate() {
                let (rise, entry) = (offsets[last] - offsets[earlier], compute_jump(earlier + 1));
                let is_reversed = earlier + 1 < last
                    && (entry + compute_jump(last)).abs() <= TOLERANCE_MS.max(entry.abs() / 8);
                let has_outage = rise > TOLERANCE_MS && !is_reversed;
                let undoes_fall =
                    earlier > 0 && (1..=rise + TOLERANCE_MS).contains(&-compute_jump(earlier));
                let event_count = i64::from(has_outage) + i64::from(undoes_fall);
                let cost =
                    cost + event_count * EVENT_COST_MS + compute_error_cost(earlier + 1, last);
                if rise >= -TOLERANCE_MS {
                    candidates.push((cost, [&[last][..], list].concat()));
                }
            }
            let (cost, list) = candidates.into_iter().min().unwrap();
            cheapest.push((
                cost + 2 * EVENT_COST_MS * i64::from(segment.is_clamped),
                list,
            ));
        }
        cheapest.pop().unwrap().1
    }
}

fn estimate_true_offsets(offsets: &[i64], trusted: &[usize]) -> Vec<i64> {
    let mut estimates = offsets.to_vec();
    for index in (0..offsets.len()).rev().filter(|it| !trusted.contains(it)) {
        let later_errors = (index + 1..).take_while(|it| !trusted.contains(it));
        let by_later_errors = later_errors
            .filter(|later| offsets[*later] + TOLERANCE_MS >= offsets[index])
            .map(|later| estimates[later] - (offsets[later] - offsets[index]).max(0));
        let mut estimate = by_later_errors.max().unwrap_or(estimates[index + 1]);
        if let Some(&earlier) = trusted.iter().find(|it| **it < index) {
            let lag = offsets[earlier] - offsets[earlier..=index].iter().min().unwrap();
            estimate = estimate.max(offsets[earlier]).min(offsets[index] + lag);
        }
        estimates[index] = estimate.min(estimates[index + 1]);
    }
    estimates
}
