//! Collects violations from any thread: a few examples of each kind, and a count of the rest.

use std::collections::BTreeMap;
use std::fmt::Display;

use parking_lot::Mutex;

const MAX_EXAMPLE_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ViolationKind {
    LostTransfer,
    DoubledTransfer,
    PhantomTransfer,
    WrongOutcome,
    WrongBalance,
    StaleRead,
    ReorderedTransfer,
    DivergedLedgers,
    MissedReplacement,
    ExcessReplacements,
    InvalidEvidence,
    ProgressWithoutQuorum,
    Unanswered,
    NodeFailure,
    UnmetExpectation,
}

impl ViolationKind {
    fn label(self) -> &'static str {
        match self {
            Self::LostTransfer => "P1 lost transfer",
            Self::DoubledTransfer => "doubled transfer",
            Self::PhantomTransfer => "phantom transfer",
            Self::WrongOutcome => "wrong outcome",
            Self::WrongBalance => "wrong balance",
            Self::StaleRead => "P2 stale read",
            Self::ReorderedTransfer => "P2 reordered transfer",
            Self::DivergedLedgers => "P2 diverged ledgers",
            Self::MissedReplacement => "P3 missed replacement",
            Self::ExcessReplacements => "P4 excess replacements",
            Self::InvalidEvidence => "invalid evidence",
            Self::ProgressWithoutQuorum => "P5 progress without a quorum",
            Self::Unanswered => "unanswered request",
            Self::NodeFailure => "node failure",
            Self::UnmetExpectation => "unmet expectation",
        }
    }
}

#[derive(Default)]
struct Findings {
    count: usize,
    examples: Vec<String>,
}

#[derive(Default)]
pub struct Violations(Mutex<BTreeMap<ViolationKind, Findings>>);

impl Violations {
    pub fn add(&self, kind: ViolationKind, description: impl Display) {
        let mut kinds = self.0.lock();
        let findings = kinds.entry(kind).or_default();
        findings.count += 1;
        if findings.examples.len() < MAX_EXAMPLE_COUNT {
            findings
                .examples
                .push(format!("{}: {description}", kind.label()));
        }
    }

    #[cfg(test)]
    pub fn list_kinds(&self) -> Vec<ViolationKind> {
        self.0.lock().keys().copied().collect()
    }

    pub fn list_messages(&self) -> Vec<String> {
        let mut messages = Vec::new();
        for (kind, Findings { count, examples }) in self.0.lock().iter() {
            messages.extend_from_slice(examples);
            if *count > examples.len() {
                messages.push(format!("{}: {} more", kind.label(), count - examples.len()));
            }
        }
        messages
    }
}
