//! The node's one load signal: how much of the time to a certificate of its own lane is queueing.
//!
//! The baseline comes from measurements that bypass the batches' queues: each peer's ping, and the time
//! of a sync on either side. So distance and slow syncs are no queue, and a queue never becomes the
//! baseline. The signal is the lateness of the (f+1)-th latest ack. f nodes can neither raise nor lower
//! it beyond a correct node's, whatever they announce, and it does not depend on any primary.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_types::{LaneHeight, NodeId};

use crate::tally::find_nth_highest;
use crate::timers::FAULT_TIMEOUT;

/// What the path of a batch takes without a queue.
#[derive(Clone, Debug, Default)]
pub struct PathDelays {
    /// From the sealing of a batch to each node's ack. The owner has no entry.
    pub acks: Vec<(NodeId, Duration)>,
    /// From a quorum of acks to the acks that report the signature checks.
    pub verification: Duration,
    /// From a request's arrival to the start of a group commit that can seal it.
    pub sealing: Duration,
}

#[derive(Debug)]
struct SealedBatch {
    height: LaneHeight,
    sealed_at: Duration,
    /// How long its newest request waited to be sealed. `None` if it is empty.
    sealing_delay: Option<Duration>,
    /// From `sealed_at`, for each node that has acked it.
    ack_delays: Vec<Option<Duration>>,
}

#[derive(Debug)]
pub struct CongestionMeter {
    node_count: usize,
    /// The lane's window bounds them.
    uncertified: VecDeque<SealedBatch>,
    /// Of the oldest batch that the last certificate has covered.
    certified_baseline: Duration,
    /// Of the oldest uncertified batch, like `queueing_delay`.
    pending_baseline: Duration,
    queueing_delay: Duration,
}

impl CongestionMeter {
    pub fn new(node_count: usize) -> Self {
        Self {
            node_count,
            uncertified: VecDeque::new(),
            certified_baseline: Duration::ZERO,
            pending_baseline: Duration::ZERO,
            queueing_delay: Duration::ZERO,
        }
    }

    pub fn record_batch(
        &mut self,
        height: LaneHeight,
        sealing_delay: Option<Duration>,
        uptime: Duration,
    ) {
        self.uncertified.push_back(SealedBatch {
            height,
            sealed_at: uptime,
            sealing_delay,
            ack_delays: vec![None; self.node_count],
        });
    }

    /// A lower `height` than before withdraws the higher acks, as it does in the lane's tally.
    pub fn record_ack(&mut self, node: NodeId, height: LaneHeight, uptime: Duration) {
        let acked_count = self.uncertified.partition_point(|it| it.height <= height);
        for batch in self.uncertified.range_mut(acked_count..) {
            if batch.ack_delays[node.index()].take().is_none() {
                break;
            }
        }
        for batch in self.uncertified.range_mut(..acked_count).rev() {
            let ack_delay = &mut batch.ack_delays[node.index()];
            if ack_delay.is_some() {
                break;
            }
            *ack_delay = Some(uptime - batch.sealed_at);
        }
    }

    /// Returns true if `certified_height` covers a batch that was uncertified so far.
    pub fn is_new_certificate(&self, certified_height: LaneHeight) -> bool {
        (self.uncertified.front()).is_some_and(|it| it.height <= certified_height)
    }

    /// Returns for each newly certified batch how long its newest request would have taken without a queue.
    pub fn record_certified(
        &mut self,
        height: LaneHeight,
        path: &PathDelays,
        uptime: Duration,
    ) -> Vec<(LaneHeight, Duration)> {
        let certified_count = self.uncertified.partition_point(|it| it.height <= height);
        let baselines: Vec<_> = (self.uncertified.drain(..certified_count))
            .filter(|it| it.sealing_delay.is_some())
            .map(|it| (it.height, it.compute_baseline(path, uptime)))
            .collect();
        if let Some((_, baseline)) = baselines.first() {
            self.certified_baseline = *baseline;
        }
        baselines
    }

    /// Samples the oldest uncertified batch.
    pub fn update_queueing_delay(&mut self, path: &PathDelays, uptime: Duration) {
        (self.pending_baseline, self.queueing_delay) = match self.uncertified.front() {
            Some(batch) => {
                let age = uptime - batch.sealed_at + batch.sealing_delay.unwrap_or_default();
                let baseline = batch.compute_baseline(path, uptime);
                (baseline, age.saturating_sub(baseline))
            }
            None => (Duration::ZERO, Duration::ZERO),
        };
    }

    /// Returns how long a request takes without a queue. It follows a slower path before the first
    /// certificate has come over it.
    pub fn get_baseline(&self) -> Duration {
        self.certified_baseline.max(self.pending_baseline)
    }

    pub fn get_queueing_delay(&self) -> Duration {
        self.queueing_delay
    }
}

impl SealedBatch {
    /// Returns the time to a quorum of acks, less the lateness of the (f+1)-th latest, plus the steps
    /// before and after. An ack that is missing counts as arriving now.
    fn compute_baseline(&self, path: &PathDelays, uptime: Duration) -> Duration {
        let weak_quorum = path.acks.len() / 3 + 1;
        let get_ack_delay =
            |node: NodeId| self.ack_delays[node.index()].unwrap_or(uptime - self.sealed_at);
        let ack_delays = path.acks.iter().map(|(node, _)| get_ack_delay(*node));
        let quorum_delay = find_nth_highest(ack_delays, weak_quorum).unwrap_or_default();
        // `FAULT_TIMEOUT` keeps the lateness of an early ack from being negative.
        let offset_latenesses = (path.acks.iter())
            .map(|(node, delay)| get_ack_delay(*node) + FAULT_TIMEOUT - FAULT_TIMEOUT.min(*delay));
        let offset_lateness = find_nth_highest(offset_latenesses, weak_quorum);
        let ack_baseline =
            (quorum_delay + FAULT_TIMEOUT).saturating_sub(offset_lateness.unwrap_or(FAULT_TIMEOUT));
        path.sealing.max(self.sealing_delay.unwrap_or_default()) + ack_baseline + path.verification
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Node 0 owns the lane. `groups` holds a number of peers, their baseline and the delay of their
    /// acks. Returns the queueing delay at `certified_ms`.
    fn measure_queue_ms(groups: &[(usize, u64, Option<u64>)], certified_ms: u64) -> u128 {
        let at = Duration::from_millis;
        let (mut meter, mut path) = (CongestionMeter::new(13), PathDelays::default());
        meter.record_batch(LaneHeight(1), Some(Duration::ZERO), Duration::ZERO);
        let peers = (groups.iter()).flat_map(|group| std::iter::repeat_n(group, group.0));
        for (node, (_, baseline_ms, ack_ms)) in (1..13).map(NodeId).zip(peers) {
            path.acks.push((node, at(*baseline_ms)));
            if let Some(ack_ms) = ack_ms {
                meter.record_ack(node, LaneHeight(1), at(*ack_ms));
            }
        }
        meter.update_queueing_delay(&path, at(certified_ms));
        meter.record_certified(LaneHeight(1), &path, at(certified_ms));
        let queueing_delay = at(certified_ms).saturating_sub(meter.get_baseline());
        assert_eq!(meter.get_queueing_delay(), queueing_delay);
        queueing_delay.as_millis()
    }

    #[test]
    fn distant_node_in_a_bare_quorum_is_no_queue() {
        let groups = [(4, 0, None), (7, 60, Some(60)), (1, 480, Some(480))];
        assert_eq!(measure_queue_ms(&groups, 480), 0);
    }

    #[test]
    fn late_node_in_a_bare_quorum_is_a_queue() {
        let groups = [(4, 0, None), (7, 60, Some(60)), (1, 80, Some(480))];
        assert_eq!(measure_queue_ms(&groups, 480), 400);
    }

    #[test]
    fn late_minority_is_no_queue() {
        assert_eq!(measure_queue_ms(&[(4, 2, None), (8, 80, Some(80))], 80), 0);
    }

    #[test]
    fn inflated_baselines_of_f_nodes_hide_no_queue() {
        let groups = [(4, 60_000, Some(299)), (4, 60, Some(290)), (4, 60, None)];
        assert_eq!(measure_queue_ms(&groups, 299), 230);
    }

    #[test]
    fn withdrawn_ack_counts_as_missing() {
        let at = Duration::from_millis;
        let mut meter = CongestionMeter::new(4);
        let path = PathDelays {
            acks: vec![
                (NodeId(1), at(0)),
                (NodeId(2), at(60)),
                (NodeId(3), at(480)),
            ],
            ..PathDelays::default()
        };
        meter.record_batch(LaneHeight(1), Some(Duration::ZERO), Duration::ZERO);
        for (node, height, delay_ms) in [(1, 1, 1), (1, 0, 2), (2, 1, 60), (3, 1, 480)] {
            meter.record_ack(NodeId(node), LaneHeight(height), at(delay_ms));
        }
        meter.update_queueing_delay(&path, at(480));
        assert_eq!(meter.get_queueing_delay(), Duration::ZERO);
    }

    #[test]
    fn late_signature_checks_are_a_queue() {
        assert_eq!(measure_queue_ms(&[(12, 60, Some(60))], 260), 200);
    }
}
