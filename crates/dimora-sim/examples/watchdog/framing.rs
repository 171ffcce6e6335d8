//! Bisects for the least handicap at which a correct master is replaced, with and without four nodes
//! that accuse it, withhold from it and vote only in the backups.

use std::time::Duration;

use anyhow::Result;
use dimora_sim::Fault;
use dimora_types::Rule;
use dimora_watchdog::verify_evidence;

use crate::benign::{slow_all_disks, start_framing};
use crate::run::{Run, delay_links};

const MAX_HANDICAP_MS: u64 = 1600;
const RESOLUTION_MS: u64 = 25;
const TRIAL_MS: u64 = 15_000;

pub struct Handicap {
    pub name: &'static str,
    /// Runs the trial with a handicap in milliseconds.
    apply_handicap: fn(&mut Run, u64) -> Result<()>,
}

pub const HANDICAPS: &[Handicap] = &[
    Handicap {
        name: "longer round trip of the master",
        apply_handicap: |run, round_trip_ms| {
            let master = vec![run.get_master()];
            let others = run.list_nodes_except(run.get_master());
            let outbound = delay_links(master.clone(), others.clone(), round_trip_ms / 2);
            run.apply_faults(
                [outbound, delay_links(others, master, round_trip_ms / 2)],
                TRIAL_MS,
            )
        },
    },
    Handicap {
        name: "slower syncs of the master",
        apply_handicap: |run, delay_ms| {
            let fault = Fault::SlowDisk {
                node: run.get_master(),
                delay: Duration::from_millis(delay_ms),
            };
            run.apply_faults([fault], TRIAL_MS)
        },
    },
    Handicap {
        name: "slower syncs everywhere",
        apply_handicap: |run, delay_ms| run.apply_faults(slow_all_disks(run, delay_ms), TRIAL_MS),
    },
    Handicap {
        name: "one pause of the master",
        apply_handicap: Run::pause_master,
    },
];

impl Handicap {
    pub fn format_row(&self, seed: u64) -> Result<String> {
        let (control, framed) = rayon::join(
            || self.bisect_handicap(seed, false),
            || self.bisect_handicap(seed, true),
        );
        Ok(format!("{} | {}", control?, framed?))
    }

    fn bisect_handicap(&self, seed: u64, is_framed: bool) -> Result<String> {
        let (mut kept_ms, mut replaced_ms) = (0, MAX_HANDICAP_MS);
        let mut cell = "none".to_owned();
        while replaced_ms - kept_ms > RESOLUTION_MS {
            let handicap_ms = kept_ms.midpoint(replaced_ms);
            let mut run = Run::start(seed, 300.0)?;
            let view = run.simulation.get_view();
            if is_framed {
                start_framing(&mut run);
            }
            (self.apply_handicap)(&mut run, handicap_ms)?;
            run.advance(5000)?;
            if run.simulation.get_view() == view {
                kept_ms = handicap_ms;
                continue;
            }
            let rule = match run.simulation.history().evidence().get(&view) {
                Some(evidence) => verify_evidence(evidence, run.simulation.committee())?.rule,
                None => Rule::Unconfirmed,
            };
            replaced_ms = handicap_ms;
            cell = format!("{handicap_ms} ms, `{rule}`");
        }
        Ok(cell)
    }
}
