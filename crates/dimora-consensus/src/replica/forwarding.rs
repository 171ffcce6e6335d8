//! L2: proves to the master's primary each batch that it has neither proposed nor claimed to know.
//!
//! When the primary is merely late, every node has such a certificate. So the nodes take turns, or
//! their certificates would make it later still.

use std::time::Duration;

use dimora_types::{Committee, Height, NodeId, PeerMessage};

use super::Replica;
use crate::lane::build_cut_certificate;

/// A certified batch is due for forwarding between one and two of these later.
const FORWARD_INTERVAL: Duration = Duration::from_millis(50);

/// The mean number of statements that a node forwards per interval, which is about a third of those
/// that it signs under load. Links do not count, since hostile signers could add some to delay a turn.
const FORWARDED_STATEMENT_COUNT: f64 = 4.0;

#[derive(Debug)]
pub struct Forwarding {
    /// The certified heights at the last check, and the uptime then.
    sample: (Vec<Height>, Duration),
    /// The fraction of a certificate that this node's share of the rate has covered.
    credit: f64,
}

impl Forwarding {
    pub fn new(committee: &Committee, node: NodeId) -> Self {
        Self {
            sample: (vec![0; committee.node_count()], Duration::ZERO),
            credit: node.index() as f64 / committee.node_count() as f64,
        }
    }
}

impl Replica {
    pub(super) fn forward_certificates(&mut self) {
        let uptime = self.now.uptime;
        if uptime < self.forwarding.sample.1 + FORWARD_INTERVAL {
            return;
        }
        let sample = (self.get_certified_heights(), uptime);
        let (sampled_heights, _) = std::mem::replace(&mut self.forwarding.sample, sample);
        let primary = self.master().primary();
        let Some(progress) = self.peers[primary].get_progress(uptime) else {
            return;
        };
        let proposed = self.master().get_accepted().map(|proposal| &proposal.cut.0);
        let heights = progress.certified_heights.iter().zip(sampled_heights);
        let above_heights = heights.enumerate().map(|(index, (claimed, sampled))| {
            let known_height = proposed.map_or(0, |cut| cut[index].height).max(*claimed);
            if sampled > known_height {
                known_height
            } else {
                Height::MAX
            }
        });
        let certificate = build_cut_certificate(&self.lanes, &above_heights.collect::<Vec<_>>());
        if certificate.lanes.is_empty() {
            return;
        }
        let share = FORWARDED_STATEMENT_COUNT / certificate.statements.len() as f64;
        self.forwarding.credit += share.min(1.0);
        if self.forwarding.credit >= 1.0 {
            self.forwarding.credit -= 1.0;
            self.serve_messages(primary, [PeerMessage::CutCertificate(certificate)]);
        }
    }
}
