//! The effects that wait for the driver, and the group commit that is being filled.
//!
//! Invariant (I1): a message that can reveal a vote, a proposal or a batch of this node leaves only
//! through [`Outbox::send_after_commit`], and so after everything queued before it is durable.

use std::collections::VecDeque;

use dimora_types::{GroupCommit, PeerMessage};

use crate::api::{Effect, Envelope, Event, HaltReason, Recipient};
use crate::journal::JournalRecord;

#[derive(Debug, Default)]
pub struct Outbox {
    pub effects: VecDeque<Effect>,
    pub writes: GroupCommit,
    pub after_commit: Vec<Envelope>,
    /// Journal records that belong to no instance.
    pub records: Vec<JournalRecord>,
    /// Set when an ack or a vote has changed since the last vote vector.
    pub has_new_votes: bool,
    /// Set when one of those is a vote in the master.
    pub has_master_votes: bool,
    is_halted: bool,
    /// Present from the halt until the driver has been told.
    halt_reason: Option<HaltReason>,
}

impl Outbox {
    pub fn halt(&mut self, reason: HaltReason) {
        self.is_halted = true;
        self.halt_reason.get_or_insert(reason);
    }

    pub fn is_halted(&self) -> bool {
        self.is_halted
    }

    pub fn pop_effect(&mut self) -> Option<Effect> {
        if self.is_halted {
            return self.halt_reason.take().map(Effect::Halt);
        }
        self.effects.pop_front()
    }

    pub fn push_effect(&mut self, effect: Effect) {
        self.effects.push_back(effect);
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

    /// Returns true if something waits for the next group commit. Block certificates do not count.
    pub fn has_pending_commit(&self) -> bool {
        !(self.writes.batches.is_empty()
            && self.writes.blocks.is_empty()
            && self.after_commit.is_empty())
    }
}
