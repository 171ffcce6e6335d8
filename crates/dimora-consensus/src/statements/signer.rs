//! Signs this node's statements, under sequence numbers that rise even across a loss of its disk.

use std::sync::Arc;

use dimora_types::{SignedStatement, Statement};

use crate::agreement::{Agreement, Instance};
use crate::environment::{Environment, MessageResult};
use crate::journal::JournalRecord;
use crate::lanes::Lane;
use crate::outbox::Outbox;
use crate::peers::Peers;

/// Sequence numbers follow the cluster's clock at this rate. No node signs statements that fast.
const SEQUENCES_PER_MS: u64 = 1 << 10;

/// More statements than a node signs between two checkpoints of a peer. A restarted peer has forgotten
/// those, and the clock does not pass them if it was ahead at an earlier start.
const FORGOTTEN_SEQUENCE_COUNT: u64 = 1 << 14;

/// Ahead of the clock, two starts on lost disks can be shown the same number. Each adds the time modulo
/// this period, so that they continue at different ones. That adds at most 16 s to the lead.
const SEQUENCE_OFFSET_PERIOD_MS: u64 = 1 << 24;

#[derive(Debug)]
pub struct StatementSigner {
    /// The sequence number of this node's last statement.
    sequence: u64,
    /// The acks and votes that bind this node, while its last signed statement shows fewer.
    withheld: Option<Statement>,
}

impl StatementSigner {
    /// `binding` is this node's last statement in the journal, and `shown` the last that it may send again.
    pub fn new(binding: Option<&Statement>, shown: Option<&Statement>) -> Self {
        Self {
            sequence: binding.map_or(0, |statement| statement.sequence),
            withheld: binding.filter(|_| binding != shown).cloned(),
        }
    }

    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    /// Returns this node's last signed statement, unless it may have sent later votes.
    pub fn find_current_statement<'a>(
        &self,
        env: &Environment,
        peers: &'a Peers,
    ) -> Option<&'a Arc<SignedStatement>> {
        let shown = peers[env.node].statement()?;
        let is_current =
            (self.withheld.as_ref()).is_none_or(|binding| binding.votes == shown.votes);
        is_current.then_some(shown)
    }

    /// Signs the current acks and votes. The next group commit must hold them, and precede their sending.
    pub fn sign_statement(
        &mut self,
        env: &Environment,
        lanes: &[Lane],
        agreement: &Agreement,
        outbox: &mut Outbox,
    ) -> Arc<SignedStatement> {
        outbox.record_statement_signed();
        // A peer can show this node any number that its key has signed, even the greatest.
        self.sequence = self.sequence.saturating_add(1);
        let statement = env.sign(Statement {
            sequence: self.sequence,
            acks: lanes.iter().map(Lane::get_shown_ack).collect(),
            votes: agreement.instances().iter().map(Instance::votes).collect(),
        });
        let is_withheld = |lane: &Lane| lane.get_shown_ack() != lane.own_ack();
        self.withheld = lanes.iter().any(is_withheld).then(|| Statement {
            acks: lanes.iter().map(Lane::own_ack).collect(),
            ..statement.content().clone()
        });
        statement
    }

    /// The record must follow this node's signed statement in the journal.
    pub fn build_withheld_record(&self) -> Option<JournalRecord> {
        self.withheld.clone().map(JournalRecord::WithheldStatement)
    }

    /// Requests a statement, which shows the peers that this node has started with this disk. Its
    /// sequence number passes `shown_sequence`, and those of lost statements that no peer has shown:
    /// a peer that holds a higher one would ignore this node.
    pub fn resume_statements(
        &mut self,
        env: &Environment,
        shown_sequence: u64,
        peers: &Peers,
        outbox: &mut Outbox,
    ) {
        let known_sequence = self
            .sequence
            .max(shown_sequence)
            .saturating_add(FORGOTTEN_SEQUENCE_COUNT);
        let attested_time = peers.read_clocks(env).get_attested_time();
        let time_ms = attested_time.unwrap_or(env.now.wall).0;
        let clock_sequence = time_ms.saturating_mul(SEQUENCES_PER_MS).min(u64::MAX / 2);
        self.sequence = if known_sequence <= clock_sequence {
            clock_sequence
        } else {
            known_sequence.saturating_add(time_ms % SEQUENCE_OFFSET_PERIOD_MS)
        };
        outbox.request_statement();
    }

    /// Continues above a statement of this node that a peer has returned, unless it is an earlier one.
    pub fn handle_returned_statement(
        &mut self,
        env: &Environment,
        statement: &Arc<SignedStatement>,
        peers: &Peers,
        outbox: &mut Outbox,
    ) -> MessageResult {
        if statement.sequence < self.sequence || peers[env.node].statement() == Some(statement) {
            return Ok(());
        }
        if !statement.verify_under_current_key(&env.committee) {
            return env.check_revoked_signers("invalid statement", |keys| statement.verify(keys));
        }
        self.resume_statements(env, statement.sequence, peers, outbox);
        Ok(())
    }
}
