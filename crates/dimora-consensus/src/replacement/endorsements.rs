//! R5: puts the evidence of each ended view in the ledger, with this node's endorsement.

use std::collections::BTreeMap;
use std::sync::Arc;

use dimora_types::{
    Block, Endorsement, Evidence, Finding, Operation, Proof, SignedRequest, Submitter, View,
};

use crate::environment::Environment;
use crate::journal::JournalRecord;
use crate::notice::{Notice, Notices};
use crate::outbox::Outbox;

#[derive(Debug, Default)]
pub struct Endorsements {
    /// This node's endorsed evidence that no delivered block holds yet.
    unordered: BTreeMap<View, Arc<Evidence>>,
}

impl Endorsements {
    /// Call it as this node leaves `view`, because a vote alone ends none. A node that has only followed
    /// other votes has no `cause`, and submits just its own `finding`.
    pub fn endorse_view(
        &mut self,
        env: &Environment,
        view: View,
        cause: Option<Proof>,
        finding: Option<Finding>,
        outbox: &mut Outbox,
    ) -> Notices {
        if cause.is_none() && finding.is_none() {
            return Notices::none();
        }
        let endorsement = env.sign(Endorsement {
            view,
            cause: cause.as_ref().map(Proof::get_cause),
            finding,
            needs_attestations: true,
        });
        let proof = cause.unwrap_or(Proof::Complaints(Vec::new()));
        let evidence = Arc::new(Evidence { view, proof }.with_endorsement(endorsement));
        outbox.push_journal_record(JournalRecord::Proof(evidence.clone()));
        self.submit_evidence(env, evidence)
    }

    /// The ledger ignores a second copy, as after a restart.
    pub fn submit_evidence(&mut self, env: &Environment, evidence: Arc<Evidence>) -> Notices {
        self.unordered.insert(evidence.view, evidence.clone());
        // A view needs no commit to end, so only one round of the succession is kept (T4).
        if self.unordered.len() > env.committee.node_count() {
            self.unordered.pop_first();
        }
        let operation = Operation::RecordEvidence(Arc::unwrap_or_clone(evidence));
        let submitter = Submitter::Node(env.node);
        let request = SignedRequest::sign(env.committee.era_id(), submitter, &env.key, &operation)
            .expect("the limits on evidence keep it within a request");
        Notice::EvidenceSigned(Arc::new(request)).into()
    }

    pub fn forget_ordered(&mut self, env: &Environment, block: &Block) {
        if self.unordered.is_empty() {
            return;
        }
        let batches = block.batches.iter().filter(|it| it.has_node_requests());
        for request in batches.flat_map(|batch| batch.requests()) {
            if request.submitter() == Submitter::Node(env.node)
                && request.public_key() == env.key.public_key()
                && let Operation::RecordEvidence(evidence) = request.decode_operation()
            {
                self.unordered.remove(&evidence.view);
            }
        }
    }

    pub fn list_unordered(&self) -> impl Iterator<Item = &Arc<Evidence>> {
        self.unordered.values()
    }
}
