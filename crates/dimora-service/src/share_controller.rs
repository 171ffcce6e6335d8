//! Samples the node's load, and sets the share that every shard applies.
//!
//! A node has one, since a controller per shard would reduce the share of a shard of small banks to
//! a fraction of what those have pending.

use std::time::{Duration, Instant};

use dimora_types::ReplicaStatus;

use crate::limits::ServiceLimits;
use crate::share::{LoadSample, MemberShare};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

pub struct ShareController {
    share: MemberShare,
    limits: ServiceLimits,
    next_sample_at: Instant,
}

impl ShareController {
    pub fn new(limits: &ServiceLimits, now: Instant) -> Self {
        Self {
            share: MemberShare::new(limits.pending_bytes.capacity()),
            limits: limits.clone(),
            next_sample_at: now + SAMPLE_INTERVAL,
        }
    }

    pub fn poll_deadline(&self) -> Instant {
        self.next_sample_at
    }

    /// `max_member_bytes` is the greatest result of
    /// [`find_max_member_bytes`](crate::ServiceShard::find_max_member_bytes) among the shards.
    pub fn handle_tick(&mut self, status: &ReplicaStatus, max_member_bytes: usize, now: Instant) {
        if now < self.next_sample_at {
            return;
        }
        self.next_sample_at = now + SAMPLE_INTERVAL;
        let delays = &self.limits.queue_delays;
        (delays.certification_ms).set_usage(status.certification_delay_ms as usize);
        let max_lane_bytes = status
            .nodes
            .iter()
            .map(|it| it.lane_bytes)
            .fold(1, u64::max);
        let own_lane_bytes = status.nodes[status.node.index()].lane_bytes;
        self.share.record_sample(LoadSample {
            pressure: delays.compute_pressure(),
            relative_lane_load: own_lane_bytes as f64 / max_lane_bytes as f64,
            pending_bytes: self.limits.pending_bytes.usage(),
            max_member_bytes,
        });
        self.limits.set_share_bytes(self.share.bytes());
    }
}
