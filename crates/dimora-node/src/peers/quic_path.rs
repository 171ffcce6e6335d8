//! Opens the QUIC connection of an outgoing link, and leaves the link on TCP while UDP does not pass.

use std::net::SocketAddr;
use std::task::Context;
use std::time::{Duration, Instant};

use dimora_transport::{LinkSender, QuicIdentity, QuicSender, Ticket};
use dimora_types::{NodeId, PublicKey};

/// UDP counts as blocked after this many ticks in which the peer has answered only over TCP. An
/// outage of both can produce one such tick at each of its ends.
const MAX_UNANSWERED_TICK_COUNT: u32 = 3;

/// Messages in flight are lost with a connection, so one that keeps failing is tried less often.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

pub struct QuicPath {
    identity: QuicIdentity,
    peer: NodeId,
    key: PublicKey,
    address: SocketAddr,
    sender: Option<QuicSender>,
    next_attempt_at: Instant,
    retry_delay: Duration,
    ack_count: u64,
    unanswered_tick_count: u32,
    /// The last connection or attempt has failed.
    pub has_failed: bool,
}

impl QuicPath {
    pub fn new(identity: QuicIdentity, peer: NodeId, key: PublicKey, address: SocketAddr) -> Self {
        Self {
            identity,
            peer,
            key,
            address,
            sender: None,
            next_attempt_at: Instant::now(),
            retry_delay: MIN_RETRY_DELAY,
            ack_count: 0,
            unanswered_tick_count: 0,
            has_failed: false,
        }
    }

    pub fn get_sender(&mut self) -> Option<&mut QuicSender> {
        self.sender.as_mut().filter(|it| it.is_established())
    }

    /// Uses `ticket` if an attempt is due.
    pub fn offer_ticket(&mut self, ticket: Ticket) {
        if self.sender.is_some() || Instant::now() < self.next_attempt_at {
            return;
        }
        (self.ack_count, self.unanswered_tick_count) = (0, 0);
        match QuicSender::connect(&self.identity, self.address, self.key, ticket) {
            Ok(sender) => self.sender = Some(sender),
            Err(error) => self.record_failure(&error.to_string()),
        }
    }

    pub fn transmit(&mut self, context: &mut Context<'_>) {
        match (self.sender.as_mut()).map(|it| it.transmit(context).map(|()| it.is_established())) {
            Some(Err(error)) => self.record_failure(&error.to_string()),
            Some(Ok(true)) if self.has_failed => {
                tracing::info!(peer = %self.peer, "the link to a peer uses QUIC again");
                self.has_failed = false;
            }
            _ => {}
        }
    }

    /// Returns true if the peer has answered over UDP since the last tick.
    pub fn handle_tick(&mut self, has_tcp_answer: bool) -> bool {
        let Some(ack_count) = self.sender.as_ref().map(QuicSender::get_ack_count) else {
            return false;
        };
        let has_udp_answer = ack_count > std::mem::replace(&mut self.ack_count, ack_count);
        self.unanswered_tick_count = match has_udp_answer {
            true => 0,
            false => self.unanswered_tick_count + u32::from(has_tcp_answer),
        };
        if self.unanswered_tick_count >= MAX_UNANSWERED_TICK_COUNT {
            self.record_failure("the peer answers over TCP only; a firewall probably blocks UDP");
        }
        has_udp_answer
    }

    fn record_failure(&mut self, cause: &str) {
        let (peer, address, now) = (self.peer, self.address, Instant::now());
        if !self.has_failed {
            tracing::warn!(%peer, %address, cause, "cannot reach a peer's UDP port, so the link uses TCP");
            let has_lasted = now > self.next_attempt_at + MAX_RETRY_DELAY;
            self.retry_delay = match has_lasted {
                true => MIN_RETRY_DELAY,
                false => MAX_RETRY_DELAY.min(2 * self.retry_delay),
            };
        }
        self.next_attempt_at = now + self.retry_delay;
        (self.sender, self.has_failed) = (None, true);
    }
}
