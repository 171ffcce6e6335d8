//! As the primary of a new view, tries to drop prepared cuts: its new-view message names an old
//! certificate as the base, and its proposals extend that base.

use std::collections::VecDeque;
use std::sync::Arc;

use dimora_consensus::{Effect, JournalRecord};
use dimora_types::{
    InstanceView, NewView, NodeId, PeerMessage, Proposal, ProposalCertificate, Tip, decode,
};

use super::behavior::{Behavior, Context, Verdict};

const MAX_LOCK_COUNT: usize = 4;
const MAX_TIP_COUNT: usize = 1024;

#[derive(Default)]
pub struct Rewind {
    /// The node's recent locks in the master, oldest first.
    locks: VecDeque<Arc<ProposalCertificate>>,
    /// The view that is being rewound, and its false base.
    target: Option<(InstanceView, Arc<ProposalCertificate>)>,
    /// Each tip of the core's chain in that view, with the tip that replaces it.
    tips: Vec<(Tip, Tip)>,
}

impl Rewind {
    fn rewind_view(&mut self, new_view: &NewView) -> Option<NewView> {
        if self
            .target
            .as_ref()
            .is_none_or(|target| target.0 != new_view.view)
        {
            let base = self.locks.front()?.clone();
            self.tips = vec![(new_view.base_tip(), base.proposal.tip())];
            self.target = Some((new_view.view, base));
        }
        Some(NewView {
            base: Some(self.target.clone()?.1),
            ..new_view.clone()
        })
    }

    fn find_replacement(&self, tip: Tip) -> Option<Tip> {
        self.tips
            .iter()
            .find(|pair| pair.0 == tip)
            .map(|pair| pair.1)
    }
}

impl Behavior for Rewind {
    fn filter_effect(&mut self, effect: Effect, _: &mut Context) -> Option<Effect> {
        if let Effect::Persist { writes, .. } = &effect {
            for bytes in &writes.journal_records {
                if let Ok(JournalRecord::Lock(lock)) = decode(bytes)
                    && lock.proposal.instance.is_master()
                {
                    self.locks.push_back(lock);
                }
            }
            self.locks
                .drain(..self.locks.len().saturating_sub(MAX_LOCK_COUNT));
        }
        Some(effect)
    }

    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, context: &mut Context) -> Verdict {
        let identity = &context.identity;
        match message {
            PeerMessage::NewView(new_view)
                if new_view.signer() == identity.node
                    && new_view.instance.is_master()
                    && let Some(rewound) = self.rewind_view(new_view) =>
            {
                Verdict::Replace(PeerMessage::NewView(identity.sign(rewound)))
            }
            PeerMessage::Proposal(proposal)
                if proposal.signer() == identity.node
                    && let Some(parent) = self.find_replacement(proposal.parent) =>
            {
                let rewound = identity.sign(Proposal {
                    parent,
                    ..proposal.content().clone()
                });
                if self.find_replacement(proposal.tip()).is_none()
                    && self.tips.len() < MAX_TIP_COUNT
                {
                    self.tips.push((proposal.tip(), rewound.tip()));
                }
                Verdict::Replace(PeerMessage::Proposal(rewound))
            }
            _ => Verdict::Pass,
        }
    }
}
