//! L5: limits what a lane has between this node's ack and its execution. A correct owner stays within
//! the byte limit by itself. A hostile one waits here instead of filling the executor's queue.

use std::collections::VecDeque;
use std::sync::Arc;

use dimora_types::SignedBatch;

use super::Lane;
use super::store::compute_batch_size;
use crate::lanes::ack_pacing::{RateAccount, UnorderedLoad};

/// A batch counts as having at least one operation per this many bytes.
const MAX_OPERATION_BYTES: usize = 256;

/// An undated text id has this many look-ups, each of which stores a record of about this size.
const MAX_EXEMPT_LOOKUP_COUNT: usize = 3;
const LOOKUP_RECORD_BYTES: usize = 40;

/// Returns how many of a batch's operations are look-ups whose records fit, together with the
/// payload, in [`MAX_OPERATION_BYTES`] per other operation.
fn count_exempt_lookups(
    transfer_count: usize,
    operation_count: usize,
    payload_bytes: usize,
) -> usize {
    let lookup_count = (operation_count.saturating_sub(transfer_count))
        .min(MAX_EXEMPT_LOOKUP_COUNT * transfer_count);
    let stored_bytes = payload_bytes + LOOKUP_RECORD_BYTES * lookup_count;
    lookup_count.min(operation_count.saturating_sub(stored_bytes / MAX_OPERATION_BYTES))
}

/// What batches cost in memory and in execution.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    pub bytes: usize,
    pub operation_count: usize,
}

impl Load {
    /// Applies `combine` to the bytes of both loads, and to their operations.
    pub fn combine_with(self, other: Self, combine: impl Fn(usize, usize) -> usize) -> Self {
        Self {
            bytes: combine(self.bytes, other.bytes),
            operation_count: combine(self.operation_count, other.operation_count),
        }
    }

    pub fn add_load(self, other: Self) -> Self {
        self.combine_with(other, usize::saturating_add)
    }
}

impl<'a> FromIterator<&'a Arc<SignedBatch>> for Load {
    fn from_iter<T: IntoIterator<Item = &'a Arc<SignedBatch>>>(batches: T) -> Self {
        let loads = batches.into_iter().map(|batch| Self {
            bytes: compute_batch_size(batch),
            operation_count: (batch.payload_bytes() / MAX_OPERATION_BYTES)
                .max(batch.operation_count()),
        });
        loads.fold(Self::default(), Self::add_load)
    }
}

#[derive(Debug, Default)]
pub struct Pacing {
    /// The lane's load in each delivered block that awaits execution.
    pub unexecuted: VecDeque<Load>,
    /// The load as last measured, and that of the batches acked since.
    outstanding: Load,
    pub limit: Load,
    pub unordered: UnorderedLoad,
    /// The part of the limit's bytes that `unordered` adds to the lane's budget.
    pub allowance_bytes: usize,
    pub rate_account: RateAccount,
}

impl Pacing {
    /// A batch passes if the lane is below all limits, so that no size of batch is blocked for good.
    pub(super) fn try_charge_batch(&mut self, batch: &Arc<SignedBatch>) -> bool {
        let has_room = self.outstanding.bytes < self.limit.bytes
            && self.outstanding.operation_count < self.limit.operation_count
            && self.rate_account.has_credit();
        if has_room {
            self.outstanding = self.outstanding.add_load(Load::from_iter([batch]));
            self.charge_rate(batch);
        }
        has_room
    }

    pub fn charge_rate(&mut self, batch: &Arc<SignedBatch>) {
        let load = Load::from_iter([batch]);
        self.rate_account.charge_operations(load.operation_count);
        self.rate_account.record_lookups(count_exempt_lookups(
            batch.transfer_count(),
            batch.operation_count(),
            batch.payload_bytes(),
        ));
    }

    pub fn count_unexecuted_bytes(&self) -> usize {
        self.unexecuted.iter().map(|load| load.bytes).sum()
    }
}

impl Lane {
    /// Returns by how much the lane may exceed its byte budget because the master lags (L4).
    pub fn allowance_bytes(&self) -> usize {
        self.pacing.allowance_bytes
    }

    /// Measures the certified batches that the master has not committed.
    pub fn measure_unordered_load(&self) -> Load {
        let certified = self.store.list_pending(self.certified().height);
        let unordered = certified.filter(|batch| batch.height() > self.committed_height);
        unordered.collect()
    }

    /// Measures the unexecuted batches that this node has acked or that others have certified.
    pub fn measure_outstanding_load(&mut self) -> Load {
        let height = self.own_ack.stored.height.max(self.certified().height);
        let pending = self.store.list_pending(height).collect();
        let unexecuted = self.pacing.unexecuted.iter().copied();
        self.pacing.outstanding = unexecuted.fold(pending, Load::add_load);
        self.pacing.outstanding
    }
}

#[cfg(test)]
mod tests {
    use dimora_types::{
        BankId, Batch, Decision, Digest, NodeId, Operation, Resolution, SecretKey, Signed,
        SignedRequest, Submitter, Timestamp, Tip, TransferKey,
    };

    use super::*;

    #[test]
    fn only_lookups_that_store_little_are_exempt_from_the_ceiling() {
        for (transfer_count, operation_count, payload_bytes, expected) in [
            (1000, 1000, 60_000, 0),
            (1000, 4000, 100_000, 3000),
            (1000, 9000, 100_000, 3000),
            (1000, 4000, 392_000, 2000),
            (1000, 4000, 1_300_000, 0),
            (0, 8000, 30_000, 0),
        ] {
            let actual = count_exempt_lookups(transfer_count, operation_count, payload_bytes);
            assert_eq!(
                actual, expected,
                "{operation_count} in {payload_bytes} bytes"
            );
        }
    }

    #[test]
    fn each_resolution_counts_against_the_share_of_execution() {
        let key = SecretKey::from_seed([1; 32]);
        let cluster_id = Digest::default();
        let resolution = Resolution {
            key: TransferKey {
                payer: BankId(2),
                id: 7.into(),
            },
            decision: Decision::Accept,
            created_at: Timestamp(0),
        };
        let requests = [8192, 3].map(|count| {
            let operation = Operation::Resolve(vec![resolution; count]);
            let request =
                SignedRequest::sign(&cluster_id, Submitter::Bank(BankId(1)), &key, &operation);
            Arc::new(request.unwrap())
        });
        let batch = Batch::new(NodeId(0), Tip::GENESIS, Timestamp(0), requests.to_vec());
        let batch = Arc::new(Signed::sign(batch, NodeId(0), &key, &cluster_id));
        assert_eq!(
            Load::from_iter([&batch]).operation_count,
            128 + 8 * (8192 - 128) + 3
        );
    }
}
