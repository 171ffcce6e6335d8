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
    /// `hostile_count` is the number of nodes that are shown to have had a part in it.
    pub(crate) fn move_requests(&mut self, node: NodeId, hostile_count: usize, now: Duration) {
        for sequence in self.list_movable_requests(node, now) {
            if let Some(pending) = self.pending.get_mut(&sequence)
                && pending.holders.len() == 1
            {
                // Its resend delay restarts. Otherwise it would be overdue at once, and occupy the
                // resend window before its next holder has had time to order it.
                pending.held_since = now;
                pending.move_count += hostile_count;
            }
            self.remove_holder(sequence, node, now);
        }
    }

    /// Call it when a request that had no holder has been sent.
    pub(crate) fn spread_repeatedly_held_request(&mut self, sequence: u64, now: Duration) {
        let weak_quorum = self.router.weak_quorum;
        self.add_holders_while(sequence, now, |it| {
            it.move_count >= MAX_MOVE_COUNT
                && !it.holders.is_empty()
                && it.recipients.count() < weak_quorum
        });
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
        lane: NodeId,
        now: Duration,
    ) {
        if let [holder, .., last] = sample.holders[..]
            && self.is_prompt(last.sent_at, now)
            && self.order_checks.len() < MAX_ORDER_CHECK_COUNT
        {
            self.order_checks.push(OrderCheck {
                sequence,
                holder,
                ordered_class: (holder.node == lane && !holder.is_repeat)
                    .then(|| sample.get_class()),
                deadline: self.compute_receipt_deadline(holder.sent_at, now),
            });
        }
    }

    pub(crate) fn run_order_checks(&mut self, now: Duration) {
        while let Some(index) = self.order_checks.iter().position(|it| now >= it.deadline) {
            let check = self.order_checks.swap_remove(index);
            let Holder { node, sent_at, .. } = check.holder;
            let is_skipped = |pending: &PendingRequest| matches!(pending.holders[..], [it] if it.node == node && it.sent_at <= sent_at);
            let mut earlier = self.pending.range(..check.sequence).map(|(_, it)| it);
            if let Some(skipped) = earlier.find(|it| is_skipped(it)) {
                // No correct node reorders a class, so this one has learnt of the sample from a colluder.
                let has_colluder = check.ordered_class == Some(skipped.get_class());
                self.avoid_node(node, "it holds requests that were not resent", now);
                self.move_requests(node, if has_colluder { MAX_MOVE_COUNT } else { 1 }, now);
            }
        }
    }

    /// `carrier` may have overtaken `node` because of a shorter queue. A queue delivers some of the bank's
    /// requests within another half of the latency, and a censor does not.
    pub(crate) fn schedule_progress_check(&mut self, node: NodeId, carrier: Holder, now: Duration) {
        let latency = now.saturating_sub(carrier.sent_at);
        let was_prompt = self.is_prompt(carrier.sent_at, now);
        let checks = &mut self.monitor.progress_checks;
        if checks.iter().all(|it| it.node != node) {
            checks.push(ProgressCheck {
                node,
                max_latency: (latency * 3 / 2).max(self.config.resend_delay),
                was_prompt,
                started_at: now,
                deadline: now + latency / 2,
            });
        }
    }

    pub(crate) fn run_progress_checks(&mut self, now: Duration) {
        let checks = (self.monitor.progress_checks).extract_if(.., |it| now >= it.deadline);
        for mut check in checks.collect::<Vec<_>>() {
            let mut first_holders = self.pending.values().filter_map(|it| it.holders.first());
            if self.router.health(check.node).ordered_at < check.started_at
                && let Some(oldest) = first_holders.find(|it| it.node == check.node)
            {
                check.deadline = oldest.sent_at + check.max_latency;
                if now < check.deadline {
                    self.monitor.progress_checks.push(check);
                    continue;
                }
                self.avoid_node(
                    check.node,
                    "it orders no request, while another node does",
                    now,
                );
                match check.was_prompt {
                    true => self.move_requests(check.node, 1, now),
                    false => self.release_movable_requests(check.node, now),
                }
            }
        }
    }

    /// Returns true if a receipt now, for a request sent at `sent_at`, shows a cluster without queues.
    pub(crate) fn is_prompt(&self, sent_at: Duration, now: Duration) -> bool {
        now <= sent_at + self.config.resend_delay
    }
}
