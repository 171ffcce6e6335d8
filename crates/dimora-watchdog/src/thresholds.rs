//! The least measurements with which a complaint counts in evidence.
//!
//! They decide what the ledger records, and what a released evidence file says. So they belong to a rule
//! version, and are literals that no change of [`crate::limits`] can move. A rule's limit may rise freely.
//! One that falls below its threshold needs new thresholds, a new rule version and a new format of the file.

use dimora_types::{Finding, Rule, RuleVersion};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Thresholds {
    /// Rule versions 1 to 5, and evidence files of formats 1 to 3.
    Version1,
}

impl Thresholds {
    pub const CURRENT: Self = Self::select(RuleVersion::CURRENT);

    pub const fn select(version: RuleVersion) -> Self {
        use RuleVersion::{V1, V2, V3, V4, V5};
        match version {
            V1 | V2 | V3 | V4 | V5 => Self::Version1,
        }
    }

    /// Returns `None` if `rule` rests on a proof and not on complaints.
    pub fn get_threshold_ms(self, rule: Rule) -> Option<u64> {
        let Self::Version1 = self;
        match rule {
            Rule::Unreachable => Some(0),
            Rule::BankLatency => Some(200),
            Rule::NoProgress => Some(500),
            Rule::Lag | Rule::Overtake | Rule::Throughput => Some(1000),
            Rule::RequestAge | Rule::Deadline => Some(5000),
            Rule::Misbehavior
            | Rule::Handover
            | Rule::Resignation
            | Rule::Mixed
            | Rule::Unconfirmed => None,
        }
    }

    /// Returns true if the measurement of `finding` reaches the threshold of its rule.
    pub fn is_violation(self, finding: &Finding) -> bool {
        (self.get_threshold_ms(finding.rule)).is_some_and(|limit| finding.measured_ms >= limit)
    }
}

#[cfg(test)]
mod tests {
    use dimora_types::convert_to_ms;

    use super::*;
    use crate::limits::*;

    #[test]
    fn no_rule_fires_below_its_current_threshold() {
        let segment_count = THROUGHPUT_SEGMENT_COUNT as u32;
        for (rule, limit) in [
            (Rule::Lag, LAG.budget.min(LAG_IN_COOLDOWN.budget)),
            (Rule::BankLatency, BANK_OVERTAKE),
            (Rule::Overtake, OVERTAKE),
            (
                Rule::Throughput,
                THROUGHPUT_LAG_GROWTH * (segment_count - 1),
            ),
            (Rule::RequestAge, REQUEST_AGE),
            (Rule::NoProgress, NEW_VIEW_TIMEOUT),
            (Rule::Deadline, DEADLINE),
        ] {
            let threshold_ms = Thresholds::CURRENT.get_threshold_ms(rule).unwrap();
            assert!(convert_to_ms(limit) >= threshold_ms, "{rule}");
        }
    }
}
