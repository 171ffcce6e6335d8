//! The load of a scenario: its phases and its `traffic` events.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Deserialize;

use super::banks::validate_request_size;
use super::{Action, Banks, Interval, Rate, Scenario};

/// The load of a phase or of a `traffic` event.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    pub payers: Option<Interval>,
    pub payees: Option<Interval>,
    pub transfers_per_s: Option<Rate>,
    /// Transfers that are all scheduled at the start of the event.
    pub transfer_count: Option<u32>,
    pub size: Option<Interval>,
    pub reads_per_s: Option<Rate>,
}

impl Traffic {
    pub fn get_request_size(&self, banks: &Banks, rank: u32) -> Interval {
        self.size.unwrap_or_else(|| banks.get_request_size(rank))
    }

    /// Returns the mean number of transfers in `window`, without the load factor.
    pub fn estimate_transfer_count(&self, window: &Range<Duration>) -> f64 {
        let rate = self.transfers_per_s.unwrap_or_default();
        let duration_s = window.end.saturating_sub(window.start).as_secs_f64();
        (rate.from + rate.to) / 2.0 * duration_s + f64::from(self.transfer_count.unwrap_or(0))
    }

    pub(super) fn validate(&self, scenario: &Scenario) -> Result<()> {
        scenario.banks.validate_ranks("payers", self.payers)?;
        scenario.banks.validate_ranks("payees", self.payees)?;
        self.size.map(validate_request_size).transpose()?;
        ensure!(
            self.transfers_per_s.is_none() || self.transfer_count.is_none(),
            "transfers_per_s and transfer_count exclude each other"
        );
        ensure!(
            self.transfers_per_s.or(self.reads_per_s).is_some() || self.transfer_count.is_some(),
            "traffic needs transfers_per_s, transfer_count or reads_per_s"
        );
        Ok(())
    }
}

impl Scenario {
    /// Returns each phase, and then each occurrence of a `traffic` event, with its period.
    pub fn list_traffic(&self) -> Vec<(Traffic, Range<Duration>)> {
        let mut list = Vec::new();
        let mut start = Duration::ZERO;
        for phase in &self.phases {
            let end = start + phase.duration_s.as_seconds();
            let traffic = Traffic {
                transfers_per_s: Some(phase.transfers_per_s),
                reads_per_s: Some(phase.reads_per_s),
                ..Traffic::default()
            };
            list.push((traffic, start..end));
            start = end;
        }
        for occurrence in self.list_occurrences() {
            if let Action::Traffic(traffic) = &occurrence.event.action {
                let end = occurrence.end.unwrap_or(self.load_duration());
                list.push((traffic.clone(), occurrence.start..end));
            }
        }
        list
    }
}
