//! What the instances keep on disk and in memory, and the floors below which they cast no vote.

use dimora_types::{Height, InstanceId, Phase, ProposalHeight, Rank, SignedProposal};

use super::Agreement;
use crate::context::Context;
use crate::journal::JournalRecord;

impl Agreement {
    /// Returns the records that must be durable before the next vote vector is sent.
    pub fn take_records(&mut self) -> Vec<JournalRecord> {
        self.instances
            .iter_mut()
            .flat_map(|instance| instance.journal.drain(..))
            .collect()
    }

    /// Takes an instance's record from the journal, and ignores any other. Roots must precede locks,
    /// and locks the proposals that extend them.
    pub fn restore_record(&mut self, record: JournalRecord, context: &Context) {
        match record {
            JournalRecord::Proposal(proposal) => {
                self.instances[proposal.instance.index()].restore_proposal(proposal);
            }
            JournalRecord::Lock(lock) => {
                let instance = &mut self.instances[lock.proposal.instance.index()];
                // A node that signs no vote vectors journals its locks without its view.
                if lock.proposal.view > instance.view() {
                    instance.enter_view(lock.proposal.view, context.now.uptime);
                }
                if instance.is_new_certificate(Phase::Prepare, &lock.proposal) {
                    instance.adopt_certificate(Phase::Prepare, lock);
                }
            }
            JournalRecord::ViewCertificate(certificate) => {
                self.instances[certificate.instance.index()].set_view_certificate(certificate);
            }
            JournalRecord::NewView(new_view) => {
                self.instances[new_view.instance.index()].adopt_new_view(new_view);
            }
            _ => {}
        }
    }

    pub fn set_vote_floor(&mut self, id: InstanceId, floor: Option<Rank>) {
        self.instances[id.index()].vote_floor = floor;
    }

    /// A proposal's voters are its only source until it is in their logs, however far behind those are.
    pub fn prune_master_proposals(
        &mut self,
        committed_height: Height,
        logged_height: Height,
        context: &Context,
    ) {
        let logged_height = ProposalHeight::from_block_height(logged_height);
        let height = ProposalHeight::from_block_height(committed_height)
            .saturating_sub(context.config.proposal_window);
        self.instances[InstanceId::MASTER.index()]
            .prune_proposals(height.max(logged_height), logged_height);
    }

    /// Takes the proposal of a peer's block, which may link a refused base to this node's lock.
    pub fn extend_ancestry(&mut self, proposal: &SignedProposal) {
        self.instances[InstanceId::MASTER.index()].extend_ancestry(proposal);
    }
}
