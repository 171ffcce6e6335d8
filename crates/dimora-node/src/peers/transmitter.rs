//! Drives the transports of one established link, and reports its measurements.

use std::convert::Infallible;
use std::task::{Context, Poll};

use dimora_transport::{LinkSender, TcpSender, Ticket};
use dimora_types::{LinkState, NodeId};
use parking_lot::Mutex;
use tokio::time::{Interval, MissedTickBehavior, interval};

use super::framer::{Filling, fill_sender};
use super::keep_alive::{KEEP_ALIVE_INTERVAL, LinkError, SilenceTimer};
use super::quic_path::QuicPath;
use super::send_queue::SendQueue;
use crate::monitor::links::LinkSampler;
use crate::monitor::metrics::Metrics;

/// What the peer has sent back on one connection.
#[derive(Default)]
pub struct Answers {
    pub silence: SilenceTimer,
    /// From the last keep-alive.
    pub ticket: Mutex<Option<Ticket>>,
}

pub struct Transmitter<'a> {
    peer: NodeId,
    queue: &'a SendQueue,
    metrics: &'a Metrics,
    answers: &'a Answers,
    tcp: TcpSender,
    quic: Option<QuicPath>,
    /// A ticket has arrived since the last tick.
    has_tcp_answer: bool,
    ticks: Interval,
    sampler: LinkSampler,
}

impl<'a> Transmitter<'a> {
    pub fn new(
        peer: NodeId,
        queue: &'a SendQueue,
        metrics: &'a Metrics,
        answers: &'a Answers,
        tcp: TcpSender,
        quic: Option<QuicPath>,
    ) -> Self {
        let mut ticks = interval(KEEP_ALIVE_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            peer,
            queue,
            metrics,
            answers,
            tcp,
            quic,
            has_tcp_answer: false,
            ticks,
            sampler: LinkSampler::default(),
        }
    }

    /// Sends the link's queue, and is ready only when the link has failed.
    pub fn poll_failure(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<Infallible, LinkError>> {
        while self.ticks.poll_tick(context).is_ready() {
            self.handle_tick();
        }
        if let Some(quic) = &mut self.quic
            && let Some(ticket) = self.answers.ticket.lock().take()
        {
            self.has_tcp_answer = true;
            quic.offer_ticket(ticket);
        }
        self.queue.register_waker(context.waker());
        let has_backlog = self.fill_sender().has_backlog;
        self.transmit(context)?;
        if has_backlog && self.fill_sender().byte_count > 0 {
            // The other links take their turn before this one continues.
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }

    fn fill_sender(&mut self) -> Filling {
        let sender = select_sender(&mut self.tcp, &mut self.quic);
        let filling = fill_sender(self.queue, sender);
        let sent_bytes = &self.metrics.peer_sent_bytes;
        sent_bytes.inc_by(filling.byte_count as u64);
        filling
    }

    fn transmit(&mut self, context: &mut Context<'_>) -> Result<(), LinkError> {
        if let Some(quic) = &mut self.quic {
            quic.transmit(context);
        }
        Ok(self.tcp.transmit(context)?)
    }

    fn handle_tick(&mut self) {
        self.tcp.queue_keep_alives();
        let has_tcp_answer = std::mem::take(&mut self.has_tcp_answer);
        let mut state = LinkState::Tcp;
        if let Some(quic) = &mut self.quic {
            if quic.handle_tick(has_tcp_answer) {
                self.answers.silence.reset();
            }
            if quic.get_sender().is_some() {
                state = LinkState::Quic;
            } else if quic.has_failed {
                state = LinkState::UdpBlocked;
            }
        }
        let statistics = select_sender(&mut self.tcp, &mut self.quic).read_statistics();
        let backlog = self.queue.measure_backlog();
        let status = self
            .sampler
            .build_status(self.peer, state, statistics, backlog);
        self.metrics.links.record_status(status);
    }
}

fn select_sender<'a>(
    tcp: &'a mut TcpSender,
    quic: &'a mut Option<QuicPath>,
) -> &'a mut dyn LinkSender {
    match quic.as_mut().and_then(QuicPath::get_sender) {
        Some(sender) => sender,
        None => tcp,
    }
}
