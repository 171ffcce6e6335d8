//! The effects that wait for the driver, and the group commit that is being filled.
//!
//! Invariant (I1): a message that can reveal a vote, a proposal or a batch of this node leaves only
//! through [`Outbox::send_after_commit`], and so after everything queued before it is durable.

use std::collections::VecDeque;

use dimora_types::{GroupCommit, PeerMessage};

use crate::api::{Effect, Envelope, Event, Recipient};
use crate::journal::JournalRecord;

#[derive(Debug, Default)]
pub struct Outbox {
    pub effects: VecDeque<Effect>,
    pub writes: GroupCommit,
    /// Journal records that belong to no instance.
    pub journal_records: Vec<JournalRecord>,
    pub after_commit: Vec<Envelope>,
}

impl Outbox {
    pub fn send_now(&mut self, recipient: Recipient, message: PeerMessage) {
        self.effects
            .push_back(Effect::Send(Envelope { recipient, message }));
    }

    pub fn send_after_commit(&mut self, recipient: Recipient, message: PeerMessage) {
        self.after_commit.push(Envelope { recipient, message });
    }

    pub fn report(&mut self, event: Event) {
        self.effects.push_back(Effect::Event(event));
    }

    /// Returns true if something waits for the next group commit. Block certificates do not count.
    pub fn has_pending_commit(&self) -> bool {
        !(self.writes.batches.is_empty()
            && self.writes.blocks.is_empty()
            && self.after_commit.is_empty())
    }
}
