//! Complaints (R1). A node votes to replace the master's primary when it has heard directly from
//! 2f+1 nodes that they were complaining at the same instant.
//!
//! A complaint repeats the newest uptime that its sender has heard from the receiver, and is live for a
//! fixed time from that uptime on. So its time of arrival does not matter: one from a distant node
//! counts, and one that a queue has delayed counts only together with those of its own time.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Complaint, Finding, Height, NodeId, PeerMessage, Rule, Signed, View};

use crate::api::{Event, Recipient};
use crate::environment::Environment;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::tally::find_nth_highest;

const REPEAT_INTERVAL: Duration = Duration::from_millis(100);

pub const LIFETIME: Duration = Duration::from_secs(1);

/// The longest round trip with which a node's complaints count. It is half of what P3 allows.
pub const MAX_ROUND_TRIP: Duration = Duration::from_secs(10);

/// A node's newest complaint, and this node's uptimes at which it has been complaining without a gap.
#[derive(Clone, Debug)]
struct ComplaintPeriod {
    complaint: Arc<Signed<Complaint>>,
    uptimes: Range<Duration>,
}

#[derive(Clone, Copy, Debug)]
struct OwnComplaint {
    rule: Rule,
    sent_at: Duration,
}

#[derive(Debug)]
pub struct Complaints {
    /// One entry per node, this one included.
    periods: Vec<Option<ComplaintPeriod>>,
    own: Option<OwnComplaint>,
}

impl Complaints {
    pub fn new(node_count: usize) -> Self {
        Self {
            periods: vec![None; node_count],
            own: None,
        }
    }

    /// Makes the next finding a new complaint, which is reported and sent at once.
    pub fn withdraw_own(&mut self) {
        self.own = None;
    }

    /// Sends and returns a complaint, unless one under the same rule has just been sent.
    /// `needs_commit` holds it back until the pending cooldown is durable.
    pub fn send_complaint(
        &mut self,
        env: &Environment,
        view: View,
        finding: Finding,
        needs_commit: bool,
        peers: &Peers,
        outbox: &mut Outbox,
    ) -> Option<Arc<Signed<Complaint>>> {
        let interval = (REPEAT_INTERVAL + peers.queues().get_allowance()).min(LIFETIME / 2);
        match self.own.filter(|own| own.rule == finding.rule) {
            Some(own) if env.uptime() < own.sent_at + interval => return None,
            Some(_) => {}
            None => outbox.report(Event::Complained {
                view,
                finding: finding.clone(),
            }),
        }
        self.own = Some(OwnComplaint {
            rule: finding.rule,
            sent_at: env.uptime(),
        });
        let complaint = env.sign(Complaint {
            view,
            issued_at: env.now.wall,
            finding,
        });
        for (node, progress) in peers.get_responsive(env.uptime()) {
            let message = PeerMessage::Complaint {
                complaint: complaint.clone(),
                receiver_uptime_ms: progress.uptime_ms,
            };
            if needs_commit {
                outbox.send_after_commit(Recipient::Node(node), message);
            } else {
                outbox.send_now(Recipient::Node(node), message);
            }
        }
        Some(complaint)
    }

    /// Takes an authentic complaint. It extends its signer's period if that was live at `issued_after`.
    pub fn record_complaint(&mut self, complaint: Arc<Signed<Complaint>>, issued_after: Duration) {
        let period = &mut self.periods[complaint.signer().index()];
        let start = (period.take())
            .filter(|it| it.complaint.view == complaint.view && it.uptimes.contains(&issued_after))
            .map_or(issued_after, |it| it.uptimes.start);
        let uptimes = start..issued_after + LIFETIME;
        *period = Some(ComplaintPeriod { complaint, uptimes });
    }

    /// Returns the newest complaint of each node that was complaining about `view` at `uptime`.
    fn list_live(
        &self,
        view: View,
        uptime: Duration,
    ) -> impl Iterator<Item = &Arc<Signed<Complaint>>> {
        (self.periods.iter().flatten())
            .filter(move |period| period.complaint.view == view && period.uptimes.contains(&uptime))
            .map(|period| &period.complaint)
    }

    /// Returns this node's finding, if it is complaining about `view`.
    pub fn find_own_finding(&self, env: &Environment, view: View) -> Option<Finding> {
        let own = self
            .list_live(view, env.uptime())
            .find(|it| it.signer() == env.node)?;
        Some(own.finding.clone())
    }

    /// Returns the most complaints that were live at one instant, if they are a quorum.
    pub fn find_quorum(
        &self,
        env: &Environment,
        view: View,
    ) -> Option<Vec<Arc<Signed<Complaint>>>> {
        let earliest = env.uptime().saturating_sub(MAX_ROUND_TRIP);
        // Periods that share an instant share the last of their starts, so only the starts are tried.
        let starts = self
            .periods
            .iter()
            .flatten()
            .map(|period| period.uptimes.start.max(earliest));
        let instant = starts.max_by_key(|instant| self.list_live(view, *instant).count())?;
        let complaints: Vec<_> = self.list_live(view, instant).cloned().collect();
        (complaints.len() >= env.committee.quorum()).then_some(complaints)
    }

    /// W5: returns for each lane the height that f+1 live complaints name as held. One of those nodes is
    /// correct, and has seen the lane held at that height or above.
    pub fn list_named_batches(
        &self,
        env: &Environment,
        view: View,
    ) -> impl Iterator<Item = (NodeId, Height)> {
        env.committee.nodes().filter_map(move |lane| {
            let heights = self.list_live(view, env.uptime()).filter_map(|complaint| {
                let batches = complaint.finding.held_batches.iter();
                let in_lane = batches.filter(|batch| batch.lane == lane);
                in_lane.map(|batch| batch.height).max()
            });
            Some((
                lane,
                find_nth_highest(heights, env.committee.weak_quorum())?,
            ))
        })
    }
}
