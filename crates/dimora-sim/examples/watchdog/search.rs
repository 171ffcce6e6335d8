//! Bisects each strategy's strength for the greatest that goes unnoticed.
//!
//! The master has three colluders that lead backups and never complain, so all nine correct
//! nodes must, and only one backup is a true benchmark.

use std::time::Duration;

use anyhow::Result;
use dimora_sim::adversary::BehaviorSpec;

use crate::attacks::Victim;
use crate::run::Run;

const VICTIM: Victim = Victim::Payer(1900);
const MAX_STRENGTH_MS: u64 = 6400;
const RESOLUTION_MS: u64 = 25;
const TRIAL_DURATION: Duration = Duration::from_secs(30);

pub struct Strategy {
    pub name: &'static str,
    /// Returns the behaviours at a strength in milliseconds.
    build_behaviors: fn(u64) -> Vec<BehaviorSpec>,
    victim_requests_per_s: f64,
}

const fn define_strategy(
    name: &'static str,
    build_behaviors: fn(u64) -> Vec<BehaviorSpec>,
) -> Strategy {
    Strategy {
        name,
        build_behaviors,
        victim_requests_per_s: 2.0,
    }
}

pub const STRATEGIES: &[Strategy] = &[
    define_strategy("delay everything", |delay_ms| {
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
    define_strategy("delay one bank", |delay_ms| {
        vec![VICTIM.build_censor(Some(delay_ms))]
    }),
    Strategy {
        victim_requests_per_s: 0.2,
        ..define_strategy("delay one quiet bank", |delay_ms| {
            vec![VICTIM.build_censor(Some(delay_ms))]
        })
    },
];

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
            run.start_on_primaries(&[0, 2, 3, 4], behavior);
        }
        VICTIM.start_load(&mut run, self.victim_requests_per_s);
        let is_replaced = run
            .simulation
            .run_until(TRIAL_DURATION, |simulation| simulation.get_view() > view)?;
        Ok((!is_replaced).then(|| run.list_waits(start)))
    }
}
