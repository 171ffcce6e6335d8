//! Decides which lanes this node verifies. Safety does not depend on the choice, since every
//! certificate needs f+1 verifiers.
//!
//! A lane's verifiers are the first voting nodes of a fixed ranking: f+1 of them, and more while
//! those fall behind. Extra verifiers are added sparingly, because the usual reason for a late
//! verifier is a lack of CPU, which they make worse on a shared host.

use std::time::Duration;

use dimora_types::{Committee, Height, NodeId};

use super::Replica;
use crate::config::VerificationPolicy;
use crate::lane::Lane;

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
pub struct LaneDuty {
    pub is_verifier: bool,
    /// For a height that a quorum has stored.
    stored_timer: CertificationTimer,
    /// For a height that this node has acked.
    acked_timer: CertificationTimer,
    /// The verifiers beyond f+1, until `fallback_until`.
    extra_count: usize,
    fallback_until: Duration,
}

#[derive(Debug)]
pub struct VerificationDuty {
    pub lanes: Vec<LaneDuty>,
    /// The signatures that the driver has been asked to check and has not answered for.
    pub outstanding_count: usize,
    assigned_at: Duration,
}

impl VerificationDuty {
    pub fn new(lane_count: usize) -> Self {
        Self {
            lanes: vec![LaneDuty::default(); lane_count],
            outstanding_count: 0,
            assigned_at: Duration::ZERO,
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

impl Replica {
    pub(super) fn assign_verification(&mut self) {
        let (uptime, node_count) = (self.env.uptime(), self.env.committee.node_count());
        let (weak_quorum, primary) = (self.env.committee.weak_quorum(), self.master().primary());
        let verification = &mut self.verification;
        let pause = uptime - std::mem::replace(&mut verification.assigned_at, uptime);
        let has_spare_capacity = verification.outstanding_count < MAX_SPARE_SIGNATURE_COUNT;
        for (owner, (lane, duty)) in self.lanes.iter().zip(&mut verification.lanes).enumerate() {
            // A node that is late itself cannot tell whether the others are.
            if !has_spare_capacity || pause >= VERIFIER_TIMEOUT {
                duty.stored_timer = CertificationTimer::default();
            }
            let ranking = rank_verifiers(&self.env.committee, NodeId(owner as u8), primary);
            let candidates = ranking
                .iter()
                .copied()
                .filter(|node| *node == self.env.node || self.peers[*node].is_voting(uptime));
            let stored_height = lane.find_stored_height(&self.env.committee);
            let (height, wait) = duty.stored_timer.update(stored_height, lane, uptime);
            if uptime >= duty.fallback_until {
                duty.extra_count = 0;
            }
            if wait >= VERIFIER_TIMEOUT {
                let is_late = |node: &NodeId| {
                    let statement = self.peers[*node].statement();
                    statement.is_none_or(|statement| statement.acks[owner].verified_height < height)
                };
                let late_count = if wait >= 2 * VERIFIER_TIMEOUT {
                    node_count
                } else {
                    candidates.clone().take(weak_quorum).filter(is_late).count()
                };
                if late_count >= duty.extra_count {
                    (duty.extra_count, duty.fallback_until) =
                        (late_count, uptime + FALLBACK_DURATION);
                }
            }
            let extra_count = if has_spare_capacity {
                duty.extra_count
            } else {
                0
            };
            let (_, ack_wait) = duty
                .acked_timer
                .update(lane.own_ack().stored.height, lane, uptime);
            duty.is_verifier = self.env.config.verification == VerificationPolicy::All
                || candidates
                    .take(weak_quorum + extra_count)
                    .any(|node| node == self.env.node)
                || ack_wait >= STARVATION_TIMEOUT;
        }
    }
}
