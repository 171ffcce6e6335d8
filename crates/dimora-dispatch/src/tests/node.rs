//! How the model's nodes answer.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    BlockCertificate, BlockHeader, ClientMessage, Digest, Height, MerklePath, NodeId, NodeMessage,
    Outcome, OutcomeProof, Receipt, Refusal, RequestStage, RequestTag, Timestamp,
};

use super::model::Model;
use crate::{Link, NodeFailure};

/// Three round trips to the farthest region.
const HANDSHAKE_TIME: Duration = Duration::from_millis(260);
const REFUSAL_TIME: Duration = Duration::from_millis(40);
const CERTIFICATION_TIME: Duration = Duration::from_millis(90);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);
pub const LATENCY: Duration = Duration::from_millis(200);
pub const REQUEST_WORK: u64 = 4;

#[derive(Clone, Debug, PartialEq)]
pub enum Mode {
    Correct,
    Down,
    /// Keeps its connections open and sends nothing.
    Paused,
    /// Orders nothing, but delivers the receipts of what other nodes order.
    Censoring,
    /// Orders a request only once another node has it, and just ahead of that node.
    OrderingResends,
    /// Orders nothing, and calls every request absent at once to get the resend.
    TakingTurns,
    Delaying(Duration),
    WithholdingReceipts,
    /// Holds requests until just before their lookup, and then closes the connection.
    DisconnectingLate,
    Refusing(Refusal),
    /// Refuses each request as not ready, and then sends credit, which ends its back-off.
    RefusingThenGranting,
    /// Holds this many requests, and refuses the others as overloaded.
    Limited(usize),
    /// Grants credit for this many requests on each connection.
    Granting(u64),
}

pub struct Connection {
    /// `None` after the handshake.
    dialled_at: Option<Duration>,
    /// The unanswered messages, with the time of their arrival.
    inbox: Vec<(Duration, ClientMessage)>,
    request_count: u64,
    credit_limit: u64,
}

impl Connection {
    pub fn new(dialled_at: Duration) -> Self {
        Self {
            dialled_at: Some(dialled_at),
            inbox: Vec::new(),
            request_count: 0,
            credit_limit: 0,
        }
    }

    pub fn push_message(&mut self, message: ClientMessage, received_at: Duration) {
        if let ClientMessage::Submit { request, .. } = &message {
            assert_eq!(request.compute_work(), REQUEST_WORK);
            self.request_count += 1;
        }
        self.inbox.push((received_at, message));
    }
}

impl Model {
    pub fn step_connection(&mut self, link: Link) {
        let (mode, now) = (self.modes[link.node.index()].clone(), self.now);
        let Some(connection) = self.connections.get_mut(&link) else {
            return;
        };
        let oldest_at = (connection.dialled_at).or(connection.inbox.first().map(|it| it.0));
        let is_late = connection.dialled_at.is_none()
            && oldest_at.is_some_and(|time| now >= time + Duration::from_millis(330));
        let is_reached = oldest_at.is_none_or(|time| now >= time);
        if mode == Mode::Down && is_reached || mode == Mode::DisconnectingLate && is_late {
            (self.dispatcher).handle_disconnected(
                link,
                NodeFailure::Unreachable("down".into()),
                now,
            );
        } else if let Some(dialled_at) = connection.dialled_at {
            if mode != Mode::Paused && now >= dialled_at + HANDSHAKE_TIME {
                connection.dialled_at = None;
                connection.inbox.iter_mut().for_each(|it| it.0 = now);
                self.dispatcher.handle_connected(link, now);
            }
        } else if !matches!(mode, Mode::Paused | Mode::DisconnectingLate) {
            let mut inbox = std::mem::take(&mut connection.inbox);
            let mut held_count = 0;
            inbox.retain(|(received_at, message)| {
                let is_request = matches!(message, ClientMessage::Submit { .. });
                let is_kept = now < *received_at
                    || !self.answer_message(link, message, *received_at, held_count);
                held_count += usize::from(is_kept && is_request);
                is_kept
            });
            let connection = self.connections.get_mut(&link).unwrap();
            connection.inbox = inbox;
            let limit = match mode {
                Mode::Granting(count) => {
                    (connection.request_count + count - held_count as u64) * REQUEST_WORK
                }
                _ => u64::MAX,
            };
            if connection.request_count > 0
                && !matches!(
                    mode,
                    Mode::Refusing(Refusal::NoQuorum { .. } | Refusal::NotReady)
                )
                && std::mem::replace(&mut connection.credit_limit, limit) != limit
            {
                (self.dispatcher).handle_message(link, NodeMessage::Credit { limit }, now);
            }
        }
        self.apply_effects();
    }

    /// Returns true if the message is answered. `held_count` requests are ahead of it.
    fn answer_message(
        &mut self,
        link: Link,
        message: &ClientMessage,
        received_at: Duration,
        held_count: usize,
    ) -> bool {
        let (mode, now) = (self.modes[link.node.index()].clone(), self.now);
        let refusal = match &mode {
            Mode::Refusing(_) | Mode::RefusingThenGranting if now < received_at + REFUSAL_TIME => {
                return false;
            }
            Mode::Refusing(refusal) => Some(refusal.clone()),
            Mode::RefusingThenGranting => Some(Refusal::NotReady),
            Mode::Limited(limit) if held_count >= *limit => Some(Refusal::Overloaded),
            _ => None,
        };
        let outage = (refusal.clone())
            .filter(|it| matches!(it, Refusal::NoQuorum { .. } | Refusal::NotReady));
        let answer = match (message, refusal) {
            (ClientMessage::Submit { request, .. }, Some(refusal)) => NodeMessage::Refusal {
                request_digest: request.digest(),
                refusal,
            },
            (ClientMessage::Submit { request, .. }, None) => {
                return self.order_request(link, request.digest(), received_at);
            }
            (ClientMessage::Lookup { id, tags }, _) => {
                let stages = || self.find_news(&mode, tags, received_at).map(Ok);
                let Some(result) = outage.map(Err).or_else(stages) else {
                    return false;
                };
                NodeMessage::Stages { id: *id, result }
            }
            _ => NodeMessage::Pong { refusal: outage },
        };
        self.dispatcher.handle_message(link, answer, now);
        if mode == Mode::RefusingThenGranting {
            let credit = NodeMessage::Credit { limit: u64::MAX };
            self.dispatcher.handle_message(link, credit, now);
        }
        true
    }

    /// Returns true if the receipt is delivered.
    fn order_request(&mut self, link: Link, digest: Digest, received_at: Duration) -> bool {
        let (mode, tag) = (&self.modes[link.node.index()], digest.into());
        if *mode == Mode::OrderingResends {
            (self.executions.entry(tag)).and_modify(|(_, lane)| *lane = link.node);
        } else if !matches!(mode, Mode::Censoring | Mode::TakingTurns) {
            let execution = (received_at + get_delay(mode) + LATENCY, link.node);
            let earliest = self.executions.entry(tag).or_insert(execution);
            *earliest = execution.min(*earliest);
        }
        let is_due =
            *mode != Mode::WithholdingReceipts && self.get_stage(&tag) == RequestStage::Executed;
        if is_due {
            let receipt = build_receipt(digest, self.executions[&tag].1);
            self.dispatcher
                .handle_receipts(link, vec![receipt], self.now);
        }
        is_due
    }

    fn get_stage(&self, tag: &RequestTag) -> RequestStage {
        match self.executions.get(tag) {
            Some((time, _)) if *time <= self.now && !self.is_stalled => RequestStage::Executed,
            Some((time, _)) if *time + CERTIFICATION_TIME <= self.now + LATENCY => {
                RequestStage::Certified
            }
            _ => RequestStage::Absent,
        }
    }

    fn find_news(
        &self,
        mode: &Mode,
        tags: &[RequestTag],
        received_at: Duration,
    ) -> Option<Vec<RequestStage>> {
        match mode {
            Mode::TakingTurns => return Some(vec![RequestStage::Absent; tags.len()]),
            Mode::Censoring | Mode::OrderingResends => return None,
            _ => {}
        }
        let stages: Vec<_> = tags.iter().map(|tag| self.get_stage(tag)).collect();
        let has_news = if stages.contains(&RequestStage::Absent) {
            self.now >= received_at + get_delay(mode) + CERTIFICATION_TIME
        } else {
            stages.contains(&RequestStage::Executed) || self.now >= received_at + LOOKUP_TIMEOUT
        };
        has_news.then_some(stages)
    }
}

fn get_delay(mode: &Mode) -> Duration {
    match mode {
        Mode::Delaying(delay) => *delay,
        _ => Duration::ZERO,
    }
}

/// The dispatcher does not verify receipts, so this one has no signatures.
fn build_receipt(request_digest: Digest, lane: NodeId) -> Receipt {
    let zero = Digest::default();
    let header = BlockHeader {
        height: Height(1),
        time: Timestamp(0),
        chain_hash: zero,
        state_hash: zero,
        outcome_root: zero,
    };
    let path = MerklePath {
        index: 0,
        siblings: Vec::new(),
    };
    Receipt {
        certificate: Arc::new(BlockCertificate {
            header,
            replies: Vec::new(),
        }),
        proof: OutcomeProof {
            request_digest,
            lane,
            outcome: Outcome::Accounts(Vec::new()),
            path,
        },
    }
}
