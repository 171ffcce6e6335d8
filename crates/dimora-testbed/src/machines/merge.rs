//! The `merge` command: combines the machines' result files into one report per scenario.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;

use super::result::{FILE_EXTENSION, MachineResult, ResultFile, read_result};
use crate::checker::{LedgerImage, LedgerSums, Violations, check_chains};
use crate::deployment::build_cluster_file;
use crate::history::History;
use crate::local::list_files;
use crate::report::{LoadSummary, Observations, Report, render_html};
use crate::runner::evaluate_run;
use crate::scenario::Scenario;
use crate::terms::ViewLog;

#[derive(Args)]
pub struct MergeArguments {
    /// Holds the result files of all machines, at any depth
    directory: PathBuf,
    /// Receives NAME.json and NAME.html for each scenario
    #[arg(long, value_name = "DIR")]
    output: Option<PathBuf>,
}

/// Returns true if no scenario had a violation.
pub fn merge_results(arguments: &MergeArguments) -> Result<bool> {
    let directory = arguments.directory.display();
    let mut slots = BTreeMap::<_, BTreeMap<usize, ResultFile>>::new();
    let files =
        list_files(&arguments.directory).with_context(|| format!("cannot list {directory}"))?;
    for (path, _) in files {
        if path.extension().is_some_and(|it| it == FILE_EXTENSION) {
            let file = read_result(&path)?;
            let slot = slots.entry((file.name.clone(), file.slot_id)).or_default();
            slot.insert(file.machine_index, file);
        }
    }
    ensure!(
        !slots.is_empty(),
        "{directory} has no .{FILE_EXTENSION} file"
    );
    let (mut has_passed, mut error_count) = (true, 0);
    for ((name, _), files) in slots {
        println!("== {name}");
        match merge_slot(files.into_values().collect()) {
            Ok(report) => {
                println!("{report}");
                has_passed &= report.violations.is_empty();
                if let Some(output) = &arguments.output {
                    write_report(output, &name, &report)
                        .with_context(|| format!("cannot write to {}", output.display()))?;
                }
            }
            Err(error) => {
                println!("error: {error:#}\n");
                error_count += 1;
            }
        }
    }
    ensure!(error_count == 0, "{error_count} scenarios have no report");
    Ok(has_passed)
}

fn write_report(directory: &Path, name: &str, report: &Report) -> Result<()> {
    fs::create_dir_all(directory)?;
    let json = serde_json::to_string_pretty(report)? + "\n";
    fs::write(directory.join(format!("{name}.json")), json)?;
    let html = render_html(name, report);
    Ok(fs::write(directory.join(format!("{name}.html")), html)?)
}

/// `files` is not empty, and is in index order.
fn merge_slot(files: Vec<ResultFile>) -> Result<Report> {
    let scenario = Scenario {
        load_factor: files[0].load_factor,
        ..Scenario::parse(&files[0].scenario_text)?
    };
    let addresses: Vec<_> = (1..=scenario.node_count())
        .map(|port| format!("localhost:{port}"))
        .collect();
    let cluster = build_cluster_file(&scenario, &addresses, &files[0].slot_id)?;
    let mut missing: Vec<_> = (0..files[0].machine_count).collect();
    missing.retain(|index| files.iter().all(|file| file.machine_index != *index));
    ensure!(
        missing.is_empty(),
        "machines {missing:?} have no result, or had another scenario or timetable"
    );
    let mut merged = MergedResults::default();
    for (index, file) in files.into_iter().enumerate() {
        let result = file.outcome.map_err(|error| anyhow!(error));
        (result.and_then(|result| merged.add_result(&scenario, index, result)))
            .with_context(|| format!("machine {index}"))?;
    }
    let violations = Violations::default();
    check_chains(&merged.history, &merged.ledger, &violations);
    let incomplete_count = merged
        .sums
        .iter()
        .flatten()
        .filter(|it| !it.has_entries)
        .count();
    if let Some(sums) = merged.sums.into_iter().collect::<Option<Vec<_>>>() {
        LedgerSums::check_all(&sums, &violations);
    }
    let mut report = evaluate_run(
        &scenario,
        cluster.committee(),
        &merged.views,
        (&merged.summary, &merged.history),
        merged.observations,
        &violations,
    );
    if incomplete_count > 0 && scenario.cluster.pruned_log_mib.is_none() {
        report.warnings.push(format!(
            "{incomplete_count} machines did not read their statements within --closing-s, so only \
             the closing balances of their banks are checked"
        ));
    }
    report.violations.splice(0..0, merged.violations);
    Ok(report)
}

#[derive(Default)]
struct MergedResults {
    summary: LoadSummary,
    history: History,
    ledger: LedgerImage,
    sums: Vec<Option<LedgerSums>>,
    views: ViewLog,
    observations: Observations,
    violations: Vec<String>,
}

impl MergedResults {
    fn add_result(
        &mut self,
        scenario: &Scenario,
        index: usize,
        result: MachineResult,
    ) -> Result<()> {
        let observed = &mut self.observations;
        if index == 0 {
            observed.events = result.events.clone();
            observed.faults.quorum_outages_us = result.quorum_outages_us;
        }
        for (first, own) in observed.events.iter().zip(&result.events) {
            ensure!(
                first.nodes == own.nodes,
                "the {:?} event at {:.1} s selected nodes {:?} here and {:?} on machine 0, because \
                 a primary changed at that moment",
                own.kind,
                own.at_s,
                own.nodes,
                first.nodes
            );
        }
        let spans = result.spans.into_iter().map(|it| it.into_span(scenario));
        observed.faults.spans.extend(spans);
        for (second, sample) in result.samples.into_iter().enumerate() {
            match observed.samples.get_mut(second) {
                Some(merged) => merged.max_rss_mib = merged.max_rss_mib.max(sample.max_rss_mib),
                None => observed.samples.push(sample),
            }
        }
        observed.nodes.extend(result.nodes);
        observed.nodes.sort_by_key(|node| node.index);
        observed.testbed_cpu_s += result.testbed_cpu_s;
        if result.duplicates.request_count > observed.duplicates.request_count {
            observed.duplicates = result.duplicates;
        }
        if let Some(statistics) = &result.forwarder {
            observed.forwarder.get_or_insert_default().merge(statistics);
        }
        self.views.merge(result.views);
        self.ledger.chains.extend(result.chains);
        for violation in result.violations {
            if !self.violations.contains(&violation) {
                self.violations.push(violation);
            }
        }
        if let Some(banks) = result.banks {
            self.summary.merge(&banks.summary);
            self.history.append(banks.history);
            self.sums.push(banks.sums);
        }
        Ok(())
    }
}
