//! Decides which lanes this node verifies. Safety does not depend on the choice, since every
//! certificate needs f+1 verifiers.
//!
//! A lane's verifiers are the first voting nodes of a fixed ranking: f+1 of them, and more while
//! those fall behind. Extra verifiers are added sparingly, because the usual reason for a late
//! verifier is a lack of CPU, which they make worse on a shared host.

use std::time::Duration;

use dimora_types::{Committee, Height, NodeId, SignedBatch};

use super::lane::Lane;
use crate::api::Effect;
use crate::config::VerificationPolicy;
use crate::environment::Environment;
use crate::outbox::Outbox;
use crate::peers::Peers;

/// How long a batch may be stored by a quorum and not certified before each late verifier gets a
/// substitute. After twice this time every node verifies the lane.
const VERIFIER_TIMEOUT: Duration = Duration::from_millis(75);

/// How long the extra verifiers stay, so that a verifier that withholds its work delays the lane at
/// most once in this time.
const FALLBACK_DURATION: Duration = Duration::from_secs(10);

/// A node takes on the work of others only while fewer of its own checks are outstanding.
const MAX_SPARE_SIGNATURE_COUNT: usize = 512;

/// A node verifies whatever it has acked and not seen certified for this long. It may not see the
/// quorum: after a restart has lost the certificates, a peer's ack can lie beyond its window.
const STARVATION_TIMEOUT: Duration = Duration::from_secs(1);

/// Times one height of a lane until it is certified, and then the next one that it is given.
#[derive(Clone, Copy, Debug, Default)]
struct CertificationTimer(Option<(Height, Duration)>);

impl CertificationTimer {
    /// Returns the timed height and for how long it has waited.
    fn update(&mut self, height: Height, lane: &Lane, uptime: Duration) -> (Height, Duration) {
        self.0 = (self.0.or(Some((height, uptime))))
            .filter(|(height, _)| *height > lane.certified().height);
        self.0.map_or((height, Duration::ZERO), |(height, since)| {
            (height, uptime - since)
        })
    }
}

#[derive(Clone, Debug, Default)]
struct LaneDuty {
    is_verifier: bool,
    /// For a height that a quorum has stored.
    stored_timer: CertificationTimer,
    /// For a height that this node has acked.
    acked_timer: CertificationTimer,
    /// The verifiers beyond f+1, until `fallback_until`.
    extra_count: usize,
    fallback_until: Duration,
}

impl LaneDuty {
    /// Adds a substitute for each of `designated` that is late, or all nodes if the lane is very late.
    fn update_extra_count(
        &mut self,
        env: &Environment,
        lane: &Lane,
        owner: NodeId,
        designated: impl Iterator<Item = NodeId>,
        peers: &Peers,
    ) {
        let uptime = env.uptime();
        let stored_height = lane.find_stored_height(&env.committee);
        let (height, wait) = self.stored_timer.update(stored_height, lane, uptime);
        if uptime >= self.fallback_until {
            self.extra_count = 0;
        }
        if wait < VERIFIER_TIMEOUT {
            return;
        }
        let is_late = |node: &NodeId| {
            let statement = peers[*node].statement();
            statement.is_none_or(|it| it.acks[owner.index()].verified_height < height)
        };
        let late_count = if wait >= 2 * VERIFIER_TIMEOUT {
            env.committee.node_count()
        } else {
            designated.filter(is_late).count()
        };
        if late_count >= self.extra_count {
            self.extra_count = late_count;
            self.fallback_until = uptime + FALLBACK_DURATION;
        }
    }
}

#[derive(Debug)]
pub struct Verifier {
    duties: Vec<LaneDuty>,
    /// The signatures that the driver has been asked to check and has not answered for.
    outstanding_count: usize,
    assigned_at: Duration,
}

impl Verifier {
    pub fn new(lane_count: usize) -> Self {
        Self {
            duties: vec![LaneDuty::default(); lane_count],
            outstanding_count: 0,
            assigned_at: Duration::ZERO,
        }
    }

    /// Passes the new batches of `lane` to the driver, if this node verifies that lane.
    pub fn start_verification(
        &mut self,
        env: &Environment,
        owner: NodeId,
        lane: &mut Lane,
        outbox: &mut Outbox,
    ) {
        if self.duties[owner.index()].is_verifier {
            for batch in lane.start_verification(&env.config) {
                self.outstanding_count += batch.requests().len();
                outbox.push_effect(Effect::VerifyBatch(batch));
            }
        }
    }

    pub fn record_result(&mut self, batch: &SignedBatch) {
        self.outstanding_count = self
            .outstanding_count
            .saturating_sub(batch.requests().len());
    }

    pub fn assign_duties(
        &mut self,
        env: &Environment,
        master_primary: NodeId,
        lanes: &[Lane],
        peers: &Peers,
    ) {
        let uptime = env.uptime();
        let designated_count = env.committee.weak_quorum();
        let was_paused = uptime - self.assigned_at >= VERIFIER_TIMEOUT;
        self.assigned_at = uptime;
        let has_spare_capacity = self.outstanding_count < MAX_SPARE_SIGNATURE_COUNT;
        for (owner, duty) in env.committee.nodes().zip(&mut self.duties) {
            let lane = &lanes[owner.index()];
            // A node that is late itself cannot tell whether the others are.
            if !has_spare_capacity || was_paused {
                duty.stored_timer = CertificationTimer::default();
            }
            let ranking = rank_verifiers(&env.committee, owner, master_primary);
            let candidates = (ranking.iter().copied())
                .filter(|node| *node == env.node || peers[*node].is_voting(uptime));
            duty.update_extra_count(
                env,
                lane,
                owner,
                candidates.clone().take(designated_count),
                peers,
            );
            let extra_count = if has_spare_capacity {
                duty.extra_count
            } else {
                0
            };
            let mut verifiers = candidates.take(designated_count + extra_count);
            let (_, ack_wait) = duty
                .acked_timer
                .update(lane.own_ack().stored.height, lane, uptime);
            duty.is_verifier = env.config.verification == VerificationPolicy::All
                || verifiers.any(|node| node == env.node)
                || ack_wait >= STARVATION_TIMEOUT;
        }
    }
}

/// Ranks the owner's region first and the primary's next, since an ack from either reaches the primary
/// without a detour. Each lane starts elsewhere in a region, which spreads the work.
fn rank_verifiers(committee: &Committee, owner: NodeId, primary: NodeId) -> Vec<NodeId> {
    let (mut ranking, mut others): (Vec<_>, Vec<_>) = committee
        .nodes()
        .partition(|node| committee.is_same_region(*node, owner));
    let owner_index = ranking.partition_point(|node| *node < owner);
    ranking.rotate_left(owner_index);
    let mut near_primary: Vec<_> = others
        .extract_if(.., |node| committee.is_same_region(*node, primary))
        .collect();
    for group in [&mut near_primary, &mut others] {
        let first_index = owner.index().checked_rem(group.len());
        group.rotate_left(first_index.unwrap_or(0));
    }
    [ranking, near_primary, others].concat()
}
