//! The group commit: one write, one vote vector and one round of messages for all lanes and
//! instances (I1). At most one is in flight, and the next one fills meanwhile.
//!
//! A vote vector costs every node a message and a signature check, so acks and backup votes wait for
//! the commit interval. The master's steps do not: they occur once per proposal, and each is on the
//! path of every transfer. They take whatever else is waiting along.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Block, Height, encode};

use crate::api::{Effect, Envelope};
use crate::environment::Environment;
use crate::journal::JournalRecord;
use crate::outbox::Outbox;

/// The longest time between two checkpoints, which also save the peers' newest vote vectors.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);

/// A disk counts as slow while its last group commit took longer than this.
const SLOW_COMMIT_DURATION: Duration = Duration::from_millis(500);

/// On a slow disk the checkpoint interval is as long as this many group commits. A checkpoint takes three
/// syncs and carries no proposal, so with a fixed interval and syncs of 3.3 s a primary would never propose.
const SLOW_CHECKPOINT_COMMIT_COUNT: u32 = 300;

/// A disk counts as stalled once one group commit has taken this long. A disk that was slow before
/// gets more: `MAX_SYNC_COUNT` times its last group commit, counted as at most this long.
const DISK_TIMEOUT: Duration = Duration::from_secs(2);

/// The most serial syncs of a group commit, as at a checkpoint or the end of a segment.
const MAX_SYNC_COUNT: u32 = 4;

/// What the other components would add to a group commit, beyond what the outbox holds.
#[derive(Debug)]
pub struct PendingWork<F> {
    pub may_sign_vote_vectors: bool,
    pub has_unchecked_vote_vectors: bool,
    /// When this node next proposes in the master.
    pub master_proposal_at: Option<Duration>,
    /// Returns when it next seals a batch or proposes in a backup. That matters only if nothing else waits.
    pub find_paced_work: F,
    /// Added to both commit intervals while messages queue on the links.
    pub pacing_delay: Duration,
}

#[derive(Debug, Default)]
pub struct GroupCommitter {
    /// The height of the last block that is on disk.
    durable_height: Height,
    /// The blocks of the group commit that is in flight, if one is.
    in_flight: Option<Vec<Arc<Block>>>,
    /// In running time.
    started_at: Duration,
    /// How long the last group commit took that had messages or exceeded `SLOW_COMMIT_DURATION`.
    last_duration: Duration,
    /// The same for the one before.
    previous_duration: Duration,
    /// When the last group commit with messages ended, or `None` while it is in flight.
    completed_at: Option<Duration>,
    /// The journal's growth since the last checkpoint.
    journal_bytes: usize,
    /// The uptime of the last checkpoint, or `None` if one is requested.
    checkpoint_at: Option<Duration>,
}

impl GroupCommitter {
    /// The first group commit is a checkpoint.
    pub fn new(durable_height: Height) -> Self {
        Self {
            durable_height,
            ..Self::default()
        }
    }

    pub fn durable_height(&self) -> Height {
        self.durable_height
    }

    pub fn is_in_flight(&self) -> bool {
        self.in_flight.is_some()
    }

    /// Returns for how long the disk has been working on the current group commit.
    pub fn get_wait(&self, env: &Environment) -> Duration {
        (self.in_flight.as_ref()).map_or(Duration::ZERO, |_| {
            env.running_time().saturating_sub(self.started_at)
        })
    }

    /// Returns the duration of the last group commit, or of the current one if that is longer.
    pub fn get_sync_duration(&self, env: &Environment) -> Duration {
        self.last_duration.max(self.get_wait(env))
    }

    /// Returns the shorter of the last two group commits, so that a single slow one does not count.
    pub fn get_lasting_duration(&self) -> Duration {
        self.last_duration.min(self.previous_duration)
    }

    pub fn is_disk_stalled(&self, env: &Environment) -> bool {
        let allowance = self.last_duration.min(DISK_TIMEOUT) * MAX_SYNC_COUNT;
        self.get_wait(env) > DISK_TIMEOUT + allowance
    }

    fn is_disk_slow(&self) -> bool {
        self.last_duration > SLOW_COMMIT_DURATION
    }

    /// Makes the next group commit a checkpoint.
    pub fn request_checkpoint(&mut self) {
        self.checkpoint_at = None;
    }

    pub fn is_checkpoint_due(&self, env: &Environment) -> bool {
        let interval = if self.is_disk_slow() {
            self.last_duration * SLOW_CHECKPOINT_COMMIT_COUNT
        } else {
            CHECKPOINT_INTERVAL
        };
        self.journal_bytes > env.config.checkpoint_bytes
            || (self.checkpoint_at).is_none_or(|at| env.uptime() > at + interval)
    }

    /// Returns false before a checkpoint on a slow disk, during whose syncs a proposal's time would expire.
    pub fn permits_proposals(&self, env: &Environment) -> bool {
        !(self.is_checkpoint_due(env) && self.is_disk_slow())
    }

    /// Returns when the next group commit is due, given that none is in flight.
    pub fn get_deadline(
        &self,
        env: &Environment,
        work: PendingWork<impl FnOnce() -> Option<Duration>>,
        outbox: &Outbox,
    ) -> Option<Duration> {
        if outbox.has_pending_blocks() {
            return Some(Duration::ZERO);
        }
        self.get_message_deadline(env, work, outbox)
    }

    /// Returns when the next group commit with messages is due.
    fn get_message_deadline(
        &self,
        env: &Environment,
        work: PendingWork<impl FnOnce() -> Option<Duration>>,
        outbox: &Outbox,
    ) -> Option<Duration> {
        // A requested checkpoint precedes any further block, above all the first one after a start.
        if self.checkpoint_at.is_none() {
            return Some(Duration::ZERO);
        }
        let completed_at = self.completed_at.unwrap_or_default() + work.pacing_delay;
        let master_earliest = completed_at + env.config.master_commit_interval;
        if outbox.has_master_votes() && work.may_sign_vote_vectors {
            return Some(master_earliest);
        }
        let has_work = outbox.has_pending_commit()
            || work.has_unchecked_vote_vectors
            || (outbox.is_vote_vector_due() && work.may_sign_vote_vectors);
        let earliest = completed_at + env.config.commit_interval;
        let paced_deadline = if has_work {
            Some(earliest)
        } else {
            (work.find_paced_work)().map(|at| at.max(earliest))
        };
        let proposal_deadline = work.master_proposal_at.map(|at| at.max(master_earliest));
        paced_deadline.into_iter().chain(proposal_deadline).min()
    }

    /// Returns false if the group commit that is due writes only blocks. On a slow disk the messages
    /// go early, since a write of blocks alone would delay them by a whole sync.
    pub fn are_messages_due(
        &self,
        env: &Environment,
        work: PendingWork<impl FnOnce() -> Option<Duration>>,
        outbox: &Outbox,
    ) -> bool {
        self.get_message_deadline(env, work, outbox)
            .is_some_and(|deadline| deadline <= env.uptime() || self.is_disk_slow())
    }

    /// Starts a group commit without journal records or messages, so that its blocks can be executed.
    pub fn persist_blocks(&mut self, env: &Environment, outbox: &mut Outbox) {
        self.persist_writes(env, Vec::new(), outbox);
    }

    /// Starts a group commit that appends `records` to the journal, and then sends the held messages.
    pub fn persist_records(
        &mut self,
        env: &Environment,
        records: &[JournalRecord],
        outbox: &mut Outbox,
    ) {
        let writes = outbox.writes_mut();
        writes.journal_records = records.iter().map(encode).collect();
        self.journal_bytes += writes.journal_records.iter().map(Vec::len).sum::<usize>();
        self.completed_at = None;
        self.persist_writes(env, outbox.take_held_messages(), outbox);
    }

    /// Like [`Self::persist_records`], but `records` replace the journal.
    pub fn persist_checkpoint(
        &mut self,
        env: &Environment,
        records: &[JournalRecord],
        outbox: &mut Outbox,
    ) {
        outbox.writes_mut().replaces_journal = true;
        self.persist_records(env, records, outbox);
        self.journal_bytes = 0;
        self.checkpoint_at = Some(env.uptime());
    }

    fn persist_writes(&mut self, env: &Environment, then_send: Vec<Envelope>, outbox: &mut Outbox) {
        let writes = std::mem::take(outbox.writes_mut());
        self.started_at = env.running_time();
        self.in_flight = Some(writes.blocks.clone());
        outbox.push_effect(Effect::Persist { writes, then_send });
    }

    /// Ends the group commit in flight, and passes its blocks to the executor.
    pub fn handle_durable(&mut self, env: &Environment, outbox: &mut Outbox) {
        let duration = self.get_wait(env);
        if self.completed_at.is_none() || duration > SLOW_COMMIT_DURATION {
            self.completed_at.get_or_insert(env.uptime());
            self.previous_duration = self.last_duration;
            self.last_duration = duration;
        }
        for block in self.in_flight.take().into_iter().flatten() {
            self.durable_height = block.height();
            outbox.push_effect(Effect::Execute(block));
        }
    }
}

#[cfg(test)]
mod tests;
