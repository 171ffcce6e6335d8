//! Runs the named cases of trouble, and prints one row for each.

use std::time::Duration;

use anyhow::ensure;
use clap::Args;
use dimora_sim::trouble::{Case, TroubleOptions, list_cases};
use rayon::prelude::*;

#[derive(Args)]
pub struct TroubleArguments {
    /// Runs the cases whose names contain one of these [default: all]
    patterns: Vec<String>,
    #[command(flatten)]
    options: TroubleOptions,
    /// The number of threads
    #[arg(long, default_value_t = 4)]
    jobs: usize,
}

/// Returns true if the case has met its limits.
fn run_case(case: &Case, options: TroubleOptions) -> bool {
    let report = match case.run(options) {
        Ok(report) => report,
        Err(violation) => {
            println!("{:28} {violation}", case.name);
            return false;
        }
    };
    let format_time = |time: Option<Duration>| {
        time.map_or("never".to_owned(), |it| format!("{:.1}", it.as_secs_f64()))
    };
    let misses = report.list_misses(&case.limits);
    let mut notes: Vec<_> = misses
        .iter()
        .map(|(name, limit)| format!("{name} ({limit})"))
        .collect();
    if case.limits.max_catch_up_time.is_some() {
        notes.push(format!(
            "[caught up: {}]",
            format_time(report.catch_up_time)
        ));
    }
    println!(
        "{:28} {:9.0} {:7.2} {:7} {:7.1} {:7.1} {:6.1} {:8} {:4.0}/{:<4.0} {:>9} {} {}",
        case.name,
        report.goodput_per_s,
        report.longest_wait.as_secs_f64(),
        report.attempt_p99.as_millis(),
        report.error_share * 100.0,
        report.small_bank_error_share * 100.0,
        report.duplicate_share * 100.0,
        report.replacement_count,
        report.max_mbit_per_s[0],
        report.max_mbit_per_s[1],
        format_time(report.recovery_time),
        if misses.is_empty() { "ok" } else { "MISSES" },
        notes.join(", "),
    );
    misses.is_empty()
}

pub fn run_trouble(arguments: &TroubleArguments) -> anyhow::Result<bool> {
    let (mut cases, patterns) = (list_cases(), &arguments.patterns);
    for pattern in patterns {
        let names: Vec<_> = cases.iter().map(|case| case.name.as_str()).collect();
        ensure!(
            names.iter().any(|name| name.contains(pattern)),
            "no case matches `{pattern}`; the cases are {}",
            names.join(", ")
        );
    }
    cases.retain(|case| patterns.is_empty() || patterns.iter().any(|it| case.name.contains(it)));
    println!(
        "case                         goodput/s wait, s p99, ms errors% small %  dup % replaced   up/down normal, s"
    );
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(arguments.jobs)
        .build()?;
    let cases = cases.iter().par_bridge();
    let miss_count = pool.install(|| cases.filter(|it| !run_case(it, arguments.options)).count());
    Ok(miss_count == 0)
}
