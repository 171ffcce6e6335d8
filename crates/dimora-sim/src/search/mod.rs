//! An evolutionary search for the coalition that does the most harm.
//!
//! Each generation mixes new random strategies with mutations of the best ones so far, under the
//! objectives of one [`Harm`]. The result is a function of the options and the code, whatever the number of threads.

mod moves;
mod trial;

use std::cmp::Reverse;
use std::time::Duration;

use rayon::prelude::*;

pub(crate) use self::moves::draw_strategy;
use self::moves::{draw_lasting_strategy, mutate_strategy};
pub use self::trial::{Checks, Trial, TrialRun};
use crate::{Random, Violation};

const GENERATION_SIZE: usize = 32;
/// The number of best candidates under one objective from which a parent is drawn.
const PARENT_COUNT: usize = 6;
const TRIAL_DURATION_S: u64 = 12;
const HEAVY_TRIAL_DURATION_S: u64 = 20;

/// A primary that keeps its view may lose less than this share of the load, its pauses included.
const MAX_LOST_PER_MILLE: usize = 200;

/// What a search maximizes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Harm {
    /// The banks' waits and the complaints about a correct primary, under a light load.
    Wait,
    /// The share of a heavy load that a primary loses without being replaced.
    Throughput,
}

#[derive(Clone, Debug)]
pub struct Candidate {
    /// The number of trials before this one.
    pub index: usize,
    pub trial: Trial,
    pub longest_wait: Duration,
    pub lost_per_mille: usize,
    /// The most correct nodes that complained about a correct primary at one time.
    pub max_accuser_count: usize,
    pub has_veto: bool,
    pub violation: Option<Violation>,
}

impl Candidate {
    fn evaluate_trial(index: usize, trial: Trial) -> Self {
        let run = trial.run(Checks::Invariants);
        Self {
            index,
            trial,
            longest_wait: run.get_longest_wait(),
            lost_per_mille: run.compute_lost_per_mille(),
            max_accuser_count: run.simulation.record().max_accuser_count,
            has_veto: !run.simulation.record().vetoes.is_empty(),
            violation: run.result.err(),
        }
    }

    /// Returns true if the trial passes every check. The bound on the wait holds under a light load.
    pub fn is_harmless(&self) -> bool {
        let is_within_bound = match self.trial.has_heavy_load {
            true => self.lost_per_mille < MAX_LOST_PER_MILLE,
            false => self.longest_wait <= self.trial.get_max_wait(),
        };
        self.violation.is_none() && is_within_bound
    }

    /// Returns the longest wait in thousandths of its bound.
    pub fn compute_wait_per_mille(&self) -> u128 {
        1000 * self.longest_wait.as_millis() / self.trial.get_max_wait().as_millis()
    }
}

/// The longest wait, the wait that is nearest to its bound, and the most complaints about a correct primary.
const WAIT_OBJECTIVES: [fn(&Candidate) -> u128; 3] = [
    |candidate| candidate.longest_wait.as_millis(),
    Candidate::compute_wait_per_mille,
    |candidate| candidate.max_accuser_count as u128,
];

pub struct Search {
    node_count: usize,
    harm: Harm,
    random: Random,
    /// Every trial so far, in order.
    pub candidates: Vec<Candidate>,
}

impl Search {
    pub fn new(seed: u64, node_count: usize, harm: Harm) -> Self {
        Self {
            node_count,
            harm,
            random: Random::new(seed),
            candidates: Vec::new(),
        }
    }

    /// The members lead the first views, as many as are drawn, and the others are anywhere.
    fn draw_member_offsets(&mut self) -> Vec<u64> {
        let (node_count, member_count) = (self.node_count as u64, self.node_count as u64 / 3);
        let some_count = self.random.draw_range(1..=member_count);
        let leading_count =
            self.random
                .choose_value(&[0, 1, 1, some_count, member_count, member_count]);
        let other_count = (member_count - leading_count) as usize;
        let others = self
            .random
            .choose_subset(leading_count..node_count, other_count);
        (0..leading_count).chain(others).collect()
    }

    fn draw_trial(&mut self) -> Trial {
        let has_heavy_load = self.harm == Harm::Throughput;
        Trial {
            seed: self.random.draw_range(0..=9999),
            node_count: self.node_count,
            is_scaled: true,
            starts_in_cooldown: self.random.draw_bool(0.5),
            member_offsets: self.draw_member_offsets(),
            has_heavy_load,
            duration_s: match self.harm {
                Harm::Wait => TRIAL_DURATION_S,
                Harm::Throughput => HEAVY_TRIAL_DURATION_S,
            },
            strategy: match self.harm {
                Harm::Wait => draw_strategy(&mut self.random),
                Harm::Throughput => draw_lasting_strategy(&mut self.random),
            },
        }
    }

    fn draw_mutation(&mut self) -> Trial {
        let objective = match self.harm {
            Harm::Wait => self.random.choose_value(&WAIT_OBJECTIVES),
            Harm::Throughput => |candidate: &Candidate| candidate.lost_per_mille as u128,
        };
        let mut ranking: Vec<_> = self.candidates.iter().rev().collect();
        ranking.sort_by_key(|candidate| Reverse(objective(candidate)));
        let mut trial = ranking[self.random.draw_index(PARENT_COUNT)].trial.clone();
        for _ in 0..=self.random.draw_index(3) {
            match self.random.draw_index(12) {
                0 => trial.member_offsets = self.draw_member_offsets(),
                1 => trial.starts_in_cooldown ^= true,
                _ => mutate_strategy(&mut trial.strategy, &mut self.random),
            }
        }
        trial
    }

    pub fn run_generation(&mut self) {
        let trials: Vec<_> = (0..GENERATION_SIZE)
            .map(|index| match self.candidates.is_empty() || index % 2 == 0 {
                true => self.draw_trial(),
                false => self.draw_mutation(),
            })
            .collect();
        let first_index = self.candidates.len();
        let candidates = (trials.into_par_iter().enumerate())
            .map(|(offset, trial)| Candidate::evaluate_trial(first_index + offset, trial));
        self.candidates.par_extend(candidates);
    }
}
