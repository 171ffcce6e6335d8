//! Decides how many nodes verify a lane beyond its f+1 designated verifiers.
//!
//! A certificate waits for the slowest of those, so one slow machine would delay every lane that it
//! verifies. But the usual reason for a late verifier is a lack of CPU, which substitutes make worse on
//! a shared host. So they come in three steps: a few for a short lag, one per late verifier, and all nodes.
//! On a **heavy** lane, whose checks take a large part of a core or of an overloaded node, they come later and leave sooner.

use std::time::Duration;

use dimora_types::{Height, NodeId};

use crate::environment::Environment;
use crate::lanes::Lane;
use crate::peers::Peers;

/// How long after a quorum has stored a batch a verifier lags, if it has not verified that batch. It
/// is just under one tick. The batch may be certified, so a substitute stays while the lag lasts.
const LAG_TIMEOUT: Duration = Duration::from_millis(20);

/// This replaces [`LAG_TIMEOUT`] while the signatures take a large part of every node. Punctual verifiers then
/// check in long rounds, and some are distant. It is just under three ticks.
const BUSY_LAG_TIMEOUT: Duration = Duration::from_millis(70);

/// How long a substitute stays after the last lag.
const LAG_SUBSTITUTE_DURATION: Duration = Duration::from_secs(2);

/// How long a batch may be stored by a quorum and not certified before each late verifier gets a
/// substitute. After twice this time every node verifies the lane.
pub const VERIFIER_TIMEOUT: Duration = Duration::from_millis(75);

/// How long those stay unless the lane becomes heavy, so that a verifier that withholds its work rarely delays it.
const FALLBACK_DURATION: Duration = Duration::from_secs(10);

/// The rate from which a lane is always heavy, in thousands of requests per second.
const MIN_HEAVY_RATE: u64 = 25;

/// These replace [`VERIFIER_TIMEOUT`] and [`FALLBACK_DURATION`] on a heavy lane, where the substitutes after
/// one short pause would overload the nodes. A verifier keeps a substitute while it lags by this timeout.
const HEAVY_VERIFIER_TIMEOUT: Duration = Duration::from_millis(300);
const HEAVY_FALLBACK_DURATION: Duration = Duration::from_millis(500);

/// This replaces [`LAG_SUBSTITUTE_DURATION`] for a short lag on a heavy lane. A slow verifier lags at every
/// sample and so keeps its substitute, whereas a late thread on a busy machine must not add two fifths to the checks.
const HEAVY_LAG_SUBSTITUTE_DURATION: Duration = Duration::from_millis(100);

/// Times one height of a lane until it is certified, and then the next one that it is given.
#[derive(Clone, Copy, Debug, Default)]
pub struct CertificationTimer(Option<(Height, Duration)>);

impl CertificationTimer {
    /// Returns the timed height and for how long it has waited.
    pub fn update(&mut self, height: Height, lane: &Lane, uptime: Duration) -> (Height, Duration) {
        self.0 = (self.0.or(Some((height, uptime))))
            .filter(|(height, _)| *height > lane.certified().height);
        self.0.map_or((height, Duration::ZERO), |(height, since)| {
            (height, uptime - since)
        })
    }
}

/// A number of substitutes that only rises until it expires.
#[derive(Clone, Copy, Debug, Default)]
struct ExpiringCount {
    count: usize,
    expires_at: Duration,
}

impl ExpiringCount {
    fn get_count(&self, uptime: Duration) -> usize {
        if uptime < self.expires_at {
            self.count
        } else {
            0
        }
    }

    fn raise_count(&mut self, count: usize, duration: Duration, uptime: Duration) {
        if count >= self.get_count(uptime) {
            self.count = count;
            self.expires_at = uptime + duration;
        }
    }
}

/// Remembers a height that a quorum has stored, until the verifiers are compared with it.
#[derive(Clone, Copy, Debug, Default)]
struct LagSampler {
    sample: Option<(Height, Duration)>,
    last_sampled_height: Height,
}

impl LagSampler {
    /// Returns a height that was `stored_height` at least `timeout` ago, once.
    fn poll_height(
        &mut self,
        stored_height: Height,
        timeout: Duration,
        uptime: Duration,
    ) -> Option<Height> {
        let due_sample = (self.sample).take_if(|(_, since)| uptime - *since >= timeout);
        if self.sample.is_none() && stored_height > self.last_sampled_height {
            self.sample = Some((stored_height, uptime));
            self.last_sampled_height = stored_height;
        }
        due_sample.map(|(height, _)| height)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Substitutes {
    /// For a height that a quorum has stored.
    stored_timer: CertificationTimer,
    short_lag: LagSampler,
    /// Only for a heavy lane.
    long_lag: LagSampler,
    is_heavy: bool,
    is_cluster_busy: bool,
    /// For how long the height of `stored_timer` has waited for its certificate.
    certificate_wait: Duration,
    for_lag: ExpiringCount,
    for_long_lag: ExpiringCount,
    for_timeout: ExpiringCount,
}

impl Substitutes {
    pub fn get_count(&self, uptime: Duration) -> usize {
        let counts = [self.for_lag, self.for_long_lag, self.for_timeout];
        counts
            .map(|it| it.get_count(uptime))
            .into_iter()
            .fold(0, usize::max)
    }

    /// Returns true if a batch that a quorum has stored has lacked verifiers for a tick.
    pub fn is_lane_waiting(&self) -> bool {
        self.certificate_wait >= LAG_TIMEOUT
    }

    pub fn reset_timers(&mut self) {
        self.stored_timer = CertificationTimer::default();
        self.short_lag.sample = None;
        self.long_lag.sample = None;
    }

    /// `rate` is the lane's, in thousands of requests per second. `is_overloaded` says whether this node's own
    /// batches and checks queue. An overload keeps every certificate late, and substitutes would take its capacity.
    pub fn set_load(&mut self, rate: u64, is_overloaded: bool, is_cluster_busy: bool) {
        self.is_cluster_busy = is_cluster_busy;
        self.is_heavy = rate >= MIN_HEAVY_RATE || (is_overloaded && rate > 0);
    }

    /// Judges the `designated` verifiers of the lane of `owner` by their vote vectors.
    pub fn update_count(
        &mut self,
        env: &Environment,
        lane: &Lane,
        owner: NodeId,
        designated: impl Iterator<Item = NodeId> + Clone,
        peers: &Peers,
    ) {
        let uptime = env.uptime();
        let count_late_verifiers = |height: Height| {
            let is_late = |node: &NodeId| {
                let vote_vector = peers[*node].vote_vector();
                vote_vector.is_none_or(|it| it.acks[owner.index()].verified_height < height)
            };
            designated.clone().filter(is_late).count()
        };
        let stored_height = (lane.find_stored_height(&env.committee)).max(lane.certified().height);

        let lag_timeout = match self.is_cluster_busy {
            true => BUSY_LAG_TIMEOUT,
            false => LAG_TIMEOUT,
        };
        if let Some(height) = (self.short_lag).poll_height(stored_height, lag_timeout, uptime) {
            // This adds less than half to the work, and nothing in a cluster of 4 nodes.
            let count = count_late_verifiers(height).min(env.committee.max_faulty() / 2);
            let duration = match self.is_heavy {
                true => HEAVY_LAG_SUBSTITUTE_DURATION.max(2 * lag_timeout),
                false => LAG_SUBSTITUTE_DURATION,
            };
            self.for_lag.raise_count(count, duration, uptime);
        }
        let (timeout, duration) = match self.is_heavy {
            true => (HEAVY_VERIFIER_TIMEOUT, HEAVY_FALLBACK_DURATION),
            false => (VERIFIER_TIMEOUT, FALLBACK_DURATION),
        };
        if self.is_heavy
            && let Some(height) = self.long_lag.poll_height(stored_height, timeout, uptime)
        {
            let count = count_late_verifiers(height);
            (self.for_long_lag).raise_count(count, LAG_SUBSTITUTE_DURATION, uptime);
        }

        let (height, wait) = self.stored_timer.update(stored_height, lane, uptime);
        self.certificate_wait = wait;
        if wait >= timeout {
            let count = match wait >= 2 * timeout {
                true => env.committee.node_count(),
                false => count_late_verifiers(height),
            };
            self.for_timeout.raise_count(count, duration, uptime);
        }
        // The lane may have become heavy since its substitutes came.
        self.for_timeout.expires_at = self.for_timeout.expires_at.min(uptime + duration);
    }
}
