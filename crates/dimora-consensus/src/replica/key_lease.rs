//! T2: a node relies on a key only while a quorum confirms that it is current.
//!
//! A node that has missed a key's replacement cannot tell that key from a sound one, so its thief would be
//! a further hostile node. Each announcement therefore counts the changes of keys that its sender knows. A peer
//! confirms a key if it knows no later one, for `KEY_LEASE_DURATION` from the announcement that it echoes.
//!
//! Keys are confirmed one by one, and commit certificates need no confirmation. Otherwise one node that has
//! executed a replacement could keep the others from the commit by which they learn of it.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    BlockCertificate, Committee, Height, InstanceId, KEY_LEASE_DURATION, KeyChanges, NodeId,
    Progress, ProposalCertificate, SignedStatement, View,
};

use super::Replica;
use crate::tally::find_nth_highest;
use crate::timers::Timer;

#[derive(Debug)]
pub struct KeyLease {
    pub own_changes: KeyChanges,
    /// For each node, the highest master view that 2f peers have entered which confirm its key.
    confirmed_views: Vec<Option<View>>,
    /// Set if 2f peers know no further revocation.
    are_revocations_confirmed: bool,
    /// The agreed height as of the last time at which every key was confirmed.
    signable_height: Height,
}

impl KeyLease {
    pub fn new(committee: &Committee) -> Self {
        Self {
            own_changes: committee.count_key_changes(),
            confirmed_views: vec![None; committee.node_count()],
            are_revocations_confirmed: false,
            signable_height: 0,
        }
    }

    /// Returns true if every key is confirmed.
    pub fn is_complete(&self) -> bool {
        self.confirmed_views.iter().all(Option::is_some)
    }

    /// Returns true if the authentic `statement` may count in a lane or an instance.
    pub fn admits_statement(&self, statement: &SignedStatement, committee: &Committee) -> bool {
        self.confirmed_views[statement.signer().index()].is_some()
            && (self.are_revocations_confirmed || !statement.is_under_retiring_key(committee))
    }

    /// Returns true if the valid `certificate` may prove a block.
    pub fn admits_replies(&self, certificate: &BlockCertificate, committee: &Committee) -> bool {
        certificate.replies.iter().all(|reply| {
            self.confirmed_views[reply.node.index()].is_some()
                && (self.are_revocations_confirmed || !committee.has_retiring_key(reply.node))
        })
    }

    /// Returns true if `statement` may count in a master lock of `view`. The ledger revokes a key only in a
    /// later view than it replaces it, so a confirmation from before `view` can miss both.
    pub fn admits_prepare(
        &self,
        statement: &SignedStatement,
        view: View,
        committee: &Committee,
    ) -> bool {
        self.confirmed_views[statement.signer().index()] >= Some(view)
            && statement.verify_under_current_key(committee)
    }

    /// Returns true if the valid `lock` is a backup's, or each of its statements counts.
    pub fn admits_lock(&self, lock: &ProposalCertificate, committee: &Committee) -> bool {
        let view = lock.proposal.view.master;
        !lock.proposal.instance.is_master()
            || (lock.statements.iter()).all(|it| self.admits_prepare(it, view, committee))
    }
}

fn get_master_view(progress: &Progress) -> View {
    progress.instances[InstanceId::MASTER.index()].view.master
}

impl Replica {
    /// Precedes every use of the lease, since the process may have been paused.
    pub(super) fn update_key_lease(&mut self) {
        if !self.poll_timer(Timer::KeyLease) {
            return;
        }
        let (uptime, lease) = (self.env.uptime(), &mut self.key_lease);
        // Without a valid echo, an announcement is only known to be newer than this process.
        let is_recent = |progress: &&Progress| {
            let echo_ms = progress.echoed_uptimes_ms.get(self.env.node.index());
            let age = echo_ms.and_then(|it| uptime.checked_sub(Duration::from_millis(*it)));
            age.unwrap_or(uptime) < KEY_LEASE_DURATION
        };
        let announcements = (self.peers.iter()).filter_map(|(_, peer)| peer.last_progress());
        let recent: Vec<_> = announcements.filter(is_recent).collect();
        let (own, required_count) = (&lease.own_changes, self.env.committee.quorum() - 1);
        for (index, confirmed_view) in lease.confirmed_views.iter_mut().enumerate() {
            let confirming = (recent.iter())
                .filter(|it| it.key_changes.replaced_counts[index] <= own.replaced_counts[index]);
            let view = find_nth_highest(confirming.map(|it| get_master_view(it)), required_count);
            self.needs_advance |= std::mem::replace(confirmed_view, view) < view;
        }
        let confirming =
            (recent.iter()).filter(|it| it.key_changes.revoked_count <= own.revoked_count);
        lease.are_revocations_confirmed = confirming.count() >= required_count;
    }

    /// Makes the next update immediate if `progress` may confirm or withdraw something.
    pub(super) fn note_key_claims(&mut self, from: NodeId, progress: &Progress) {
        let is_unchanged = self.peers[from].last_progress().is_some_and(|last| {
            last.key_changes == progress.key_changes
                && get_master_view(last) == get_master_view(progress)
        });
        if !is_unchanged || !self.key_lease.is_complete() {
            self.timers.expire(Timer::KeyLease);
        }
    }

    /// Returns the highest block that this node may sign or serve a bank from.
    pub(super) fn get_signable_height(&self) -> Height {
        match self.key_lease.is_complete() {
            true => self.delivery.agreed_height(),
            false => self.key_lease.signable_height,
        }
    }

    pub(super) fn update_signable_height(&mut self) -> Height {
        self.key_lease.signable_height = self.get_signable_height();
        self.key_lease.signable_height
    }

    /// T2: the commit certificates for the blocks after a revocation were checked before it. One that
    /// needs the revoked key may cover a proposal that too few correct nodes are locked on.
    pub(super) fn handle_keys_changed(&mut self, committee: Arc<Committee>) {
        let signable_height = (self.get_signable_height()).min(self.replies.executed_height());
        self.delivery.discard_agreement(signable_height);
        self.key_lease = KeyLease {
            signable_height,
            ..KeyLease::new(&committee)
        };
        self.env.committee = committee;
        self.timers.expire(Timer::KeyLease);
        self.record_trusted_commit();
        self.send_progress();
    }
}
