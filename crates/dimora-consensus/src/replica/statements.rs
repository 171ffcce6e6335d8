//! Passes the peers' statements and this node's own to the lanes and the instances.

use std::sync::Arc;

use dimora_types::{NodeId, PeerMessage, SignedStatement};

use super::Replica;
use crate::api::Recipient;
use crate::environment::MessageResult;
use crate::journal::JournalRecord;
use crate::timers::Timer;

impl Replica {
    pub(super) fn handle_statement(
        &mut self,
        from: NodeId,
        statement: Arc<SignedStatement>,
    ) -> MessageResult {
        if statement.signer() != self.env.node {
            let newer = self
                .inbox
                .handle_statement(&self.env, from, statement, &self.peers)?;
            self.serve_messages(from, newer);
        } else if self.recovery.may_sign_statements(&self.env) {
            self.signer.handle_returned_statement(
                &self.env,
                &statement,
                &self.peers,
                &mut self.outbox,
            )?;
        }
        Ok(())
    }

    pub(super) fn check_statements(&mut self) {
        for statement in self
            .inbox
            .check_statements(&self.env, &mut self.peers, &mut self.outbox)
        {
            self.record_statement(statement);
        }
    }

    /// Counts every ack and vote of a node's newest statement.
    pub(super) fn record_statement(&mut self, statement: Arc<SignedStatement>) {
        self.lanes.record_acks(&statement);
        self.agreement.record_votes(&statement);
        self.peers.record_statement(statement);
        self.needs_advance = true;
    }

    /// This node's own acks count once they are durable, so a lane's certificate can always be sent at once (L2).
    pub(super) fn record_durable_acks(&mut self) {
        if let Some(statement) = self.unsynced_statement.take() {
            self.lanes.record_acks(&statement);
            self.needs_advance = true;
        }
    }

    /// Sends this node's last statement again in case it was lost or skipped, unless a new one is on its way.
    pub(super) fn repeat_statement(&mut self) {
        let uptime = self.env.uptime();
        let Self { env, outbox, .. } = self;
        let is_idle = self.recovery.may_sign_statements(env)
            && !outbox.is_statement_due()
            && self.committer.get_wait(uptime).is_zero();
        let Some(statement) = self.peers[env.node].statement().filter(|_| is_idle) else {
            return;
        };
        if self.timers.is_expired(Timer::StatementRepeat, uptime) {
            outbox.send_after_commit(Recipient::All, PeerMessage::Statement(statement.clone()));
            self.restart_timer(Timer::StatementRepeat);
        } else {
            (self.recipients).send_missed_statement(env, statement, &self.peers, outbox);
        }
    }

    /// Signs a statement if one is due and allowed, and adds it to the journal `records`.
    pub(super) fn sign_due_statement(&mut self, records: &mut Vec<JournalRecord>) {
        let Self { env, outbox, .. } = self;
        if !outbox.is_statement_due() || !self.recovery.may_sign_statements(env) {
            return;
        }
        let statement = (self.signer).sign_statement(env, &self.lanes, &self.agreement, outbox);
        (self.recipients).send_statement(env, &statement, &self.peers, outbox);
        self.restart_timer(Timer::StatementRepeat);
        self.agreement.record_votes(&statement);
        self.peers.record_statement(statement.clone());
        self.unsynced_statement = Some(statement.clone());
        self.needs_advance = true;
        records.push(JournalRecord::Statement(statement));
        records.extend(self.signer.build_withheld_record());
    }
}
