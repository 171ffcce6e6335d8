//! What a simulation has observed, for tests to assert on.

use std::collections::BTreeMap;
use std::time::Duration;

use dimora_consensus::{Event, HaltReason};
use dimora_dispatch::DispatchError;
use dimora_types::{BankId, Height, NodeId, Rule, View};

use crate::fingerprint::Fingerprint;

#[derive(Clone, Debug, Default)]
pub struct Record {
    /// The events of all correct nodes, except `Event::InvalidMessage`.
    pub events: Vec<(Duration, NodeId, Event)>,
    pub replacements: Vec<Replacement>,
    /// One entry per verified receipt, in order of arrival.
    pub completions: Vec<Completion>,
    /// One entry per error that a real client has returned to its bank.
    pub failed_attempts: Vec<FailedAttempt>,
    /// The number of submissions that a node has refused.
    pub refusal_count: u64,
    /// The number of receipts that a bank received and that did not verify.
    pub invalid_receipt_count: u64,
    /// The number of messages of faulty nodes that correct nodes reported as invalid.
    pub invalid_message_count: u64,
    /// The number of crashes at a disk operation.
    pub write_crash_count: u64,
    pub repaired_segment_count: u64,
    /// The number of repairs that were first offered altered blocks.
    pub altered_repair_count: u64,
    /// The numbers of backups and snapshots that were installed, and that were refused.
    pub restore_count: u64,
    pub refused_backup_count: u64,
    /// The snapshots that nodes have fetched from their peers.
    pub fetched_snapshot_count: u64,
    /// True once a node has been given a snapshot, which lacks the earlier blocks.
    pub has_snapshot: bool,
    /// Each halt that the checks allow.
    pub halts: Vec<(NodeId, HaltReason)>,
    /// Under the attack checks: each view in which all correct nodes but this one complained for 1 s.
    pub vetoes: BTreeMap<View, NodeId>,
    /// Under the attack checks: the most correct nodes that complained about a correct primary at once.
    pub max_accuser_count: usize,
    pub step_count: u64,
    /// Covers the time of each step, every effect of every core, and each core's status once a second.
    pub fingerprint: Fingerprint,
}

/// The first entry of a correct node into a master view.
#[derive(Clone, Copy, Debug)]
pub struct Replacement {
    pub at: Duration,
    /// The view that began.
    pub view: View,
    pub old_primary: NodeId,
    pub new_primary: NodeId,
    /// The rule of the first correct node that voted on complaints that it had heard itself.
    pub rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug)]
pub struct Completion {
    /// `None` for an operator's request.
    pub bank: Option<BankId>,
    pub submitted_at: Duration,
    pub completed_at: Duration,
    pub height: Height,
    /// The master view in which the request's block was proposed.
    pub view: View,
    pub lane: NodeId,
}

#[derive(Clone, Debug)]
pub struct FailedAttempt {
    pub bank: BankId,
    pub started_at: Duration,
    pub failed_at: Duration,
    pub error: DispatchError,
}

impl Completion {
    pub fn wait(&self) -> Duration {
        self.completed_at - self.submitted_at
    }
}
