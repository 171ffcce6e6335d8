//! The `[expect]` table: limits on the report, in addition to the promises.

use anyhow::Result;
use serde::Deserialize;

use super::{Interval, Quantity, Scenario};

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
    pub max_rss_mib: Option<Quantity>,
    /// Banks that are left out of `latency_ms` and `worst_bank`, such as one that floods.
    pub ignored_ranks: Option<Interval>,
}

impl Expect {
    pub(super) fn validate(&self, scenario: &Scenario) -> Result<()> {
        scenario
            .banks
            .validate_ranks("ignored_ranks", self.ignored_ranks)
    }
}
