//! A plain ratio detector, evaluated on the same runs as the watchdog.
//!
//! A node alarms while the master's commit rate over the window is below 0.8 times the backups'
//! mean. As with the watchdog, the cluster alarms while 2f+1 nodes do.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use dimora_consensus::Event;

use crate::run::{Run, SAMPLE_INTERVAL, Sample};
use crate::{attacks, benign};

const WINDOWS_S: [usize; 2] = [1, 10];
const SAMPLES_PER_S: usize = 1000 / SAMPLE_INTERVAL.as_millis() as usize;
const ATTACK_DURATION_MS: u64 = 20_000;

/// Returns the times at which the cluster's alarm begins.
fn list_ratio_alarms(run: &Run, window_s: usize) -> Vec<Duration> {
    let samples = run.samples.as_deref().unwrap_or_default();
    let (mut alarms, mut was_alarmed) = (Vec::new(), false);
    for window in samples.windows((window_s - 1) * SAMPLES_PER_S + 1) {
        let nodes = run.simulation.get_correct_nodes().into_iter();
        let alarm_count = nodes
            .filter(|node| is_below_ratio(window, node.index()))
            .count();
        let is_alarmed = alarm_count >= run.simulation.committee().quorum();
        if is_alarmed && !was_alarmed {
            alarms.extend(window.last().map(|sample| sample.at));
        }
        was_alarmed = is_alarmed;
    }
    alarms
}

/// Each sample holds the rates of the second before it.
fn is_below_ratio(window: &[Sample], node_index: usize) -> bool {
    let (mut master_total, mut backup_mean_total) = (0.0, 0.0);
    for sample in window.iter().step_by(SAMPLES_PER_S) {
        if let [master, backups @ ..] = sample.nodes[node_index].as_slice() {
            master_total += master.transfers_per_s as f64;
            let backup_total: u64 = backups.iter().map(|backup| backup.transfers_per_s).sum();
            backup_mean_total += backup_total as f64 / backups.len() as f64;
        }
    }
    master_total < 0.8 * backup_mean_total
}

/// Returns each detector's time to a quorum of alarms, while the attack goes on unopposed.
pub fn compare_on_attack(case: &attacks::Case, seed: u64) -> Result<String> {
    let (mut run, _) = case.start_attack(seed, 10_000)?;
    let attack_at = run.simulation.now();
    run.drop_complaints();
    run.advance(ATTACK_DURATION_MS)?;
    let mut complainers = BTreeSet::new();
    let quorum_event = run
        .simulation
        .record()
        .events
        .iter()
        .find(|(at, node, event)| {
            if *at > attack_at && matches!(event, Event::Complained { .. }) {
                complainers.insert(*node);
            }
            complainers.len() >= run.simulation.committee().quorum()
        });
    let ratio_alarms = WINDOWS_S.map(|window_s| {
        list_ratio_alarms(&run, window_s)
            .into_iter()
            .find(|at| *at > attack_at)
    });
    let cells = [quorum_event.map(|event| event.0)]
        .into_iter()
        .chain(ratio_alarms)
        .map(|alarm_at| {
            alarm_at.map_or("missed".to_owned(), |at| {
                format!("{:.1} s", (at - attack_at).as_secs_f64())
            })
        });
    Ok(cells.collect::<Vec<_>>().join(" | "))
}

/// Returns the run's length, the watchdog's replacements and each ratio detector's alarms.
pub fn compare_on_benign(case: &benign::Case, seed: u64) -> Result<String> {
    let run = case.run_script(seed)?;
    let [short_count, long_count] =
        WINDOWS_S.map(|window_s| list_ratio_alarms(&run, window_s).len());
    let duration_s = run.samples.as_ref().map_or(0, Vec::len) / SAMPLES_PER_S;
    let replacement_count = run.simulation.record().replacements.len();
    Ok(format!(
        "{duration_s} s | {replacement_count} | {short_count} | {long_count}"
    ))
}
