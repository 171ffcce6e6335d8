//! What a member keeps from its core, and what it keeps of the core's messages from its peers.

use std::sync::Arc;

use dimora_types::{NodeId, PeerMessage};

use super::lane_filler::LaneFiller;
use super::member::Member;
use super::strategy::Tactic;
use crate::adversary::behavior::{Context, Verdict};

/// Returns true for the messages that spread the master's chain or end its view.
fn is_master_message(message: &PeerMessage) -> bool {
    match message {
        PeerMessage::Proposal(proposal) => proposal.instance.is_master(),
        PeerMessage::NewView(new_view) => new_view.instance.is_master(),
        PeerMessage::PrepareCertificate(certificate)
        | PeerMessage::CommitCertificate(certificate) => certificate.proposal.instance.is_master(),
        PeerMessage::Evidence(_) => true,
        _ => false,
    }
}

impl Member {
    /// Returns true if the core may have `message`.
    pub fn receive_message(
        &mut self,
        from: NodeId,
        message: &PeerMessage,
        context: &mut Context,
    ) -> bool {
        // Every node receives the master's view changes, but only its primary starts a view on them.
        if let PeerMessage::ViewChange { view_change, .. } = message
            && (self.roster.committee).get_primary(view_change.instance, view_change.view)
                != context.identity.node
        {
            return true;
        }
        self.observer.record_message(from, message, &self.roster);
        if let Some(accuser) = &mut self.accuser {
            accuser.record_message(from, message);
        }
        let is_own = |signer| signer == context.identity.node;
        let is_leading = self.get_current_primary(context).is_some();
        match message {
            PeerMessage::VoteVector(vote_vector) => {
                if let Some(hidden_tip) =
                    self.primary.as_mut().and_then(|it| it.hidden_tip.as_mut())
                {
                    hidden_tip.record_vote_vector(vote_vector, &self.roster);
                }
                true
            }
            PeerMessage::ViewChange { view_change, .. }
                if view_change.instance.is_master()
                    && self.roster.get_term(view_change.view.master).is_some() =>
            {
                self.start_view(context);
                false
            }
            // The core would take these for its own, and continue or denounce them.
            PeerMessage::Proposal(proposal) if is_leading && proposal.instance.is_master() => {
                !is_own(proposal.signer())
            }
            PeerMessage::NewView(new_view) if is_leading && new_view.instance.is_master() => {
                !is_own(new_view.signer())
            }
            _ => true,
        }
    }

    pub fn filter_send(
        &mut self,
        peer: NodeId,
        message: &PeerMessage,
        context: &Context,
    ) -> Verdict {
        let node = context.identity.node;
        if self.is_spoiled_by(message, context) {
            return Verdict::Drop;
        }
        self.record_core_message(message, node);
        if self.roster.is_starved(peer) && !matches!(message, PeerMessage::Progress(_)) {
            return Verdict::Drop;
        }
        match message {
            PeerMessage::VoteVector(_) => match self.build_vote_vector(peer, context) {
                Some(content) => {
                    let vote_vector = self.signer.sign_vote_vector(peer, content, context);
                    Verdict::Replace(PeerMessage::VoteVector(vote_vector))
                }
                None => Verdict::Drop,
            },
            PeerMessage::Progress(_) | PeerMessage::ViewChange { .. }
                if !self.roster.is_member(peer) =>
            {
                let receiver = self.observer.announcements.get(&peer).map(Arc::as_ref);
                let mut message = message.clone();
                for tactic in &self.roster.spec.strategy.tactics {
                    if let Tactic::Lie(lie) = tactic {
                        lie.alter_message(&mut message, receiver, context);
                    }
                }
                Verdict::Replace(message)
            }
            _ => Verdict::Pass,
        }
    }

    /// Returns true if the core's `message` would reveal or contradict what the coalition signs.
    fn is_spoiled_by(&self, message: &PeerMessage, context: &Context) -> bool {
        let (node, view) = (context.identity.node, context.view);
        let is_core_leading = self.roster.committee.get_master_primary(view) == node
            && self.get_current_primary(context).is_none();
        let is_lane_fork = |filler: &LaneFiller| match message {
            PeerMessage::Batch(batch) => batch.lane() == node && filler.is_forked_by(batch),
            _ => false,
        };
        self.reveals_hidden_votes(message)
            || (is_master_message(message)
                && !is_core_leading
                && self.roster.get_term(view).is_some())
            || self
                .get_hidden_tip()
                .is_some_and(|it| it.is_spoiled_by(message))
            || self.lane_filler.as_ref().is_some_and(is_lane_fork)
    }

    /// The core's certificates may hold the votes that its vote vectors omit.
    fn reveals_hidden_votes(&self, message: &PeerMessage) -> bool {
        let (PeerMessage::PrepareCertificate(certificate)
        | PeerMessage::CommitCertificate(certificate)) = message
        else {
            return false;
        };
        self.roster
            .has_tactic(if certificate.proposal.instance.is_master() {
                Tactic::HideMasterVotes
            } else {
                Tactic::HideBackupVotes
            })
    }

    fn record_core_message(&mut self, message: &PeerMessage, node: NodeId) {
        self.observer.record_message(node, message, &self.roster);
        match message {
            PeerMessage::VoteVector(vote_vector) if vote_vector.signer() == node => {
                let own_ack = vote_vector.acks.get(node.index()).copied();
                (self.observer).record_own_lane_tip(own_ack.unwrap_or_default().stored);
            }
            PeerMessage::Batch(batch) if batch.lane() == node => {
                self.observer.record_own_lane_tip(batch.tip());
            }
            PeerMessage::Proposal(proposal)
                if proposal.instance.is_master() && proposal.signer() == node =>
            {
                let candidates = self
                    .core_proposal
                    .take()
                    .into_iter()
                    .chain([proposal.clone()]);
                self.core_proposal = candidates.max_by_key(|it| (it.view, it.height()));
            }
            _ => {}
        }
    }
}
