//! The conditions under which a correct master must stay.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use dimora_sim::adversary::BehaviorSpec;
use dimora_sim::{CrashKind, Fault, Load, Mix};
use dimora_types::NodeId;

use crate::attacks::Victim;
use crate::run::{BUSY_RATE, Run, delay_links};

/// Nodes that lead no instance in the first views.
const ACCUSERS: [NodeId; 4] = [NodeId(2), NodeId(6), NodeId(9), NodeId(12)];

pub struct Case {
    pub name: &'static str,
    script: fn(&mut Run) -> Result<()>,
    is_long: bool,
    max_replacement_count: usize,
    max_wait_ms: u64,
}

const fn define_case(name: &'static str, script: fn(&mut Run) -> Result<()>) -> Case {
    Case {
        name,
        script,
        is_long: false,
        max_replacement_count: 0,
        max_wait_ms: 5000,
    }
}

const fn define_long_case(name: &'static str, script: fn(&mut Run) -> Result<()>) -> Case {
    Case {
        is_long: true,
        ..define_case(name, script)
    }
}

pub const CASES: &[Case] = &[
    define_case("10x bursts and cliffs to idle", |run| {
        [200.0, 2000.0, 200.0, 2000.0, 0.0, 2000.0, 0.0]
            .into_iter()
            .try_for_each(|rate| {
                run.set_rate(rate);
                run.advance(2000)
            })
    }),
    define_long_case("night, 0.5 transfers/s", |run| {
        run.set_rate(0.5);
        run.advance(300_000)
    }),
    define_case("overload of every processor", |run| {
        let nodes = run.simulation.committee().nodes();
        run.set_rate(2.0 * BUSY_RATE);
        run.apply_faults(
            nodes.map(|node| Fault::SlowCpu {
                node,
                delay: Duration::from_millis(100),
            }),
            8000,
        )
    }),
    define_case("a bulk file", |run| {
        apply_load(
            run,
            Load {
                payers: Some(3..=3),
                size: 8192..=8192,
                ..Load::new(5.0)
            },
            1500,
        )
    }),
    define_case("a flood of reads", |run| {
        apply_load(
            run,
            Load {
                mix: Mix::Reads,
                ..Load::new(5000.0)
            },
            3000,
        )
    }),
    define_case("other nodes slow, paused, restarting", |run| {
        run.simulation
            .restart_node(NodeId(9), CrashKind::Kill, Duration::from_secs(6));
        let slow_node = Fault::SlowCpu {
            node: NodeId(12),
            delay: Duration::from_millis(700),
        };
        run.apply_faults([slow_node, Fault::Pause { node: NodeId(4) }], 8000)
    }),
    define_case("slow disks everywhere", |run| {
        run.apply_faults(slow_all_disks(run, 200), 8000)
    }),
    define_case("clock steps", |run| {
        [3_600_000, -3_600_000].into_iter().try_for_each(|step_ms| {
            let nodes = [run.get_master(), NodeId(5), NodeId(8)];
            run.apply_faults(nodes.map(|node| Fault::ClockStep { node, step_ms }), 4000)
        })
    }),
    define_case("master 120 ms farther away", |run| {
        run.apply_faults(move_master_away(run), 12_000)
    }),
    define_long_case("master pauses 1 s every 60 s", |run| {
        repeat_pause(run, 1000, 60_000, 5)
    }),
    define_case("4 framing nodes and a slow one", |run| {
        start_framing(run);
        run.apply_faults(
            [Fault::SlowDisk {
                node: NodeId(3),
                delay: Duration::from_millis(400),
            }],
            15_000,
        )
    }),
    define_case("4 framing nodes and a bad link", |run| {
        start_framing(run);
        run.apply_faults(
            [delay_links(vec![run.get_master()], vec![NodeId(11)], 1500)],
            15_000,
        )
    }),
    Case {
        max_wait_ms: 1000,
        ..define_case("master starves 7 witnesses only", |run| {
            run.start_on_primaries(&[0], BehaviorSpec::Starve { served_count: 5 });
            run.advance(8000)
        })
    },
    Case {
        max_wait_ms: 1500,
        ..define_case("an entry node censors a bank", |run| {
            let victim = Victim::Payer(1900);
            let behavior = BehaviorSpec::CensorEntry {
                targets: victim.build_targets(),
                delay_ms: None,
            };
            run.start_faults([Fault::Hostile {
                node: NodeId((1900 % 13) as u8),
                behavior,
            }]);
            let load = victim.start_load(run, 5.0);
            run.advance(3000)?;
            run.simulation.stop_load(load);
            Ok(())
        })
    },
    Case {
        max_replacement_count: 1,
        max_wait_ms: 10_000,
        ..define_case("successor with slow disks everywhere", |run| {
            run.start_faults(slow_all_disks(run, 300));
            run.advance(4000)?;
            run.simulation.crash_node(run.get_master(), CrashKind::Kill);
            run.advance(10_000)
        })
    },
    Case {
        max_replacement_count: 1,
        ..define_long_case("master pauses 3 s every 30 s", |run| {
            repeat_pause(run, 3000, 30_000, 20)
        })
    },
];

fn apply_load(run: &mut Run, load: Load, duration_ms: u64) -> Result<()> {
    let load = run.simulation.start_load(load);
    run.advance(duration_ms)?;
    run.simulation.stop_load(load);
    Ok(())
}

fn repeat_pause(run: &mut Run, pause_ms: u64, period_ms: u64, count: usize) -> Result<()> {
    (0..count).try_for_each(|_| {
        run.pause_master(pause_ms)?;
        run.advance(period_ms - pause_ms)
    })
}

pub fn slow_all_disks(run: &Run, delay_ms: u64) -> Vec<Fault> {
    let delay = Duration::from_millis(delay_ms);
    run.simulation
        .committee()
        .nodes()
        .map(|node| Fault::SlowDisk { node, delay })
        .collect()
}

/// Adds 120 ms to each of the master's round trips.
pub fn move_master_away(run: &Run) -> Vec<Fault> {
    let (master, others) = (
        vec![run.get_master()],
        run.list_nodes_except(run.get_master()),
    );
    vec![
        delay_links(master.clone(), others.clone(), 60),
        delay_links(others, master, 60),
    ]
}

/// Four nodes accuse the master, replay complaints, withhold from it and vote only in the backups.
pub fn start_framing(run: &mut Run) {
    let withhold = BehaviorSpec::Withhold {
        to: vec![run.get_master()],
    };
    for behavior in [BehaviorSpec::Accuse, BehaviorSpec::FavorBackups, withhold] {
        run.start_faults(ACCUSERS.map(|node| Fault::Hostile {
            node,
            behavior: behavior.clone(),
        }));
    }
}

impl Case {
    pub fn run_script(&self, seed: u64) -> Result<Run> {
        let mut run = match self.is_long {
            true => Run::start_coarse(seed, 20.0)?,
            false if cfg!(test) => Run::start_coarse(seed, BUSY_RATE / 5.0)?,
            false => Run::start(seed, BUSY_RATE)?,
        };
        run.start_sampling();
        (self.script)(&mut run)?;
        run.advance(2000)?;
        run.drain_requests()?;
        Ok(run)
    }

    /// Returns the most replacements and the longest wait over `seeds`, or an error if either
    /// exceeds its limit.
    pub fn format_row(&self, seeds: Range<u64>) -> Result<String> {
        let (mut count, mut wait) = (0, Duration::ZERO);
        for seed in seeds {
            let simulation = self
                .run_script(seed)
                .with_context(|| format!("seed {seed}"))?
                .simulation;
            let replacements = &simulation.record().replacements;
            ensure!(
                replacements.len() <= self.max_replacement_count,
                "seed {seed}: {replacements:?}"
            );
            (count, wait) = (
                count.max(replacements.len()),
                wait.max(simulation.get_longest_wait()),
            );
        }
        ensure!(
            wait <= Duration::from_millis(self.max_wait_ms),
            "the longest wait is {wait:?}"
        );
        Ok(format!("{count} | {wait:.2?}"))
    }
}

#[test]
fn no_correct_master_is_replaced() -> Result<()> {
    crate::print_rows(CASES, "", |case| case.name, |case| case.format_row(1..2))
}
