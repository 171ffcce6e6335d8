//! The last two minutes of the node's measurements, so that a page opened after an incident
//! still shows it.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_service::check_availability;
use dimora_types::{InstanceMeasurement, ReplicaStatus, Timestamp, View};
use serde::Serialize;

pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
const MAX_SAMPLE_COUNT: usize = 600;
/// After a longer interval between samples the process has paused, and its rates cover that pause.
const MAX_SAMPLE_GAP: Duration = Duration::from_secs(1);

#[derive(Clone, Serialize)]
pub struct Sample {
    /// Increases by one per sample, unlike `time`, which follows the wall clock.
    sequence: u64,
    time: Timestamp,
    view: View,
    /// Empty while the watchdog does not measure.
    instances: Vec<InstanceMeasurement>,
    worst_bank_delay_ms: u64,
    /// `None` while the node does not know the ledger's rates.
    settled_per_s: Option<u64>,
    refused_per_s: u64,
    /// `None` while the node admits no request.
    max_wait_ms: Option<u64>,
    /// True while the node does not vote in a quorum.
    is_refusing_writes: bool,
}

#[derive(Default)]
pub struct Timeline(VecDeque<Sample>);

impl Timeline {
    pub fn record_sample(&mut self, time: Timestamp, status: &ReplicaStatus) {
        let sequence = self.0.back().map_or(1, |sample| sample.sequence + 1);
        if self.0.len() == MAX_SAMPLE_COUNT {
            self.0.pop_front();
        }
        let worst_bank_delays = status.watchdog.worst_banks.iter().map(|bank| bank.delay_ms);
        let service = status.get_own_service();
        let has_paused =
            (self.0.back()).is_some_and(|last| time > last.time.saturating_add(MAX_SAMPLE_GAP));
        let rates = service.and_then(|it| it.rates).filter(|_| !has_paused);
        self.0.push_back(Sample {
            sequence,
            time,
            view: status.view,
            instances: if status.is_measuring {
                status.watchdog.instances.clone()
            } else {
                Vec::new()
            },
            worst_bank_delay_ms: worst_bank_delays.max().unwrap_or(0),
            settled_per_s: rates.map(|it| it.settled_per_s),
            refused_per_s: service.map_or(0, |it| it.refused_per_s),
            max_wait_ms: service.and_then(|it| it.rates.map(|_| it.max_wait_ms)),
            is_refusing_writes: check_availability(status).is_err(),
        });
    }

    /// Returns the samples after `sequence`, or all of them if `sequence` is from an earlier run.
    pub fn get_samples_after(&self, sequence: u64) -> Vec<Sample> {
        let is_known = self
            .0
            .back()
            .is_some_and(|newest| sequence <= newest.sequence);
        self.0
            .iter()
            .filter(|sample| !is_known || sample.sequence > sequence)
            .cloned()
            .collect()
    }
}
