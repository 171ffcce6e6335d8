//! Runs ranges of seeds on many cores, replays one seed with a trace, or runs a coalition.

mod attack_commands;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;
use std::thread;
use std::time::Instant;

use clap::{Args, Parser};
use dimora_consensus::Event;
use dimora_sim::{SeedRun, Violation, run_seed};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Tests Dimora's core, storage and ledger under seeded faults. Exits with 1 on any violation.
#[derive(Parser)]
#[command(after_help = "Example: dimora-sim run --first 0 --count 1000")]
enum Command {
    /// Runs a range of seeds and prints each one that fails.
    Run(RunArguments),
    /// Runs one seed and prints its faults and the nodes' events.
    Replay { seed: u64 },
    /// Prints the fingerprint of each seed of a range, for comparison with another build's.
    Fingerprints(SeedRange),
    /// Runs one strategy of a coalition against a healthy cluster.
    Attack(attack_commands::AttackArguments),
    /// Searches for the coalition that does the most harm, and prints the worst trials as JSON.
    Search(attack_commands::SearchArguments),
}

#[derive(Args)]
struct SeedRange {
    #[arg(long, default_value_t = 0)]
    first: u64,
    #[arg(long, default_value_t = 1000)]
    count: u64,
}

impl SeedRange {
    fn get_end(&self) -> u64 {
        self.first.saturating_add(self.count)
    }
}

#[derive(Args)]
struct RunArguments {
    #[command(flatten)]
    seeds: SeedRange,
    /// The number of threads [default: one per core]
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
    /// Starts no more seeds after this many have failed.
    #[arg(long, default_value_t = 20)]
    max_failures: u64,
}

type Counters = BTreeMap<String, u64>;

/// Counts what a run has exercised.
fn count_coverage(run: &SeedRun) -> Counters {
    let (simulation, record) = (&run.simulation, run.simulation.record());
    let node_count = simulation.committee().node_count();
    let recoveries = record
        .events
        .iter()
        .filter(|entry| matches!(entry.2, Event::DiskOutdated { .. }));
    let counters = [
        ("seeds", 1),
        (&format!("seeds with {node_count:2} nodes"), 1),
        (
            "seeds with hostile nodes",
            (simulation.get_correct_nodes().len() < node_count).into(),
        ),
        ("failed seeds", run.result.is_err().into()),
        (
            "simulated seconds",
            simulation.now().as_secs_f64().round() as u64,
        ),
        ("steps", record.step_count),
        ("blocks", simulation.history().height()),
        ("receipts", record.completions.len() as u64),
        ("replacements", record.replacements.len() as u64),
        ("crashes at a disk operation", record.write_crash_count),
        ("outdated disks detected", recoveries.count() as u64),
        ("log segments repaired", record.repaired_segment_count),
        ("altered repair sources", record.altered_repair_count),
        ("backups installed", record.restore_count),
        ("backups refused", record.refused_backup_count),
        ("snapshots fetched", record.fetched_snapshot_count),
        (
            "key changes and revocations",
            simulation.history().cluster().updates().len() as u64,
        ),
        (
            "evidence records checked",
            simulation.history().evidence().len() as u64,
        ),
        ("invalid messages rejected", record.invalid_message_count),
        ("invalid receipts rejected", record.invalid_receipt_count),
    ];
    counters
        .into_iter()
        .map(|(name, count)| (name.to_owned(), count))
        .collect()
}

fn run_range(arguments: &RunArguments) -> bool {
    let job_count = arguments
        .jobs
        .or(thread::available_parallelism().ok())
        .map_or(1, usize::from);
    let next_seed = AtomicU64::new(arguments.seeds.first);
    let end = arguments.seeds.get_end();
    let (started_at, mut totals) = (Instant::now(), Counters::new());
    let (sender, results) = mpsc::sync_channel::<(u64, Counters, Option<Violation>)>(job_count);
    thread::scope(|scope| {
        for sender in std::iter::repeat_n(sender, job_count) {
            let next_seed = &next_seed;
            scope.spawn(move || {
                while let seed = next_seed.fetch_add(1, Ordering::Relaxed)
                    && seed < end
                {
                    let run = run_seed(seed, false);
                    let _ = sender.send((seed, count_coverage(&run), run.result.err()));
                }
            });
        }
        for (seed, counters, violation) in results {
            counters
                .into_iter()
                .for_each(|(name, count)| *totals.entry(name).or_default() += count);
            if let Some(violation) = violation {
                println!(
                    "seed {seed}: {}",
                    violation.to_string().lines().next().unwrap_or_default()
                );
            }
            if totals["failed seeds"] >= arguments.max_failures {
                next_seed.store(end, Ordering::Relaxed);
            }
            if totals["seeds"].is_multiple_of(5000) {
                eprintln!("{} seeds in {:.0?}", totals["seeds"], started_at.elapsed());
            }
        }
    });
    totals
        .iter()
        .for_each(|(name, count)| println!("{count:>12} {name}"));
    println!(
        "{:>12} seconds on {job_count} threads",
        started_at.elapsed().as_secs()
    );
    totals.get("failed seeds").is_none_or(|count| *count == 0)
}

fn replay_seed(seed: u64) -> bool {
    let run = run_seed(seed, true);
    match &run.result {
        Ok(()) => println!(
            "seed {seed} passes, fingerprint {}",
            run.simulation.record().fingerprint
        ),
        Err(violation) => println!("seed {seed}: {violation}"),
    }
    run.result.is_ok()
}

fn print_fingerprints(seeds: &SeedRange) -> bool {
    let run_one_seed = |seed| {
        let run = run_seed(seed, false);
        (
            seed,
            run.simulation.record().fingerprint,
            run.result.is_ok(),
        )
    };
    let range = seeds.first..seeds.get_end();
    let results: Vec<_> = range.into_par_iter().map(run_one_seed).collect();
    for (seed, fingerprint, has_passed) in &results {
        let verdict = if *has_passed { "passes" } else { "fails" };
        println!("{seed} {fingerprint} {verdict}");
    }
    results.iter().all(|(_, _, has_passed)| *has_passed)
}

fn main() -> anyhow::Result<ExitCode> {
    let has_passed = match Command::parse() {
        Command::Run(arguments) => run_range(&arguments),
        Command::Replay { seed } => replay_seed(seed),
        Command::Fingerprints(seeds) => print_fingerprints(&seeds),
        Command::Attack(arguments) => attack_commands::run_attack(&arguments)?,
        Command::Search(arguments) => attack_commands::run_search(&arguments)?,
    };
    Ok(if has_passed {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}
