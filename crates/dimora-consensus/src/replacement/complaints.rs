//! Complaints (R1). A node votes to replace the master's primary when it hears 2f+1 live complaints
//! directly from their signers.
//!
//! A complaint repeats the receiver's own recent uptime, and expires `RESPONSE_TIMEOUT` after that. One
//! that was delayed in a queue, or stored by another node, therefore does not count, unless the receiver has
//! itself complained ever since. Both then complained at the same time, and it is live from its arrival.
//! Otherwise a correct node with a longer round trip could never complain, and would be a veto.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Complaint, Evidence, Finding, InstanceId, NodeId, PeerMessage, Proof, Signed, View,
};

use super::Replacement;
use crate::agreement::Agreement;
use crate::api::{Event, Recipient};
use crate::context::{Context, MessageResult, Notice};
use crate::peers::Peers;
use crate::tally::find_nth_highest;
use crate::timers::{FAULT_MEMORY, RESPONSE_TIMEOUT, ROUND_TRIP, Rebroadcast};

impl Replacement {
    /// `needs_commit` holds the complaint back until the pending cooldown is durable.
    pub(super) fn send_complaint(
        &mut self,
        finding: Finding,
        needs_commit: bool,
        agreement: &mut Agreement,
        peers: &Peers,
        context: &mut Context,
    ) {
        let (view, uptime) = (agreement.view(), context.now.uptime);
        if self.term.own_complaint != Some(finding.rule) {
            context.outbox.report(Event::Complained {
                view,
                finding: finding.clone(),
            });
        } else if !context.rebroadcasts.is_due(Rebroadcast::Complaint, uptime) {
            return;
        }
        context
            .rebroadcasts
            .record_send(Rebroadcast::Complaint, uptime);
        self.term.own_complaint = Some(finding.rule);
        let period = &mut self.term.complaint_period;
        if !period.contains(&uptime) {
            period.start = uptime;
        }
        period.end = uptime + RESPONSE_TIMEOUT;
        let complaint = context.sign(Complaint {
            view,
            issued_at: context.now.wall,
            finding,
        });
        for (node, progress) in peers.get_responsive(uptime) {
            let message = PeerMessage::Complaint {
                complaint: complaint.clone(),
                receiver_uptime_ms: progress.uptime_ms,
            };
            if needs_commit {
                context
                    .outbox
                    .send_after_commit(Recipient::Node(node), message);
            } else {
                context.outbox.send_now(Recipient::Node(node), message);
            }
        }
        self.record_complaint(complaint, uptime, agreement, context);
    }

    pub fn handle_complaint(
        &mut self,
        from: NodeId,
        complaint: Arc<Signed<Complaint>>,
        receiver_uptime_ms: u64,
        agreement: &mut Agreement,
        peers: &Peers,
        context: &mut Context,
    ) -> MessageResult {
        let issued_after = Duration::from_millis(receiver_uptime_ms);
        if complaint.view < agreement.view() || issued_after > context.now.uptime {
            return Ok(());
        }
        if complaint.signer() != from || !complaint.verify(&context.committee) {
            return Err("complaint that its sender did not sign");
        }
        let uptime = context.now.uptime;
        let period = &self.term.complaint_period;
        let is_concurrent = uptime - issued_after < FAULT_MEMORY
            && period.contains(&issued_after)
            && period.contains(&uptime);
        let live_from = if is_concurrent { uptime } else { issued_after };
        self.record_complaint(complaint, live_from, agreement, context);
        self.answer_complaint(from, agreement, peers, context);
        Ok(())
    }

    /// W7: a node that counts a proposal vetoes the complaint of one that lacks it, and f false sources
    /// can delay that node's fetch by over 1 s. So it is served unasked, once per vote that
    /// has been uncommitted for longer than its two rounds take.
    fn answer_complaint(
        &mut self,
        peer: NodeId,
        agreement: &Agreement,
        peers: &Peers,
        context: &mut Context,
    ) {
        let (instance, uptime) = (InstanceId::MASTER, context.now.uptime);
        let answered_height = self.term.answered_heights.entry(peer).or_default();
        if let Some(&height) = (self.term.uncommitted).find_overdue(ROUND_TRIP * 3 / 2, uptime)
            && *answered_height < height
            && let Some(announcement) = peers[peer].get_progress(uptime)
            && let progress = announcement.instances[instance.index()]
            && (progress.view, progress.proposed_height) < (agreement.master().view(), Some(height))
        {
            *answered_height = height;
            context.post_notice(Notice::PeerIsBehind(peer, progress));
        }
    }

    pub(super) fn list_live_complaints(
        &self,
        view: View,
        context: &Context,
    ) -> Vec<Arc<Signed<Complaint>>> {
        (self.complaints.iter().flatten())
            .filter(|(complaint, expires_at)| {
                complaint.view == view && context.now.uptime < *expires_at
            })
            .map(|(complaint, _)| complaint.clone())
            .collect()
    }

    fn record_complaint(
        &mut self,
        complaint: Arc<Signed<Complaint>>,
        live_from: Duration,
        agreement: &mut Agreement,
        context: &mut Context,
    ) {
        let signer = complaint.signer();
        self.complaints[signer.index()] = Some((complaint, live_from + RESPONSE_TIMEOUT));
        let view = agreement.view();
        let live = self.list_live_complaints(view, context);
        self.time_named_batches(&live, context);
        if live.len() >= context.committee.quorum() {
            self.vote_on_evidence(
                Evidence {
                    view,
                    proof: Proof::Complaints(live),
                },
                agreement,
                context,
            );
        }
        self.retain_own_complaint(agreement, context);
    }

    /// W5: one of f+1 nodes is correct, and has seen the lane held at that height or above.
    fn time_named_batches(&mut self, complaints: &[Arc<Signed<Complaint>>], context: &Context) {
        for lane in context.committee.nodes() {
            let heights = complaints.iter().filter_map(|complaint| {
                let batches = complaint.finding.held_batches.iter();
                batches
                    .filter(|batch| batch.lane == lane)
                    .map(|batch| batch.height)
                    .max()
            });
            if let Some(height) = find_nth_highest(heights, context.committee.weak_quorum()) {
                self.watchdog
                    .record_named_batch(lane, height, context.now.uptime);
            }
        }
    }
}
