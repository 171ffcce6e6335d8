//! Keeps a complaint live for a while after its rule has fired, and tracks the cooldown.
//!
//! Nodes fire at slightly different moments and a replacement needs 2f+1 at once (R1), so each
//! rule has a lifetime. Invariant: if a complaint of this node may have contributed to the end of a
//! view, this node tolerates more for the next `COOLDOWN` (P4). All times here are
//! monotonic time, not those of [`crate::clock`], so that a complaint does not outlive a pause.

use std::time::Duration;

use dimora_types::Rule;

use crate::limits::COOLDOWN;

/// The lifetime of each rule's findings. The first live one is reported. A lifetime covers the time by
/// which correct nodes see the same delay apart. It is under the 5 s that a node must be behind to measure
/// a delay of its own, so those of successive nodes do not add up. With 0, a finding ends with its cause.
const LIFETIMES: [(Rule, Duration); 8] = [
    (Rule::Unreachable, Duration::ZERO),
    (Rule::NoProgress, Duration::ZERO),
    (Rule::Overtake, Duration::from_secs(4)),
    (Rule::RequestAge, Duration::from_secs(4)),
    (Rule::Throughput, Duration::from_secs(4)),
    (Rule::Deadline, Duration::from_secs(4)),
    (Rule::BankLatency, Duration::from_secs(4)),
    (Rule::Lag, Duration::from_secs(2)),
];

#[derive(Clone, Copy, Debug)]
pub struct Violation {
    pub rule: Rule,
    pub measured: Duration,
}

#[derive(Default)]
pub struct Findings {
    /// For each entry of `LIFETIMES`, the last violation and its expiry.
    violations: [Option<(Violation, Duration)>; LIFETIMES.len()],
    /// Set if a violation was reported in this view. It has no time limit: a vote
    /// does not expire, so hostile nodes can end the view long after the complaints have.
    has_reported: bool,
    cooldown_end: Duration,
}

impl Findings {
    pub fn record_violation(&mut self, rule: Rule, measured: Duration, now: Duration) {
        for (entry, (_, lifetime)) in self
            .violations
            .iter_mut()
            .zip(LIFETIMES)
            .filter(|(_, lifetime)| lifetime.0 == rule)
        {
            *entry = Some((Violation { rule, measured }, now + lifetime));
        }
    }

    /// Selects the violation to report.
    pub fn select_violation(&mut self, now: Duration) -> Option<Violation> {
        let mut entries = self.violations.iter().flatten();
        let (violation, _) = *entries.find(|(_, expiry)| now <= *expiry)?;
        self.has_reported = true;
        Some(violation)
    }

    pub fn end_view(&mut self, now: Duration) {
        if std::mem::take(&mut self.has_reported) {
            self.cooldown_end = now + COOLDOWN;
        }
        self.violations = Default::default();
    }

    pub fn get_cooldown_remaining(&self, now: Duration) -> Duration {
        self.cooldown_end.saturating_sub(now)
    }

    pub fn is_cooldown_pending(&self) -> bool {
        self.has_reported
    }

    pub fn restore_cooldown(&mut self, remaining: Duration, is_pending: bool, now: Duration) {
        self.has_reported = is_pending;
        self.cooldown_end = now + remaining.min(COOLDOWN);
    }
}
