//! One machine's part in one scenario.

use std::fs;
use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::MachineArguments;
use super::condense::{condense_history, get_height_stride};
use super::placement::build_layout;
use super::result::{BankResult, MachineResult, StoredSpan};
use super::timetable::Slot;
use crate::audit::query_ledger;
use crate::checker::{ViolationKind, Violations, check_own_banks};
use crate::clock::RunClock;
use crate::commands::{ProgressPrinter, create_temporary_directory};
use crate::local::LocalCluster;
use crate::report::LoadSummary;
use crate::runner::{ClusterUnderTest, Interruption, Run};

const MAX_LOG_BYTES: usize = 64 << 10;
/// The banks' machines stop asking this long before the nodes stop, which covers the clocks' error.
const CLOSING_MARGIN: Duration = Duration::from_millis(500);

pub fn run_slot(
    arguments: &MachineArguments,
    hosts: &[IpAddr],
    slot: &Slot,
    interruption: &Interruption,
) -> Result<MachineResult> {
    let clock = RunClock::start_at(slot.get_load_start())
        .context("the time for the start of the load has passed")?;
    let directory = create_temporary_directory(arguments.dir.as_deref())?;
    let layout = build_layout(arguments, hosts, slot)?;
    let local_nodes = layout.local_nodes.clone();
    let mut cluster = LocalCluster::prepare(&slot.scenario, directory.path(), layout)?;
    if !slot.preload.is_zero()
        && let Ok(delay) = slot.get_node_start().elapsed()
    {
        eprintln!("warning: the nodes start {delay:.1?} late; lower --preloaded-ids-per-s");
    }
    interruption.sleep_until(slot.get_node_start())?;
    cluster.start_all_nodes()?;
    let result = run_stages(&mut cluster, slot, clock, interruption);
    for node in local_nodes {
        let target = (arguments.output).join(format!("{}.node-{node}.log", slot.name));
        copy_log_tail(
            &cluster.deployment().get_node_path(node, "node.log"),
            &target,
        )
        .with_context(|| format!("cannot write {}", target.display()))?;
    }
    result
}

fn copy_log_tail(source: &Path, target: &Path) -> std::io::Result<()> {
    let log = fs::read(source)?;
    fs::write(target, &log[log.len().saturating_sub(MAX_LOG_BYTES)..])
}

fn run_stages(
    cluster: &mut LocalCluster,
    slot: &Slot,
    clock: RunClock,
    interruption: &Interruption,
) -> Result<MachineResult> {
    let (scenario, placement) = (&slot.scenario, cluster.bank_placement());
    let mut run = Run::start(scenario, cluster, interruption.clone(), Some(clock))?;
    ensure!(
        run.wait_until(clock.get_remaining(Duration::ZERO), Run::is_ready)?,
        "the banks are not connected, or nodes {:?} do not vote, after --setup-s {}",
        run.cluster.list_lagging_nodes(Default::default()),
        slot.setup.as_secs()
    );
    let is_quiet = placement.machine_index.is_none();
    run.send_load(scenario, clock, &mut ProgressPrinter { is_quiet })?;
    let mut usages = run.cluster.measure_usages();
    run.stop_load()?;

    // Statements can be compared only once the banks of all machines have stopped paying.
    let closing_start = slot.get_closing_start();
    run.wait_until(clock.get_remaining(closing_start), |_| false)?;
    let (faults, mut views) = (run.cluster.faults.clone(), run.cluster.views.clone());
    if faults.has_open_outage() {
        run.cluster.end_all_events()?;
    }
    let (violations, closing_end) = (Violations::default(), closing_start + slot.closing);
    let mut banks = None;
    if placement.machine_index.is_some() {
        let deadline = closing_end.saturating_sub(CLOSING_MARGIN);
        let (history, openings) = run.generators.take_results();
        run.wait_until(run.cluster.get_evidence_delay(), |_| false)?;
        let ledger = query_ledger(
            run.cluster.deployment(),
            &placement.list_local_banks(scenario),
            &openings,
            scenario.cluster.pruned_log_mib.is_some(),
            Some(clock.get_instant(deadline)),
            &mut views,
            &violations,
        );
        let ledger = ledger.inspect_err(|error| {
            let description = format!("the ledger is not checked: {error:#}");
            violations.add(ViolationKind::Unanswered, description);
        });
        run.check_convergence(&history, clock.get_remaining(deadline), &violations)?;
        banks = Some(BankResult {
            sums: (ledger.ok()).map(|ledger| check_own_banks(&history, &ledger, &violations)),
            summary: LoadSummary::new(scenario, &history),
            history: condense_history(scenario, &history),
        });
    }
    run.wait_until(clock.get_remaining(closing_end), |_| false)?;
    let observations = run.into_observations();
    let forwarder = cluster.get_forwarder_statistics();
    cluster.stop_nodes(&mut usages, &violations)?;

    let stride = get_height_stride(scenario);
    let mut chains = std::mem::take(&mut cluster.executed_chains);
    for chain in chains.values_mut() {
        chain.retain(|height, _| height.0.is_multiple_of(stride));
    }
    let own_spans =
        (faults.spans.iter()).filter(|span| usages.iter().any(|it| it.index == span.node));
    Ok(MachineResult {
        spans: own_spans.map(|it| StoredSpan::new(scenario, it)).collect(),
        quorum_outages_us: faults.quorum_outages_us,
        events: observations.events,
        samples: observations.samples,
        testbed_cpu_s: observations.testbed_cpu_s,
        nodes: usages,
        duplicates: cluster.duplicates.counts,
        violations: violations.list_messages(),
        forwarder,
        views,
        chains,
        banks,
    })
}
