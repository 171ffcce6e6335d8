//! The history of the jumps of ledger time, and the estimate of true time that follows from it.
//!
//! A *segment* is a run of blocks between two jumps. Its *offset* is ledger time less running time.
//! An outage raises the offset, and a clock error raises or lowers it and later reverses that. One
//! jump does not show which of these it is, so every jump explains the whole history anew:
//!
//! - The current segment is taken as right, since no other time is known.
//! - The offsets of right segments never decrease. Of all such selections, the one that needs the
//!   fewest events and the least duration of errors is *trusted*.
//! - Each other segment gets a correction from the trusted ones around it.
//!
//! Nothing that was recorded is rewritten, so an explanation that was chosen during an error leaves
//! no trace once the clocks are right again.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{Height, TimeFalls, Timestamp, convert_to_ms, decode_list};

use crate::clock::Clock;
use crate::limits::MAX_GRADUAL_RISE;

/// At the limit the oldest segment is dropped. Its reservations then end at their own expiry.
const MAX_SEGMENT_COUNT: usize = 512;

/// Offsets that differ by no more than this are equal.
const TOLERANCE_MS: i128 = MAX_GRADUAL_RISE.as_millis() as i128;

/// An explanation with one more outage or error is as unlikely as one whose errors last this much longer.
const EVENT_COST_MS: i128 = 60 * 60 * 1000;

/// Segments are numbered from 0, in order.
pub(crate) type SegmentId = u64;

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
struct Segment {
    start_height: Height,
    start_time: Timestamp,
    start_running_ms: u64,
    /// True if it began with a fall that confirmed time stopped short of the clocks.
    is_clamped: bool,
    /// The estimate of true time less ledger time. It is 0 in a trusted segment.
    correction_ms: i64,
    /// The correction of its reservations. No jump lowers it by more than time falls, because a
    /// release is final, and the explanation that asks for more may be that of a new error.
    expiry_correction_ms: i64,
}

impl Segment {
    fn compute_offset_ms(&self) -> i128 {
        i128::from(self.start_time.0) - i128::from(self.start_running_ms)
    }
}

/// The clock after the last block of an earlier rule version.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct UpgradeTimes {
    pub time: Timestamp,
    pub id_horizon: Timestamp,
    pub running_ms: u64,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Timeline {
    pub upgrade: UpgradeTimes,
    dropped_count: u64,
    /// Oldest first. It is empty before rule version 3.
    #[borsh(deserialize_with = "decode_list::<MAX_SEGMENT_COUNT, _>")]
    segments: Vec<Segment>,
    /// The falls before the second element of `segments`, which no later jump explains anew.
    final_falls: TimeFalls,
    /// The highest ledger time before any fall.
    peak_time: Timestamp,
}

impl Timeline {
    /// Continues from the state of an earlier rule version: each open step starts a segment.
    pub fn from_clock(clock: &Clock) -> Self {
        let first = Segment {
            start_time: Timestamp(
                (clock.compute_confirmed_time().0).saturating_sub(clock.running_ms()),
            ),
            ..Segment::default()
        };
        let others = clock.open_steps().iter().map(|step| Segment {
            start_time: step.end_time,
            start_running_ms: step.opened_at_running_ms,
            ..Segment::default()
        });
        Self {
            upgrade: UpgradeTimes {
                time: clock.time(),
                id_horizon: clock.id_horizon(),
                running_ms: clock.running_ms(),
            },
            segments: [first].into_iter().chain(others).collect(),
            final_falls: clock.falls().clone(),
            ..Self::default()
        }
    }

    /// Returns the segment of `time`, for a timeline that [`Self::from_clock`] has just built.
    pub fn find_segment(&self, time: Timestamp) -> SegmentId {
        let later_segments = self.segments.iter().skip(1);
        later_segments.filter(|it| it.start_time <= time).count() as u64
    }

    pub fn current_segment(&self) -> SegmentId {
        (self.dropped_count).saturating_add(self.segments.len().saturating_sub(1) as u64)
    }

    /// No block of rule version 3 has had a time above both this and the current time.
    pub fn peak_time(&self) -> Timestamp {
        self.peak_time
    }

    /// Starts a segment at block `height`, whose `stamp` made `clock` jump from `previous_time`.
    pub fn record_jump(
        &mut self,
        height: Height,
        previous_time: Timestamp,
        stamp: Timestamp,
        clock: &Clock,
    ) {
        if clock.time() < previous_time {
            self.peak_time = self.peak_time.max(previous_time);
        }
        if self.segments.len() == MAX_SEGMENT_COUNT {
            if let Some((height, time)) = get_fall(&self.segments[..2]) {
                self.final_falls.record_bound(height, time);
            }
            self.segments.remove(0);
            self.dropped_count += 1;
        }
        self.segments.push(Segment {
            start_height: height,
            start_time: clock.time(),
            start_running_ms: clock.running_ms(),
            is_clamped: clock.time().duration_since(stamp) > MAX_GRADUAL_RISE,
            ..Segment::default()
        });
        self.update_corrections(convert_to_ms(previous_time.duration_since(clock.time())));
    }

    /// Returns each segment whose reservations have a correction, and that correction.
    pub fn list_corrections(&self) -> impl Iterator<Item = (SegmentId, i64)> {
        let ids = (0..).map(|index| self.dropped_count.saturating_add(index));
        let corrections = ids.zip(self.segments.iter().map(|it| it.expiry_correction_ms));
        corrections.filter(|(_, correction_ms)| *correction_ms != 0)
    }

    pub fn list_falls(&self) -> TimeFalls {
        let mut falls = self.final_falls.clone();
        for (height, time) in self.segments.windows(2).filter_map(get_fall) {
            falls.record_bound(height, time);
        }
        falls
    }

    /// Returns what ledger time would be at the highest offset of the last `period` of running time.
    pub fn compute_latest_time(&self, clock: &Clock, period: Duration) -> Timestamp {
        let running_ms = clock.running_ms();
        let oldest_ms = running_ms.saturating_sub(convert_to_ms(period));
        let recent_pairs = (self.segments.windows(2).rev())
            .take_while(|pair| pair[1].start_running_ms >= oldest_ms);
        let times = recent_pairs.map(|pair| {
            let elapsed_ms = running_ms.saturating_sub(pair[0].start_running_ms);
            Timestamp(pair[0].start_time.0.saturating_add(elapsed_ms))
        });
        times.fold(clock.time(), Timestamp::max)
    }

    /// Estimates the true offset of each segment, which never decreases from one to the next.
    fn update_corrections(&mut self, fall_ms: u64) {
        let offsets: Vec<_> = (self.segments.iter().map(Segment::compute_offset_ms)).collect();
        let trusted_indexes = select_trusted_segments(&self.segments, &offsets);
        let mut true_offsets = offsets.clone();
        let current_offset = offsets.last().copied().unwrap_or_default();
        let mut peak_offset = current_offset;
        for index in (0..offsets.len().saturating_sub(1)).rev() {
            if let Err(position) = trusted_indexes.binary_search(&index) {
                // At most the rise up to a later segment of the same error was spent in outages.
                let end = trusted_indexes[position];
                let by_later_segments = (index + 1..end).filter_map(|later| {
                    let rise_ms = offsets[later] - offsets[index];
                    (rise_ms >= -TOLERANCE_MS).then(|| true_offsets[later] - rise_ms.max(0))
                });
                let next_offset = true_offsets[index + 1];
                let mut estimate = by_later_segments.max().unwrap_or(next_offset);
                if let Some(&earlier) = trusted_indexes[..position].last() {
                    // The clocks were slow by no more than they fell below the trusted offset.
                    let lags = offsets[earlier..=index]
                        .iter()
                        .map(|it| offsets[earlier] - it);
                    let upper_bound = offsets[index] + lags.fold(0, i128::max);
                    estimate = estimate.clamp(offsets[earlier], upper_bound);
                }
                true_offsets[index] = estimate.min(next_offset);
            }
            let correction_ms = true_offsets[index] - offsets[index];
            // A rise after a fall may be the end of slow clocks, and a release is final. So under any
            // explanation an expiry moves back by no more than time is still below its peak.
            peak_offset = peak_offset.max(offsets[index]);
            let deficit_ms = Some(peak_offset - current_offset).filter(|it| *it > TOLERANCE_MS);
            let bounded_ms = correction_ms.max(-deficit_ms.unwrap_or(0));
            let segment = &mut self.segments[index];
            let lower_bound = segment
                .expiry_correction_ms
                .saturating_sub_unsigned(fall_ms);
            segment.correction_ms = saturate_to_i64(correction_ms);
            segment.expiry_correction_ms = saturate_to_i64(bounded_ms).max(lower_bound);
        }
    }
}

fn saturate_to_i64(value: i128) -> i64 {
    value.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}

/// Returns true if the jump into segment `end` is nearly the opposite of that into segment `start`.
fn is_reversed(offsets: &[i128], start: usize, end: usize) -> bool {
    (1..end).contains(&start) && {
        let [entry_ms, exit_ms] = [start, end].map(|index| offsets[index] - offsets[index - 1]);
        (entry_ms + exit_ms).abs() <= TOLERANCE_MS.max(entry_ms.abs() / 8)
    }
}

/// Returns the height and the estimated true time of the fall between two segments, if there is one.
fn get_fall(pair: &[Segment]) -> Option<(Height, Timestamp)> {
    let (earlier, later) = (pair[0], pair[1]);
    let time_ms = later
        .start_time
        .0
        .saturating_add_signed(later.correction_ms);
    (later.compute_offset_ms() < earlier.compute_offset_ms())
        .then_some((later.start_height, Timestamp(time_ms)))
}

/// Returns the ascending indexes of the cheapest selection that ends with the last segment.
fn select_trusted_segments(segments: &[Segment], offsets: &[i128]) -> Vec<usize> {
    // The cost of taking the segments from `start` to before `end` as errors. Each counts 1 ms more
    // than it lasted, so that a tie trusts a segment.
    let compute_error_cost = |start: usize, end: usize| {
        let duration_ms =
            (segments[end].start_running_ms).saturating_sub(segments[start].start_running_ms);
        i128::from(duration_ms) + (end - start) as i128 * (EVENT_COST_MS + 1)
    };
    let compute_transition_cost = |earlier: usize, later: usize| {
        let rise_ms = offsets[later] - offsets[earlier];
        // Two jumps of nearly opposite size are unlikely to be unrelated, which outweighs an outage.
        let has_outage = rise_ms > TOLERANCE_MS && !is_reversed(offsets, earlier + 1, later);
        // A rise that undoes the fall before it may as well end slow clocks, so durations decide.
        let undoes_fall = (earlier.checked_sub(1)).is_some_and(|previous| {
            (offsets[earlier] + 1..=offsets[later] + TOLERANCE_MS).contains(&offsets[previous])
        });
        let event_count = i128::from(has_outage) + i128::from(undoes_fall);
        (rise_ms >= -TOLERANCE_MS)
            .then(|| event_count * EVENT_COST_MS + compute_error_cost(earlier + 1, later))
    };
    // For each segment, the least cost up to it if it is trusted, and the trusted one before it.
    let mut best: Vec<(i128, Option<usize>)> = Vec::with_capacity(segments.len());
    for (index, segment) in segments.iter().enumerate() {
        let continuations = best.iter().enumerate().filter_map(|(earlier, (cost, _))| {
            Some((
                cost + compute_transition_cost(earlier, index)?,
                Some(earlier),
            ))
        });
        let (cost, previous) = continuations.fold((compute_error_cost(0, index), None), Ord::min);
        // A clamped segment has the offset of an earlier one only because the fall stopped there.
        let clamp_cost = 2 * EVENT_COST_MS * i128::from(segment.is_clamped);
        best.push((cost + clamp_cost, previous));
    }
    let mut indexes: Vec<_> =
        std::iter::successors(segments.len().checked_sub(1), |index| best[*index].1).collect();
    indexes.reverse();
    indexes
}
