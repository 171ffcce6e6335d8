//! Random benign faults, one after another, under a changing load. No replacement may occur.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use dimora_sim::Random;
use dimora_sim::{CrashKind, Fault, LinkConditions};
use rayon::prelude::*;

use crate::benign::{move_master_away, slow_all_disks, start_framing};
use crate::run::{Run, delay_links};

const SEED_DURATION: Duration = Duration::from_secs(20 * 60);
const PAUSE_PERIOD: Duration = Duration::from_secs(60);
const RATES_PER_S: [f64; 8] = [0.0, 0.5, 0.5, 2.0, 2.0, 10.0, 10.0, 100.0];

pub fn run_seeds(seeds: Range<u64>) -> Result<()> {
    let hours = (seeds.end - seeds.start) as f64 * SEED_DURATION.as_secs_f64() / 3600.0;
    let results = seeds.into_par_iter().map(|seed| {
        run_seed(seed, SEED_DURATION)
            .inspect_err(|error| println!("seed {seed}: {error:#}"))
            .ok()
    });
    let fault_counts: Vec<_> = results.collect();
    let failure_count = fault_counts.iter().filter(|count| count.is_none()).count();
    let fault_count: usize = fault_counts.into_iter().flatten().sum();
    println!(
        "{hours:.1} simulated hours, {fault_count} fault periods, {failure_count} failed seeds"
    );
    ensure!(failure_count == 0, "{failure_count} seeds failed");
    Ok(())
}

/// Returns the number of fault periods. In every fourth seed, four nodes try to frame the master.
fn run_seed(seed: u64, duration: Duration) -> Result<usize> {
    let mut run = Run::start_coarse(seed, 10.0)?;
    let (mut random, is_framed) = (Random::new(seed), seed.is_multiple_of(4));
    if is_framed {
        start_framing(&mut run);
    }
    let (mut period_count, mut next_pause_at) = (0, Duration::ZERO);
    while run.simulation.now() < duration {
        run.set_rate(random.choose_value(&RATES_PER_S));
        if run.simulation.now() >= next_pause_at {
            next_pause_at = run.simulation.now() + PAUSE_PERIOD;
            run.pause_master(random.draw_range(100..=1000))?;
        }
        let duration_ms = random.draw_range(1000..=20_000);
        let faults = match is_framed {
            true => draw_slow_node(&run, &mut random),
            false => draw_faults(&mut run, &mut random, duration_ms),
        };
        let description = format!("{faults:?} for {duration_ms} ms");
        run.apply_faults(faults, duration_ms)?;
        run.advance(random.draw_range(1000..=5000))?;
        let replacements = &run.simulation.record().replacements;
        ensure!(
            replacements.is_empty(),
            "{replacements:?} under {description}"
        );
        period_count += 1;
    }
    run.drain_requests()?;
    Ok(period_count)
}

/// With four hostile nodes the fault budget is spent, so a fifth node is only slow.
fn draw_slow_node(run: &Run, random: &mut Random) -> Vec<Fault> {
    let node = random.choose_value(&run.list_nodes_except(run.get_master()));
    vec![match random.draw_index(3) {
        0 => Fault::SlowDisk {
            node,
            delay: random.draw_duration(10..=500),
        },
        1 => Fault::SlowCpu {
            node,
            delay: random.draw_duration(10..=500),
        },
        _ => delay_links(
            vec![run.get_master()],
            vec![node],
            random.draw_range(100..=3000),
        ),
    }]
}

/// Impairs up to four nodes other than the master, or the whole cluster alike.
fn draw_faults(run: &mut Run, random: &mut Random, duration_ms: u64) -> Vec<Fault> {
    let mut faults = match random.draw_index(6) {
        0 => slow_all_disks(run, random.draw_range(5..=150)),
        1 => move_master_away(run),
        2 => vec![Fault::ClockStep {
            node: run.get_master(),
            step_ms: draw_clock_step(random),
        }],
        _ => Vec::new(),
    };
    let impaired_count = random.draw_index(5);
    for node in random.choose_subset(run.list_nodes_except(run.get_master()), impaired_count) {
        let others = run.list_nodes_except(node);
        faults.push(match random.draw_index(8) {
            0 => Fault::Pause { node },
            1 => Fault::SlowDisk {
                node,
                delay: random.draw_duration(10..=2000),
            },
            2 => Fault::SlowCpu {
                node,
                delay: random.draw_duration(10..=2000),
            },
            3 => Fault::ClockStep {
                node,
                step_ms: draw_clock_step(random),
            },
            4 => Fault::Partition {
                sides: vec![vec![node], others],
            },
            5 => delay_links(
                vec![run.get_master()],
                vec![node],
                random.draw_range(100..=3000),
            ),
            6 => {
                let conditions = LinkConditions {
                    loss_probability: 0.2,
                    ..Default::default()
                };
                Fault::Link {
                    sources: others,
                    targets: vec![node],
                    conditions,
                }
            }
            _ => {
                let kind = random.choose_value(&[CrashKind::Kill, CrashKind::PowerLoss]);
                run.simulation
                    .restart_node(node, kind, random.draw_duration(0..=duration_ms));
                continue;
            }
        });
    }
    faults
}

fn draw_clock_step(random: &mut Random) -> i64 {
    random.choose_value(&[-3_600_000, -5000, 5000, 3_600_000])
}

#[test]
fn mixed_benign_faults_cause_no_replacement() -> Result<()> {
    (3..=4)
        .into_par_iter()
        .try_for_each(|seed| run_seed(seed, Duration::from_secs(120)).map(drop))
}
