//! The admitted requests that wait for a batch.

use std::collections::VecDeque;
use std::sync::Arc;

use dimora_types::{MAX_BATCH_REQUEST_COUNT, NodeId, SignedRequest, Submitter};

use crate::api::compute_window_bytes;

/// A batch takes no further request beyond this size.
const TARGET_BATCH_BYTES: usize = 256 << 10;

/// How far a node's own evidence may take the queue beyond the lane's budget. Each view can add a
/// request, and a view needs no commit to end (T4).
const MAX_EVIDENCE_BYTES: usize = 16 << 20;

#[derive(Debug, Default)]
pub struct RequestQueue {
    requests: VecDeque<Arc<SignedRequest>>,
    queued_bytes: usize,
    operation_count: usize,
}

impl RequestQueue {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub fn get_window_bytes(&self) -> usize {
        compute_window_bytes(self.queued_bytes, self.operation_count)
    }

    /// Drops a request of `owner` itself if the queue is full. Other requests have passed admission.
    pub fn push_request(
        &mut self,
        request: Arc<SignedRequest>,
        owner: NodeId,
        budget_bytes: usize,
    ) {
        if request.submitter() != Submitter::Node(owner)
            || self.queued_bytes < budget_bytes + MAX_EVIDENCE_BYTES
        {
            self.queued_bytes += request.encoded_len();
            self.operation_count += request.operation_count();
            self.requests.push_back(request);
        }
    }

    /// Takes the oldest requests that fit in a batch, in `free_bytes` and in `max_window_bytes` of the
    /// admission window, but at least one.
    pub fn take_batch_requests(
        &mut self,
        free_bytes: usize,
        max_window_bytes: usize,
    ) -> Vec<Arc<SignedRequest>> {
        let mut count = 0;
        let mut bytes = 0;
        let mut operation_count = 0;
        for request in self.requests.iter().take(MAX_BATCH_REQUEST_COUNT) {
            let next_bytes = bytes + request.encoded_len();
            let next_operation_count = operation_count + request.operation_count();
            let is_full = next_bytes > TARGET_BATCH_BYTES.min(free_bytes)
                || compute_window_bytes(next_bytes, next_operation_count) > max_window_bytes;
            if count > 0 && is_full {
                break;
            }
            count += 1;
            bytes = next_bytes;
            operation_count = next_operation_count;
        }
        self.operation_count -= operation_count;
        self.queued_bytes -= bytes;
        self.requests.drain(..count).collect()
    }
}

#[cfg(test)]
mod tests {
    use dimora_types::{BankId, Digest, Evidence, Operation, Proof, SecretKey, View};

    use super::*;

    #[test]
    fn full_queue_drops_own_evidence_and_keeps_admitted_requests() {
        let owner = NodeId(1);
        let budget_bytes = 1000;
        let operation = Operation::RecordEvidence(Evidence {
            view: View(0),
            proof: Proof::Complaints(Vec::new()),
        });
        let sign_request = |submitter| {
            let key = SecretKey::from_seed([1; 32]);
            let request = SignedRequest::sign(&Digest::default(), submitter, &key, &operation);
            Arc::new(request.unwrap())
        };
        let mut queue = RequestQueue {
            queued_bytes: budget_bytes + MAX_EVIDENCE_BYTES - 1,
            ..RequestQueue::default()
        };
        let own = Submitter::Node(owner);
        let bank = Submitter::Bank(BankId(1));
        for submitter in [own, own, bank] {
            queue.push_request(sign_request(submitter), owner, budget_bytes);
        }
        let submitters: Vec<_> = queue.requests.iter().map(|it| it.submitter()).collect();
        assert_eq!(submitters, [own, bank]);
    }
}
