//! Renews the master's view under the same primary, by a view change to the next rotation.
//!
//! A restart loses the lanes' certificates, and a forked lane cannot form them again. A primary
//! may then be unable to prove a tip that it has proposed or must cover, and only a view change
//! withdraws a proposal. The watchdog's clocks keep running, so a hostile primary gains no time.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{InstanceId, SignedProposal, View};

use crate::replica::Replica;

/// How long a quorum gets to form the lost certificates again.
const CERTIFICATE_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub struct Renewal {
    /// Since when this node, as the master's primary, has lacked a certificate.
    pub unproven_since: Option<Duration>,
    /// The last master view in which this node has granted the primary's request. It grants one
    /// per view and start, because each withdraws the proposals that are in flight.
    granted_view: Option<View>,
}

impl Replica {
    pub(super) fn monitor_renewal(&mut self) {
        let (view, primary) = (self.master().view(), self.master().primary());
        let (uptime, next_view) = (self.now.uptime, view.next_rotation());
        let is_due = if primary == self.node {
            let is_unproven = self.has_quorum() && self.lacks_certificate();
            let since = &mut self.replacement.renewal.unproven_since;
            *since = since.or(Some(uptime)).filter(|_| is_unproven);
            since.is_some_and(|since| uptime >= since + CERTIFICATE_TIMEOUT)
        } else {
            let granted_view = &mut self.replacement.renewal.granted_view;
            (self.peers[primary].statement.as_ref()).is_some_and(|statement| {
                statement.votes[InstanceId::MASTER.index()].voted_view == next_view
            }) && granted_view.replace(view.master) != Some(view.master)
        };
        if is_due {
            self.vote_for_view(InstanceId::MASTER, next_view);
        }
    }

    /// Returns true if the master's chain needs a tip that this node does not know to be certified.
    fn lacks_certificate(&self) -> bool {
        let (master, progress) = (self.master(), self.master().get_progress());
        let is_unproven = |proposal: &Arc<SignedProposal>| {
            let mut pairs = self.lanes.iter().zip(&proposal.cut.0);
            pairs.any(|(lane, tip)| !lane.has_certificate(tip.height))
        };
        let required_heights =
            (progress.proposed_height).and_then(|height| master.get_required_heights(height));
        let mut pairs = self.lanes.iter().zip(required_heights.unwrap_or_default());
        pairs.any(|(lane, height)| lane.certified().height < height)
            || (master.get_proposals_above(progress.prepared_height)).any(is_unproven)
    }
}
