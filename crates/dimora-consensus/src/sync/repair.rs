//! Compares this node with its peers' claims, and fetches the difference from their memory.

use std::collections::BTreeSet;
use std::time::Duration;

use dimora_types::{Fetch, Height, InstanceId, InstanceProgress, InstanceView, NodeId};

use super::batch_repair::BatchRepair;
use super::flow_control::{FlowControls, send_fetch};
use super::repair_timer::{RepairTimer, TRANSIT_ALLOWANCE, update_reservations};
use super::tip_search::TipSearch;
use crate::environment::Environment;
use crate::local_state::LocalState;
use crate::outbox::Outbox;
use crate::peers::Peer;

/// Replaces `TRANSIT_ALLOWANCE` for what only the watchdog needs: the backups, and certified heights
/// that no proposal names yet.
const WATCHDOG_ALLOWANCE: Duration = Duration::from_millis(200);

/// The three ways in which a peer can be ahead in an instance.
const INSTANCE_POSITIONS: [fn(&InstanceProgress) -> InstancePosition; 3] = [
    |progress| (progress.view, progress.proposed_height),
    |progress| (progress.view, Some(progress.prepared_height)),
    |progress| (InstanceView::default(), Some(progress.committed_height)),
];

type InstancePosition = (InstanceView, Option<Height>);

#[derive(Debug)]
pub struct Repair {
    lane_repairs: Vec<BatchRepair>,
    /// The lane that has fetched least recently has the first choice among the idle peers.
    lane_order: Vec<NodeId>,
    certificate_timers: Vec<RepairTimer<Height>>,
    instance_timers: Vec<[RepairTimer<InstancePosition>; 3]>,
    ancestor_timer: RepairTimer<Height>,
    tip_searches: Vec<TipSearch>,
}

impl Repair {
    pub fn new(env: &Environment) -> Self {
        let committee = &env.committee;
        let create_instance_timers = |instance: InstanceId| {
            let delay = if instance.is_master() {
                TRANSIT_ALLOWANCE
            } else {
                WATCHDOG_ALLOWANCE
            };
            [(); 3].map(|()| RepairTimer::new(committee, env.node, delay))
        };
        let certificate_timer = RepairTimer::new(committee, env.node, WATCHDOG_ALLOWANCE);
        Self {
            lane_repairs: committee
                .nodes()
                .map(|owner| BatchRepair::new(env, owner))
                .collect(),
            lane_order: committee.nodes().collect(),
            certificate_timers: vec![certificate_timer; committee.node_count()],
            instance_timers: committee.instances().map(create_instance_timers).collect(),
            ancestor_timer: RepairTimer::new(committee, env.node, Duration::ZERO)
                .with_flow_control(),
            tip_searches: vec![TipSearch::default(); committee.instance_count()],
        }
    }

    pub fn get_lane_repair(&mut self, owner: NodeId) -> &mut BatchRepair {
        &mut self.lane_repairs[owner.index()]
    }

    /// Sends the fetches with small answers: the instances' state, and the lanes' certificates.
    pub fn fetch_certificates(
        &mut self,
        local: LocalState,
        flow_controls: &FlowControls,
        outbox: &mut Outbox,
    ) {
        self.fetch_instance_state(local, flow_controls, outbox);
        for (search, instance) in self
            .tip_searches
            .iter_mut()
            .zip(local.agreement.instances())
        {
            search.fetch_unproven_tips(local, instance, outbox);
        }
        self.fetch_lane_certificates(local, flow_controls, outbox);
    }

    /// Sends the fetches that are under flow control: committed proposals, and batches outside `skipped_lanes`.
    pub fn fetch_chains(
        &mut self,
        local: LocalState,
        skipped_lanes: &[NodeId],
        flow_controls: &mut FlowControls,
        outbox: &mut Outbox,
    ) {
        let batch_timers = self.lane_repairs.iter().map(BatchRepair::timer);
        update_reservations(
            batch_timers.chain([&self.ancestor_timer]),
            flow_controls,
            local.env.uptime(),
        );
        self.fetch_ancestors(local, flow_controls, outbox);
        for owner in self.lane_order.clone() {
            let repair = self.get_lane_repair(owner);
            if skipped_lanes.contains(&owner) {
                repair.reset_timer();
            } else if repair.fetch_batches(local, flow_controls, outbox) {
                self.lane_order.sort_by_key(|other| *other == owner);
            }
        }
    }

    fn fetch_instance_state(
        &mut self,
        local: LocalState,
        flow_controls: &FlowControls,
        outbox: &mut Outbox,
    ) {
        let uptime = local.env.uptime();
        for (instance, timers) in local
            .env
            .committee
            .instances()
            .zip(&mut self.instance_timers)
        {
            let progress = local.agreement.instances()[instance.index()].get_progress();
            let mut sources = BTreeSet::new();
            for (timer, get_position) in timers.iter_mut().zip(INSTANCE_POSITIONS) {
                let get_claim = |peer: &Peer| {
                    let announced = &peer.last_progress()?.instances[instance.index()];
                    Some(get_position(announced))
                };
                let position = get_position(&progress);
                sources.extend(timer.poll_source(
                    position,
                    get_claim,
                    local.peers,
                    flow_controls,
                    uptime,
                ));
            }
            for peer in sources {
                send_fetch(peer, Fetch::Instance { instance, progress }, outbox);
            }
        }
    }

    fn fetch_lane_certificates(
        &mut self,
        local: LocalState,
        flow_controls: &FlowControls,
        outbox: &mut Outbox,
    ) {
        let uptime = local.env.uptime();
        let heights = local.lanes.get_certified_heights();
        let mut sources = BTreeSet::new();
        for (index, timer) in self.certificate_timers.iter_mut().enumerate() {
            let get_claim = |peer: &Peer| Some(peer.last_progress()?.certified_heights[index]);
            sources.extend(timer.poll_source(
                heights[index],
                get_claim,
                local.peers,
                flow_controls,
                uptime,
            ));
        }
        for peer in sources {
            let above_heights = heights.clone();
            send_fetch(peer, Fetch::Certified { above_heights }, outbox);
        }
    }

    /// Any responsive peer is a source, since nobody announces which proposals it holds.
    fn fetch_ancestors(
        &mut self,
        local: LocalState,
        flow_controls: &mut FlowControls,
        outbox: &mut Outbox,
    ) {
        let uptime = local.env.uptime();
        let missing = local.delivery().find_missing_ancestor();
        let above_height = local.delivery().height();
        let get_claim = |_: &Peer| missing.map(|tip| tip.height);
        let timer = &mut self.ancestor_timer;
        if let Some(peer) =
            timer.poll_source(above_height, get_claim, local.peers, flow_controls, uptime)
            && let Some(tip) = missing
        {
            let id = flow_controls[peer].open_chain_fetch(uptime);
            send_fetch(
                peer,
                Fetch::Ancestors {
                    id,
                    tip,
                    above_height,
                },
                outbox,
            );
        }
    }
}
