//! Builds a [`Replica`] from what its disk holds.

use dimora_types::{Cut, DecodeError, RecoveredState, Role, Tip};

use super::{Replica, ReplicaOptions, progress};
use crate::agreement::Agreement;
use crate::api::Now;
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
use crate::statements::{StatementInbox, StatementSigner};
use crate::sync::{FetchServer, Forwarder, Synchronizer};
use crate::timers::TimerTable;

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
        let ReplicaOptions {
            config,
            committee,
            node,
            key,
            nonce,
            cut_policy,
        } = options;
        let records = ((recovered.journal_records.iter())
            .chain(&recovered.orphan_records)
            .map(|bytes| JournalRecord::decode(bytes, &committee)))
        .collect::<Result<Vec<JournalRecord>, _>>()?;
        let mut peers = Peers::new(&committee);
        // An orphan statement binds the node, but is never sent: it may ack batches that no disk holds.
        for record in &records[..recovered.journal_records.len()] {
            if let JournalRecord::Statement(statement) = record {
                peers.record_statement(statement.clone());
            }
        }
        let node_count = committee.node_count();
        let own = (records.iter().rev()).find_map(|record| record.get_own_statement(node));
        let shown = peers[node].statement().map(|it| it.content());
        let signer = StatementSigner::new(own, shown);
        let (tip, cut) = match &recovered.last_proposal {
            Some(proposal) => (proposal.tip(), proposal.cut.clone()),
            None => (Tip::GENESIS, Cut::genesis(node_count)),
        };

        let env = Environment {
            config: config.clone(),
            committee: committee.clone(),
            node,
            key,
            now,
            role: Role::Starting,
            has_quorum: false,
            are_heartbeats_requested: false,
        };
        let lanes = Lanes::new(&env, &cut, own, shown);
        let mut replica = Self {
            lanes,
            agreement: Agreement::new(&env, own, cut_policy),
            replacement: Replacement::new(&env, &cut),
            outbox: Outbox::default(),
            inbox: StatementInbox::default(),
            execution: Execution::new(&env, recovered.last_proposal.as_deref()),
            mempool: Mempool::new(&env),
            signer,
            committer: GroupCommitter::new(tip.height),
            announcements: progress::Announcements::default(),
            recovery: Recovery::new(nonce, recovered.is_damaged, own.is_some()),
            synchronizer: Synchronizer::new(&env),
            server: FetchServer::new(&env),
            forwarder: Forwarder::new(&env),
            diagnosis: Default::default(),
            timers: TimerTable::new(&config),
            needs_advance: true,
            env,
            peers,
        };
        for batch in &recovered.pending_batches {
            let notices = replica.lanes.restore_batch(&replica.env, batch.clone());
            replica.dispatch(notices);
        }
        replica.recovery.restore_records(
            &replica.env,
            &recovered,
            &records,
            &mut replica.lanes,
            &mut replica.agreement,
        );
        replica.restore_records(records);
        // The driver may pass in blocks before its first poll. They must not share a group commit
        // with `UnconfirmedStart`, since a crash can leave a group commit in the log only.
        replica.start_group_commit();
        Ok(replica)
    }

    fn restore_records(&mut self, records: Vec<JournalRecord>) {
        self.agreement
            .restore_records(&self.env, &records, self.execution.delivery().height());
        for statement in self.peers.get_statements().cloned().collect::<Vec<_>>() {
            self.record_statement(statement);
        }
        let notices = self
            .replacement
            .restore_records(&self.env, &records, &self.agreement);
        self.dispatch(notices);
    }
}
