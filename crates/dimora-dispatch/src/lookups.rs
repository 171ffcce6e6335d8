//! The one rule against lost requests and receipts: ask f+1 other nodes where a late request is.
//!
//! One of them is correct, and answers as soon as the request is executed or known to be absent. One
//! "absent" outweighs any "certified": the request goes to one node that said so, and the second time to
//! all that do, up to f+1 holders. The same holds for "executed" once the receipt is overdue, and that node then answers from
//! the outcome. So a stall causes no resend, and a false claim only sends a copy to the node that made it.
//!
//! An "absent" that took long shows a slow cluster, in which a copy would be slow too. It counts only once
//! the request is [`FENCE_FACTOR`] times as old as the answer took.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dimora_types::{ClientMessage, MAX_LOOKUP_TAG_COUNT, NodeId, Refusal, RequestStage};

use crate::dispatcher::Dispatcher;

/// A request is looked up again after this long without news. A correct node has answered by then.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(3500);

/// How much later than another node a correct holder may deliver a receipt, and how much more for each
/// pending request, whose receipt may be ahead of it on the link.
const RECEIPT_ALLOWANCE: Duration = Duration::from_millis(100);
const ALLOWANCE_PER_REQUEST: Duration = Duration::from_micros(50);

/// A copy needs about twice as long as the fence that precedes "absent", and a holder may have a queue.
const FENCE_FACTOR: u32 = 3;

struct Lookup {
    node: NodeId,
    sent_at: Duration,
    sequences: Vec<u64>,
}

/// A node's answer that a request is absent or executed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Claim {
    /// When it leads to a resend, unless the receipt has arrived.
    due_at: Duration,
    sequence: u64,
    node: NodeId,
    asked_at: Duration,
    is_absent: bool,
}

#[derive(Default)]
pub(crate) struct LookupTable {
    open: BTreeMap<u64, Lookup>,
    claims: BTreeSet<Claim>,
    /// A message costs a node far more than a tag, so lookups are sent in rounds.
    next_round_at: Duration,
    next_id: u64,
}

impl LookupTable {
    /// Returns the id for its message.
    pub fn open_lookup(&mut self, node: NodeId, sequences: Vec<u64>, now: Duration) -> u64 {
        let id = self.next_id;
        self.next_id += 1;
        self.open.insert(
            id,
            Lookup {
                node,
                sent_at: now,
                sequences,
            },
        );
        id
    }

    /// `first_due_at` is when the first request needs a lookup.
    pub fn get_deadline(&self, first_due_at: Option<Duration>) -> Option<Duration> {
        let round_at = first_due_at.map(|time| time.max(self.next_round_at));
        (self.claims.first().map(|it| it.due_at).into_iter())
            .chain(round_at)
            .min()
    }
}

impl Dispatcher {
    pub(crate) fn advance_lookups(&mut self, now: Duration) {
        self.apply_claims(now);
        while let Some(oldest) = self.lookups.open.first_entry()
            && now >= oldest.get().sent_at + LOOKUP_TIMEOUT
        {
            self.pool.release(oldest.remove().node);
        }
        let own_delay = self.pool.scheduling_delay.estimate_round_trip_delay();
        let due_at = now.saturating_sub(own_delay);
        if now >= self.lookups.next_round_at
            && self
                .table
                .get_next_lookup_time()
                .is_some_and(|time| time <= due_at)
        {
            self.start_round(due_at, now);
        }
    }

    /// A round includes the requests that become due in the next half of the lookup delay.
    fn start_round(&mut self, due_at: Duration, now: Duration) {
        let interval = self.failover.get_lookup_delay(now) / 2;
        self.lookups.next_round_at = now + interval;
        let due = self.table.list_due_lookups(due_at + interval);
        for sequence in &due {
            if let Some(pending) = self.table.get_mut(*sequence) {
                pending.alternative_latency.get_or_insert(Duration::MAX);
                if let Some(holder) = pending.holders().first()
                    && holder.sent_at + 2 * interval <= due_at
                {
                    (self.failover).record_overdue_request(holder.link.node, holder.sent_at, now);
                }
            }
        }
        self.update_ranking(now);
        let nodes = self.pool.select_lookup_nodes(
            self.failover.standby_nodes(),
            self.failover.ranking(),
            now,
        );
        // Without enough nodes, another attempt follows once a back-off has ended.
        let is_complete = nodes.len() > self.pool.weak_quorum;
        let delay = if is_complete {
            LOOKUP_TIMEOUT
        } else {
            self.config.resend_delay
        };
        for sequence in &due {
            self.table.schedule_lookup(*sequence, Some(now + delay));
        }
        for node in nodes {
            let mut sequences = due.clone();
            sequences.retain(|sequence| !self.table.requests()[sequence].is_held_by(node));
            for sequences in sequences.chunks(MAX_LOOKUP_TAG_COUNT) {
                self.send_lookup(node, sequences.to_vec(), now);
            }
        }
    }

    fn send_lookup(&mut self, node: NodeId, sequences: Vec<u64>, now: Duration) {
        let requests = sequences
            .iter()
            .map(|sequence| &self.table.requests()[sequence]);
        let tags = requests.map(|it| it.request.digest().into()).collect();
        let id = self.lookups.open_lookup(node, sequences, now);
        self.pool
            .send(node, ClientMessage::Lookup { id, tags }, now);
    }

    pub(crate) fn handle_stages(
        &mut self,
        node: NodeId,
        id: u64,
        result: Result<Vec<RequestStage>, Refusal>,
        now: Duration,
    ) {
        let Some((_, lookup)) = (self
            .lookups
            .open
            .extract_if(id..=id, |_, it| it.node == node))
        .next() else {
            return;
        };
        self.finish_lookup(&lookup, now);
        let stages = match result {
            Ok(stages) => stages,
            Err(refusal) => return self.handle_availability(node, Some(refusal), now),
        };
        self.handle_availability(node, None, now);
        self.check_probe(node, id, now);
        let alternative_latency = (now - lookup.sent_at) * FENCE_FACTOR;
        let min_age = alternative_latency.max(self.config.resend_delay);
        let receipt_deadline = self.compute_receipt_deadline(now);
        for (&sequence, stage) in lookup.sequences.iter().zip(stages) {
            let Some(pending) = self.table.get_mut(sequence) else {
                continue;
            };
            let due_at = match (stage, pending.holders().first()) {
                (RequestStage::Absent, Some(holder)) => holder.sent_at + min_age,
                (RequestStage::Executed, _) => receipt_deadline,
                _ => continue,
            };
            let is_absent = stage == RequestStage::Absent;
            if is_absent && let Some(latency) = &mut pending.alternative_latency {
                *latency = alternative_latency.min(*latency);
            }
            self.lookups.claims.insert(Claim {
                due_at,
                sequence,
                node,
                asked_at: lookup.sent_at,
                is_absent,
            });
        }
        self.apply_claims(now);
    }

    /// The node no longer watches these requests, so they are looked up again.
    fn finish_lookup(&mut self, lookup: &Lookup, now: Duration) {
        self.pool.release(lookup.node);
        let delay = self.failover.get_lookup_delay(now);
        let time = (lookup.sent_at + delay).max(now + delay / 2);
        for sequence in &lookup.sequences {
            self.table.advance_lookup(*sequence, time);
        }
    }

    pub(crate) fn cancel_lookups(&mut self, node: NodeId, now: Duration) {
        let cancelled = self.lookups.open.extract_if(.., |_, it| it.node == node);
        for (_, lookup) in cancelled.collect::<Vec<_>>() {
            self.finish_lookup(&lookup, now);
        }
    }

    pub(crate) fn compute_receipt_deadline(&self, now: Duration) -> Duration {
        let allowance =
            RECEIPT_ALLOWANCE + ALLOWANCE_PER_REQUEST * self.table.requests().len() as u32;
        now + allowance.min(self.config.resend_delay)
            + self.pool.scheduling_delay.estimate_round_trip_delay()
    }

    fn apply_claims(&mut self, now: Duration) {
        while let Some(&claim) = self.lookups.claims.first().filter(|it| it.due_at <= now) {
            self.lookups.claims.pop_first();
            if claim.is_absent {
                self.record_absence(claim, now);
            }
            self.resend_request(claim, now);
        }
    }

    /// f+1 claims include a correct one, so new requests need not wait for a receipt as proof.
    fn record_absence(&mut self, claim: Claim, now: Duration) {
        let Some(pending) = self.table.get_mut(claim.sequence) else {
            return;
        };
        pending.absent_at.insert(claim.node);
        if pending.absent_at.count() >= self.pool.weak_quorum
            && let Some(holder) = pending.holders().first()
            && holder.sent_at < claim.asked_at
        {
            let (node, reason) = (
                holder.link.node,
                "f+1 nodes found no certified batch with its request",
            );
            self.distrust_node(node, reason, now);
        }
    }

    fn resend_request(&mut self, claim: Claim, now: Duration) {
        let Some(pending) = self.table.get_mut(claim.sequence) else {
            return;
        };
        // The claim says nothing about a copy that was sent after the question.
        let sent_at = (pending.holders().first())
            .map(|it| it.sent_at.max(pending.resent_at.unwrap_or_default()));
        // f+1 holders include a correct one, so a further copy needs a later lookup.
        let has_correct_holder = pending.holders().len() >= self.pool.weak_quorum
            && pending
                .holders()
                .last()
                .is_some_and(|it| it.sent_at >= claim.asked_at);
        if sent_at.is_some_and(|time| time < claim.asked_at)
            && !has_correct_holder
            && !pending.is_held_by(claim.node)
            && !pending.list_refusers().contains(claim.node)
            && let Some(link) = self.pool.select_resend_link(claim.node, now)
        {
            pending.resent_at.get_or_insert(now);
            self.send_request(claim.sequence, link, now);
        }
    }
}
