//! The master primaries that must be replaced, each with its time limit.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use dimora_consensus::Event;
use dimora_sim::adversary::{BehaviorSpec, Targets};
use dimora_sim::{CrashKind, Fault, Load, LoadId, Record};
use dimora_types::{BankId, Rule, View};
use dimora_watchdog::verify_evidence;

use crate::run::{BUSY_RATE, Run};

const MASTER: &[u8] = &[0];
const COLLUDERS: &[u8] = &[0, 2, 3, 4];
const FOUR_IN_A_ROW: &[u8] = &[0, 1, 2, 3];
const NIGHT_RATE: f64 = 10.0;
const MAX_STALL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub enum Victim {
    Payer(u32),
    Payee(u32),
}

#[derive(Clone, Copy)]
pub enum Attack {
    Throttle(&'static [u8], f64),
    Delay(u64),
    Stall,
    /// With the delay in milliseconds, or `None` to hold for ever.
    Censor(&'static [u8], Victim, Option<u64>),
    StarveAndDelay,
    Unvotable(&'static [u8]),
    Kill,
    Pause,
    CutOff,
}

pub struct Case {
    pub name: &'static str,
    pub attack: Attack,
    pub requests_per_s: f64,
    pub is_in_cooldown: bool,
    /// From the attack's start, or the victim's first request, to a receipt under a new primary.
    max_detection_ms: u64,
    max_wait_ms: u64,
    replacement_count: usize,
}

const fn define_case(name: &'static str, attack: Attack, max_detection_ms: u64) -> Case {
    Case {
        name,
        attack,
        requests_per_s: BUSY_RATE,
        is_in_cooldown: false,
        max_detection_ms,
        max_wait_ms: 3000,
        replacement_count: 1,
    }
}

const fn define_hold(name: &'static str, victim: Victim, requests_per_s: f64) -> Case {
    Case {
        requests_per_s,
        ..define_case(name, Attack::Censor(MASTER, victim, None), 2500)
    }
}

const fn define_series(name: &'static str, attack: Attack) -> Case {
    Case {
        max_wait_ms: 5000,
        replacement_count: 4,
        ..define_case(name, attack, 5000)
    }
}

/// P3 allows 20 s after its window of 5 or 10 s.
const fn define_in_cooldown(name: &'static str, attack: Attack, max_detection_ms: u64) -> Case {
    Case {
        is_in_cooldown: true,
        max_wait_ms: 5000,
        ..define_case(name, attack, max_detection_ms)
    }
}

#[rustfmt::skip]
pub const CASES: &[Case] = &[
    define_case("0.60x", Attack::Throttle(MASTER, 0.6), 3000),
    define_case("0.75x", Attack::Throttle(MASTER, 0.75), 3000),
    define_case("0.60x, 3 backups collude", Attack::Throttle(COLLUDERS, 0.6), 3000),
    define_case("0.75x, 3 backups collude", Attack::Throttle(COLLUDERS, 0.75), 3000),
    define_case("0.95x", Attack::Throttle(MASTER, 0.95), 10_000),
    define_case("delays everything by 600 ms", Attack::Delay(600), 3000),
    define_case("stalls 1 s in every 1.5 s", Attack::Stall, 4000),
    define_hold("holds the busiest payer", Victim::Payer(1), BUSY_RATE),
    define_hold("holds the busiest payee", Victim::Payee(1), BUSY_RATE),
    define_hold("holds the quietest payer", Victim::Payer(2400), BUSY_RATE),
    define_hold("holds the quietest payee", Victim::Payee(2400), BUSY_RATE),
    define_hold("holds the busiest payer at 10/s", Victim::Payer(1), NIGHT_RATE),
    define_hold("holds the busiest payee at 10/s", Victim::Payee(1), NIGHT_RATE),
    define_hold("holds the quietest payer at 10/s", Victim::Payer(2400), NIGHT_RATE),
    define_hold("holds the quietest payee at 10/s", Victim::Payee(2400), NIGHT_RATE),
    define_case("delays one bank by 400 ms", Attack::Censor(MASTER, Victim::Payer(1900), Some(400)), 6000),
    define_case("starves 7 witnesses and delays", Attack::StarveAndDelay, 3000),
    define_case("sends unvotable proposals", Attack::Unvotable(MASTER), 3000),
    define_case("is killed", Attack::Kill, 1000),
    define_case("is paused", Attack::Pause, 2500),
    define_case("is cut off", Attack::CutOff, 2500),
    define_series("four in a row hold one bank", Attack::Censor(FOUR_IN_A_ROW, Victim::Payer(1900), None)),
    define_series("four in a row order nothing", Attack::Throttle(FOUR_IN_A_ROW, 0.0)),
    define_series("four in a row are unvotable", Attack::Unvotable(FOUR_IN_A_ROW)),
    define_in_cooldown("in cooldown, 0.75x", Attack::Throttle(MASTER, 0.75), 30_000),
    define_in_cooldown("in cooldown, orders nothing", Attack::Throttle(MASTER, 0.0), 25_000),
    define_in_cooldown("in cooldown, holds one bank", Attack::Censor(MASTER, Victim::Payer(1900), None), 2500),
];

#[derive(Clone, Copy)]
struct Measurement {
    detection: Duration,
    stall: Duration,
    longest_wait: Duration,
    rule: Rule,
    /// The victim's position among the banks that the evidence names, from 1.
    victim_rank: Option<usize>,
}

impl Victim {
    pub fn get_bank(self) -> BankId {
        let (Self::Payer(bank) | Self::Payee(bank)) = self;
        BankId(bank)
    }

    pub fn build_censor(self, delay_ms: Option<u64>) -> BehaviorSpec {
        BehaviorSpec::Censor {
            targets: self.build_targets(),
            delay_ms,
        }
    }

    pub fn build_targets(self) -> Targets {
        match self {
            Self::Payer(_) => Targets {
                payers: vec![self.get_bank()],
                payees: Vec::new(),
            },
            Self::Payee(_) => Targets {
                payers: Vec::new(),
                payees: vec![self.get_bank()],
            },
        }
    }

    /// Makes the victim send or receive `requests_per_s`, with the 20 busiest banks.
    pub fn start_load(self, run: &mut Run, requests_per_s: f64) -> LoadId {
        let (payers, payees) = match self {
            Self::Payer(bank) => (Some(bank..=bank), Some(2..=20)),
            Self::Payee(bank) => (Some(2..=20), Some(bank..=bank)),
        };
        run.simulation.start_load(Load {
            payers,
            payees,
            ..Load::new(requests_per_s)
        })
    }
}

impl Case {
    /// Returns the run at the start of the attack, with `history_ms` of samples, and the victim's load.
    pub fn start_attack(&self, seed: u64, history_ms: u64) -> Result<(Run, Option<LoadId>)> {
        let mut run = Run::start(seed, self.requests_per_s)?;
        if self.is_in_cooldown {
            run.enter_cooldown()?;
        }
        run.start_sampling();
        run.advance(history_ms)?;
        let (node, mut victim_load) = (run.get_master(), None);
        match self.attack {
            Attack::Throttle(instances, ratio) => {
                run.start_on_primaries(instances, BehaviorSpec::Throttle { ratio })
            }
            Attack::Delay(delay_ms) => {
                run.start_on_primaries(MASTER, BehaviorSpec::Delay { delay_ms })
            }
            Attack::Stall => run.start_on_primaries(
                MASTER,
                BehaviorSpec::Stall {
                    stall_ms: 1000,
                    period_ms: 1500,
                },
            ),
            Attack::Censor(instances, victim, delay_ms) => {
                run.start_on_primaries(instances, victim.build_censor(delay_ms));
                victim_load = Some(victim.start_load(&mut run, 2.0));
            }
            Attack::StarveAndDelay => {
                run.start_on_primaries(MASTER, BehaviorSpec::Starve { served_count: 5 });
                run.start_on_primaries(MASTER, BehaviorSpec::Delay { delay_ms: 600 });
            }
            Attack::Unvotable(instances) => {
                run.start_on_primaries(instances, BehaviorSpec::Unvotable)
            }
            Attack::Kill => run.simulation.crash_node(node, CrashKind::Kill),
            Attack::Pause => drop(run.start_faults([Fault::Pause { node }])),
            Attack::CutOff => drop(run.start_faults([Fault::Partition {
                sides: vec![vec![node], run.list_nodes_except(node)],
            }])),
        }
        Ok((run, victim_load))
    }

    /// Returns the worst measurements over `seeds`, or an error if one exceeds its limit.
    pub fn format_row(&self, seeds: Range<u64>) -> Result<String> {
        let results = seeds.map(|seed| {
            self.measure_replacement(seed)
                .with_context(|| format!("seed {seed}"))
        });
        let results = results.collect::<Result<Vec<_>>>()?;
        let get_worst = |select: fn(&Measurement) -> Duration| {
            results.iter().map(select).max().unwrap_or_default()
        };
        let detection = get_worst(|result| result.detection);
        let (stall, wait) = (
            get_worst(|result| result.stall),
            get_worst(|result| result.longest_wait),
        );
        let rank = results.iter().filter_map(|result| result.victim_rank).max();
        let rank = rank.map(|rank| rank.to_string()).unwrap_or_default();
        let row = format!(
            "{} | {detection:.2?} | {stall:.0?} | {wait:.2?} | {rank}",
            results[0].rule
        );
        ensure!(
            detection <= Duration::from_millis(self.max_detection_ms),
            "detection: {row}"
        );
        // A successor that orders nothing at all adds its new-view timeout to the stall.
        ensure!(
            stall <= MAX_STALL || matches!(self.attack, Attack::Unvotable(FOUR_IN_A_ROW)),
            "stall: {row}"
        );
        ensure!(
            wait <= Duration::from_millis(self.max_wait_ms),
            "wait: {row}"
        );
        Ok(row)
    }

    fn measure_replacement(&self, seed: u64) -> Result<Measurement> {
        let (mut run, victim_load) = self.start_attack(seed, 0)?;
        let (attack_at, view) = (run.simulation.now(), run.simulation.get_view());
        let last_view = View(view.0 + self.replacement_count as u64);
        run.simulation
            .run_until(Duration::from_secs(40), |simulation| {
                simulation.get_view() >= last_view
            })?;
        run.advance(1000)?;
        victim_load
            .into_iter()
            .for_each(|load| run.simulation.stop_load(load));
        run.drain_requests()?;
        let found_view = run.simulation.get_view();
        ensure!(
            found_view == last_view,
            "the view is {found_view}, expected {last_view}"
        );

        let evidence = run
            .simulation
            .history()
            .evidence()
            .get(&view)
            .context("no evidence")?;
        let verdict = verify_evidence(evidence, run.simulation.committee())?;
        let record = run.simulation.record();
        let first_receipt = record
            .completions
            .iter()
            .find(|completion| completion.view > view);
        let receipt_at = first_receipt
            .context("no receipt under a new primary")?
            .completed_at;
        let (mut start, mut victim_rank) = (attack_at, None);
        if let Attack::Censor(_, victim, delay_ms) = self.attack {
            // The first held request is the earliest whose wait shows the hold.
            let least_wait = Duration::from_millis(delay_ms.unwrap_or(1000));
            let held = record.completions.iter().filter(|completion| {
                completion.completed_at > attack_at && completion.wait() > least_wait
            });
            start = held
                .map(|completion| completion.submitted_at)
                .min()
                .context("nothing was held")?;
            let index = verdict
                .banks
                .iter()
                .position(|bank| *bank == victim.get_bank());
            victim_rank = Some(index.context("the evidence does not name the victim")? + 1);
            let is_held_repeatedly = delay_ms.is_some();
            ensure!(
                index == Some(0) || !is_held_repeatedly,
                "the victim is at index {index:?}"
            );
        }
        let stalls = (view.0..last_view.0).map(|view| measure_stall(record, View(view)));
        let stall = stalls
            .collect::<Result<Vec<_>>>()?
            .into_iter()
            .max()
            .unwrap_or_default();
        Ok(Measurement {
            detection: receipt_at - start,
            stall,
            longest_wait: run
                .list_waits(attack_at.saturating_sub(Duration::from_secs(1)))
                .pop()
                .unwrap_or_default(),
            rule: verdict.rule,
            victim_rank,
        })
    }
}

/// Returns the time from the first vote to end `view` until a receipt under a later primary.
fn measure_stall(record: &Record, view: View) -> Result<Duration> {
    let mut events = record.events.iter();
    let first_vote = events.find(|(_, _, event)| matches!(event, Event::ReplacementVoted { view: voted, .. } if *voted == view));
    let first_receipt = record
        .completions
        .iter()
        .find(|completion| completion.view > view);
    Ok(first_receipt
        .context("no receipt under a new primary")?
        .completed_at
        - first_vote.context("no vote")?.0)
}

#[test]
fn every_attack_is_replaced_in_time() -> Result<()> {
    crate::print_rows(CASES, "", |case| case.name, |case| case.format_row(1..2))
}
