//! Measures the watchdog on a simulated cluster of 13 nodes and 2,400 banks. `docs/watchdog.md`
//! reports the results.
//!
//! `cargo run --release -p dimora-sim --example watchdog -- --help`

mod attacks;
mod benign;
mod comparison;
mod plot;
mod run;
mod search;
mod soak;
mod starvation;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Parser, Subcommand};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Runs only the cases whose name contains this text.
    #[arg(long, global = true, default_value = "")]
    filter: String,
    #[arg(long, global = true, default_value_t = 1)]
    first_seed: u64,
    #[arg(long, global = true, default_value_t = 1)]
    seed_count: u64,
}

#[derive(Subcommand)]
enum Command {
    /// Runs each attack and prints the worst result over the seeds.
    Attacks,
    /// Runs each case in which the master must stay.
    Benign,
    /// Replays recorded runs through the watchdog and through a ratio detector.
    Compare,
    /// Runs 20 simulated minutes of random benign faults per seed.
    Soak,
    /// Searches for the greatest harm that a primary can do without being replaced.
    Search,
    /// Measures the waits under a primary that sends its proposals to few nodes.
    Starve,
    /// Plots one attack as SVG.
    Plot { output_file: PathBuf },
}

fn main() -> Result<()> {
    let Arguments {
        command,
        filter,
        first_seed,
        seed_count,
    } = Arguments::parse();
    let seeds = first_seed..first_seed + seed_count;
    match command {
        Command::Attacks => print_rows(
            attacks::CASES,
            &filter,
            |case| case.name,
            |case| case.format_row(seeds.clone()),
        ),
        Command::Benign => print_rows(
            benign::CASES,
            &filter,
            |case| case.name,
            |case| case.format_row(seeds.clone()),
        ),
        Command::Compare => {
            print_rows(
                attacks::CASES,
                &filter,
                |case| case.name,
                |case| comparison::compare_on_attack(case, first_seed),
            )?;
            print_rows(
                benign::CASES,
                &filter,
                |case| case.name,
                |case| comparison::compare_on_benign(case, first_seed),
            )
        }
        Command::Soak => soak::run_seeds(seeds),
        Command::Search => print_rows(
            search::STRATEGIES,
            &filter,
            |strategy| strategy.name,
            |strategy| strategy.format_row(first_seed),
        ),
        Command::Starve => print_rows(
            starvation::CASES,
            &filter,
            |case| case.name,
            |case| case.format_row(seeds.clone()),
        ),
        Command::Plot { output_file } => Ok(std::fs::write(
            output_file,
            plot::plot_throttle(first_seed)?,
        )?),
    }
}

/// Prints one row of a Markdown table per case. `RAYON_NUM_THREADS` limits the parallelism.
fn print_rows<T: Sync>(
    cases: &[T],
    filter: &str,
    get_name: fn(&T) -> &'static str,
    format_row: impl Fn(&T) -> Result<String> + Sync,
) -> Result<()> {
    let selected = cases
        .par_iter()
        .with_max_len(1)
        .filter(|case| get_name(case).contains(filter));
    let rows: Vec<_> = selected
        .map(|case| (get_name(case), format_row(case)))
        .collect();
    let failure_count = rows.iter().filter(|row| row.1.is_err()).count();
    for (name, row) in rows {
        println!(
            "| {name} | {} |",
            row.unwrap_or_else(|error| format!("FAILED: {error:#}"))
        );
    }
    anyhow::ensure!(failure_count == 0, "{failure_count} cases failed");
    Ok(())
}
