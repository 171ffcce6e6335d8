//! The instances' part of the journal, and their floors after a loss of it.

use dimora_types::{Height, InstanceId, Phase, Rank, get_rank};

use super::{Agreement, Instance};
use crate::environment::Environment;
use crate::journal::JournalRecord;

impl Agreement {
    /// Returns the records that must be durable before the next vote vector is sent.
    pub fn take_journal_records(&mut self) -> impl Iterator<Item = JournalRecord> {
        self.instances
            .iter_mut()
            .flat_map(|instance| instance.journal.drain(..))
    }

    pub fn build_checkpoint(&self) -> impl Iterator<Item = JournalRecord> {
        self.instances.iter().flat_map(Instance::build_checkpoint)
    }

    /// Rebuilds the instances from those of `records` that concern them: first the views and their bases,
    /// then the locks, and last the proposals that extend either. `logged_height` is the last block's.
    pub fn restore_records(
        &mut self,
        env: &Environment,
        records: &[JournalRecord],
        logged_height: Height,
    ) {
        let mut locks = Vec::new();
        let mut proposals = vec![Vec::new(); self.instances.len()];
        for record in records {
            match record {
                JournalRecord::ViewCertificate(certificate) => {
                    self.instances[certificate.instance.index()]
                        .set_view_certificate(certificate.clone());
                }
                JournalRecord::NewView(new_view) => {
                    self.instances[new_view.instance.index()].adopt_new_view(new_view.clone());
                }
                JournalRecord::Lock(lock) => locks.push(lock.clone()),
                JournalRecord::Proposal(proposal) => {
                    proposals[proposal.instance.index()].push(proposal.clone())
                }
                _ => {}
            }
        }
        for lock in locks {
            let instance = &mut self.instances[lock.proposal.instance.index()];
            // A node that signs no vote vectors journals its locks without its view.
            if lock.proposal.view > instance.view() {
                instance.enter_view(lock.proposal.view, env.uptime());
            }
            if instance.is_new_certificate(Phase::Prepare, &lock.proposal) {
                instance.adopt_certificate(Phase::Prepare, lock);
            }
        }
        for (instance, proposals) in self.instances.iter_mut().zip(proposals) {
            // A backup has no log, and needs nothing below its lock.
            let (_, locked_height) = get_rank(instance.lock());
            let needed_height = if instance.id().is_master() {
                logged_height
            } else {
                locked_height
            };
            instance.restore_proposals(proposals, needed_height);
        }
    }

    /// The instance casts no vote until its lock ranks above `floor`.
    pub fn set_vote_floor(&mut self, id: InstanceId, floor: Option<Rank>) {
        self.instances[id.index()].vote_floor = floor;
    }
}
