//! Submits evidence whose signatures are all valid, and that is not why any view ended.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::Input;
use dimora_types::{
    Complaint, Endorsement, Evidence, ForcedResignation, NodeId, Operation, PeerMessage, Proof,
    Resignation, ResignationReason, Signed, SignedRequest, Submitter, View,
};

use super::Signers;
use crate::adversary::behavior::{Behavior, Context};

const INTERVAL: Duration = Duration::from_millis(400);

pub struct FalseEvidence {
    signers: Signers,
    /// Each peer's first complaint in each view, however old.
    complaints: BTreeMap<View, BTreeMap<NodeId, Arc<Signed<Complaint>>>>,
    submitted_at: Duration,
}

impl FalseEvidence {
    pub(super) fn new(signers: Signers) -> Self {
        Self {
            signers,
            complaints: BTreeMap::new(),
            submitted_at: Duration::ZERO,
        }
    }

    /// The resignation is never sent to a peer, so it ends no view.
    fn build_resignation(&self, view: View, context: &Context) -> Option<Proof> {
        let primary = context.identity.committee.get_master_primary(view);
        let primary = self.signers.find_identity(primary)?;
        let reason = ResignationReason::UnprovableProposal;
        Some(match view.0 % 3 {
            2 => Proof::Resignation(primary.sign(ForcedResignation { view, reason })),
            _ => Proof::Handover(primary.sign(Resignation { view })),
        })
    }

    fn build_complaints(&self, view: View, context: &Context) -> Option<Proof> {
        let mut complaints = self.complaints.get(&view)?.clone();
        let own = self
            .signers
            .sign_with_each(complaints.values().next()?.content());
        complaints.extend(own.into_iter().map(|it| (it.signer(), it)));
        (complaints.len() >= context.identity.committee.quorum())
            .then(|| Proof::Complaints(complaints.into_values().collect()))
    }

    /// A node can endorse one cause per view, so the genuine endorsement comes too late.
    fn submit_evidence(&self, view: View, context: &mut Context) {
        let proof = self.build_resignation(view, context);
        let Some(proof) = proof.or_else(|| self.build_complaints(view, context)) else {
            return;
        };
        let (mut evidence, identity) = (Evidence { view, proof }, &context.identity);
        if context.random.draw_bool(0.8) {
            let stored = self.complaints.get(&view).and_then(|it| it.values().next());
            let endorsement = Endorsement {
                finding: stored.map(|complaint| complaint.finding.clone()),
                ..evidence.build_endorsement()
            };
            evidence = evidence.with_endorsement(identity.sign(endorsement));
        }
        let request = SignedRequest::sign(
            identity.committee.era_id(),
            Submitter::Node(identity.node),
            &identity.key,
            &Operation::RecordEvidence(evidence),
        );
        if let Ok(request) = request {
            context.inject_request(Arc::new(request));
        }
    }
}

impl Behavior for FalseEvidence {
    fn filter_input(&mut self, input: Input, _: &mut Context) -> Option<Input> {
        if let Input::Message { message, .. } = &input
            && let PeerMessage::Complaint { complaint, .. } = message
        {
            let of_view = self.complaints.entry(complaint.view).or_default();
            of_view
                .entry(complaint.signer())
                .or_insert(complaint.clone());
        }
        Some(input)
    }

    fn handle_tick(&mut self, context: &mut Context) {
        if context.now.uptime.abs_diff(self.submitted_at) < INTERVAL {
            return;
        }
        self.submitted_at = context.now.uptime;
        let distance = context.random.draw_range(1..=1000);
        for view in [context.view, View(context.view.0 + distance)] {
            self.submit_evidence(view, context);
        }
    }
}
