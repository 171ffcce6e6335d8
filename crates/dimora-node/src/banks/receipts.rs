//! Turns executed and certified blocks into receipts, and refuses the requests that will get none.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_storage::ExecutedBlock;
use dimora_types::{
    BlockCertificate, Digest, Height, MAX_CLIENT_MESSAGE_BYTES, MAX_PROOF_COUNT, NodeMessage,
    OutcomeProof, Refusal, measure_encoded_len,
};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use super::outbox::Outbox;
use super::pending::PendingTable;
use super::recent_receipts::RecentReceipts;
use crate::context::Context;
use crate::monitor::limit::Limit;

/// The outcomes that may wait for f+1 replies. A block counts as at least one. The first blocks
/// after a stall hold up to all lanes' budgets, and dropping them would have all of that resent.
const MAX_UNCERTIFIED_OUTCOME_COUNT: usize = 1 << 20;

/// Replies can be lost. After this long, the banks of an executed block are told to resend, if a later
/// block is certified. Otherwise the replies are late, and those for a resend would be too.
const CERTIFICATE_TIMEOUT: Duration = Duration::from_secs(2);

/// The certified blocks that may wait for the thread that builds receipts.
const MAX_CERTIFIED_BLOCK_COUNT: usize = 1024;

/// A request that got no outcome for this long is refused, and its memory is released.
const PENDING_TIMEOUT: Duration = Duration::from_secs(30);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

/// Leaves room for the certificate in a [`NodeMessage::Receipts`].
const MAX_PROOF_BYTES: usize = MAX_CLIENT_MESSAGE_BYTES - (8 << 10);

type CertifiedBlock = (ExecutedBlock, Arc<BlockCertificate>);

/// The part that runs on the core thread. It only matches blocks with their certificates.
pub struct ReceiptDispatcher {
    pending: Arc<Mutex<PendingTable>>,
    uncertified_blocks: BTreeMap<Height, (ExecutedBlock, Instant)>,
    uncertified_outcomes: Limit,
    /// The greatest height with a certificate.
    certified_height: Height,
    certified_blocks: mpsc::Sender<CertifiedBlock>,
    certified_limit: Limit,
}

impl ReceiptDispatcher {
    pub fn spawn(
        runtime: &Handle,
        context: &Arc<Context>,
        pending: Arc<Mutex<PendingTable>>,
        recent: Arc<Mutex<RecentReceipts>>,
    ) -> Self {
        let (certified_blocks, receiver) = mpsc::channel(MAX_CERTIFIED_BLOCK_COUNT);
        runtime.spawn(send_receipts(
            context.clone(),
            pending.clone(),
            recent,
            receiver,
        ));
        runtime.spawn(expire_requests(context.clone(), pending.clone()));
        let limits = &context.metrics.limits;
        Self {
            pending,
            uncertified_blocks: BTreeMap::new(),
            uncertified_outcomes: limits
                .create("uncertified_outcomes", MAX_UNCERTIFIED_OUTCOME_COUNT),
            certified_height: 0,
            certified_blocks,
            certified_limit: limits.create("certified_blocks", MAX_CERTIFIED_BLOCK_COUNT),
        }
    }

    pub fn refuse_request(&self, digest: &Digest, refusal: Refusal) {
        self.pending.lock().refuse(digest, &refusal);
    }

    pub fn record_execution(&mut self, block: ExecutedBlock) {
        let now = Instant::now();
        while let Some((&height, (_, executed_at))) = self.uncertified_blocks.first_key_value() {
            let timeout = match height < self.certified_height {
                true => CERTIFICATE_TIMEOUT,
                false => PENDING_TIMEOUT,
            };
            if self.uncertified_outcomes.usage() > self.uncertified_outcomes.capacity() {
                self.uncertified_outcomes.record_hit();
            } else if now - *executed_at < timeout {
                break;
            }
            self.take_block(height)
                .inspect(|block| self.refuse_block(block));
        }
        let usage = self.uncertified_outcomes.usage();
        self.uncertified_outcomes
            .set_usage(usage + block.outcomes.len().max(1));
        self.uncertified_blocks
            .insert(block.header.height, (block, now));
    }

    pub fn record_certificate(&mut self, certificate: Arc<BlockCertificate>) {
        self.certified_height = self.certified_height.max(certificate.header.height);
        let Some(block) = self.take_block(certificate.header.height) else {
            return;
        };
        if block.outcomes.is_empty() {
            return;
        }
        if let Err(error) = self.certified_blocks.try_send((block, certificate)) {
            self.certified_limit.record_hit();
            self.refuse_block(&error.into_inner().0);
        }
        self.certified_limit
            .set_usage(MAX_CERTIFIED_BLOCK_COUNT - self.certified_blocks.capacity());
    }

    fn take_block(&mut self, height: Height) -> Option<ExecutedBlock> {
        let (block, _) = self.uncertified_blocks.remove(&height)?;
        let usage = self.uncertified_outcomes.usage();
        self.uncertified_outcomes
            .set_usage(usage - block.outcomes.len().max(1));
        Some(block)
    }

    fn refuse_block(&self, block: &ExecutedBlock) {
        let mut pending = self.pending.lock();
        for outcome in &block.outcomes {
            pending.refuse(&outcome.request_digest, &Refusal::NotReady);
        }
    }
}

async fn send_receipts(
    context: Arc<Context>,
    pending: Arc<Mutex<PendingTable>>,
    recent: Arc<Mutex<RecentReceipts>>,
    mut certified_blocks: mpsc::Receiver<CertifiedBlock>,
) {
    while let Some((block, certificate)) = certified_blocks.recv().await {
        let block = Arc::new(block);
        recent
            .lock()
            .record_block(block.clone(), certificate.clone(), Instant::now());
        if pending.lock().is_empty() {
            continue;
        }
        let answered: Vec<_> = {
            let mut pending = pending.lock();
            let outcomes = block.outcomes.iter().enumerate();
            outcomes
                .filter_map(|(index, outcome)| {
                    Some((index, pending.remove(&outcome.request_digest)?))
                })
                .collect()
        };
        let now = Instant::now();
        if let Some(admitted_at) = answered.iter().map(|(_, it)| it.admitted_at).min() {
            context.metrics.service.record_wait(now - admitted_at);
        }
        let mut indexes_by_connection: HashMap<usize, (Outbox, Vec<usize>)> = HashMap::new();
        for (index, request) in answered {
            context
                .metrics
                .receipt_seconds
                .observe((now - request.admitted_at).as_secs_f64());
            for waiter in request.waiters {
                let entry = indexes_by_connection.entry(waiter.id());
                entry.or_insert((waiter, Vec::new())).1.push(index);
            }
        }
        for (outbox, indexes) in indexes_by_connection.into_values() {
            let proofs = indexes
                .into_iter()
                .filter_map(|index| block.build_proof(index));
            for proofs in split_into_messages(proofs) {
                outbox.push(NodeMessage::Receipts {
                    certificate: certificate.clone(),
                    proofs,
                });
            }
            // The sessions share this thread, and a large block has thousands of them waiting.
            tokio::task::coop::consume_budget().await;
        }
    }
}

/// Groups `proofs` so that each group fits one message.
fn split_into_messages(proofs: impl Iterator<Item = OutcomeProof>) -> Vec<Vec<OutcomeProof>> {
    let mut groups: Vec<Vec<OutcomeProof>> = Vec::new();
    let mut group_bytes = 0;
    for proof in proofs {
        let proof_bytes = measure_encoded_len(&proof);
        group_bytes += proof_bytes;
        match groups.last_mut() {
            Some(group) if group.len() < MAX_PROOF_COUNT && group_bytes <= MAX_PROOF_BYTES => {
                group.push(proof);
            }
            _ => {
                groups.push(vec![proof]);
                group_bytes = proof_bytes;
            }
        }
    }
    groups
}

/// Refuses every pending request while the node cannot order (P5), and otherwise the expired ones.
async fn expire_requests(context: Arc<Context>, pending: Arc<Mutex<PendingTable>>) {
    let mut status = context.status.subscribe();
    let mut next_expiry_at = Instant::now();
    while status.changed().await.is_ok() {
        let now = Instant::now();
        if let Err(refusal) = context.check_availability() {
            pending.lock().refuse_older_than(now, &refusal);
        } else if now >= next_expiry_at
            && let Some(cutoff) = now.checked_sub(PENDING_TIMEOUT)
        {
            let max_wait = pending.lock().find_max_wait(now);
            context.metrics.service.record_wait(max_wait);
            pending.lock().refuse_older_than(cutoff, &Refusal::NotReady);
            next_expiry_at = now + EXPIRY_INTERVAL;
        }
    }
}

#[cfg(test)]
mod tests {
    use dimora_types::{MerklePath, NodeId, Outcome, TransferResult, TransferStatus};

    use super::*;

    fn split_proofs(proof_count: usize, transfer_count: usize) -> Vec<Vec<OutcomeProof>> {
        let status = TransferStatus::Settled;
        let result = TransferResult {
            status,
            height: u64::MAX,
            is_duplicate: true,
            is_replay: false,
        };
        let proof = OutcomeProof {
            request_digest: Digest::default(),
            lane: NodeId(0),
            outcome: Outcome::Transfers(vec![result; transfer_count]),
            path: MerklePath {
                index: 0,
                siblings: vec![Digest::default(); 16],
            },
        };
        split_into_messages(std::iter::repeat_n(proof, proof_count))
    }

    #[test]
    fn messages_respect_the_limits_on_proofs_and_bytes() {
        let lengths: Vec<_> = split_proofs(2100, 1).iter().map(Vec::len).collect();
        assert_eq!(lengths, [1024, 1024, 52]);

        let groups = split_proofs(300, 8192);
        assert!(groups.len() > 1);
        assert_eq!(groups.iter().map(Vec::len).sum::<usize>(), 300);
        assert!(
            groups
                .iter()
                .all(|group| measure_encoded_len(group) <= MAX_PROOF_BYTES + 4)
        );
    }
}
