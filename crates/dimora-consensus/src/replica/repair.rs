//! Notices what this node lacks and fetches it, so that whatever one correct node holds reaches all
//! within about a round trip (I2). Also forwards certificates to the master's primary (L2).

use std::collections::BTreeSet;
use std::time::Duration;

use dimora_types::{
    Committee, Fetch, Height, InstanceProgress, InstanceView, NodeId, PeerMessage, Tip,
};

use super::Replica;
use crate::api::Recipient;
use crate::lane::build_cut_certificate;
use crate::peers::Peer;
use crate::repair_timer::RepairTimer;

/// How long something that a peer holds may be in transit before it is fetched.
const TRANSIT_ALLOWANCE: Duration = Duration::from_millis(50);

/// The same for certified heights that no proposal names yet, which only the watchdog needs.
const CERTIFICATE_ALLOWANCE: Duration = Duration::from_millis(200);

/// A certified batch is forwarded to the master's primary between one and two of these later.
const FORWARD_INTERVAL: Duration = Duration::from_millis(50);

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
    certificates: Vec<RepairTimer<Height>>,
    instances: Vec<[RepairTimer<InstancePosition>; 3]>,
    ancestors: RepairTimer<Height>,
    /// For each instance, the heights that its first unaccepted proposal lacked at the last tick.
    unproven_heights: Vec<Option<Vec<Height>>>,
    /// The certified heights at the last check for forwarding, and the uptime then.
    forward_sample: (Vec<Height>, Duration),
}

impl Repair {
    pub fn new(committee: &Committee) -> Self {
        let count = committee.node_count();
        let build_timers = |_| [(); 3].map(|()| RepairTimer::new(count, TRANSIT_ALLOWANCE));
        Self {
            batches: vec![RepairTimer::new(count, TRANSIT_ALLOWANCE); count],
            certificates: vec![RepairTimer::new(count, CERTIFICATE_ALLOWANCE); count],
            instances: committee.instances().map(build_timers).collect(),
            ancestors: RepairTimer::new(count, Duration::ZERO),
            unproven_heights: vec![None; committee.instance_count()],
            forward_sample: (vec![0; count], Duration::ZERO),
        }
    }
}

impl Replica {
    pub(super) fn repair_gaps(&mut self) {
        self.fetch_instance_state();
        self.fetch_proposal_certificates();
        self.fetch_lane_certificates();
        self.forward_certificates();
        if !self.block_sync.is_active() {
            self.fetch_batches();
            self.fetch_ancestors();
        }
    }

    pub(super) fn send_fetch(&mut self, peer: NodeId, fetch: Fetch) {
        self.outbox
            .send_now(Recipient::Node(peer), PeerMessage::Fetch(fetch));
    }

    fn fetch_batches(&mut self) {
        for lane in self.committee.nodes() {
            let committed_tips = self.delivery.list_committed_tips(lane);
            let (above_height, missing) = self.lanes[lane.index()].find_gap(committed_tips);
            let get_ack = |peer: &Peer| -> Option<Tip> {
                Some(peer.statement.as_ref()?.acks[lane.index()].stored)
            };
            let get_claim = |peer: &Peer| get_ack(peer).map(|tip| tip.height);
            let timer = &mut self.repair.batches[lane.index()];
            for peer in
                timer.poll_sources(above_height, get_claim, &mut self.peers, self.now.uptime)
            {
                if let Some(tip) = missing.or(get_ack(&self.peers[peer])) {
                    self.send_fetch(
                        peer,
                        Fetch::Batches {
                            lane,
                            tip,
                            above_height,
                        },
                    );
                }
            }
        }
    }

    fn fetch_instance_state(&mut self) {
        for instance in self.committee.instances() {
            let progress = self.instances[instance.index()].get_progress();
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
                sources.extend(timer.poll_sources(
                    get_position(&progress),
                    get_claim,
                    &mut self.peers,
                    self.now.uptime,
                ));
            }
            for peer in sources {
                self.send_fetch(peer, Fetch::Instance { instance, progress });
            }
        }
    }

    /// Asks a primary to prove the tips that it has proposed. Hostile nodes may have sent their acks
    /// to it alone.
    fn fetch_proposal_certificates(&mut self) {
        for index in 0..self.instances.len() {
            let instance = &self.instances[index];
            let unproven = instance.get_unaccepted_cut().map(|(parent, cut)| {
                let tips = cut.0.iter().zip(&parent.0).zip(&self.lanes);
                let heights = tips.map(|((tip, parent_tip), lane)| {
                    if tip == parent_tip || lane.is_certified(*tip) {
                        Height::MAX
                    } else {
                        parent_tip.height
                    }
                });
                heights.collect::<Vec<_>>()
            });
            let previous =
                std::mem::replace(&mut self.repair.unproven_heights[index], unproven.clone());
            if let Some(above_heights) =
                unproven.filter(|heights| previous.as_ref() == Some(heights))
            {
                self.repair.unproven_heights[index] = None;
                self.send_fetch(instance.primary(), Fetch::Certified { above_heights });
            }
        }
    }

    fn fetch_lane_certificates(&mut self) {
        let heights = self.get_certified_heights();
        let mut sources = BTreeSet::new();
        for (index, timer) in self.repair.certificates.iter_mut().enumerate() {
            let get_claim = |peer: &Peer| Some(peer.last_progress()?.certified_heights[index]);
            sources.extend(timer.poll_sources(
                heights[index],
                get_claim,
                &mut self.peers,
                self.now.uptime,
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
            self.delivery.find_missing_ancestor(),
            self.delivery.height(),
        );
        let get_claim = |_: &Peer| missing.map(|tip| tip.height);
        for peer in self.repair.ancestors.poll_sources(
            above_height,
            get_claim,
            &mut self.peers,
            self.now.uptime,
        ) {
            if let Some(tip) = missing {
                self.send_fetch(peer, Fetch::Ancestors { tip, above_height });
            }
        }
    }

    /// L2: proves to the master's primary each batch that it has neither proposed nor claimed to
    /// know. From then on the primary can propose it, so the watchdog's clock runs (W4).
    fn forward_certificates(&mut self) {
        let uptime = self.now.uptime;
        if uptime < self.repair.forward_sample.1 + FORWARD_INTERVAL {
            return;
        }
        let sample = (self.get_certified_heights(), uptime);
        let (sampled_heights, _) = std::mem::replace(&mut self.repair.forward_sample, sample);
        let primary = self.master().primary();
        let Some(progress) = self.peers[primary].get_progress(uptime) else {
            return;
        };
        let proposed = self.master().get_accepted().map(|proposal| &proposal.cut.0);
        let above_heights: Vec<_> = (progress
            .certified_heights
            .iter()
            .zip(sampled_heights)
            .enumerate())
        .map(|(index, (claimed, sampled))| {
            let known_height = proposed.map_or(0, |cut| cut[index].height).max(*claimed);
            if sampled > known_height {
                known_height
            } else {
                Height::MAX
            }
        })
        .collect();
        let certificate = build_cut_certificate(&self.lanes, &above_heights);
        if !certificate.lanes.is_empty() {
            self.serve_messages(primary, [PeerMessage::CutCertificate(certificate)]);
        }
    }
}
