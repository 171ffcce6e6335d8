//! All lanes as this node sees them: it stores, verifies, acks and certifies their batches.
//!
//! [`Lane`] holds one lane's chain. [`Lanes`] is the only writer of those, and decides what concerns
//! them all: which lanes this node verifies, how fast it acks, and when an epoch ends.

mod ack_pacing;
mod batches;
mod blocks;
mod epochs;
mod floors;
mod lane;
mod upload_time;
mod verification;

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Cut, CutCertificate, Height, NodeId, ProposalCertificate, SignedBatch, SignedVoteVector,
    VoteVector,
};

use crate::environment::{Environment, MessageResult};
use crate::notice::{Notice, Notices};
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::timers::ConditionTimer;
use ack_pacing::AckPacer;
pub use ack_pacing::{Backlog, LaneShare, MasterDelay};
pub use blocks::Availability;
pub use lane::{Lane, build_cut_certificate, build_tip_certificates, compute_batch_size};
use upload_time::UploadTime;
pub use verification::OwnLoad;
use verification::Verifier;

#[derive(Debug)]
pub struct Lanes {
    lanes: Vec<Lane>,
    verifier: Verifier,
    ack_pacer: AckPacer,
    upload_time: UploadTime,
    /// The certified height at which this node's own lane is blocked.
    blocked_height: ConditionTimer<Height>,
}

/// Read access to the lanes, in the order of their owners.
impl Deref for Lanes {
    type Target = [Lane];

    fn deref(&self) -> &[Lane] {
        &self.lanes
    }
}

impl Lanes {
    /// `delivered` is the cut of the last block. The acks of `binding` bind this node, and those of
    /// `shown` are the ones that it may repeat at once (see `lane/restored_ack.rs`).
    pub fn new(
        env: &Environment,
        delivered: &Cut,
        binding: Option<&VoteVector>,
        shown: Option<&VoteVector>,
    ) -> Self {
        let node_count = env.committee.node_count();
        let lanes = env.committee.nodes().zip(&delivered.0).map(|(id, tip)| {
            let get_ack = |vote_vector: Option<&VoteVector>| {
                vote_vector
                    .map(|it| it.acks[id.index()])
                    .unwrap_or_default()
            };
            let mut lane = Lane::new(id, node_count, *tip, get_ack(binding), &env.config);
            lane.withhold_ack(get_ack(shown));
            // 2f+1 nodes have signed the base of the era.
            if *tip == env.committee.era().record.base_cut.0[id.index()] {
                lane.confirm_root(*tip);
            }
            lane
        });
        Self {
            lanes: lanes.collect(),
            verifier: Verifier::new(node_count),
            ack_pacer: AckPacer::new(&env.config),
            upload_time: UploadTime::default(),
            blocked_height: ConditionTimer::default(),
        }
    }

    pub fn own(&self, env: &Environment) -> &Lane {
        &self.lanes[env.node.index()]
    }

    pub fn get_certified_heights(&self) -> Vec<Height> {
        self.iter().map(|lane| lane.certified().height).collect()
    }

    /// Returns for how long an uncertified batch may still be on its way from its owner.
    pub fn get_upload_time(&self, env: &Environment) -> Duration {
        self.upload_time.get_duration(env.uptime())
    }

    pub fn record_acks(&mut self, vote_vector: &Arc<SignedVoteVector>) {
        for lane in &mut self.lanes {
            lane.record_ack(vote_vector);
        }
    }

    /// The proofs before an invalid one are adopted too, so lanes can be certified despite an error.
    pub fn adopt_certificate(
        &mut self,
        env: &Environment,
        certificate: &CutCertificate,
        peers: &Peers,
    ) -> MessageResult {
        let is_admitted = |vote_vector: &_| {
            peers
                .key_lease()
                .admits_vote_vector(vote_vector, &env.committee)
        };
        lane::adopt_cut_certificate(&mut self.lanes, certificate, &env.committee, is_admitted)
    }

    /// Certifies what the recorded acks allow, starts verifications, and advances this node's acks.
    pub fn advance(
        &mut self,
        env: &Environment,
        master_lock: Option<&ProposalCertificate>,
        outbox: &mut Outbox,
    ) -> Notices {
        if let Some(lock) = master_lock {
            for (lane, tip) in self.lanes.iter_mut().zip(&lock.proposal.cut.0) {
                lane.confirm_root(*tip);
            }
        }
        let mut has_certified = false;
        for (owner, lane) in env.committee.nodes().zip(&mut self.lanes) {
            has_certified |= lane.certify(&env.committee);
            if !env.is_voting() {
                continue;
            }
            self.verifier.start_verification(env, owner, lane, outbox);
            if lane.advance_ack(&env.config, &mut outbox.writes_mut().batches) {
                outbox.request_vote_vector();
            }
        }
        if has_certified {
            Notice::LanesCertified.into()
        } else {
            Notices::none()
        }
    }

    /// An invalid batch is never counted as verified, so its lane stops there (L3).
    pub fn handle_verified(&mut self, batch: &SignedBatch, is_valid: bool) {
        self.verifier.record_result(batch);
        self.lanes[batch.lane().index()].record_verification(batch, is_valid);
    }

    /// Decides which lanes this node verifies until the next tick.
    pub fn assign_verification(
        &mut self,
        env: &Environment,
        master_primary: NodeId,
        peers: &Peers,
        own_load: OwnLoad,
    ) {
        (self.verifier).assign_duties(env, master_primary, &self.lanes, peers, own_load);
    }

    /// Returns the operations per second that this node's own lane may carry whatever the other lanes queue.
    pub fn get_protected_rate(&self) -> f64 {
        self.ack_pacer.protected_rate()
    }

    /// Returns `None` unless this node's own lane has recently lacked credit.
    pub fn get_own_share(&self) -> Option<LaneShare> {
        self.ack_pacer.own_share()
    }

    /// Sets how much of each lane this node acks until the next tick.
    pub fn pace_acks(&mut self, env: &Environment, backlog: Backlog) {
        self.ack_pacer.update_limits(env, backlog, &mut self.lanes);
    }
}
