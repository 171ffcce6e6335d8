//! Complaints (R1). A node votes to replace the master's primary when it has heard directly from
//! 2f+1 nodes that they were complaining at the same instant.
//!
//! A complaint repeats the newest uptime that its sender has heard from the receiver, and is live for a
//! fixed time from that uptime on. So its time of arrival does not matter: one from a distant node
//! counts, and one that a queue has delayed counts only together with those of its own time.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Complaint, Evidence, Fetch, Finding, InstanceId, NodeId, PeerMessage, Proof, Signed,
};

use crate::api::{Event, Recipient};
use crate::environment::MessageResult;
use crate::replica::Replica;
use crate::tally::find_nth_highest;
use dimora_types::View;

const REPEAT_INTERVAL: Duration = Duration::from_millis(100);
pub(super) const LIFETIME: Duration = Duration::from_secs(1);
/// The longest round trip with which a node's complaints count. It is half of what P3 allows.
pub(super) const MAX_ROUND_TRIP: Duration = Duration::from_secs(10);

/// A vote that is uncommitted for longer than this may be waiting for a node that lacks the proposal.
const COMMIT_ALLOWANCE: Duration = Duration::from_millis(150);

/// A node's newest complaint, and this node's uptimes at which it has been complaining without a gap.
#[derive(Clone, Debug)]
pub(super) struct ComplaintPeriod {
    complaint: Arc<Signed<Complaint>>,
    uptimes: Range<Duration>,
}

impl Replica {
    /// `needs_commit` holds the complaint back until the pending cooldown is durable.
    pub(super) fn send_complaint(&mut self, finding: Finding, needs_commit: bool) {
        let (view, uptime) = (self.master().view().master, self.env.uptime());
        let interval = (REPEAT_INTERVAL + self.peers.queues().get_allowance()).min(LIFETIME / 2);
        match self
            .replacement
            .own_complaint
            .filter(|(rule, _)| *rule == finding.rule)
        {
            Some((_, sent_at)) if uptime < sent_at + interval => return,
            Some(_) => {}
            None => self.outbox.report(Event::Complained {
                view,
                finding: finding.clone(),
            }),
        }
        self.replacement.own_complaint = Some((finding.rule, uptime));
        let complaint = self.env.sign(Complaint {
            view,
            issued_at: self.env.now.wall,
            finding,
        });
        for (node, progress) in self.peers.get_responsive(uptime) {
            let message = PeerMessage::Complaint {
                complaint: complaint.clone(),
                receiver_uptime_ms: progress.uptime_ms,
            };
            if needs_commit {
                self.outbox
                    .send_after_commit(Recipient::Node(node), message);
            } else {
                self.outbox.send_now(Recipient::Node(node), message);
            }
        }
        self.record_complaint(complaint, uptime);
    }

    pub(crate) fn handle_complaint(
        &mut self,
        from: NodeId,
        complaint: Arc<Signed<Complaint>>,
        receiver_uptime_ms: u64,
    ) -> MessageResult {
        let issued_after = Duration::from_millis(receiver_uptime_ms);
        if complaint.view < self.master().view().master || issued_after > self.env.uptime() {
            return Ok(());
        }
        if complaint.signer() != from || !complaint.verify(&self.env.committee) {
            return Err("complaint that its sender did not sign");
        }
        self.record_complaint(complaint, issued_after);
        self.answer_complaint(from)
    }

    /// W7: a node that counts a proposal vetoes the complaint of one that lacks it, and f false sources
    /// can delay that node's fetch by over 1 s. So it is served unasked, once per uncommitted vote.
    fn answer_complaint(&mut self, peer: NodeId) -> MessageResult {
        let (instance, uptime) = (InstanceId::MASTER, self.env.uptime());
        if let Some((height, since)) = self.replacement.uncommitted
            && uptime >= since + COMMIT_ALLOWANCE
            && self.replacement.answered_heights[peer.index()] < height
            && let Some(announcement) = self.peers[peer].get_progress(uptime)
            && let progress = announcement.instances[instance.index()]
            && (progress.view, progress.proposed_height) < (self.master().view(), Some(height))
        {
            self.replacement.answered_heights[peer.index()] = height;
            self.handle_fetch(peer, Fetch::Instance { instance, progress })?;
        }
        Ok(())
    }

    pub(super) fn list_live_complaints(&self) -> Vec<Arc<Signed<Complaint>>> {
        self.list_complaints_at(self.master().view().master, self.env.uptime())
    }

    /// Returns the newest complaint of each node that was complaining about this view at `uptime`.
    pub(super) fn list_complaints_at(
        &self,
        view: View,
        uptime: Duration,
    ) -> Vec<Arc<Signed<Complaint>>> {
        (self.replacement.complaints.iter().flatten())
            .filter(|period| period.complaint.view == view && period.uptimes.contains(&uptime))
            .map(|period| period.complaint.clone())
            .collect()
    }

    fn find_complaint_quorum(&self) -> Option<Vec<Arc<Signed<Complaint>>>> {
        let earliest = self.env.uptime().saturating_sub(MAX_ROUND_TRIP);
        // Periods that share an instant share the last of their starts.
        (self.replacement.complaints.iter().flatten())
            .map(|period| {
                self.list_complaints_at(
                    self.master().view().master,
                    period.uptimes.start.max(earliest),
                )
            })
            .filter(|complaints| complaints.len() >= self.env.committee.quorum())
            .max_by_key(Vec::len)
    }

    fn record_complaint(&mut self, complaint: Arc<Signed<Complaint>>, issued_after: Duration) {
        let entry = &mut self.replacement.complaints[complaint.signer().index()];
        let start = (entry.take())
            .filter(|it| it.complaint.view == complaint.view && it.uptimes.contains(&issued_after))
            .map_or(issued_after, |it| it.uptimes.start);
        let uptimes = start..issued_after + LIFETIME;
        *entry = Some(ComplaintPeriod { complaint, uptimes });
        self.time_named_batches(&self.list_live_complaints());
        if let Some(complaints) = self.find_complaint_quorum() {
            self.vote_on_evidence(Evidence {
                view: self.master().view().master,
                proof: Proof::Complaints(complaints),
            });
        }
    }

    /// W5: one of f+1 nodes is correct, and has seen the lane held at that height or above.
    fn time_named_batches(&mut self, complaints: &[Arc<Signed<Complaint>>]) {
        for lane in self.env.committee.nodes() {
            let heights = complaints.iter().filter_map(|complaint| {
                let batches = complaint.finding.held_batches.iter();
                batches
                    .filter(|batch| batch.lane == lane)
                    .map(|batch| batch.height)
                    .max()
            });
            if let Some(height) = find_nth_highest(heights, self.env.committee.weak_quorum()) {
                self.watchdog
                    .record_named_batch(lane, height, self.env.uptime());
            }
        }
    }
}
