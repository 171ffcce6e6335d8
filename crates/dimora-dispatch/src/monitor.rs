//! The observations by which the dispatcher judges its entry node.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Digest, NodeId, SignedRequest};

use crate::pending::Holder;
use crate::request_class::RequestClass;

const LATENCY_COUNT: usize = 9;

/// Keeps the newest [`LATENCY_COUNT`].
pub(crate) fn push_latency(latencies: &mut VecDeque<Duration>, latency: Duration) {
    if latencies.len() == LATENCY_COUNT {
        latencies.pop_front();
    }
    latencies.push_back(latency);
}

#[derive(Default)]
pub(crate) struct EntryMonitor {
    pub latencies: VecDeque<Duration>,
    /// From the sending to the node whose lane has carried the request, so without a censor's delay.
    pub carrier_latencies: VecDeque<Duration>,
    /// From the first to the last of the newest receipts, if all of those were slow.
    pub slow_period: Option<Range<Duration>>,
    pub missing_receipt: Option<MissingReceipt>,
    pub overtaking: Option<Overtaking>,
    /// At most one per node.
    pub progress_checks: Vec<ProgressCheck>,
    pub probe: Option<Probe>,
    pub next_probe_at: Option<Duration>,
    pub probe_count: usize,
}

impl EntryMonitor {
    pub fn get_median_latency(&self) -> Option<Duration> {
        let mut latencies = Vec::from(self.latencies.clone());
        latencies.sort();
        latencies.get(latencies.len() / 2).copied()
    }
}

/// A receipt that `sender` has delivered, and that `carrier` must deliver by `deadline`.
pub(crate) struct MissingReceipt {
    pub digest: Digest,
    pub carrier: NodeId,
    pub sender: NodeId,
    pub deadline: Duration,
}

/// A receipt has shown that the requests sent before `sent_before` are due by `deadline`.
pub(crate) struct Overtaking {
    pub sent_before: Duration,
    pub deadline: Duration,
}

/// The sample `sequence` has been answered, so the requests that its first holder got before it are
/// due by `deadline`. A lane keeps the order of arrival.
pub(crate) struct OrderCheck {
    pub sequence: u64,
    pub holder: Holder,
    /// The sample's class, if the lane of `holder` has carried it from that sending.
    pub ordered_class: Option<RequestClass>,
    pub deadline: Duration,
}

/// A copy has overtaken `node`, which must order some request before its oldest has waited for `max_latency`.
pub(crate) struct ProgressCheck {
    pub node: NodeId,
    pub max_latency: Duration,
    /// Whether the copy's receipt was prompt.
    pub was_prompt: bool,
    pub started_at: Duration,
    pub deadline: Duration,
}

/// One ordered read through another node than the entry node.
pub(crate) struct Probe {
    pub node: NodeId,
    /// When the probe started, and later when it was sent.
    pub started_at: Duration,
    pub request: Option<Arc<SignedRequest>>,
    pub is_sent: bool,
    pub is_for_demotion: bool,
}
