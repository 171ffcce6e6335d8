//! Wraps a core without changing its behaviour, and records the times of its inputs and effects.
//!
//! An event is one line: the wall clock in microseconds, a kind, and numbers.
//!
//! | kind | numbers |
//! |---|---|
//! | `sealed` | height in the node's lane, transfers |
//! | `received`, `stored`, `verified`, `certified` | lane, height |
//! | `proposed` | sender, slot of the master, each lane's height |
//! | `committed`, `executed`, `replied` | block height |
//! | `commit_started`, `commit_ended` | none; they enclose a group commit |
//! | `progress` | sender, its uptime in ms |

use std::fmt;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::{SystemTime, UNIX_EPOCH};

use dimora_consensus::{Core, CoreWrapper, Effect, Envelope, Input, Now};
use dimora_types::{Committee, GroupCommit, NodeId, PeerMessage, SignedBatch};

use super::certification::CertifiedHeights;

pub struct TraceEvent {
    time: SystemTime,
    kind: &'static str,
    values: Vec<u64>,
}

impl fmt::Display for TraceEvent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = self.time.duration_since(UNIX_EPOCH).unwrap_or_default();
        write!(formatter, "{} {}", time.as_micros(), self.kind)?;
        (self.values.iter()).try_for_each(|value| write!(formatter, " {value}"))
    }
}

pub struct Tracer {
    core: Box<dyn Core>,
    node: NodeId,
    events: Sender<TraceEvent>,
    certified_heights: CertifiedHeights,
    /// The batches and messages of the group commit in flight.
    unsynced_batches: Vec<Arc<SignedBatch>>,
    unsent_envelopes: Vec<Envelope>,
}

impl Tracer {
    pub fn new(
        core: Box<dyn Core>,
        node: NodeId,
        committee: &Committee,
        events: Sender<TraceEvent>,
    ) -> Self {
        Self {
            core,
            node,
            events,
            certified_heights: CertifiedHeights::new(committee),
            unsynced_batches: Vec::new(),
            unsent_envelopes: Vec::new(),
        }
    }

    fn record_event(&self, kind: &'static str, values: impl IntoIterator<Item = u64>) {
        // The writer has ended only after an error, which the command reports.
        let _ = self.events.send(TraceEvent {
            time: SystemTime::now(),
            kind,
            values: values.into_iter().collect(),
        });
    }

    fn record_batch(&self, kind: &'static str, batch: &SignedBatch) {
        self.record_event(kind, [batch.lane().0.into(), batch.height()]);
    }

    /// `sender` is this node for a message that it sends.
    fn record_message(&mut self, sender: NodeId, message: &PeerMessage) {
        match message {
            PeerMessage::Batch(batch) if sender != self.node => {
                self.record_batch("received", batch);
            }
            PeerMessage::VoteVector(vote_vector) => {
                let signer = vote_vector.signer();
                for (lane, height) in self
                    .certified_heights
                    .record_acks(signer, &vote_vector.acks)
                {
                    self.record_event("certified", [lane as u64, height]);
                }
            }
            PeerMessage::Proposal(proposal) if proposal.instance.is_master() => {
                let header = [sender.0.into(), proposal.height()];
                self.record_event("proposed", header.into_iter().chain(proposal.cut.heights()));
            }
            PeerMessage::Progress(progress) => {
                self.record_event("progress", [sender.0.into(), progress.uptime_ms]);
            }
            _ => {}
        }
    }

    fn record_writes(&mut self, writes: &GroupCommit) {
        self.record_event("commit_started", []);
        for batch in writes.batches.iter().filter(|it| it.lane() == self.node) {
            self.record_event("sealed", [batch.height(), batch.transfer_count() as u64]);
        }
        for block in &writes.blocks {
            self.record_event("committed", [block.height()]);
        }
        self.unsynced_batches.clone_from(&writes.batches);
    }

    fn record_durability(&mut self) {
        self.record_event("commit_ended", []);
        for batch in std::mem::take(&mut self.unsynced_batches) {
            self.record_batch("stored", &batch);
        }
        for envelope in std::mem::take(&mut self.unsent_envelopes) {
            self.record_message(self.node, &envelope.message);
        }
    }
}

impl CoreWrapper for Tracer {
    fn inner(&self) -> &dyn Core {
        &*self.core
    }

    fn inner_mut(&mut self) -> &mut dyn Core {
        &mut *self.core
    }

    fn handle_input(&mut self, input: Input, now: Now) {
        match &input {
            Input::Message { from, message } => self.record_message(*from, message),
            Input::Durable => self.record_durability(),
            Input::BatchVerified { batch, .. } => self.record_batch("verified", batch),
            Input::Executed(header) => self.record_event("executed", [header.height]),
            _ => {}
        }
        self.core.handle_input(input, now);
    }

    fn poll_effect(&mut self, now: Now) -> Option<Effect> {
        let effect = self.core.poll_effect(now)?;
        match &effect {
            Effect::Send(envelope) => self.record_message(self.node, &envelope.message),
            Effect::Persist { writes, then_send } => {
                self.record_writes(writes);
                self.unsent_envelopes.clone_from(then_send);
            }
            Effect::Certified(certificate) => {
                self.record_event("replied", [certificate.header.height]);
            }
            _ => {}
        }
        Some(effect)
    }
}
