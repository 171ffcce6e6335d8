//! The output of all components: the effects that wait for the driver, and the next group commit.
//!
//! Invariant (I1): a message that can reveal a vote, a proposal or a batch of this node leaves only
//! through [`Outbox::send_after_commit`], and so after everything queued before it is durable.

use std::collections::VecDeque;

use dimora_types::{GroupCommit, InstanceId, PeerMessage};

use crate::api::{Effect, Envelope, Event, HaltReason, Recipient};
use crate::journal::JournalRecord;

#[derive(Debug, Default)]
pub struct Outbox {
    effects: VecDeque<Effect>,
    writes: GroupCommit,
    /// Journal records that belong to no instance.
    journal_records: Vec<JournalRecord>,
    after_commit: Vec<Envelope>,
    /// Set when an ack, a vote or a view has changed since this node's last vote vector.
    is_vote_vector_due: bool,
    /// Set when one of those changes is a vote in the master.
    has_master_votes: bool,
    is_halted: bool,
    /// Present from the halt until the driver has been told.
    halt_reason: Option<HaltReason>,
}

impl Outbox {
    pub fn push_effect(&mut self, effect: Effect) {
        self.effects.push_back(effect);
    }

    pub fn has_effects(&self) -> bool {
        !self.effects.is_empty()
    }

    /// After a halt this returns the reason once, and none of the effects that were queued.
    pub fn pop_effect(&mut self) -> Option<Effect> {
        if self.is_halted {
            return self.halt_reason.take().map(Effect::Halt);
        }
        self.effects.pop_front()
    }

    pub fn send_now(&mut self, recipient: Recipient, message: PeerMessage) {
        self.push_effect(Effect::Send(Envelope { recipient, message }));
    }

    pub fn send_after_commit(&mut self, recipient: Recipient, message: PeerMessage) {
        self.after_commit.push(Envelope { recipient, message });
    }

    pub fn report(&mut self, event: Event) {
        self.push_effect(Effect::Event(event));
    }

    pub fn halt(&mut self, reason: HaltReason) {
        self.is_halted = true;
        self.halt_reason.get_or_insert(reason);
    }

    pub fn is_halted(&self) -> bool {
        self.is_halted
    }

    /// The batches, blocks and certificates of the next group commit.
    pub fn writes_mut(&mut self) -> &mut GroupCommit {
        &mut self.writes
    }

    pub fn push_journal_record(&mut self, record: JournalRecord) {
        self.journal_records.push(record);
    }

    /// Makes the next group commit carry a vote vector.
    pub fn request_vote_vector(&mut self) {
        self.is_vote_vector_due = true;
    }

    /// Requests a vote vector for a prepare or commit vote in `instance`.
    pub fn record_vote(&mut self, instance: InstanceId) {
        self.request_vote_vector();
        self.has_master_votes |= instance.is_master();
    }

    pub fn record_vote_vector_signed(&mut self) {
        self.is_vote_vector_due = false;
        self.has_master_votes = false;
    }

    pub fn is_vote_vector_due(&self) -> bool {
        self.is_vote_vector_due
    }

    pub fn has_master_votes(&self) -> bool {
        self.has_master_votes
    }

    pub fn has_pending_blocks(&self) -> bool {
        !self.writes.blocks.is_empty()
    }

    /// Returns true if something waits for the next group commit. Block certificates do not count.
    pub fn has_pending_commit(&self) -> bool {
        self.has_pending_blocks()
            || !self.writes.batches.is_empty()
            || !self.after_commit.is_empty()
    }

    pub fn take_journal_records(&mut self) -> Vec<JournalRecord> {
        std::mem::take(&mut self.journal_records)
    }

    /// Returns the messages that may leave once the next group commit is durable.
    pub fn take_held_messages(&mut self) -> Vec<Envelope> {
        std::mem::take(&mut self.after_commit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn halted_core_emits_the_first_reason_and_nothing_else() {
        let mut outbox = Outbox::default();
        outbox.send_now(Recipient::All, PeerMessage::Probe { nonce: 1 });
        outbox.halt(HaltReason::Forked { height: 7 });
        outbox.halt(HaltReason::Forked { height: 8 });
        let effect = outbox.pop_effect();
        assert!(matches!(
            effect,
            Some(Effect::Halt(HaltReason::Forked { height: 7 }))
        ));
        assert!(outbox.pop_effect().is_none());
    }
}
