//! T2: a node relies on a key only while a quorum confirms that it is current.
//!
//! A node that has missed a key's replacement cannot tell that key from a sound one, so its thief would be
//! a further hostile node. Each announcement therefore counts the changes of keys that its sender knows. A peer
//! confirms a key if it knows no later one, for `KEY_LEASE_DURATION` from the announcement that it echoes.
//!
//! Keys are confirmed one by one, and commit certificates need no confirmation. Otherwise one node that has
//! executed a replacement could keep the others from the commit by which they learn of it.

use std::time::Duration;

use dimora_types::{
    BlockCertificate, Committee, InstanceId, KEY_LEASE_DURATION, KeyChanges, Progress,
    ProposalCertificate, SignedVoteVector, View,
};

use crate::environment::Environment;
use crate::tally::find_nth_highest;

#[derive(Debug)]
pub struct KeyLease {
    /// The changes of keys that this node knows.
    own_changes: KeyChanges,
    /// For each node, the highest master view that 2f peers have entered which confirm its key.
    confirmed_views: Vec<Option<View>>,
    /// Set if 2f peers know no further revocation.
    are_revocations_confirmed: bool,
}

impl KeyLease {
    pub fn new(committee: &Committee) -> Self {
        Self {
            own_changes: committee.count_key_changes(),
            confirmed_views: vec![None; committee.node_count()],
            are_revocations_confirmed: false,
        }
    }

    pub fn own_changes(&self) -> &KeyChanges {
        &self.own_changes
    }

    /// Takes each peer's last announcement. Returns true if a key is now confirmed for a later view.
    pub(super) fn count_confirmations<'a>(
        &mut self,
        env: &Environment,
        announcements: impl Iterator<Item = &'a Progress>,
    ) -> bool {
        let uptime = env.uptime();
        // Without a valid echo, an announcement is only known to be newer than this process.
        let is_recent = |progress: &&Progress| {
            let echo_ms = progress.echoed_uptimes_ms.get(env.node.index());
            let age = echo_ms.and_then(|it| uptime.checked_sub(Duration::from_millis(*it)));
            age.unwrap_or(uptime) < KEY_LEASE_DURATION
        };
        let recent: Vec<_> = announcements.filter(is_recent).collect();
        let own = &self.own_changes;
        let required_count = env.committee.quorum() - 1;
        let mut has_advanced = false;
        for (index, confirmed_view) in self.confirmed_views.iter_mut().enumerate() {
            let confirming = (recent.iter())
                .filter(|it| it.key_changes.replaced_counts[index] <= own.replaced_counts[index]);
            let view = find_nth_highest(confirming.map(|it| get_master_view(it)), required_count);
            has_advanced |= view > *confirmed_view;
            *confirmed_view = view;
        }
        let confirming =
            (recent.iter()).filter(|it| it.key_changes.revoked_count <= own.revoked_count);
        self.are_revocations_confirmed = confirming.count() >= required_count;
        has_advanced
    }

    /// Returns true if `progress`, which follows `previous`, may confirm a key or withdraw a confirmation.
    pub fn is_affected_by(&self, previous: Option<&Progress>, progress: &Progress) -> bool {
        let is_unchanged = previous.is_some_and(|previous| {
            previous.key_changes == progress.key_changes
                && get_master_view(previous) == get_master_view(progress)
        });
        !is_unchanged || !self.is_complete()
    }

    /// Returns true if every key is confirmed.
    pub fn is_complete(&self) -> bool {
        self.confirmed_views.iter().all(Option::is_some)
    }

    /// Returns true if every key is confirmed, and no retiring one has been revoked since.
    pub fn confirms_all_changes(&self) -> bool {
        self.is_complete() && self.are_revocations_confirmed
    }

    /// Returns true if the authentic `vote_vector` may count in a lane or an instance.
    pub fn admits_vote_vector(
        &self,
        vote_vector: &SignedVoteVector,
        committee: &Committee,
    ) -> bool {
        self.confirmed_views[vote_vector.signer().index()].is_some()
            && (self.are_revocations_confirmed || !vote_vector.is_under_retiring_key(committee))
    }

    /// Returns true if the valid `certificate` may prove a block.
    pub fn admits_replies(&self, certificate: &BlockCertificate, committee: &Committee) -> bool {
        certificate.replies.iter().all(|reply| {
            self.confirmed_views[reply.node.index()].is_some()
                && (self.are_revocations_confirmed || !committee.has_retiring_key(reply.node))
        })
    }

    /// Returns true if `vote_vector` may count in a master lock of `view`. The ledger revokes a key only in a
    /// later view than it replaces it, so a confirmation from before `view` can miss both.
    pub fn admits_prepare(
        &self,
        vote_vector: &SignedVoteVector,
        view: View,
        committee: &Committee,
    ) -> bool {
        self.confirmed_views[vote_vector.signer().index()] >= Some(view)
            && vote_vector.verify_under_current_key(committee)
    }

    /// Returns true if the valid `lock` is a backup's, or each of its vote vectors counts.
    pub fn admits_lock(&self, lock: &ProposalCertificate, committee: &Committee) -> bool {
        let view = lock.proposal.view.master;
        !lock.proposal.instance.is_master()
            || (lock.vote_vectors.iter()).all(|it| self.admits_prepare(it, view, committee))
    }
}

fn get_master_view(progress: &Progress) -> View {
    progress.instances[InstanceId::MASTER.index()].view.master
}
