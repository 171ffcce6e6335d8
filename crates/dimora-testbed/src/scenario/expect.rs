//! The `[expect]` table: limits on the report, in addition to the promises.

use anyhow::{Result, ensure};
use dimora_types::BankId;
use serde::Deserialize;

use super::{Interval, Percent, Quantity, Scenario};

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Expect {
    pub max_false_replacements: Option<Quantity>,
    pub min_replacements: Option<Quantity>,
    pub max_replacements: Option<Quantity>,
    /// Limits `worst_bank.max_wait_ms`.
    pub max_wait_ms: Option<Quantity>,
    pub max_p50_ms: Option<Quantity>,
    pub max_p99_ms: Option<Quantity>,
    pub min_saved_per_s: Option<Quantity>,
    /// Limits each replacement's `stall_ms`.
    pub max_stall_ms: Option<Quantity>,
    /// Limits each replacement's `detection_ms`.
    pub max_detection_ms: Option<Quantity>,
    /// Limits the time from the return of a quorum to the next receipt.
    pub max_resume_ms: Option<Quantity>,
    /// Limits the time from the loss of the quorum to the first refusal that a bank gets.
    pub max_refusal_ms: Option<Quantity>,
    /// Limits each node's `rejoin_ms`.
    pub max_rejoin_ms: Option<Quantity>,
    pub max_rss_mib: Option<Quantity>,
    /// Limits `node_cores`.
    pub max_node_cores: Option<Quantity>,
    /// Limits `transfers.rejected` as a share of `transfers.submitted`.
    pub max_rejected_percent: Option<Percent>,
    pub max_duplicate_percent: Option<Percent>,
    pub min_goodput_per_s: Option<Quantity>,
    /// The period over which `goodput_per_s` is measured, instead of the whole load.
    pub goodput_window_s: Option<[Quantity; 2]>,
    pub max_attempt_p99_ms: Option<Quantity>,
    pub max_recovery_ms: Option<Quantity>,
    /// Banks that are left out of `latency_ms` and `worst_bank`, such as one that floods.
    pub ignored_ranks: Option<Interval>,
}

impl Expect {
    pub fn is_ignored(&self, bank: BankId) -> bool {
        self.ignored_ranks.is_some_and(|it| it.contains(bank.0))
    }

    pub(super) fn validate(&self, scenario: &Scenario) -> Result<()> {
        if let Some([Quantity(from), Quantity(to)]) = self.goodput_window_s {
            ensure!(
                from < to,
                "goodput_window_s is [{from}, {to}], expected [from, to] with from below to"
            );
        }
        scenario
            .banks
            .validate_ranks("ignored_ranks", self.ignored_ranks)
    }
}
