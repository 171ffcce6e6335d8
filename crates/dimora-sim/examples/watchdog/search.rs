//! Bisects each strategy's strength for the greatest that goes unnoticed.
//!
//! The master has three colluders that lead backups and never complain, so all nine correct
//! nodes must, and only one backup is a true benchmark.

use std::time::Duration;

use anyhow::Result;
use dimora_sim::Fault;
use dimora_sim::adversary::BehaviorSpec;
use dimora_types::NodeId;

use crate::attacks::Target;
use crate::run::Run;

const TARGET: Target = Target::Payer(1900);
const MAX_STRENGTH_MS: u64 = 6400;
const RESOLUTION_MS: u64 = 25;
const TRIAL_DURATION: Duration = Duration::from_secs(30);
/// `lag_integral` needs this long to notice a delay that is 36 ms above its tolerance.
const COOLDOWN_TRIAL_DURATION: Duration = Duration::from_secs(120);
/// It leads no instance in the first views.
const SLOW_NODE: NodeId = NodeId(12);

pub struct Strategy {
    pub name: &'static str,
    /// Returns the behaviours at a strength in milliseconds.
    build_behaviors: fn(u64) -> Vec<BehaviorSpec>,
    target_requests_per_s: f64,
    /// Added to each sync of one correct node.
    slow_sync_ms: u64,
}

const fn define_strategy(
    name: &'static str,
    build_behaviors: fn(u64) -> Vec<BehaviorSpec>,
) -> Strategy {
    Strategy {
        name,
        build_behaviors,
        target_requests_per_s: 2.0,
        slow_sync_ms: 0,
    }
}

pub const STRATEGIES: &[Strategy] = &[
    define_strategy("delay everything, no other fault", |delay_ms| {
        vec![BehaviorSpec::Delay { delay_ms }]
    }),
    define_strategy("delay everything, starve all but one witness", |delay_ms| {
        vec![
            BehaviorSpec::Delay { delay_ms },
            BehaviorSpec::Starve { served_count: 1 },
        ]
    }),
    define_strategy("stall once a minute", |stall_ms| {
        vec![BehaviorSpec::Stall {
            stall_ms,
            period_ms: 60_000,
        }]
    }),
    define_strategy("stall every 5 s", |stall_ms| {
        vec![BehaviorSpec::Stall {
            stall_ms,
            period_ms: 5000,
        }]
    }),
    define_strategy("delay one bank, no other fault", |delay_ms| {
        vec![TARGET.build_censor(Some(delay_ms))]
    }),
    Strategy {
        target_requests_per_s: 0.2,
        ..define_strategy("delay one quiet bank", |delay_ms| {
            vec![TARGET.build_censor(Some(delay_ms))]
        })
    },
    Strategy {
        slow_sync_ms: 400,
        ..define_strategy("delay everything, one slow node", |delay_ms| {
            vec![BehaviorSpec::Delay { delay_ms }]
        })
    },
    Strategy {
        slow_sync_ms: 0,
        ..define_strategy("delay everything, votes withheld", |delay_ms| {
            vec![BehaviorSpec::Delay { delay_ms }, withhold_votes()]
        })
    },
    Strategy {
        slow_sync_ms: 400,
        ..define_strategy("delay everything, both", |delay_ms| {
            vec![BehaviorSpec::Delay { delay_ms }, withhold_votes()]
        })
    },
    Strategy {
        slow_sync_ms: 400,
        ..define_strategy("delay one bank, one slow node", |delay_ms| {
            vec![TARGET.build_censor(Some(delay_ms))]
        })
    },
    Strategy {
        slow_sync_ms: 0,
        ..define_strategy("delay one bank, votes withheld", |delay_ms| {
            vec![TARGET.build_censor(Some(delay_ms)), withhold_votes()]
        })
    },
    Strategy {
        slow_sync_ms: 400,
        ..define_strategy("delay one bank, both", |delay_ms| {
            vec![TARGET.build_censor(Some(delay_ms)), withhold_votes()]
        })
    },
];

/// The colluding backups send no acks or votes, which slows every quorum down.
fn withhold_votes() -> BehaviorSpec {
    BehaviorSpec::Withhold {
        to: (0..13).map(NodeId).collect(),
    }
}

impl Strategy {
    /// Returns the strength, the median wait and the longest wait, outside and in the cooldown.
    pub fn format_row(&self, seed: u64) -> Result<String> {
        let (normal, in_cooldown) = rayon::join(
            || self.bisect_strength(seed, false),
            || self.bisect_strength(seed, true),
        );
        Ok(format!("{} | {}", normal?, in_cooldown?))
    }

    fn bisect_strength(&self, seed: u64, is_in_cooldown: bool) -> Result<String> {
        let (mut unnoticed_ms, mut noticed_ms, mut waits) = (0, MAX_STRENGTH_MS, Vec::new());
        while noticed_ms - unnoticed_ms > RESOLUTION_MS {
            let strength_ms = unnoticed_ms.midpoint(noticed_ms);
            match self.run_trial(seed, strength_ms, is_in_cooldown)? {
                Some(trial_waits) => (unnoticed_ms, waits) = (strength_ms, trial_waits),
                None => noticed_ms = strength_ms,
            }
        }
        let [median, longest] = [waits.get(waits.len() / 2), waits.last()]
            .map(|wait| wait.map_or(0, Duration::as_millis));
        Ok(format!("{unnoticed_ms} | {median} | {longest}"))
    }

    /// Returns the sorted waits, or `None` if the master was replaced.
    fn run_trial(
        &self,
        seed: u64,
        strength_ms: u64,
        is_in_cooldown: bool,
    ) -> Result<Option<Vec<Duration>>> {
        let mut run = Run::start(seed, 300.0)?;
        if is_in_cooldown {
            run.enter_cooldown()?;
        }
        let (start, view) = (run.simulation.now(), run.simulation.get_view());
        for behavior in (self.build_behaviors)(strength_ms) {
            // A master that withheld its proposals would be replaced for that.
            let first_index = usize::from(matches!(behavior, BehaviorSpec::Withhold { .. }));
            run.start_on_primaries(&[0, 2, 3, 4][first_index..], behavior);
        }
        run.start_faults([Fault::SlowDisk {
            node: SLOW_NODE,
            delay: Duration::from_millis(self.slow_sync_ms),
        }]);
        let duration = if is_in_cooldown {
            COOLDOWN_TRIAL_DURATION
        } else {
            TRIAL_DURATION
        };
        TARGET.start_load(&mut run, self.target_requests_per_s);
        let is_replaced = run
            .simulation
            .run_until(duration, |simulation| simulation.get_view() > view)?;
        Ok((!is_replaced).then(|| run.list_waits(start)))
    }
}
