//! Moves the requests of a node that a sample has shown to hold them.
//!
//! Every move follows a receipt, so a stalled cluster causes none.

use std::collections::BTreeSet;
use std::time::Duration;

use dimora_types::NodeId;

use crate::dispatcher::Dispatcher;
use crate::monitor::{OrderCheck, ProgressCheck};
use crate::pending::{Holder, PendingRequest};
use crate::resend::RESEND_WINDOW;

/// A request that this many nodes have held goes to enough others to have reached f+1. Hostile
/// nodes could otherwise take turns: each orders one sample, gets the requests and holds them.
const MAX_MOVE_COUNT: usize = 2;
const MAX_ORDER_CHECK_COUNT: usize = 4 * RESEND_WINDOW;

impl Dispatcher {
    /// Returns the requests that leave `node` if it is late. A slow uplink makes any node late, and
    /// repeated uploads would keep that full. So a large request leaves only once it is read and overdue.
    fn list_movable_requests(&self, node: NodeId, now: Duration) -> Vec<u64> {
        let unconfirmed: BTreeSet<_> = self.router.health(node).pings.list_sequences().collect();
        let is_silent = self.router.health(node).is_silent;
        let movable = self.pending.iter().filter(|(sequence, pending)| {
            let holder = pending.holders.iter().find(|it| it.node == node);
            // On a slow uplink `sent_at` is the time of the confirmation.
            holder.is_some_and(|holder| {
                if !is_silent && self.is_being_relayed(**sequence, pending, now) {
                    return false;
                }
                !self.waits_for_uplink(pending, now)
                    || (!unconfirmed.contains(sequence)
                        && now >= holder.sent_at + self.config.resend_delay)
            })
        });
        movable.map(|(sequence, _)| *sequence).collect()
    }

    pub(crate) fn release_movable_requests(&mut self, node: NodeId, now: Duration) {
        if self.router.health(node).outstanding_count > 0 {
            for sequence in self.list_movable_requests(node, now) {
                self.remove_holder(sequence, node, now);
            }
        }
    }

    /// Moves the requests that only `node` holds. The cluster must have answered promptly just now.
    pub(crate) fn move_requests(&mut self, node: NodeId, now: Duration) {
        let mut repeatedly_held = Vec::new();
        for sequence in self.list_movable_requests(node, now) {
            if let Some(pending) = self.pending.get_mut(&sequence)
                && pending.holders.len() == 1
            {
                // Its resend delay restarts. Otherwise it would be overdue at once, and occupy the
                // resend window before its next holder has had time to order it.
                pending.held_since = now;
                pending.move_count += 1;
                if pending.move_count == MAX_MOVE_COUNT {
                    repeatedly_held.push(sequence);
                }
            }
        }
        self.release_movable_requests(node, now);
        let weak_quorum = self.router.weak_quorum;
        for sequence in repeatedly_held {
            self.add_holders_while(sequence, now, |it| it.recipients.count() < weak_quorum);
        }
    }

    /// New requests went to another node of the region when `sample` became overdue. They move
    /// too if that node got the sample no later than `carrier`, which is farther away.
    pub(crate) fn release_rotated_requests(
        &mut self,
        sample: &PendingRequest,
        carrier: Holder,
        now: Duration,
    ) {
        let entry_node = self.router.get_entry_node();
        let is_overtaken = |it: &Holder| it.node == entry_node && it.sent_at <= carrier.sent_at;
        let is_near = |node| self.router.is_same_region(entry_node, node);
        if sample.holders[1..].iter().any(is_overtaken)
            && is_near(sample.holders[0].node)
            && !is_near(carrier.node)
        {
            self.release_movable_requests(entry_node, now);
        }
    }

    /// Schedules a check if `sample` was answered promptly after its resend. This finds an entry
    /// node that learns the samples from a colluder and orders only those.
    pub(crate) fn schedule_order_check(
        &mut self,
        sequence: u64,
        sample: &PendingRequest,
        now: Duration,
    ) {
        if let [holder, .., last] = sample.holders[..]
            && self.is_prompt(last.sent_at, now)
            && self.order_checks.len() < MAX_ORDER_CHECK_COUNT
        {
            self.order_checks.push(OrderCheck {
                sequence,
                holder,
                deadline: self.compute_receipt_deadline(holder.sent_at, now),
            });
        }
    }

    pub(crate) fn run_order_checks(&mut self, now: Duration) {
        while let Some(index) = self.order_checks.iter().position(|it| now >= it.deadline) {
            let check = self.order_checks.swap_remove(index);
            let Holder { node, sent_at, .. } = check.holder;
            let is_skipped = |pending: &PendingRequest| matches!(pending.holders[..], [it] if it.node == node && it.sent_at <= sent_at);
            if self
                .pending
                .range(..check.sequence)
                .any(|(_, it)| is_skipped(it))
            {
                self.avoid_node(node, "it holds requests that were not resent", now);
                self.move_requests(node, now);
            }
        }
    }

    /// In a slow cluster, `carrier` may have overtaken `node` because of a shorter queue. A queue delivers some
    /// of the bank's requests within another half of the latency, and a censor does not.
    pub(crate) fn schedule_progress_check(&mut self, node: NodeId, carrier: Holder, now: Duration) {
        let checks = &mut self.monitor.progress_checks;
        if checks.iter().all(|it| it.node != node) {
            checks.push(ProgressCheck {
                node,
                sent_before: carrier.sent_at,
                started_at: now,
                deadline: now + now.saturating_sub(carrier.sent_at) / 2,
            });
        }
    }

    pub(crate) fn run_progress_checks(&mut self, now: Duration) {
        let checks = (self.monitor.progress_checks).extract_if(.., |it| now >= it.deadline);
        for check in checks.collect::<Vec<_>>() {
            let mut holders = self.pending.values().flat_map(|it| &it.holders);
            if self.router.health(check.node).ordered_at < check.started_at
                && holders.any(|it| it.node == check.node && it.sent_at <= check.sent_before)
            {
                self.release_movable_requests(check.node, now);
            }
        }
    }

    /// Returns true if a receipt now, for a request sent at `sent_at`, shows a cluster without queues.
    pub(crate) fn is_prompt(&self, sent_at: Duration, now: Duration) -> bool {
        now <= sent_at + self.config.resend_delay
    }
}
