//! The group commit: one write, one vote vector and one round of messages for all lanes and
//! instances (I1). At most one is in flight, and the next one fills meanwhile.
//!
//! A vote vector costs every node a message and a signature check, so acks and backup votes wait for
//! the commit interval. The master's steps do not: they occur once per proposal, and each is on the
//! path of every transfer. They take whatever else is waiting along.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Block, PeerMessage, SignedVoteVector, VoteVector, encode};

use crate::agreement::Agreement;
use crate::api::{Effect, Envelope, Recipient};
use crate::context::Context;
use crate::instance::Instance;
use crate::journal::JournalRecord;
use crate::lane::Lane;
use crate::lanes::Lanes;
use crate::mempool::Mempool;
use crate::peers::Peers;
use crate::sync_time::SyncTimeEstimator;
use crate::timers::{FAULT_TIMEOUT, Rebroadcast};

/// The longest time between two compactions, which also save the peers' newest vote vectors.
const COMPACTION_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub struct GroupCommitter {
    /// The sequence number of this node's last vote vector.
    sequence: u64,
    /// The acks and votes that bind this node, while its last signed vote vector shows fewer.
    withheld_vote_vector: Option<VoteVector>,
    /// The blocks of the group commit that is in flight, if one is.
    in_flight: Option<Vec<Arc<Block>>>,
    started_at: Duration,
    /// How long the disk took for the last group commit.
    last_latency: Duration,
    /// The bytes of the batches of the current or last group commit, or `None` if it needs no sync.
    batch_bytes: Option<usize>,
    sync_time: SyncTimeEstimator,
    /// When the last group commit with messages ended, or `None` while it is in flight.
    completed_at: Option<Duration>,
    /// The journal's growth since the last compaction, and the uptime of that compaction.
    journal_bytes: usize,
    compacted_at: Option<Duration>,
}

impl GroupCommitter {
    /// The record must follow this node's signed vote vector in the journal.
    pub fn build_withheld_record(&self) -> Option<JournalRecord> {
        self.withheld_vote_vector
            .clone()
            .map(JournalRecord::WithheldVoteVector)
    }

    /// `binding` is this node's last vote vector on disk, and `shown` the last that it may send again.
    pub fn new(binding: Option<&VoteVector>, shown: Option<&VoteVector>) -> Self {
        Self {
            sequence: binding.map_or(0, |it| it.sequence),
            withheld_vote_vector: binding.filter(|_| binding != shown).cloned(),
            ..Self::default()
        }
    }

    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    pub fn withheld_vote_vector(&self) -> Option<&VoteVector> {
        self.withheld_vote_vector.as_ref()
    }

    /// Continues the vote vectors after `sequence`.
    pub fn skip_to_sequence(&mut self, sequence: u64) {
        assert!(
            sequence >= self.sequence,
            "a sequence number is never used twice"
        );
        self.sequence = sequence;
    }

    /// Makes the next group commit a compaction.
    pub fn request_compaction(&mut self) {
        self.compacted_at = None;
    }

    /// Returns for how long the disk has been working on the current group commit.
    pub fn get_wait(&self, uptime: Duration) -> Duration {
        self.in_flight
            .as_ref()
            .map_or(Duration::ZERO, |_| uptime.saturating_sub(self.started_at))
    }

    /// Returns the part of a recent group commit's time that its size does not explain.
    pub fn get_sync_time(&self, uptime: Duration) -> Duration {
        (self.sync_time).get_sync_time(self.batch_bytes.unwrap_or(0), self.get_wait(uptime))
    }

    fn persist_writes(&mut self, then_send: Vec<Envelope>, context: &mut Context) {
        assert!(
            self.in_flight.is_none(),
            "at most one group commit is in flight"
        );
        self.started_at = context.now.uptime;
        let writes = std::mem::take(&mut context.outbox.writes);
        let needs_sync = !writes.batches.is_empty()
            || !writes.blocks.is_empty()
            || !writes.journal_records.is_empty();
        self.batch_bytes =
            needs_sync.then(|| writes.batches.iter().map(|it| it.payload_bytes()).sum());
        self.in_flight = Some(writes.blocks.clone());
        context
            .outbox
            .push_effect(Effect::Persist { writes, then_send });
    }

    pub fn sign_vote_vector(
        &mut self,
        lanes: &Lanes,
        agreement: &Agreement,
        context: &mut Context,
    ) -> Arc<SignedVoteVector> {
        context.outbox.has_new_votes = false;
        context.outbox.has_master_votes = false;
        // A peer can show this node any number that its key has signed, even the greatest.
        self.sequence = self.sequence.saturating_add(1);
        context
            .rebroadcasts
            .record_send(Rebroadcast::VoteVector, context.now.uptime);
        let vote_vector = context.sign(VoteVector {
            sequence: self.sequence,
            acks: lanes.iter().map(Lane::get_shown_ack).collect(),
            votes: agreement.iter().map(Instance::votes).collect(),
        });
        let is_withheld = |lane: &Lane| lane.get_shown_ack() != lane.own_ack();
        self.withheld_vote_vector = lanes.iter().any(is_withheld).then(|| VoteVector {
            acks: lanes.iter().map(Lane::own_ack).collect(),
            ..vote_vector.content().clone()
        });
        context
            .outbox
            .send_after_commit(Recipient::All, PeerMessage::VoteVector(vote_vector.clone()));
        vote_vector
    }

    /// A node whose disk takes this long for one group commit stops counting as a voter.
    pub fn is_disk_stalled(&self, uptime: Duration) -> bool {
        self.get_wait(uptime) > FAULT_TIMEOUT
    }

    pub fn is_in_flight(&self) -> bool {
        self.in_flight.is_some()
    }

    /// Returns when the next group commit with messages is due. `may_sign` allows a vote vector.
    pub fn get_message_deadline(
        &self,
        may_sign: bool,
        lanes: &Lanes,
        agreement: &Agreement,
        mempool: &Mempool,
        peers: &Peers,
        context: &Context,
    ) -> Option<Duration> {
        // A requested compaction precedes any further block, above all the first one after a start.
        if self.compacted_at.is_none() {
            return Some(Duration::ZERO);
        }
        let completed_at = self.completed_at.unwrap_or_default();
        if context.outbox.has_master_votes && may_sign {
            return Some(completed_at);
        }
        let has_work = context.outbox.has_pending_commit()
            || peers.has_unchecked_vote_vectors()
            || (context.outbox.has_new_votes && may_sign);
        // A slower disk paces the group commits by itself. A pause would only let a commit of blocks
        // start first, and delay the acks by a whole sync.
        let mut interval = context.config.commit_interval;
        // The messages of a view change or a recovery are rare, and are not slowed down.
        if context.outbox.after_commit.is_empty() {
            interval = context.scale_interval(interval);
        }
        let earliest =
            completed_at + interval.min((2 * interval).saturating_sub(self.last_latency));
        let paced_deadline = if has_work {
            Some(earliest)
        } else {
            let backups = agreement[1..].iter();
            (backups.filter_map(|instance| {
                agreement.get_proposal_deadline(instance, lanes, peers, context)
            }))
            .chain(mempool.get_seal_deadline(lanes, context))
            .min()
            .map(|deadline| deadline.max(earliest))
        };
        let proposal_deadline = agreement
            .get_proposal_deadline(agreement.master(), lanes, peers, context)
            .map(|deadline| deadline.max(completed_at));
        paced_deadline.into_iter().chain(proposal_deadline).min()
    }

    /// Returns true if the next group commit with messages must hold all live records.
    pub fn is_compaction_due(&self, context: &Context) -> bool {
        self.journal_bytes > context.config.journal_compaction_bytes
            || self
                .compacted_at
                .is_none_or(|at| context.now.uptime > at + COMPACTION_INTERVAL)
    }

    /// A block only has to be durable before it is executed, so it needs no vote vector.
    pub fn commit_blocks(&mut self, context: &mut Context) {
        self.persist_writes(Vec::new(), context);
    }

    /// Writes `records`, in place of the journal if `is_compaction`, and then sends the waiting messages.
    pub fn commit_records(
        &mut self,
        records: &[JournalRecord],
        is_compaction: bool,
        context: &mut Context,
    ) {
        let writes = &mut context.outbox.writes;
        writes.journal_records = records.iter().map(encode).collect();
        writes.replaces_journal = is_compaction;
        self.journal_bytes += writes.journal_records.iter().map(Vec::len).sum::<usize>();
        if is_compaction {
            self.journal_bytes = 0;
            self.compacted_at = Some(context.now.uptime);
        }
        self.completed_at = None;
        let then_send = std::mem::take(&mut context.outbox.after_commit);
        self.persist_writes(then_send, context);
    }

    /// Returns the blocks that became durable at `uptime`.
    pub fn complete_commit(&mut self, uptime: Duration) -> Vec<Arc<Block>> {
        self.completed_at.get_or_insert(uptime);
        self.last_latency = self.get_wait(uptime);
        if let Some(byte_count) = self.batch_bytes {
            self.sync_time.record_commit(byte_count, self.last_latency);
        }
        self.in_flight.take().unwrap_or_default()
    }

    /// Sends the last vote vector again, unless a newer one is on its way.
    pub fn repeat_vote_vector(&self, peers: &Peers, context: &mut Context) {
        if !context.outbox.has_new_votes
            && self.get_wait(context.now.uptime).is_zero()
            && let Some(vote_vector) = peers[context.node].vote_vector.clone()
            && context
                .rebroadcasts
                .try_send(Rebroadcast::VoteVector, context.now.uptime)
        {
            context
                .outbox
                .send_after_commit(Recipient::All, PeerMessage::VoteVector(vote_vector));
        }
    }
}

#[cfg(test)]
mod tests {
    use dimora_types::{NodeId, Votes};

    use super::*;
    use crate::testing::*;

    /// After a recovery the last vote vector is from the old disk, and may break a newer promise.
    #[test]
    fn vote_vector_is_not_repeated_while_a_newer_one_is_due() {
        for has_new_votes in [false, true] {
            let (_, _, mut peers, mut context) = create_components(NodeId(0));
            peers.set_vote_vector(sign_vote_vector(NodeId(0), 1, Votes::default()));
            context.outbox.has_new_votes = has_new_votes;
            GroupCommitter::default().repeat_vote_vector(&peers, &mut context);
            assert_eq!(context.outbox.after_commit.is_empty(), has_new_votes);
        }
    }

    #[test]
    fn greatest_sequence_number_does_not_overflow() {
        let (lanes, agreement, _, mut context) = create_components(NodeId(0));
        let mut committer = GroupCommitter::default();
        committer.skip_to_sequence(u64::MAX);
        let vote_vector = committer.sign_vote_vector(&lanes, &agreement, &mut context);
        assert_eq!(vote_vector.sequence, u64::MAX);
    }
}
