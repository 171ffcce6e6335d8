//! Bounds the bytes that this node has admitted and not seen certified, while certificates take longer
//! than a target. The excess is refused, so a full link or a slow quorum leaves no lasting backlog.
//!
//! A longer route or a pause must not be taken for a queue. It raises the delay in one step, so a limit
//! starts only if the delay goes on rising. And decreases that cost throughput without shortening the
//! delay are undone. Both raise the target for as long as the delay stays.
//!
//! The limit changes once per round, which ends when a batch that was sealed in it is certified.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_types::{Height, Submitter};

use crate::lanes::{Lane, Load};

/// The target is this much above twice the expected time to a certificate.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(600);
/// A raised target is this multiple of the shortest delay. Below 2, so that halving a queue lowers it.
const RAISE_FACTOR: f64 = 1.5;
/// Below this fraction of the target the limit grows by a half per round, and above it by an eighth.
const FAST_GROWTH_RATIO: f64 = 0.7;

const MIN_LIMIT_BYTES: usize = 16 << 10;
/// Part of each increase, so that the lanes which share a link converge on equal limits.
const INCREMENT_BYTES: usize = 4 << 10;

/// The limit is lifted after this time without a refusal or a late round.
const LIMIT_DURATION: Duration = Duration::from_secs(10);

/// The late rounds in a row after which the target rises if the throughput has halved.
const MIN_LATE_ROUND_COUNT: u32 = 2;
/// The target rises after this many in any case, since hostile lanes can keep up the throughput.
const MAX_LATE_ROUND_COUNT: u32 = 10;
/// The factor by which the peak throughput decays per round.
const PEAK_DECAY: f64 = 0.95;

#[derive(Clone, Copy, Debug)]
struct SealedBatch {
    height: Height,
    byte_count: usize,
    sealed_at: Duration,
}

#[derive(Debug, Default)]
struct Round {
    started_at: Duration,
    /// What each member was admitted.
    member_bytes: foldhash::HashMap<Submitter, usize>,
    has_refusal: bool,
    is_first: bool,
    /// Of all lanes.
    certified_bytes: usize,
}

#[derive(Debug, Default)]
struct Limit {
    byte_count: usize,
    /// The limit before the late rounds.
    timely_byte_count: usize,
    expires_at: Duration,
    round: Round,
    /// The late rounds with a refusal since the last timely round.
    late_round_count: u32,
    peak_bytes_per_s: f64,
}

#[derive(Debug, Default)]
pub struct AdmissionWindow {
    /// What the least round trips of the last minutes and the syncs of a quorum take.
    expected_time: Duration,
    /// Falls with the shortest time to a certificate.
    raised_target: Duration,
    /// The lane's window bounds them.
    uncertified: VecDeque<SealedBatch>,
    uncertified_bytes: usize,
    /// For each lane, the certified height up to which its bytes are counted.
    counted_heights: Vec<Height>,
    limit: Option<Limit>,
}

impl AdmissionWindow {
    pub fn set_expected_time(&mut self, expected_time: Duration) {
        self.expected_time = expected_time;
    }

    /// Charges a request, unless its member has had as much in this round as is still free. So the
    /// busiest are refused first, and a request of any size passes while the lane is below its limit.
    pub fn try_admit_request(
        &mut self,
        submitter: Submitter,
        byte_count: usize,
        unsealed_bytes: usize,
    ) -> bool {
        let Some(limit) = &mut self.limit else {
            return true;
        };
        let used_bytes = self.uncertified_bytes + unsealed_bytes;
        let member_bytes = limit.round.member_bytes.entry(submitter).or_default();
        // Without a batch on its way, the round would not end.
        let has_room = used_bytes == 0 || used_bytes + *member_bytes < limit.byte_count;
        if has_room {
            *member_bytes += byte_count;
        } else {
            limit.round.has_refusal = true;
        }
        has_room
    }

    pub fn record_batch(&mut self, height: Height, byte_count: usize, uptime: Duration) {
        self.uncertified_bytes += byte_count;
        self.uncertified.push_back(SealedBatch {
            height,
            byte_count,
            sealed_at: uptime,
        });
    }

    /// Adds what `lanes` have had certified since the last call to the round's throughput.
    pub fn count_certified_bytes(&mut self, lanes: &[Lane]) {
        self.counted_heights.resize(lanes.len(), 0);
        for (lane, counted_height) in lanes.iter().zip(&mut self.counted_heights) {
            let heights = *counted_height + 1..=lane.certified().height;
            *counted_height = *heights.end();
            if let Some(limit) = &mut self.limit {
                let batches = heights.map_while(|height| lane.store().get(height));
                limit.round.certified_bytes += batches.collect::<Load>().bytes;
            }
        }
    }

    pub fn record_certified(&mut self, own_height: Height, uptime: Duration) {
        let mut newest = None;
        while let Some(batch) = self.uncertified.pop_front_if(|it| it.height <= own_height) {
            self.uncertified_bytes -= batch.byte_count;
            newest = Some(batch);
        }
        let Some(batch) = newest else { return };
        let delay = uptime - batch.sealed_at;
        self.raised_target = self.raised_target.min(delay.mul_f64(RAISE_FACTOR));
        let least_target = self.expected_time * 2 + MAX_QUEUE_DELAY;
        let target = least_target.max(self.raised_target);
        match &mut self.limit {
            None if delay > target && target == least_target => {
                self.raised_target = delay.mul_f64(RAISE_FACTOR);
            }
            None if delay > target => {
                // The batches in flight see one direction of a longer route, so it comes in two steps.
                self.raised_target = delay.mul_f64(RAISE_FACTOR);
                let byte_count = get_min_limit(delay).max(self.uncertified_bytes);
                self.limit = Some(Limit {
                    byte_count,
                    timely_byte_count: byte_count,
                    expires_at: uptime + LIMIT_DURATION,
                    round: Round {
                        is_first: true,
                        ..Round::new(uptime)
                    },
                    ..Limit::default()
                });
            }
            Some(limit) if batch.sealed_at > limit.round.started_at => {
                self.finish_round(delay, target, uptime);
            }
            // The first round has the whole backlog ahead of it, so its end would come too late.
            Some(limit) if delay > target && limit.round.is_first => {
                limit.round = Round::new(uptime);
                limit.expires_at = uptime + LIMIT_DURATION;
                limit.halve_bytes(delay);
            }
            _ => {}
        }
    }

    fn finish_round(&mut self, delay: Duration, target: Duration, uptime: Duration) {
        let Some(limit) = &mut self.limit else { return };
        let round = std::mem::replace(&mut limit.round, Round::new(uptime));
        let bytes_per_s = round.certified_bytes as f64 / (uptime - round.started_at).as_secs_f64();
        limit.peak_bytes_per_s = bytes_per_s.max(limit.peak_bytes_per_s * PEAK_DECAY);
        if delay > target {
            limit.halve_bytes(delay);
            limit.late_round_count += u32::from(round.has_refusal);
        } else {
            limit.late_round_count = 0;
            if round.has_refusal {
                let divisor = if delay < target.mul_f64(FAST_GROWTH_RATIO) {
                    2
                } else {
                    8
                };
                limit.byte_count += limit.byte_count / divisor + INCREMENT_BYTES;
            }
            limit.timely_byte_count = limit.byte_count;
        }
        if round.has_refusal || delay > target {
            limit.expires_at = uptime + LIMIT_DURATION;
        }
        let has_lost_throughput = limit.late_round_count >= MIN_LATE_ROUND_COUNT
            && bytes_per_s < limit.peak_bytes_per_s / 2.0;
        // Lifting the limit instead would admit the banks' whole backlog if the delay is a queue.
        if has_lost_throughput || limit.late_round_count >= MAX_LATE_ROUND_COUNT {
            self.raised_target = delay.mul_f64(RAISE_FACTOR);
            limit.byte_count = limit.timely_byte_count;
            limit.late_round_count = 0;
        }
        self.limit.take_if(|limit| uptime >= limit.expires_at);
    }
}

/// The least limit admits `MIN_LIMIT_BYTES` per second, since a lane with less causes no queue.
fn get_min_limit(delay: Duration) -> usize {
    (MIN_LIMIT_BYTES as f64 * delay.as_secs_f64().max(1.0)) as usize
}

impl Limit {
    fn halve_bytes(&mut self, delay: Duration) {
        self.byte_count = get_min_limit(delay).max(self.byte_count / 2);
    }
}

impl Round {
    fn new(started_at: Duration) -> Self {
        Self {
            started_at,
            ..Self::default()
        }
    }
}

#[cfg(test)]
mod tests;
