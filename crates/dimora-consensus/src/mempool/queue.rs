//! The admitted requests that wait for a batch.

use std::collections::VecDeque;
use std::sync::Arc;

use dimora_types::{MAX_BATCH_REQUEST_COUNT, NodeId, SignedRequest, Submitter};

/// A batch takes no further request beyond this size.
const TARGET_BATCH_BYTES: usize = 256 << 10;

/// How far a node's own evidence may take the queue beyond the lane's budget. Each view can add a
/// request, and a view needs no commit to end (T4).
const MAX_EVIDENCE_BYTES: usize = 16 << 20;

#[derive(Debug, Default)]
pub struct RequestQueue {
    requests: VecDeque<Arc<SignedRequest>>,
    queued_bytes: usize,
}

impl RequestQueue {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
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
            self.requests.push_back(request);
        }
    }

    /// Takes the oldest requests that fit in a batch and in `free_bytes`, but at least one.
    pub fn take_batch_requests(&mut self, free_bytes: usize) -> Vec<Arc<SignedRequest>> {
        let mut count = 0;
        let mut bytes = 0;
        for request in self.requests.iter().take(MAX_BATCH_REQUEST_COUNT) {
            if count > 0 && bytes + request.encoded_len() > TARGET_BATCH_BYTES.min(free_bytes) {
                break;
            }
            count += 1;
            bytes += request.encoded_len();
        }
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
