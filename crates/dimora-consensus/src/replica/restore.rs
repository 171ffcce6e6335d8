//! Builds a [`Replica`] from what its disk holds, and lists what its journal must hold.

use dimora_types::{Cut, DecodeError, Height, LaneHeight, RecoveredState};
use dimora_watchdog::Watchdog;

use super::{Replica, ReplicaOptions};
use crate::agreement::Agreement;
use crate::api::Now;
use crate::context::Context;
use crate::diagnosis::Diagnosis;
use crate::execution::Execution;
use crate::forwarding::Forwarding;
use crate::group_commit::GroupCommitter;
use crate::instance::Instance;
use crate::journal::JournalRecord;
use crate::lane::{Lane, StoredBatch, Verification};
use crate::lanes::Lanes;
use crate::mempool::Mempool;
use crate::peers::Peers;
use crate::recovery::Recovery;
use crate::replacement::Replacement;
use crate::sync::Synchronizer;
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
        // An orphan vote vector binds the node, but is never sent: it may ack batches that no disk holds.
        for record in &records[..recovered.journal_records.len()] {
            if let JournalRecord::VoteVector(vote_vector) = record {
                peers.set_vote_vector(vote_vector.clone());
            }
        }
        let node_count = committee.node_count();
        let own = (records.iter().rev()).find_map(|record| record.get_own_vote_vector(node));
        let shown = peers[node].vote_vector.as_ref().map(|it| it.content());
        let cut = (recovered.last_proposal.as_ref())
            .map_or_else(|| Cut::genesis(node_count), |proposal| proposal.cut.clone());
        let lanes = committee.nodes().zip(&cut.0).map(|(id, delivered)| {
            let [own_ack, shown_ack] =
                [own, shown].map(|it| it.map(|it| it.acks[id.index()]).unwrap_or_default());
            let mut lane = Lane::new(id, node_count, *delivered, own_ack);
            lane.withhold_ack(shown_ack);
            // 2f+1 nodes have signed the base of the era.
            if *delivered == committee.era().record.base_cut.0[id.index()] {
                lane.confirm_root(*delivered);
            }
            lane
        });
        let instances = committee.instances().map(|id| {
            let votes = own.map(|vote_vector| vote_vector.votes[id.index()]);
            Instance::new(id, committee.clone(), votes.unwrap_or_default(), &config)
        });
        let lanes = Lanes::new(lanes.collect(), &config);
        let acked = lanes[node.index()].own_ack().stored;
        // The lane's chain does not reach the batches of an epoch whose origin is undelivered.
        let own_batches = recovered
            .pending_batches
            .iter()
            .filter(|batch| batch.lane() == node);
        let logged_height = own_batches
            .map(|batch| batch.height())
            .fold(cut.0[node.index()].height, LaneHeight::max);
        let unconfirmed_height = records.iter().rev().find_map(|record| match record {
            JournalRecord::UnconfirmedStart { lane_height } => Some(*lane_height),
            _ => None,
        });
        let has_lost_data = records
            .iter()
            .any(|record| matches!(record, JournalRecord::DataLost));
        let stored_lane_height = unconfirmed_height.unwrap_or(logged_height.max(acked.height));
        let watchdog = Watchdog::new(
            config.watchdog.clone(),
            &committee,
            &cut.heights(),
            now.uptime,
        );
        let mut replica = Self {
            timers: TimerTable::default(),
            mempool: Mempool::new(node_count),
            lanes,
            agreement: Agreement::new(instances.collect(), cut_policy),
            execution: Execution::new(recovered.last_proposal.as_deref(), &config),
            replacement: Replacement::new(&committee, watchdog),
            recovery: Recovery::new(recovered.is_damaged, has_lost_data, stored_lane_height),
            committer: GroupCommitter::new(own, shown),
            forwarding: Forwarding::new(&committee, node),
            diagnosis: Diagnosis::default(),
            sync: Synchronizer::new(&committee, node, nonce as u64),
            first_block_height: Height(0),
            needs_advance: true,
            context: Context::new(config, committee, node, key, nonce, now),
            peers,
        };
        for batch in recovered.pending_batches {
            let stored = StoredBatch::new(batch, true, Verification::NotStarted);
            replica.lanes.store_batch(stored, &mut replica.context);
        }
        replica.deliver_notices();
        replica.restore_records(records);
        if recovered.is_log_damaged || (acked.height > logged_height && !acked.is_epoch_origin()) {
            replica
                .lanes
                .end_own_epoch(logged_height.max(acked.height), &replica.context);
        }
        // The driver may pass in blocks before its first poll. They must not share a group commit
        // with `UnconfirmedStart`, since a crash can leave a group commit in the log only.
        replica.start_group_commit();
        Ok(replica)
    }

    fn restore_records(&mut self, mut records: Vec<JournalRecord>) {
        // Roots come first, then the locks, which set the view, and then what belongs to that view.
        records.sort_by_key(|record| match record {
            JournalRecord::Lock(_) => 1,
            JournalRecord::Proposal(_) | JournalRecord::VoteComplaints(_) => 2,
            _ => 0,
        });
        for record in records {
            (self.replacement).restore_record(&record, self.agreement.view(), &mut self.context);
            match record {
                JournalRecord::Floors { lanes, instances } => {
                    self.lanes.restore_ack_floors(lanes);
                    for (id, floor) in self.context.committee.instances().zip(instances) {
                        self.agreement.set_vote_floor(id, floor);
                    }
                }
                record => self.agreement.restore_record(record, &self.context),
            }
        }
        for vote_vector in self.peers.get_vote_vectors().cloned().collect::<Vec<_>>() {
            self.record_vote_vector(vote_vector);
        }
    }

    pub(super) fn build_live_records(&self) -> Vec<JournalRecord> {
        let recovery_record = (self.recovery).build_recovery_record(&self.lanes, &self.agreement);
        let (view, vote_vectors) = (self.agreement.view(), self.peers.get_vote_vectors());
        std::iter::once(recovery_record)
            .chain(self.recovery.build_start_record())
            .chain(self.replacement.build_live_records(view, &self.context))
            .chain(vote_vectors.cloned().map(JournalRecord::VoteVector))
            .chain(self.committer.build_withheld_record())
            .chain(self.agreement.iter().flat_map(Instance::build_live_records))
            .collect()
    }
}
