//! The commands that run a coalition: one strategy, or a search for the worst.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use dimora_sim::adversary::coalition::Attack;
use dimora_sim::{Candidate, Checks, Harm, Property, Search, Trial};
use dimora_types::convert_to_ms;

fn parse_node_count() -> impl TypedValueParser<Value = usize> {
    PossibleValuesParser::new(["4", "7", "10", "13"]).try_map(|text| text.parse())
}

#[derive(Args)]
pub struct AttackArguments {
    #[arg(required_unless_present = "file")]
    attack: Option<Attack>,
    /// Runs the trial in this JSON file, which is the field `trial` of a line of `search`.
    #[arg(long, conflicts_with_all = ["attack", "nodes", "primaries", "seed", "seconds", "scaled", "cooldown"])]
    file: Option<PathBuf>,
    #[arg(long, default_value = "13", value_parser = parse_node_count())]
    nodes: usize,
    /// The number of members that lead the master in a row.
    #[arg(long, default_value_t = 1)]
    primaries: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// Uses the small windows of the search.
    #[arg(long)]
    scaled: bool,
    /// Starts the attack in the watchdog's cooldown.
    #[arg(long)]
    cooldown: bool,
    #[arg(long, default_value = "all")]
    checks: Checks,
}

#[derive(Args)]
pub struct SearchArguments {
    #[arg(long, default_value = "4", value_parser = parse_node_count())]
    nodes: usize,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long, default_value = "wait")]
    harm: Harm,
    /// The most generations, of 32 trials each.
    #[arg(long, default_value = "30")]
    generations: NonZeroUsize,
    /// Stops at a violation of this property only [default: of any invariant]
    #[arg(long, hide_possible_values = true)]
    until: Option<Property>,
    /// The number of threads [default: one per core]
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
}

fn load_trial(arguments: &AttackArguments) -> Result<Trial> {
    let trial = match (&arguments.file, arguments.attack) {
        (Some(path), _) => {
            let text = std::fs::read_to_string(path);
            let text = text.with_context(|| format!("cannot read {}", path.display()))?;
            serde_json::from_str(&text).with_context(|| format!("invalid {}", path.display()))?
        }
        (None, attack) => Trial {
            seed: arguments.seed,
            is_scaled: arguments.scaled,
            starts_in_cooldown: arguments.cooldown,
            duration_s: arguments.seconds,
            ..Trial::from_attack(
                attack.context("no attack is named")?,
                arguments.nodes,
                arguments.primaries,
            )
        },
    };
    let (node_count, member_count) = (trial.node_count, trial.member_offsets.len());
    ensure!(
        node_count % 3 == 1 && (1..=node_count / 3).contains(&member_count),
        "{node_count} nodes with {member_count} members, expected 3f+1 nodes and 1 to f members"
    );
    Ok(trial)
}

/// Returns true if there is no violation.
pub fn run_attack(arguments: &AttackArguments) -> Result<bool> {
    let run = load_trial(arguments)?.run(arguments.checks);
    let (simulation, record) = (&run.simulation, run.simulation.record());
    for replacement in &record.replacements {
        let is_correct = simulation
            .get_correct_nodes()
            .contains(&replacement.old_primary);
        let kind = if is_correct { "correct" } else { "hostile" };
        println!(
            "{:.2?}: {kind} node {} is replaced under {:?}",
            replacement.at, replacement.old_primary, replacement.rule
        );
    }
    for (view, node) in &record.vetoes {
        println!("in view {view} only node {node} did not complain");
    }
    println!(
        "longest wait {:.2?}, {}/1000 of the load lost, {} receipts, {} unanswered, {} refusals, {} blocks",
        run.get_longest_wait(),
        run.compute_lost_per_mille(),
        record.completions.len(),
        simulation.pending_request_count(),
        record.refusal_count,
        simulation.history().height()
    );
    if let Some(slowest) = record.completions.iter().max_by_key(|it| it.wait()) {
        println!(
            "the slowest receipt: sent at {:.2?}, answered at {:.2?} from lane {} in block {} of view {}",
            slowest.submitted_at, slowest.completed_at, slowest.lane, slowest.height, slowest.view
        );
    }
    if let Err(violation) = &run.result {
        println!("{violation}");
    }
    Ok(run.result.is_ok())
}

/// Prints one line of JSON for each trial that violates an invariant, or else for the greatest loss of
/// throughput, or the longest wait and the one nearest to its bound. Returns true if every trial is within all checks.
pub fn run_search(arguments: &SearchArguments) -> Result<bool> {
    let thread_count = arguments.jobs.map_or(0, usize::from);
    (rayon::ThreadPoolBuilder::new().num_threads(thread_count)).build_global()?;
    let mut search = Search::new(arguments.seed, arguments.nodes, arguments.harm);
    let is_expected = |candidate: &&Candidate| {
        let property = candidate.violation.as_ref().map(|it| it.property);
        property.is_some() && (arguments.until.is_none() || arguments.until == property)
    };
    for _ in 0..arguments.generations.get() {
        search.run_generation();
        print_progress(&search);
        if search.candidates.iter().any(|it| is_expected(&it)) {
            break;
        }
    }
    let candidates = search.candidates.iter();
    let mut reported: Vec<_> = candidates.clone().filter(is_expected).collect();
    if reported.is_empty() {
        let valid = candidates.clone().filter(|it| it.violation.is_none());
        if arguments.harm == Harm::Throughput {
            reported.extend(valid.max_by_key(|it| it.lost_per_mille));
        } else {
            reported.extend(valid.clone().max_by_key(|it| it.longest_wait));
            reported.extend(valid.max_by_key(|it| it.compute_wait_per_mille()));
        }
        reported.dedup_by_key(|candidate| candidate.index);
    }
    for candidate in reported {
        let line = serde_json::json!({
            "index": candidate.index,
            "violation": candidate.violation.as_ref().map(ToString::to_string),
            "longest_wait_ms": convert_to_ms(candidate.longest_wait),
            "max_wait_ms": convert_to_ms(candidate.trial.get_max_wait()),
            "lost_per_mille": candidate.lost_per_mille,
            "trial": candidate.trial,
        });
        println!("{line}");
    }
    Ok(search.candidates.iter().all(Candidate::is_harmless))
}

fn print_progress(search: &Search) {
    let candidates = search.candidates.iter();
    eprintln!(
        "{} trials: longest wait {:.2?}, up to {}/1000 of the load lost, {} with a veto, up to {} complaints about a correct primary",
        candidates.len(),
        candidates
            .clone()
            .map(|it| it.longest_wait)
            .max()
            .unwrap_or_default(),
        (candidates.clone().map(|it| it.lost_per_mille).max()).unwrap_or(0),
        candidates.clone().filter(|it| it.has_veto).count(),
        candidates
            .clone()
            .map(|it| it.max_accuser_count)
            .max()
            .unwrap_or(0)
    );
}
