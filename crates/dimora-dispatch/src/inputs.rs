//! Handles what arrives on connections. Receipts are verified before they reach this module.

use std::time::Duration;

use dimora_types::{Digest, NodeId, Receipt, Refusal};

use crate::dispatcher::Dispatcher;
use crate::error::{DispatchError, NodeFailure, find_most_common};
use crate::health::ConnectionState;
use crate::pending::LARGE_REQUEST_BYTES;

impl Dispatcher {
    pub fn handle_connected(&mut self, node: NodeId, now: Duration) {
        self.router.health_mut(node).record_connection(now);
        self.statistics.connection_count += 1;
        self.router.send_due_barrier(node, now);
        self.send_probe(now);
        self.send_parked(now);
    }

    /// Precedes [`Self::handle_connected`] if the connection's wire version has no barriers.
    pub fn handle_version_without_barriers(&mut self, node: NodeId) {
        for window in self.router.health_mut(node).list_send_windows_mut() {
            window.is_disabled = true;
        }
    }

    /// Each round trip of a handshake has its own timeout.
    pub fn handle_handshake_progress(&mut self, node: NodeId, is_key_proved: bool, now: Duration) {
        let health = self.router.health_mut(node);
        health.silent_since = now;
        health.is_key_proved |= is_key_proved;
    }

    /// A connection that needs updates first takes further handshakes, and each has its own timeout.
    pub fn handle_next_handshake(&mut self, node: NodeId, now: Duration) {
        let health = self.router.health_mut(node);
        (health.silent_since, health.is_first_handshake) = (now, false);
    }

    /// The node has a new key or address, so its failures under the former ones say nothing.
    pub fn handle_node_change(&mut self, node: NodeId) {
        self.router.health_mut(node).clear_failure();
    }

    pub fn handle_disconnected(&mut self, node: NodeId, failure: NodeFailure, now: Duration) {
        let health = self.router.health(node);
        // A node may close a connection that is idle.
        let was_idle = health.connection == ConnectionState::Open && health.outstanding_count == 0;
        if health.connection == ConnectionState::Open && !was_idle {
            self.judge_failure(node, .., now);
        }
        self.close_connection(node, &failure, now);
        if let NodeFailure::Misbehaving(_) = failure {
            self.demote(node, &failure.to_string(), now);
        }
        if !was_idle {
            self.router.record_failure(node, failure, now);
        }
        self.send_parked(now);
    }

    /// The node's queries fail with `failure`, and its requests need another holder.
    pub(crate) fn close_connection(&mut self, node: NodeId, failure: &NodeFailure, now: Duration) {
        self.router.close(node);
        self.fail_queries(|_, query| query.node == node, failure, now);
        self.cancel_probe(node, now);
        self.release_requests(node, now);
    }

    pub fn handle_receipts(&mut self, node: NodeId, receipts: Vec<Receipt>, now: Duration) {
        self.router.health_mut(node).record_message(now);
        for receipt in receipts {
            // The request may have expired. In an outage a node gets only the oldest one, which
            // expires before any receipt can arrive.
            self.router.health_mut(node).record_progress(now);
            self.monitor_receipt(node, &receipt, now);
            let sequence = self.sequences.get(&receipt.request_digest()).copied();
            let sample = sequence.filter(|sequence| self.resent.contains(sequence));
            if let Some(pending) = sequence.and_then(|sequence| self.remove_request(sequence)) {
                self.last_receipt_at = now;
                self.last_latency = now.saturating_sub(pending.submitted_at);
                let health = self.router.health_mut(node);
                health.record_receipt(now);
                if let [holder] = pending.holders[..]
                    && holder.node == node
                {
                    (health.get_send_window_mut(pending.get_class()))
                        .record_receipt(holder.end_offset);
                }
                self.record_limited_receipt(&pending, node, now);
                self.judge_holders(&pending, node, &receipt, now);
                if let Some(sequence) = sample {
                    self.schedule_order_check(sequence, &pending, receipt.lane(), now);
                }
                if pending.request.encoded_len() > LARGE_REQUEST_BYTES {
                    self.upload_queue.progress_at = now;
                }
                self.complete(pending.calls, Ok(receipt));
            }
        }
        self.send_parked(now);
        self.start_queued_uploads(now);
    }

    pub fn handle_refusal(&mut self, node: NodeId, digest: Digest, cause: Refusal, now: Duration) {
        self.router.health_mut(node).record_message(now);
        let Some(&sequence) = self.sequences.get(&digest) else {
            return;
        };
        let is_overload = cause == Refusal::Overloaded;
        // In an overload, correct nodes refuse a request after it has waited in their queues.
        if !(is_overload && self.router.is_overloaded(now)) {
            self.judge_failure(node, sequence..=sequence, now);
        }
        if matches!(cause, Refusal::Overloaded | Refusal::RateLimited)
            && let Some(pending) = self.pending.get_mut(&sequence)
            && (pending.holders.iter()).any(|it| it.node == node && !it.is_repeat)
        {
            pending.possible_lanes.remove(node);
        }
        if !self.remove_holder(sequence, node, now) {
            return self.send_parked(now);
        }
        if cause.is_transient() {
            if cause == Refusal::RateLimited {
                self.record_rate_limit(sequence, node, now);
            } else {
                (self.router).record_failure(node, NodeFailure::Refused(cause.clone()), now);
            }
            // After f+1 nodes the cluster is at fault, and the refusals' round trips must not add up
            // to an overdue request.
            if let Some(pending) = self.pending.get_mut(&sequence)
                && pending.holders.is_empty()
                && pending.recipients.count() >= self.router.weak_quorum
            {
                pending.held_since = now;
                self.resent.retain(|other| *other != sequence);
            }
            if is_overload && let Some(pending) = self.pending.get(&sequence) {
                let byte_count = pending.request.encoded_len();
                if byte_count <= LARGE_REQUEST_BYTES {
                    (self.router.health_mut(node)).record_refusal(
                        pending.get_class(),
                        byte_count,
                        now,
                    );
                    self.router.send_due_barrier(node, now);
                }
                self.fail_overloaded_request(sequence, now);
            }
        } else if let Some(pending) = self.pending.get_mut(&sequence) {
            pending.refusers.insert(node);
            pending.refusals.push(cause);
            if pending.refusers.count() >= self.router.weak_quorum
                && let Some(refusal) = find_most_common(&pending.refusals)
            {
                self.fail_request(sequence, DispatchError::Refused(refusal));
            }
        }
        self.send_parked(now);
    }

    /// A node sends its updates before any answer, which on a slow link takes longer than it may be silent.
    pub fn handle_updates(&mut self, node: NodeId, now: Duration) {
        self.router.health_mut(node).record_message(now);
    }

    pub fn handle_barrier(&mut self, node: NodeId, offset: u64, now: Duration) {
        self.router.health_mut(node).record_barrier(offset, now);
        self.router.send_due_barrier(node, now);
        self.send_parked(now);
    }

    pub fn handle_pong(&mut self, node: NodeId, refusal: Option<Refusal>, now: Duration) {
        self.router.health_mut(node).record_message(now);
        // That pong follows any refusal of the request, whose back-off it must not end.
        if let Some(upload) = self.router.health_mut(node).pings.record_pong(now) {
            self.restart_timers(node, upload, now);
            return self.confirm_upload(node, upload, now);
        }
        let is_congested = refusal == Some(Refusal::Overloaded);
        self.record_congestion(node, is_congested, now);
        match refusal.filter(|_| !is_congested) {
            None => self.router.health_mut(node).record_progress(now),
            Some(refusal) => {
                // A node without a quorum keeps what it has admitted, and answers once it can.
                if !matches!(refusal, Refusal::NoQuorum { .. }) {
                    self.release_requests(node, now);
                }
                self.router
                    .record_failure(node, NodeFailure::Refused(refusal), now);
            }
        }
        self.send_parked(now);
    }
}
