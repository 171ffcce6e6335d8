//! Builds a [`Replica`] from what its disk holds.

use std::time::Duration;

use dimora_types::{Cut, DecodeError, RecoveredState, Role};

use super::{Replica, ReplicaOptions};
use crate::agreement::Agreement;
use crate::api::Now;
use crate::diagnosis::Diagnosis;
use crate::environment::Environment;
use crate::execution::Execution;
use crate::group_commit::GroupCommitter;
use crate::journal::JournalRecord;
use crate::lanes::Lanes;
use crate::mempool::Mempool;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::recovery::Recovery;
use crate::replacement::Replacement;
use crate::sync::{FetchServer, Forwarder, Synchronizer};
use crate::timers::TimerTable;
use crate::vote_vectors::{VoteVectorInbox, VoteVectorRecipients, VoteVectorSigner};

impl Replica {
    /// Starts a node. It signs no vote until its peers have confirmed that `recovered` is current.
    ///
    /// # Errors
    /// If a journal record is not in this version's format, or does not fit the committee.
    pub fn new(
        options: ReplicaOptions,
        recovered: RecoveredState,
        now: Now,
    ) -> Result<Self, DecodeError> {
        let env = Environment {
            config: options.config,
            committee: options.committee,
            node: options.node,
            key: options.key,
            now,
            paused_duration: Duration::ZERO,
            role: Role::Starting,
            has_quorum: false,
            are_heartbeats_requested: false,
        };
        let records = (recovered.journal_records.iter())
            .chain(&recovered.orphan_records)
            .map(|bytes| JournalRecord::decode(bytes, &env.committee))
            .collect::<Result<Vec<_>, _>>()?;

        // An orphan vote vector binds the node, but is never sent: it may ack batches that no disk
        // holds.
        let binding =
            (records.iter().rev()).find_map(|record| record.get_own_vote_vector(env.node));
        let mut peers = Peers::new(&env.committee);
        for record in &records[..recovered.journal_records.len()] {
            if let JournalRecord::VoteVector(vote_vector) = record {
                peers.record_vote_vector(vote_vector.clone());
            }
        }
        let shown = peers[env.node].vote_vector().map(|it| it.content());

        let last_proposal = recovered.last_proposal.as_deref();
        let genesis_cut = Cut::genesis(env.committee.node_count());
        let delivered = last_proposal.map_or(&genesis_cut, |proposal| &proposal.cut);
        let execution = Execution::new(&env, last_proposal);
        let mut replica = Self {
            timers: TimerTable::new(&env.config),
            outbox: Outbox::default(),
            committer: GroupCommitter::new(execution.delivery().height()),
            lanes: Lanes::new(&env, delivered, binding, shown),
            agreement: Agreement::new(&env, binding, options.cut_policy),
            execution,
            inbox: VoteVectorInbox::default(),
            signer: VoteVectorSigner::new(binding, shown),
            recipients: VoteVectorRecipients::new(env.committee.node_count()),
            mempool: Mempool::new(&env),
            replacement: Replacement::new(&env, delivered),
            recovery: Recovery::new(options.nonce, recovered.is_damaged, binding.is_some()),
            synchronizer: Synchronizer::new(&env),
            server: FetchServer::new(&env),
            forwarder: Forwarder::new(&env),
            diagnosis: Diagnosis::default(),
            needs_advance: true,
            tick_sequence: 0,
            unsynced_vote_vector: None,
            previous_vote_vector: None,
            first_block_height: 0,
            peers,
            env,
        };
        replica.restore_components(&recovered, &records);
        // The driver may pass in blocks before its first poll. They must not share a group commit
        // with `UnconfirmedStart`, since a crash can leave a group commit in the log only.
        replica.start_group_commit();
        Ok(replica)
    }

    fn restore_components(&mut self, recovered: &RecoveredState, records: &[JournalRecord]) {
        for batch in &recovered.pending_batches {
            let notices = self.lanes.restore_batch(&self.env, batch.clone());
            self.dispatch(notices);
        }
        let Self { env, agreement, .. } = self;
        (self.recovery).restore_records(env, recovered, records, &mut self.lanes, agreement);
        agreement.restore_records(env, records, self.execution.delivery().height());
        let notices = self.replacement.restore_records(env, records, agreement);
        self.dispatch(notices);
        // The vote vectors come last, since an instance counts votes only for a chain that it holds.
        for vote_vector in self.peers.get_vote_vectors().cloned().collect::<Vec<_>>() {
            self.record_vote_vector(vote_vector);
        }
    }
}
