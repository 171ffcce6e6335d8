//! Finds out whether a distrusted node was only slow for a while.
//!
//! A probe is a lookup of a tag that names no request, so it measures the node's lane and orders nothing.
//! A node whose first probe is fast has held a request although its lane worked, and stays distrusted. One
//! that is slow and then fast is trusted again. A hostile node can pretend that, so it happens once per node.

use std::collections::BTreeMap;
use std::time::Duration;

use dimora_types::{ClientMessage, Digest, NodeId};

use crate::dispatcher::Dispatcher;
use crate::node_set::NodeSet;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PROBE_COUNT: u32 = 8;

#[derive(Default)]
struct ProbeSeries {
    probe_count: u32,
    next_probe_at: Duration,
    /// The id and the time of the newest lookup. An answer to an earlier one is slow.
    last_probe: Option<(u64, Duration)>,
}

#[derive(Default)]
pub(crate) struct ProbeTable {
    series: BTreeMap<NodeId, ProbeSeries>,
    restored_nodes: NodeSet,
}

impl Dispatcher {
    pub(crate) fn send_probes(&mut self, now: Duration) {
        let distrusted = self.failover.list_distrusted_nodes(now);
        (self.probes.series).retain(|node, _| distrusted.contains(*node));
        for index in 0..self.failover.standby_nodes().len() {
            let node = self.failover.standby_nodes()[index];
            if !distrusted.contains(node)
                || self.probes.restored_nodes.contains(node)
                || !self.pool.is_open(node)
            {
                continue;
            }
            let series = self.probes.series.entry(node).or_default();
            if series.probe_count < MAX_PROBE_COUNT && now >= series.next_probe_at {
                let id = self.lookups.open_lookup(node, Vec::new(), now);
                series.probe_count += 1;
                series.next_probe_at = now + PROBE_INTERVAL;
                series.last_probe = Some((id, now));
                let tags = vec![Digest::default().into()];
                self.pool
                    .send(node, ClientMessage::Lookup { id, tags }, now);
            }
        }
    }

    /// `node` has answered the lookup `id`, which need not be a probe.
    pub(crate) fn check_probe(&mut self, node: NodeId, id: u64, now: Duration) {
        if let Some(series) = self.probes.series.get_mut(&node)
            && let Some((_, sent_at)) = series.last_probe.filter(|(probe_id, _)| *probe_id == id)
        {
            let (is_first, delay) = (series.probe_count == 1, now - sent_at);
            if is_first && delay <= self.config.resend_delay {
                series.probe_count = MAX_PROBE_COUNT;
            } else if delay <= self.config.resend_delay / 2 {
                self.probes.restored_nodes.insert(node);
                self.failover.restore_node(node);
                self.update_ranking(now);
            }
        }
    }
}
