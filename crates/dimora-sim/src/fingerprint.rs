//! A hash of everything that the cores of one run have done, and when.
//!
//! A change that leaves the fingerprints of many seeds as they were has not changed the behaviour
//! that those seeds reach.

use std::fmt;
use std::time::Duration;

use borsh::BorshSerialize;
use dimora_consensus::{Effect, Envelope, Recipient};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fingerprint(u64);

impl Fingerprint {
    fn add_number(&mut self, number: u64) {
        self.0 = (self.0.rotate_left(5) ^ number).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }

    pub(crate) fn add_time(&mut self, time: Duration) {
        self.add_number(time.as_nanos() as u64);
    }

    /// A hostile node's message may exceed the limits of the encoding, and then counts as empty.
    fn add_encoding(&mut self, value: &impl BorshSerialize) {
        let bytes = borsh::to_vec(value).unwrap_or_default();
        self.add_number(crc32fast::hash(&bytes).into());
    }

    pub(crate) fn add_debug_text(&mut self, value: &impl fmt::Debug) {
        self.add_encoding(&format!("{value:?}"));
    }

    fn add_envelope(&mut self, envelope: &Envelope) {
        self.add_number(match envelope.recipient {
            Recipient::All => u64::MAX,
            Recipient::Node(node) => node.0.into(),
        });
        self.add_encoding(&envelope.message);
    }

    pub(crate) fn add_effect(&mut self, effect: &Effect) {
        match effect {
            Effect::Send(envelope) => self.add_envelope(envelope),
            Effect::Persist { writes, then_send } => {
                self.add_encoding(&(writes.replaces_journal, &writes.journal_records));
                for batch in &writes.batches {
                    self.add_encoding(&batch.tip());
                }
                for block in &writes.blocks {
                    self.add_encoding(&block.proposal.tip());
                }
                self.add_encoding(&writes.certificates);
                for envelope in then_send {
                    self.add_envelope(envelope);
                }
            }
            Effect::VerifyBatch(batch) => self.add_encoding(&batch.tip()),
            Effect::Execute(block) => self.add_encoding(&block.proposal.tip()),
            Effect::Certified(certificate) => self.add_encoding(certificate),
            Effect::ReportLag(report) => self.add_number(report.target_height),
            Effect::ServeBlocks { .. }
            | Effect::CompareBlock(_)
            | Effect::Event(_)
            | Effect::Halt(_) => self.add_debug_text(effect),
        }
    }
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}
