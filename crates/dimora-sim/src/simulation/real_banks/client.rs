//! Does for a simulated bank what `dimora-client` and the bank's program do for a real one.

use std::sync::Arc;
use std::time::Duration;

use dimora_dispatch::{CallId, ClientStatistics, DispatchError, Dispatcher, Effect, NodeFailure};
use dimora_service::ConnectionId;
use dimora_types::{
    BankId, BlockCertificate, ClientMessage, Digest, NodeId, NodeMessage, OutcomeProof, PublicKey,
    Query, Receipt, Refusal, Submitter,
};

use super::bank_state::{BankClient, BankStep};
use super::frames::{ClientFrame, HandshakeRound, NodeFrame};
use crate::record::FailedAttempt;
use crate::simulation::{Simulation, Step};
use crate::violation::{CheckResult, require};

impl Simulation {
    /// Returns those of the bank's newest client, or `None` unless it has used the real client.
    pub fn get_client_statistics(&self, bank: BankId) -> Option<ClientStatistics> {
        let client = self.banks.clients.iter().rfind(|it| it.bank == bank)?;
        Some(client.dispatcher.get_statistics())
    }

    /// Starts an attempt of the pending request of a bank.
    pub(in crate::simulation) fn submit_to_client(&mut self, digest: Digest) -> CheckResult {
        let Some(pending) = self.pending_requests.get(&digest) else {
            return Ok(());
        };
        let request = pending.request.clone();
        let bank = (request.submitter().as_bank()).expect("only banks use the real client");
        let index = match self.banks.client_indexes.get(&request.public_key()) {
            Some(index) => *index,
            None => self.create_client(bank, request.public_key()),
        };
        let client = &mut self.banks.clients[index];
        let call = CallId(client.calls.len());
        client.calls.push((digest, self.now));
        client.dispatcher.handle_submit(call, request, self.now);
        self.poll_client(index)
    }

    /// The ranking has the home node, the rest of its region, and the others in random order.
    fn create_client(&mut self, bank: BankId, key: PublicKey) -> usize {
        let home_node = self.get_home_node(Some(bank));
        let node_count = self.committee.node_count();
        let mut ranking = (self.random).choose_subset(self.committee.nodes(), node_count);
        ranking.sort_by_key(|node| {
            let is_near = self.committee.is_same_region(*node, home_node);
            (*node != home_node, !is_near)
        });
        let config = self.get_real_banks().client;
        let index = self.banks.clients.len();
        self.banks.clients.push(BankClient {
            bank,
            key,
            dispatcher: Dispatcher::new(&self.committee, ranking, config, self.random.draw_u64()),
            connections: vec![None; node_count],
            calls: Vec::new(),
            next_tick: Duration::MAX,
        });
        self.banks.client_indexes.insert(key, index);
        index
    }

    pub(super) fn tick_client(&mut self, index: usize) -> CheckResult {
        let client = &mut self.banks.clients[index];
        // A tick is obsolete if an earlier one has replaced it.
        if client.next_tick > self.now {
            return Ok(());
        }
        client.next_tick = Duration::MAX;
        client.dispatcher.handle_tick(Duration::ZERO, self.now);
        self.poll_client(index)
    }

    pub(super) fn receive_frame(&mut self, id: ConnectionId, frame: NodeFrame) -> CheckResult {
        let Some(connection) = self.banks.connections.get_mut(&id) else {
            return Ok(());
        };
        let index = connection.client_index;
        let node = connection.node;
        let dispatcher = &mut self.banks.clients[index].dispatcher;
        match frame {
            NodeFrame::Handshake(HandshakeRound::Tcp) => {
                dispatcher.handle_handshake_progress(node, false, self.now);
                self.send_to_node(id, ClientFrame::Handshake(HandshakeRound::Tls));
            }
            NodeFrame::Handshake(HandshakeRound::Tls) => {
                dispatcher.handle_handshake_progress(node, true, self.now);
                self.send_to_node(id, ClientFrame::Handshake(HandshakeRound::Authentication));
            }
            NodeFrame::Handshake(HandshakeRound::Authentication) => {
                dispatcher.handle_connected(node, self.now);
                for message in connection.unsent_messages.take().unwrap_or_default() {
                    self.send_to_node(id, ClientFrame::Message(message));
                }
            }
            NodeFrame::Reset => {
                let failure = NodeFailure::Unreachable("the connection was reset".to_owned());
                dispatcher.handle_disconnected(node, failure, self.now);
            }
            NodeFrame::Message(NodeMessage::Receipts {
                certificate,
                proofs,
            }) => self.receive_receipts(index, node, &certificate, proofs),
            NodeFrame::Message(NodeMessage::Refusal {
                request_digest,
                refusal,
            }) => dispatcher.handle_refusal(node, request_digest, refusal, self.now),
            NodeFrame::Message(NodeMessage::Pong { refusal }) => {
                dispatcher.handle_pong(node, refusal, self.now);
            }
            NodeFrame::Message(NodeMessage::Barrier { offset }) => {
                dispatcher.handle_barrier(node, offset, self.now);
            }
            NodeFrame::Message(message) => unreachable!("no simulated node sends {message:?}"),
        }
        self.poll_client(index)
    }

    fn receive_receipts(
        &mut self,
        index: usize,
        node: NodeId,
        certificate: &Arc<BlockCertificate>,
        mut proofs: Vec<OutcomeProof>,
    ) {
        OutcomeProof::complete_paths(&mut proofs);
        let build_receipt = |proof| Receipt {
            certificate: certificate.clone(),
            proof,
        };
        let receipts: Vec<_> = proofs.into_iter().map(build_receipt).collect();
        let dispatcher = &mut self.banks.clients[index].dispatcher;
        if receipts.iter().all(|it| self.history.verify_receipt(it)) {
            dispatcher.handle_receipts(node, receipts, self.now);
        } else {
            self.record.invalid_receipt_count += 1;
            let failure = NodeFailure::Misbehaving("a receipt does not verify".to_owned());
            dispatcher.handle_disconnected(node, failure, self.now);
        }
    }

    fn poll_client(&mut self, index: usize) -> CheckResult {
        while let Some(effect) = self.banks.clients[index].dispatcher.poll_effect() {
            self.apply_client_effect(index, effect)?;
        }
        let client = &mut self.banks.clients[index];
        let deadline = client.dispatcher.poll_deadline();
        if let Some(time) = deadline.map(|time| time.max(self.now))
            && time < client.next_tick
        {
            client.next_tick = time;
            let step = BankStep::Tick {
                client_index: index,
            };
            self.queue.push(time, Step::Bank(step));
        }
        Ok(())
    }

    fn apply_client_effect(&mut self, index: usize, effect: Effect) -> CheckResult {
        match effect {
            Effect::Connect(node) => {
                let id = self.open_connection(index, node);
                self.banks.clients[index].connections[node.index()] = Some(id);
            }
            Effect::Send(node, message) => self.send_message(index, node, message),
            Effect::Close(node) => {
                if let Some(id) = self.banks.clients[index].connections[node.index()].take() {
                    self.close_connection(id);
                }
            }
            Effect::Complete(_, Ok(receipt)) => return self.complete_request(&receipt),
            Effect::Complete(call, Err(error)) => return self.fail_attempt(index, call, error),
            Effect::Answer(..) => unreachable!("no simulated bank sends a query"),
            Effect::SignProbe => {
                let client = &mut self.banks.clients[index];
                let operation = self.workload.build_query(Query::Accounts);
                let probe = (self.workload).sign_request(Submitter::Bank(client.bank), &operation);
                client.dispatcher.handle_signed_probe(probe, self.now);
            }
        }
        Ok(())
    }

    fn send_message(&mut self, index: usize, node: NodeId, message: ClientMessage) {
        if let Some(id) = self.banks.clients[index].connections[node.index()]
            && let Some(connection) = self.banks.connections.get_mut(&id)
        {
            match &mut connection.unsent_messages {
                Some(messages) => messages.push(message),
                None => self.send_to_node(id, ClientFrame::Message(message)),
            }
        }
    }

    /// A bank gives up on a final refusal, which only a replaced key may get.
    fn fail_attempt(&mut self, index: usize, call: CallId, error: DispatchError) -> CheckResult {
        let client = &self.banks.clients[index];
        let (digest, started_at) = client.calls[call.0];
        let mut retry_delay = self.get_real_banks().retry_delay;
        if let DispatchError::Refused(refusal) = &error {
            let directory = self.history.reference().0.directory();
            let authentication = directory.authenticate(Submitter::Bank(client.bank), &client.key);
            require!(
                Progress,
                *refusal == Refusal::UnknownKey && authentication.is_err(),
                "a valid request of bank {} is refused for good: {refusal}",
                client.bank
            );
            retry_delay = None;
        }
        self.print_trace(format_args!(
            "bank {}: {digest:?} fails: {error:?}",
            client.bank
        ));
        self.record.failed_attempts.push(FailedAttempt {
            bank: client.bank,
            started_at,
            failed_at: self.now,
            error,
        });
        match retry_delay {
            Some(delay) => (self.queue).push(self.now + delay, Step::Bank(BankStep::Retry(digest))),
            None => drop(self.pending_requests.remove(&digest)),
        }
        Ok(())
    }
}
