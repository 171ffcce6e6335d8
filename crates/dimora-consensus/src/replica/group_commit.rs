//! The group commit: one write, one statement and one round of messages for all lanes and
//! instances (I1). At most one is in flight, and the next one fills meanwhile.
//!
//! A statement costs every node a message and a signature check, so acks and backup votes wait for
//! the commit interval. The master's steps do not: they occur once per proposal, and each is on the
//! path of every transfer. They take whatever else is waiting along.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Block, Height, PeerMessage, Statement, encode};

use super::Replica;
use crate::api::{Effect, Envelope, Recipient};
use crate::instance::Instance;
use crate::journal::JournalRecord;
use crate::lane::Lane;
use crate::timers::Timer;

/// The longest time between two checkpoints, which also save the peers' newest statements.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);

const SLOW_COMMIT_DURATION: Duration = Duration::from_millis(500);

/// On a slow disk the interval is as long as this many group commits. A checkpoint takes three syncs
/// and carries no proposal, so from syncs of 3.3 s on a primary would never propose.
const SLOW_CHECKPOINT_COMMIT_COUNT: u32 = 300;

#[derive(Debug, Default)]
pub struct CommitState {
    pub durable_height: Height,
    /// The sequence number of this node's last statement.
    pub sequence: u64,

    /// The acks and votes that bind this node, while its last signed statement shows fewer.
    pub withheld_statement: Option<Statement>,
    /// The blocks of the group commit that is in flight, if one is.
    in_flight: Option<Vec<Arc<Block>>>,
    started_at: Duration,
    /// How long the last group commit took that had messages or exceeded `SLOW_COMMIT_DURATION`.
    pub last_duration: Duration,
    /// The same for the one before.
    previous_duration: Duration,
    /// When the last group commit with messages ended, or `None` while it is in flight.
    completed_at: Option<Duration>,
    /// The journal's growth since the last checkpoint, and the uptime of that checkpoint.
    journal_bytes: usize,
    checkpoint_at: Option<Duration>,
    /// Set if the group commit in flight is the checkpoint that ends a recovery.
    ends_recovery: bool,
}

impl CommitState {
    pub fn new(sequence: u64) -> Self {
        Self {
            sequence,
            ..Self::default()
        }
    }

    /// Makes the next group commit a checkpoint.
    pub fn request_checkpoint(&mut self) {
        self.checkpoint_at = None;
    }

    /// Returns how long group commits take, unless only one was slow, as a checkpoint is.
    pub fn get_lasting_duration(&self) -> Duration {
        self.last_duration.min(self.previous_duration)
    }

    /// Returns for how long the disk has been working on the current group commit.
    pub fn get_wait(&self, uptime: Duration) -> Duration {
        self.in_flight
            .as_ref()
            .map_or(Duration::ZERO, |_| uptime.saturating_sub(self.started_at))
    }
}

impl Replica {
    pub(super) fn get_durable_height(&self) -> Height {
        self.commits.durable_height
    }

    pub(super) fn get_commit_deadline(&self) -> Option<Duration> {
        if self.commits.in_flight.is_some() {
            None
        } else if !self.outbox.has_pending_blocks() {
            self.get_message_deadline()
        } else {
            Some(Duration::ZERO)
        }
    }

    /// Returns when the next group commit with messages is due.
    fn get_message_deadline(&self) -> Option<Duration> {
        // A requested checkpoint precedes any further block, above all the first one after a start.
        if self.commits.checkpoint_at.is_none() {
            return Some(Duration::ZERO);
        }
        let may_sign = self.may_sign_statements();
        let completed_at =
            self.commits.completed_at.unwrap_or_default() + self.peers.queues.get_pacing_delay();
        let master_earliest = completed_at + self.env.config.master_commit_interval;
        if self.outbox.has_master_votes() && may_sign {
            return Some(master_earliest);
        }
        let has_work = self.outbox.has_pending_commit()
            || !self.unchecked_statements.is_empty()
            || (self.outbox.is_statement_due() && may_sign);
        let earliest = completed_at + self.env.config.commit_interval;
        let paced_deadline = if has_work {
            Some(earliest)
        } else {
            let backups = self.instances[1..].iter();
            (backups.filter_map(|instance| self.get_proposal_deadline(instance)))
                .chain(self.get_seal_deadline())
                .min()
                .map(|deadline| deadline.max(earliest))
        };
        let proposal_deadline = self
            .get_proposal_deadline(self.master())
            .map(|deadline| deadline.max(master_earliest));
        paced_deadline.into_iter().chain(proposal_deadline).min()
    }

    fn is_checkpoint_due(&self) -> bool {
        let interval = match self.commits.last_duration {
            duration if duration > SLOW_COMMIT_DURATION => duration * SLOW_CHECKPOINT_COMMIT_COUNT,
            _ => CHECKPOINT_INTERVAL,
        };
        self.commits.journal_bytes > self.env.config.checkpoint_bytes
            || (self.commits.checkpoint_at).is_none_or(|at| self.env.uptime() > at + interval)
    }

    pub(super) fn start_group_commit(&mut self) {
        self.commits.started_at = self.env.uptime();
        // On a slow disk, a write of blocks alone would delay the waiting messages by a whole sync.
        let is_disk_slow = self.commits.last_duration > SLOW_COMMIT_DURATION;
        if self
            .get_message_deadline()
            .is_none_or(|deadline| deadline > self.env.uptime() && !is_disk_slow)
        {
            // A block only has to be durable before it is executed.
            return self.persist_writes(Vec::new());
        }
        self.commits.completed_at = None;
        if self
            .get_seal_deadline()
            .is_some_and(|deadline| deadline <= self.env.uptime())
        {
            self.seal_batches();
        }
        // The time of a proposal would expire during the serial syncs of a checkpoint on a slow disk.
        if !(self.is_checkpoint_due() && is_disk_slow) {
            self.propose_cuts();
        }
        self.advance();
        if self.outbox.is_halted() {
            return;
        }
        let mut records = self.outbox.take_journal_records();
        for instance in &mut self.instances {
            records.append(&mut instance.journal);
        }
        if self.outbox.is_statement_due() && self.may_sign_statements() {
            records.push(self.sign_statement());
            records.extend(self.build_withheld_record());
        }
        let is_checkpoint = self.is_checkpoint_due();
        if is_checkpoint {
            records = self.build_checkpoint();
            self.commits.checkpoint_at = Some(self.env.uptime());
            self.commits.ends_recovery = self.recovery.is_awaiting_checkpoint;
        }
        let writes = self.outbox.writes_mut();
        writes.journal_records = records.iter().map(encode).collect();
        writes.replaces_journal = is_checkpoint;
        let appended_bytes: usize = writes.journal_records.iter().map(Vec::len).sum();
        self.commits.journal_bytes = if is_checkpoint {
            0
        } else {
            self.commits.journal_bytes + appended_bytes
        };
        let then_send = self.outbox.take_held_messages();
        self.persist_writes(then_send);
    }

    fn persist_writes(&mut self, then_send: Vec<Envelope>) {
        let writes = std::mem::take(self.outbox.writes_mut());
        self.commits.in_flight = Some(writes.blocks.clone());
        self.outbox
            .push_effect(Effect::Persist { writes, then_send });
    }

    fn sign_statement(&mut self) -> JournalRecord {
        self.outbox.record_statement_signed();
        // A peer can show this node any number that its key has signed, even the greatest.
        self.commits.sequence = self.commits.sequence.saturating_add(1);
        self.restart_timer(Timer::StatementRepeat);
        let statement = self.env.sign(Statement {
            sequence: self.commits.sequence,
            acks: self.lanes.iter().map(Lane::get_shown_ack).collect(),
            votes: self.instances.iter().map(Instance::votes).collect(),
        });
        let is_withheld = |lane: &Lane| lane.get_shown_ack() != lane.own_ack();
        self.commits.withheld_statement = self.lanes.iter().any(is_withheld).then(|| Statement {
            acks: self.lanes.iter().map(Lane::own_ack).collect(),
            ..statement.content().clone()
        });
        self.outbox
            .send_after_commit(Recipient::All, PeerMessage::Statement(statement.clone()));
        self.record_statement(statement.clone());
        JournalRecord::Statement(statement)
    }

    /// The record must follow this node's signed statement in the journal.
    fn build_withheld_record(&self) -> Option<JournalRecord> {
        (self.commits.withheld_statement.clone()).map(JournalRecord::WithheldStatement)
    }

    fn build_checkpoint(&self) -> Vec<JournalRecord> {
        [self.build_recovery_record(), self.build_cooldown_record()]
            .into_iter()
            .chain(self.build_start_record())
            .chain(self.build_proof_record())
            .chain(
                self.peers
                    .get_statements()
                    .cloned()
                    .map(JournalRecord::Statement),
            )
            .chain(self.build_withheld_record())
            .chain(self.instances.iter().flat_map(Instance::build_checkpoint))
            .collect()
    }

    pub(super) fn handle_durable(&mut self) {
        // A tick restores the role first, or the next group commit would carry no proposal or vote.
        if self.is_disk_stalled() {
            self.timers.expire(Timer::Tick);
        }
        let duration = self.commits.get_wait(self.env.uptime());
        if self.commits.completed_at.is_none() || duration > SLOW_COMMIT_DURATION {
            self.commits.completed_at.get_or_insert(self.env.uptime());
            self.commits.previous_duration = self.commits.last_duration;
            self.commits.last_duration = duration;
        }
        if std::mem::take(&mut self.commits.ends_recovery) {
            self.recovery.is_awaiting_checkpoint = false;
        }
        let blocks = self.commits.in_flight.take().into_iter().flatten();
        for block in blocks {
            self.commits.durable_height = block.height();
            self.outbox.push_effect(Effect::Execute(block));
        }
    }
}
