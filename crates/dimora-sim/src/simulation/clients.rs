//! Drives one production dispatcher per bank key, as `dimora-client` does.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use dimora_dispatch::{ClientError, Dispatcher, Effect, Link, NodeFailure};
use dimora_service::ConnectionId;
use dimora_types::{BankId, Digest, NodeId, NodeMessage, PublicKey, Receipt, SignedRequest};

use super::connections::{BankEvent, Connection};
use super::links::Payload;
use super::{Simulation, Step};
use crate::violation::CheckResult;

/// The resolution of a client's timer.
const MIN_TICK_INTERVAL: Duration = Duration::from_millis(1);

type CallResult = (Digest, Result<Receipt, ClientError>);

struct Client {
    bank: Option<BankId>,
    dispatcher: Dispatcher,
    connections: BTreeMap<Link, ConnectionId>,
    /// The time of the earliest scheduled [`Step::TickClient`].
    next_tick: Duration,
}

pub struct Clients {
    by_key: BTreeMap<PublicKey, Client>,
    pub connections: BTreeMap<ConnectionId, Connection>,
    pub is_cut_off: bool,
    /// What TCP retransmits until `is_cut_off` ends.
    pub held_payloads: Vec<Payload>,
    /// The dispatchers' callbacks write to it.
    results: (mpsc::Sender<CallResult>, mpsc::Receiver<CallResult>),
}

impl Default for Clients {
    fn default() -> Self {
        Self {
            by_key: BTreeMap::new(),
            connections: BTreeMap::new(),
            is_cut_off: false,
            held_payloads: Vec::new(),
            results: mpsc::channel(),
        }
    }
}

impl Simulation {
    /// A bank is in the region of its home node, which is also its first entry node.
    pub(super) fn get_home_node(&self, bank: Option<BankId>) -> NodeId {
        NodeId((bank.map_or(0, |bank| bank.0 as usize) % self.committee.node_count()) as u8)
    }

    pub(super) fn get_bank_delay(&self, bank: Option<BankId>, node: NodeId) -> Duration {
        let topology = &self.config.topology;
        let region = topology.node_regions[self.get_home_node(bank).index()];
        topology.get_delay(region, node) + topology.bank_rtt / 2
    }

    /// As in the library, the bank's region comes first, and ties differ between banks.
    fn create_client(&mut self, bank: Option<BankId>) -> Client {
        let (home, regions) = (self.get_home_node(bank), &self.config.topology.node_regions);
        let mut ranking = self
            .random
            .choose_subset(self.committee.nodes(), usize::MAX);
        ranking.sort_by_key(|node| {
            (
                *node != home,
                regions[node.index()] != regions[home.index()],
            )
        });
        let (config, seed) = (self.config.client.clone(), self.random.draw_u64());
        Client {
            bank,
            dispatcher: Dispatcher::new(&self.committee, ranking, config, seed),
            connections: BTreeMap::new(),
            next_tick: Duration::MAX,
        }
    }

    pub(super) fn call_client(&mut self, request: Arc<SignedRequest>) {
        let (key, digest) = (request.public_key(), request.digest());
        if !self.clients.by_key.contains_key(&key) {
            let client = self.create_client(request.submitter().as_bank());
            self.clients.by_key.insert(key, client);
        }
        let sender = self.clients.results.0.clone();
        let callback = Box::new(move |result| _ = sender.send((digest, result)));
        self.update_client(key, |dispatcher, now| {
            dispatcher.submit(request, callback, now)
        });
    }

    /// Ends the attempts that the dispatchers have completed.
    pub(super) fn collect_results(&mut self) -> CheckResult {
        while let Ok((digest, result)) = self.clients.results.1.try_recv() {
            self.finish_attempt(digest, result)?;
        }
        Ok(())
    }

    pub(super) fn tick_client(&mut self, key: PublicKey) -> CheckResult {
        // A tick is obsolete if an earlier one has replaced it.
        if self.clients.by_key[&key].next_tick == self.now {
            self.get_client(key).next_tick = Duration::MAX;
            self.update_client(key, |dispatcher, now| {
                dispatcher.handle_tick(Duration::ZERO, now)
            });
        }
        self.collect_results()
    }

    pub(super) fn deliver_to_bank(
        &mut self,
        id: ConnectionId,
        event: BankEvent<Box<NodeMessage>>,
    ) -> CheckResult {
        let Some(connection) = self.clients.connections.get_mut(&id) else {
            return Ok(());
        };
        let (key, link) = (connection.client, connection.link);
        match event {
            BankEvent::Opened => {
                for message in connection.unsent_messages.take().unwrap_or_default() {
                    self.send_to_node(id, BankEvent::Message(Box::new(message)));
                }
                self.update_client(key, |dispatcher, now| {
                    dispatcher.handle_connected(link, now)
                });
            }
            BankEvent::Message(message) => self.handle_node_message(key, link, *message),
            BankEvent::Closed => self.fail_link(
                key,
                link,
                NodeFailure::Unreachable("connection reset".to_owned()),
            ),
        }
        self.collect_results()
    }

    fn handle_node_message(&mut self, key: PublicKey, link: Link, message: NodeMessage) {
        let NodeMessage::Receipts {
            certificate,
            proofs,
        } = message
        else {
            return self.update_client(key, |it, now| it.handle_message(link, message, now));
        };
        let build_receipt = |proof| Receipt {
            certificate: certificate.clone(),
            proof,
        };
        let receipts: Vec<_> = proofs.into_iter().map(build_receipt).collect();
        if receipts.iter().all(|it| self.history.verify_receipt(it)) {
            self.update_client(key, |it, now| it.handle_receipts(link, receipts, now));
        } else {
            self.record.invalid_receipt_count += 1;
            self.fail_link(
                key,
                link,
                NodeFailure::Misbehaving("invalid receipt".to_owned()),
            );
        }
    }

    fn get_client(&mut self, key: PublicKey) -> &mut Client {
        (self.clients.by_key.get_mut(&key)).expect("a client is never removed")
    }

    fn close_link(&mut self, key: PublicKey, link: Link) {
        if let Some(id) = self.get_client(key).connections.remove(&link) {
            self.close_connection(id);
        }
    }

    fn fail_link(&mut self, key: PublicKey, link: Link, failure: NodeFailure) {
        self.close_link(key, link);
        self.update_client(key, |it, now| it.handle_disconnected(link, failure, now));
    }

    fn update_client(&mut self, key: PublicKey, input: impl FnOnce(&mut Dispatcher, Duration)) {
        let now = self.now;
        let client = self.get_client(key);
        input(&mut client.dispatcher, now);
        let (bank, effects) = (client.bank, client.dispatcher.take_effects());
        let deadline = client.dispatcher.get_deadline().unwrap_or(Duration::MAX);
        let deadline = deadline.max(now + MIN_TICK_INTERVAL);
        if deadline < client.next_tick {
            client.next_tick = deadline;
            self.queue.push(deadline, Step::TickClient(key));
        }
        for effect in effects {
            match effect {
                Effect::Connect(link) => {
                    self.close_link(key, link);
                    let id = self.open_connection(key, link, self.get_bank_delay(bank, link.node));
                    self.get_client(key).connections.insert(link, id);
                }
                Effect::Send(link, message) => {
                    if let Some(&id) = self.get_client(key).connections.get(&link) {
                        self.send_to_node(id, BankEvent::Message(Box::new(message)));
                    }
                }
                Effect::Close(link) => self.close_link(key, link),
                Effect::Complete(callback, result) => callback(result),
                _ => {}
            }
        }
    }
}
