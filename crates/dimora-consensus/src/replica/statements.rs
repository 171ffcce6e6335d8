//! Passes statements to the lanes and the instances.

use std::sync::Arc;

use dimora_types::{NodeId, SignedStatement};

use super::Replica;
use crate::environment::MessageResult;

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
}
