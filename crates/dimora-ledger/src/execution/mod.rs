//! The execution of one block: compaction and expiries first, then each request in order.
//!
//! A hostile lane can order any self-consistently signed request, at any time and many times. So
//! each request is authenticated here, and each operation is safe to replay.

mod admin;
mod deduplication;
mod linked;
mod query;
mod transfer;
mod two_phase;

use std::collections::BTreeSet;

use dimora_types::{
    Block, Evidence, NodeId, Operation, Outcome, RequestFailure, SignedRequest, Submitter, View,
};
use dimora_watchdog::verify_evidence;

use crate::ledger::Ledger;
use crate::store::LedgerStore;

pub(crate) struct Execution<'a, S> {
    /// Already has the block's height and time.
    ledger: &'a mut Ledger,
    store: &'a mut S,
    /// The view in which the block was proposed.
    view: View,
    /// The nodes that have submitted invalid evidence in this block. Their other evidence is not
    /// verified, or a hostile node could stall execution with signature checks.
    invalid_evidence_submitters: BTreeSet<NodeId>,
}

impl<'a, S: LedgerStore> Execution<'a, S> {
    pub fn new(ledger: &'a mut Ledger, store: &'a mut S, view: View) -> Self {
        Self {
            ledger,
            store,
            view,
            invalid_evidence_submitters: BTreeSet::new(),
        }
    }

    pub fn execute_block(mut self, block: &Block) -> Result<Vec<Outcome>, S::Error> {
        self.compact_id_log()?;
        self.expire_pending_transfers()?;
        let mut outcomes = Vec::with_capacity(block.request_count());
        for (request_index, request) in (0..).zip(block.prefetch_requests()) {
            outcomes.push(self.execute_request(request_index, request)?);
        }
        Ok(outcomes)
    }

    fn execute_request(
        &mut self,
        request_index: u32,
        request: &SignedRequest,
    ) -> Result<Outcome, S::Error> {
        let submitter = request.submitter();
        if let Err(failure) = self
            .ledger
            .directory()
            .authenticate(submitter, &request.public_key())
        {
            return Ok(Outcome::Failed(failure));
        }
        if let Submitter::Bank(payer) = submitter
            && request.transfer_count() > 0
        {
            return self
                .execute_transfers(payer, request_index, request)
                .map(Outcome::Transfers);
        }
        Ok(match (submitter, request.decode_operation()) {
            (Submitter::Bank(payee), Operation::Resolve(resolutions)) => {
                let results = resolutions
                    .iter()
                    .map(|each| self.execute_resolution(payee, each));
                Outcome::Transfers(results.collect::<Result<_, _>>()?)
            }
            (_, Operation::Query { query, .. }) => self.answer_query(submitter, &query)?,
            (Submitter::Operator(_), Operation::Admin(command)) => {
                Outcome::Admin(self.execute_command(&command))
            }
            (Submitter::Node(node), Operation::RecordEvidence(evidence)) => {
                let proof = evidence.proof.split_endorsements().0.clone();
                self.record_evidence(node, &Evidence { proof, ..evidence })
            }
            _ => Outcome::Failed(RequestFailure::NotPermitted),
        })
    }

    /// Keeps the first valid evidence of each view (R5).
    fn record_evidence(&mut self, node: NodeId, evidence: &Evidence) -> Outcome {
        if self.ledger.registry.evidence_views.contains(&evidence.view) {
            return Outcome::EvidenceRecorded;
        }
        // The cluster file's updates differ between nodes, so the keys must come from the ledger.
        let committee = self
            .ledger
            .cluster
            .committee()
            .with_keys(self.ledger.directory().nodes());
        if self.invalid_evidence_submitters.contains(&node)
            || verify_evidence(evidence, &committee.without_revoked_keys()).is_err()
        {
            self.invalid_evidence_submitters.insert(node);
            return Outcome::Failed(RequestFailure::InvalidEvidence);
        }
        self.ledger
            .registry
            .get_mut()
            .evidence_views
            .insert(evidence.view);
        self.store.put_evidence(evidence.view, evidence);
        Outcome::EvidenceRecorded
    }
}
