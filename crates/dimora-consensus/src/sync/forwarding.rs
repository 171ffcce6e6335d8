//! L2: proves to the master's primary each batch that it has neither proposed nor claimed to know.
//!
//! When the primary is merely late, every node has such a certificate. So the nodes take turns, or
//! their certificates would make it later still. A lane in which the primary is much later than in the
//! others does not wait for a turn: its owner may be keeping the certificate from the primary.
//!
//! An interval is the period of `Timer::Forwarding`. A certified batch is due after one to two of them.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_types::{Height, PeerMessage};

use crate::environment::Environment;
use crate::lanes::build_cut_certificate;
use crate::local_state::LocalState;
use crate::tally::find_nth_highest;

/// The mean number of vote vectors that a node forwards per interval, which is about a third of those
/// that it signs under load. Links do not count, since hostile signers could add some to delay a turn.
const FORWARDED_VOTE_VECTOR_COUNT: f64 = 4.0;

/// The greatest delay of the primary that is measured, in intervals.
const SAMPLE_COUNT: usize = 8;

/// A lane skips the turns if its delay exceeds that of all but f lanes by this many intervals.
const URGENT_INTERVAL_COUNT: usize = 2;

#[derive(Debug)]
pub struct Forwarder {
    /// The certified heights at the last checks, newest first.
    samples: VecDeque<Vec<Height>>,

    forwarded_at: Duration,
    /// The fraction of a certificate that this node's share of the rate has covered.
    credit: f64,
}

impl Forwarder {
    pub fn new(env: &Environment) -> Self {
        Self {
            samples: VecDeque::new(),

            forwarded_at: Duration::ZERO,
            credit: env.node.index() as f64 / env.committee.node_count() as f64,
        }
    }

    /// Call it once per interval. Returns the message for the master's primary, if one is due.
    pub fn poll_certificate(&mut self, local: LocalState) -> Option<PeerMessage> {
        let uptime = local.env.uptime();
        self.samples.truncate(SAMPLE_COUNT);
        self.samples.push_front(local.lanes.get_certified_heights());
        let known_heights = get_primary_heights(local)?;
        let delays: Vec<_> = (known_heights.iter().enumerate())
            .map(|(lane, height)| self.count_late_intervals(lane, *height))
            .collect();
        let build_certificate = |min_delay| {
            let above_heights: Vec<_> = (known_heights.iter().zip(&delays))
                .map(|(height, delay)| {
                    if *delay >= min_delay {
                        *height
                    } else {
                        Height::MAX
                    }
                })
                .collect();
            build_cut_certificate(local.lanes, &above_heights)
        };
        let mut certificate = build_certificate(1);
        // Further certificates would only lengthen a queue on the way to the primary.
        let primary = local.agreement.master().primary();
        let queue_delay = local.peers.measure_queue_delay(local.env, primary);
        let earliest = self.forwarded_at + queue_delay.unwrap_or_default() * 4;
        if certificate.lanes.is_empty() || uptime < earliest {
            return None;
        }
        if !self.take_turn(certificate.vote_vectors.len()) {
            let urgent_delay = find_urgent_delay(&delays, local.env.committee.weak_quorum());
            certificate = build_certificate(urgent_delay);
        }
        if certificate.lanes.is_empty() {
            return None;
        }
        self.forwarded_at = uptime;
        Some(PeerMessage::CutCertificate(certificate))
    }

    /// Returns for how many intervals `lane` has been certified above `known_height`.
    fn count_late_intervals(&self, lane: usize, known_height: Height) -> usize {
        let earlier_samples = self.samples.iter().skip(1);
        earlier_samples
            .filter(|heights| heights[lane] > known_height)
            .count()
    }

    fn take_turn(&mut self, vote_vector_count: usize) -> bool {
        self.credit += (FORWARDED_VOTE_VECTOR_COUNT / vote_vector_count as f64).min(1.0);
        let has_turn = self.credit >= 1.0;
        self.credit = self.credit.fract();
        has_turn
    }
}

/// Returns the least delay at which a lane skips the turns. At most f lanes reach it.
fn find_urgent_delay(delays: &[usize], weak_quorum: usize) -> usize {
    find_nth_highest(delays.iter().copied(), weak_quorum).unwrap_or(0) + URGENT_INTERVAL_COUNT
}

/// Returns the heights that the master's primary has proposed or claims to know, if it is a responsive peer.
fn get_primary_heights(local: LocalState) -> Option<Vec<Height>> {
    let master = local.agreement.master();
    let progress = local.peers[master.primary()].get_progress(local.env.uptime())?;
    let proposed = master.get_accepted().map(|proposal| &proposal.cut.0);
    let claims = progress.certified_heights.iter().enumerate();
    let heights =
        claims.map(|(lane, claim)| proposed.map_or(0, |cut| cut[lane].height).max(*claim));
    Some(heights.collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hidden_lanes_skip_the_turns_and_those_of_a_late_primary_do_not() {
        let count_urgent = |delays: [usize; 13]| {
            let urgent_delay = find_urgent_delay(&delays, 5);
            delays
                .iter()
                .filter(|delay| **delay >= urgent_delay)
                .count()
        };
        assert_eq!(count_urgent([2, 2, 2, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0]), 4);
        assert_eq!(count_urgent([5, 4, 5, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4]), 0);
        assert_eq!(count_urgent([8, 4, 5, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4]), 1);
    }
}
