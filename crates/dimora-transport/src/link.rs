//! The interface through which a node sends to one peer, whatever the transport.
//!
//! A sender accepts only what it can transmit soon, so the backlog stays in the caller's queue,
//! where it can be prioritized, replaced and dropped. Messages may be lost or arrive in any order.

use std::task::Context;
use std::time::Duration;

use crate::error::TransportError;

/// The kinds of traffic between nodes, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TrafficClass {
    /// Votes, proposals and every other small message.
    Vote,
    /// New batches of the sender's lane.
    Live,
    /// Batches and blocks that the peer has fetched.
    CatchUp,
}

impl TrafficClass {
    pub const ALL: [Self; 3] = [Self::Vote, Self::Live, Self::CatchUp];
}

/// What a transport has measured since its connection was opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct PathStatistics {
    pub round_trip: Duration,
    pub sent_packet_count: u64,
    pub lost_packet_count: u64,
}

pub trait LinkSender: Send {
    /// Adds `message` to the next frame. Returns false if `class` has no room at present.
    fn try_queue_message(&mut self, class: TrafficClass, message: &[u8]) -> bool;

    /// Transmits what is queued, as far as the path allows. The task of `context` is woken when
    /// another call can make progress.
    fn transmit(&mut self, context: &mut Context<'_>) -> Result<(), TransportError>;

    /// Returns `None` if the transport has no measurement.
    fn read_statistics(&self) -> Option<PathStatistics>;
}
