//! Complaints (R1). A node votes to replace the master's primary when it hears 2f+1 live complaints
//! directly from their signers.
//!
//! A complaint repeats the receiver's own recent uptime, and expires a fixed time after that. One
//! that was delayed in a queue, or stored by another node, therefore never counts.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Complaint, Evidence, Fetch, Finding, InstanceId, NodeId, PeerMessage, Proof, Signed,
};

use crate::api::{Event, Recipient};
use crate::replica::{MessageResult, Replica};
use crate::tally::find_nth_highest;

const REPEAT_INTERVAL: Duration = Duration::from_millis(100);
pub(super) const LIFETIME: Duration = Duration::from_secs(1);

/// A vote that is uncommitted for longer than this may be waiting for a node that lacks the proposal.
const COMMIT_ALLOWANCE: Duration = Duration::from_millis(150);

impl Replica {
    /// `needs_commit` holds the complaint back until the pending cooldown is durable.
    pub(super) fn send_complaint(&mut self, finding: Finding, needs_commit: bool) {
        let (view, uptime) = (self.master().view().master, self.now.uptime);
        match self
            .replacement
            .own_complaint
            .filter(|(rule, _)| *rule == finding.rule)
        {
            Some((_, sent_at)) if uptime < sent_at + REPEAT_INTERVAL => return,
            Some(_) => {}
            None => self.outbox.report(Event::Complained {
                view,
                finding: finding.clone(),
            }),
        }
        self.replacement.own_complaint = Some((finding.rule, uptime));
        let complaint = self.sign(Complaint {
            view,
            issued_at: self.now.wall,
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
        if complaint.view < self.master().view().master || issued_after > self.now.uptime {
            return Ok(());
        }
        if complaint.signer() != from || !complaint.verify(&self.committee) {
            return Err("complaint that its sender did not sign");
        }
        self.record_complaint(complaint, issued_after);
        self.answer_complaint(from)
    }

    /// W7: a node that counts a proposal vetoes the complaint of one that lacks it, and f false sources
    /// can delay that node's fetch by over 1 s. So it is served unasked, once per uncommitted vote.
    fn answer_complaint(&mut self, peer: NodeId) -> MessageResult {
        let (instance, uptime) = (InstanceId::MASTER, self.now.uptime);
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
        let view = self.master().view().master;
        (self.replacement.complaints.iter().flatten())
            .filter(|(complaint, expires_at)| {
                complaint.view == view && self.now.uptime < *expires_at
            })
            .map(|(complaint, _)| complaint.clone())
            .collect()
    }

    fn record_complaint(&mut self, complaint: Arc<Signed<Complaint>>, issued_after: Duration) {
        let signer = complaint.signer();
        self.replacement.complaints[signer.index()] = Some((complaint, issued_after + LIFETIME));
        let (view, live) = (self.master().view().master, self.list_live_complaints());
        self.time_named_batches(&live);
        if live.len() >= self.committee.quorum() {
            self.vote_on_evidence(Evidence {
                view,
                proof: Proof::Complaints(live),
            });
        }
    }

    /// W5: one of f+1 nodes is correct, and has seen the lane held at that height or above.
    fn time_named_batches(&mut self, complaints: &[Arc<Signed<Complaint>>]) {
        for lane in self.committee.nodes() {
            let heights = complaints.iter().filter_map(|complaint| {
                let batches = complaint.finding.held_batches.iter();
                batches
                    .filter(|batch| batch.lane == lane)
                    .map(|batch| batch.height)
                    .max()
            });
            if let Some(height) = find_nth_highest(heights, self.committee.weak_quorum()) {
                self.watchdog
                    .record_named_batch(lane, height, self.now.uptime);
            }
        }
    }
}
