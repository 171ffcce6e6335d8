//! Keeps the lookups of stored batches until they execute. A batch that is missing is prepared again.

use std::collections::BTreeMap;

use dimora_types::{LaneHeight, LaneTip, NodeId, SignedBatch};
use parking_lot::Mutex;

use super::prepared::PreparedBatch;

/// About 260,000 transfers. The limit is per lane, so that no lane displaces another's batches.
const MAX_LANE_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(super) struct PreparedCache {
    lanes: Mutex<BTreeMap<NodeId, Lane>>,
}

#[derive(Default)]
struct Lane {
    batches: BTreeMap<LaneHeight, (LaneTip, PreparedBatch)>,
    size_bytes: usize,
    executed_height: Option<LaneHeight>,
}

impl PreparedCache {
    /// A full lane evicts the batches that execute last.
    pub fn insert_batch(&self, batch: &SignedBatch, prepared: PreparedBatch) {
        let mut lanes = self.lanes.lock();
        let lane = lanes.entry(batch.lane()).or_default();
        lane.remove_batch(batch.height());
        lane.size_bytes += prepared.size_bytes();
        lane.batches.insert(batch.height(), (batch.tip(), prepared));
        while lane.size_bytes > MAX_LANE_BYTES
            && let Some((&height, _)) = lane.batches.last_key_value()
        {
            lane.remove_batch(height);
        }
    }

    pub fn take_batch(&self, batch: &SignedBatch) -> Option<PreparedBatch> {
        let mut lanes = self.lanes.lock();
        let (tip, prepared) = lanes.get_mut(&batch.lane())?.remove_batch(batch.height())?;
        (tip == batch.tip()).then_some(prepared)
    }

    pub fn is_executed(&self, batch: &SignedBatch) -> bool {
        let lanes = self.lanes.lock();
        (lanes.get(&batch.lane())).is_some_and(|lane| Some(batch.height()) <= lane.executed_height)
    }

    /// Removes the results up to the executed `batch` in its lane, which came too late or are of a fork.
    pub fn record_execution(&self, batch: &SignedBatch) {
        if let Some(lane) = self.lanes.lock().get_mut(&batch.lane()) {
            lane.executed_height = Some(batch.height());
            while let Some((&height, _)) = lane.batches.range(..=batch.height()).next() {
                lane.remove_batch(height);
            }
        }
    }
}

impl Lane {
    fn remove_batch(&mut self, height: LaneHeight) -> Option<(LaneTip, PreparedBatch)> {
        let removed = self.batches.remove(&height);
        removed.inspect(|(_, prepared)| self.size_bytes -= prepared.size_bytes())
    }
}
