//! Notices what this node lacks and fetches it, so that whatever one correct node holds reaches all
//! within about a round trip (I2).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dimora_types::{
    Committee, Fetch, Height, InstanceId, InstanceProgress, InstanceView, NodeId, PeerMessage,
    SignedBatch, Tip,
};

use super::Replica;
use super::tip_search::TipFetch;
use crate::api::Recipient;
use crate::budget::Budget;
use crate::lanes::compute_batch_size;
use crate::peers::Peer;
use crate::repair_timer::{RETRY_INTERVAL, RepairTimer, update_reservations};

/// How long something that a peer holds may be in transit before it is fetched.
const TRANSIT_ALLOWANCE: Duration = Duration::from_millis(50);

/// The same for what only the watchdog needs: the backups, and certified heights that no proposal
/// names yet.
const WATCHDOG_ALLOWANCE: Duration = Duration::from_millis(200);

/// The rate at which one lane's unusable batches are fetched from one relay. A hostile owner can leave
/// correct peers with uncertified batches that this node discards every time (L3).
const DISCARDED_BYTES_PER_S: f64 = 128e3;

/// An owner is sending its lane for this long after one of its batches has extended the chain.
pub(super) const STREAM_TIMEOUT: Duration = Duration::from_secs(2);

/// The three ways in which a peer can be ahead in an instance.
const INSTANCE_POSITIONS: [fn(&InstanceProgress) -> InstancePosition; 3] = [
    |progress| (progress.view, progress.proposed_height),
    |progress| (progress.view, Some(progress.prepared_height)),
    |progress| (InstanceView::default(), Some(progress.committed_height)),
];

type InstancePosition = (InstanceView, Option<Height>);

#[derive(Debug)]
pub struct Repair {
    batches: Vec<RepairTimer<Height>>,
    pub(super) streaming_until: Vec<Duration>,
    /// The lane that has fetched least recently has the first choice among the idle peers.
    lane_order: Vec<NodeId>,
    /// For each lane, whether its last fetch was for a batch that was not known to be certified.
    is_fetch_speculative: Vec<bool>,
    /// For each lane and relay, the cost of the batches that this node has discarded.
    discard_budgets: BTreeMap<(NodeId, NodeId), Budget>,
    certificates: Vec<RepairTimer<Height>>,
    instances: Vec<[RepairTimer<InstancePosition>; 3]>,
    ancestors: RepairTimer<Height>,
    pub(super) tip_fetches: Vec<Option<TipFetch>>,
}

impl Repair {
    pub fn new(committee: &Committee, node: NodeId) -> Self {
        let count = committee.node_count();
        let build_timers = |instance: InstanceId| {
            let delay = if instance.is_master() {
                TRANSIT_ALLOWANCE
            } else {
                WATCHDOG_ALLOWANCE
            };
            [(); 3].map(|()| RepairTimer::new(committee, node, delay))
        };
        Self {
            batches: vec![
                RepairTimer::new(committee, node, TRANSIT_ALLOWANCE).with_flow_control();
                count
            ],
            streaming_until: vec![Duration::ZERO; count],
            lane_order: committee.nodes().collect(),
            is_fetch_speculative: vec![false; count],
            discard_budgets: BTreeMap::new(),
            certificates: vec![RepairTimer::new(committee, node, WATCHDOG_ALLOWANCE); count],
            instances: committee.instances().map(build_timers).collect(),
            ancestors: RepairTimer::new(committee, node, Duration::ZERO).with_flow_control(),
            tip_fetches: vec![None; committee.instance_count()],
        }
    }
}

impl Replica {
    pub(super) fn repair_gaps(&mut self) {
        self.fetch_overdue_ends();
        self.fetch_instance_state();
        self.fetch_proposal_certificates();
        self.fetch_lane_certificates();
        if !self.block_sync.is_active() || self.execution.delivery().is_next_block_recent() {
            let timers = self.repair.batches.iter().chain([&self.repair.ancestors]);
            update_reservations(timers, &mut self.peers, self.env.uptime());
            self.fetch_ancestors();
            self.fetch_batches();
        }
    }

    pub(super) fn send_fetch(&mut self, peer: NodeId, fetch: Fetch) {
        self.outbox
            .send_now(Recipient::Node(peer), PeerMessage::Fetch(fetch));
    }

    fn fetch_overdue_ends(&mut self) {
        for node in self.env.committee.nodes() {
            let (peer, uptime) = (&mut self.peers[node], self.env.uptime());
            if peer.get_progress(uptime).is_some()
                && let Some(fetch) = peer.flow_control.poll_overdue_fetch(uptime)
            {
                self.send_fetch(node, fetch);
            }
        }
    }

    /// Charges a batch that this node has not stored, unless it is a duplicate or came from its owner.
    pub(super) fn charge_discarded_batch(&mut self, from: NodeId, batch: &SignedBatch) {
        let (lane, tip) = (batch.lane(), batch.tip());
        let store = self.lanes[lane.index()].store();
        if from != lane && tip.height > store.delivered().height && store.find(tip).is_none() {
            let cost_s = compute_batch_size(batch) as f64 / DISCARDED_BYTES_PER_S;
            let budget = self.repair.discard_budgets.entry((lane, from)).or_default();
            budget.charge_cost(Duration::from_secs_f64(cost_s), self.env.uptime());
        }
    }

    fn fetch_batches(&mut self) {
        for lane in self.repair.lane_order.clone() {
            let committed_tips = self.execution.delivery().list_committed_tips(lane);
            let (above_height, missing) = self.lanes[lane.index()].find_gap(committed_tips);
            // Behind a queue the missing batches are on their way, and copies would lengthen it. An owner
            // can send slowly on purpose, so that holds back no certified batch.
            let is_queued = self.peers.queues().is_congested()
                || self.peers.measure_queue_delay(&self.env, lane) > Some(Duration::ZERO);
            if missing.is_none()
                && is_queued
                && self.env.uptime() < self.repair.streaming_until[lane.index()]
            {
                self.repair.batches[lane.index()].reset();
                continue;
            }
            let get_ack = |peer: &Peer| -> Option<Tip> {
                let statement = peer.statement()?;
                let budget = self.repair.discard_budgets.get(&(lane, statement.signer()));
                let has_room =
                    budget.is_none_or(|it| it.has_room(RETRY_INTERVAL, self.env.uptime()));
                (missing.is_some() || has_room).then(|| statement.acks[lane.index()].stored)
            };
            let get_claim = |peer: &Peer| get_ack(peer).map(|tip| tip.height);
            let timer = &mut self.repair.batches[lane.index()];
            let is_speculative = &mut self.repair.is_fetch_speculative[lane.index()];
            // A fetch on a fork never completes, and must not delay a batch that a block needs.
            if missing.is_some() && std::mem::take(is_speculative) {
                timer.cancel_fetch();
            }
            if let Some(peer) =
                timer.poll_source(above_height, get_claim, &self.peers, self.env.uptime())
                && let Some(tip) = missing.or(get_ack(&self.peers[peer]))
            {
                *is_speculative = missing.is_none();
                timer.limit_target(tip.height);
                // An answer descends from `tip` and may end early, so the next one must start lower.
                let tip = self.lanes[lane.index()].store().find_chain_end(tip);
                self.repair.lane_order.sort_by_key(|other| *other == lane);
                let id = (self.peers[peer].flow_control).open_chain_fetch(self.env.uptime());
                self.send_fetch(
                    peer,
                    Fetch::Batches {
                        id,
                        lane,
                        tip,
                        above_height,
                    },
                );
            }
        }
    }

    fn fetch_instance_state(&mut self) {
        for instance in self.env.committee.instances() {
            let progress = self.agreement.instances()[instance.index()].get_progress();
            let mut sources = BTreeSet::new();
            for (timer, get_position) in self.repair.instances[instance.index()]
                .iter_mut()
                .zip(INSTANCE_POSITIONS)
            {
                let get_claim = |peer: &Peer| {
                    Some(get_position(
                        &peer.last_progress()?.instances[instance.index()],
                    ))
                };
                sources.extend(timer.poll_source(
                    get_position(&progress),
                    get_claim,
                    &self.peers,
                    self.env.uptime(),
                ));
            }
            for peer in sources {
                self.send_fetch(peer, Fetch::Instance { instance, progress });
            }
        }
    }

    fn fetch_lane_certificates(&mut self) {
        let heights = self.lanes.get_certified_heights();
        let mut sources = BTreeSet::new();
        for (index, timer) in self.repair.certificates.iter_mut().enumerate() {
            let get_claim = |peer: &Peer| Some(peer.last_progress()?.certified_heights[index]);
            sources.extend(timer.poll_source(
                heights[index],
                get_claim,
                &self.peers,
                self.env.uptime(),
            ));
        }
        for peer in sources {
            self.send_fetch(
                peer,
                Fetch::Certified {
                    above_heights: heights.clone(),
                },
            );
        }
    }

    fn fetch_ancestors(&mut self) {
        let (missing, above_height) = (
            self.execution.delivery().find_missing_ancestor(),
            self.execution.delivery().height(),
        );
        let get_claim = |_: &Peer| missing.map(|tip| tip.height);
        let timer = &mut self.repair.ancestors;
        if let Some(peer) =
            timer.poll_source(above_height, get_claim, &self.peers, self.env.uptime())
            && let Some(tip) = missing
        {
            let id = (self.peers[peer].flow_control).open_chain_fetch(self.env.uptime());
            self.send_fetch(
                peer,
                Fetch::Ancestors {
                    id,
                    tip,
                    above_height,
                },
            );
        }
    }
}
