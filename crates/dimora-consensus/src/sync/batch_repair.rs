//! Fetches the batches that this node lacks in one lane.

use std::collections::BTreeMap;
use std::time::Duration;

use dimora_types::{Fetch, Height, NodeId, SignedBatch, Tip};

use super::flow_control::{FlowControls, send_fetch};
use super::repair_timer::{RETRY_INTERVAL, RepairTimer, TRANSIT_ALLOWANCE};
use crate::budget::Budget;
use crate::environment::Environment;
use crate::lanes::{Lane, compute_batch_size};
use crate::local_state::LocalState;
use crate::outbox::Outbox;
use crate::peers::Peer;

/// The rate at which one lane's unusable batches are fetched from one relay. A hostile owner can leave
/// correct peers with uncertified batches that this node discards every time (L3).
const DISCARDED_BYTES_PER_S: f64 = 128e3;

/// An owner is sending its lane for this long after one of its batches has extended the chain.
const STREAM_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub struct BatchRepair {
    owner: NodeId,
    timer: RepairTimer<Height>,
    streaming_until: Duration,
    /// Set if the last fetch was for a batch that was not known to be certified.
    is_fetch_speculative: bool,
    /// For each relay, the cost of the batches that this node has discarded.
    discard_budgets: BTreeMap<NodeId, Budget>,
}

impl BatchRepair {
    pub fn new(env: &Environment, owner: NodeId) -> Self {
        Self {
            owner,
            timer: RepairTimer::new(&env.committee, env.node, TRANSIT_ALLOWANCE)
                .with_flow_control(),
            streaming_until: Duration::ZERO,
            is_fetch_speculative: false,
            discard_budgets: BTreeMap::new(),
        }
    }

    pub fn timer(&self) -> &RepairTimer<Height> {
        &self.timer
    }

    pub fn reset_timer(&mut self) {
        self.timer.reset();
    }

    pub fn record_streaming(&mut self, env: &Environment) {
        self.streaming_until = env.uptime() + STREAM_TIMEOUT;
    }

    /// Charges a batch that this node has not stored, unless it is a duplicate or came from its owner.
    pub fn charge_discarded_batch(
        &mut self,
        env: &Environment,
        from: NodeId,
        batch: &SignedBatch,
        lane: &Lane,
    ) {
        let is_new = batch.height() > lane.store().delivered().height
            && lane.store().find(batch.tip()).is_none();
        if from != self.owner && is_new {
            let cost =
                Duration::from_secs_f64(compute_batch_size(batch) as f64 / DISCARDED_BYTES_PER_S);
            let budget = self.discard_budgets.entry(from).or_default();
            budget.charge_cost(cost, env.uptime());
        }
    }

    /// Returns true if the owner's batches wait in a queue on their way here. Copies would lengthen it.
    fn is_stream_queued(&self, local: LocalState) -> bool {
        let owner_delay = local.peers.measure_queue_delay(local.env, self.owner);
        let has_queue = local.peers.queues().is_congested() || owner_delay > Some(Duration::ZERO);
        has_queue && local.env.uptime() < self.streaming_until
    }

    /// Fetches a missing certified batch, or else what a peer has acked. Returns true if it sent a fetch.
    pub fn fetch_batches(
        &mut self,
        local: LocalState,
        flow_controls: &mut FlowControls,
        outbox: &mut Outbox,
    ) -> bool {
        let uptime = local.env.uptime();
        let lane = &local.lanes[self.owner.index()];
        let (above_height, certified_tip) =
            lane.find_gap(local.delivery().list_committed_tips(self.owner));
        // An owner can send slowly on purpose, so its queue holds back no certified batch.
        if certified_tip.is_none() && self.is_stream_queued(local) {
            self.timer.reset();
            return false;
        }
        // A fetch on a fork never completes, and must not delay a batch that a block needs.
        if certified_tip.is_some() && self.is_fetch_speculative {
            self.is_fetch_speculative = false;
            self.timer.cancel_fetch();
        }
        // The master's primary does not wait, since an owner could withhold a batch to make it late.
        let is_in_transit = certified_tip.is_none()
            && local.peers[self.owner].get_progress(uptime).is_some()
            && local.agreement.master().primary() != local.env.node;
        let upload_time = local.lanes.get_upload_time(local.env) * u32::from(is_in_transit);
        self.timer.set_delay(TRANSIT_ALLOWANCE.max(upload_time));
        let get_ack = |peer: &Peer| -> Option<Tip> {
            let vote_vector = peer.vote_vector()?;
            let budget = self.discard_budgets.get(&vote_vector.signer());
            let has_room = budget.is_none_or(|it| it.has_room(RETRY_INTERVAL, uptime));
            (certified_tip.is_some() || has_room)
                .then(|| vote_vector.acks[self.owner.index()].stored)
        };
        let get_claim = |peer: &Peer| get_ack(peer).map(|tip| tip.height);
        let Some(peer) =
            self.timer
                .poll_source(above_height, get_claim, local.peers, flow_controls, uptime)
        else {
            return false;
        };
        let Some(target) = certified_tip.or(get_ack(&local.peers[peer])) else {
            return false;
        };
        self.is_fetch_speculative = certified_tip.is_none();
        self.timer.limit_target(target.height);
        let fetch = Fetch::Batches {
            id: flow_controls[peer].open_chain_fetch(uptime),
            lane: self.owner,
            // An answer descends from the tip and may end early, so the next one must start lower.
            tip: lane.store().find_chain_end(target),
            above_height,
        };
        send_fetch(peer, fetch, outbox);
        true
    }
}
