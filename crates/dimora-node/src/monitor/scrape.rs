//! The Prometheus exposition: the registry's metrics, and those that are read at scrape time.

use std::fmt;
use std::time::{Duration, Instant};

use dimora_types::{ReplicaStatus, Role};
use prometheus_client::encoding::text::{encode, encode_registry};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use rustix::time::{ClockId, clock_gettime};

use super::Monitor;
use super::logging::get_suppressed_line_count;
use super::service_metrics::convert_age_to_seconds;

type FloatGauge = Gauge<f64, std::sync::atomic::AtomicU64>;

const ROLE_NAMES: [(Role, &str); 4] = [
    (Role::Starting, "starting"),
    (Role::Recovering, "recovering"),
    (Role::CatchingUp, "catching_up"),
    (Role::Voting, "voting"),
];

impl Monitor {
    /// Returns every metric in the OpenMetrics text format.
    pub(super) fn encode_metrics(&self) -> Result<String, fmt::Error> {
        let mut snapshot = Snapshot(Registry::with_prefix("dimora"));
        let status = self.context.build_operator_status();
        let is_ready = self.context.check_availability().is_ok();
        snapshot.add_gauge("ready", "1 if the node accepts requests", is_ready.into());
        snapshot.add_cluster_state(&status);
        snapshot.add_watchdog_state(&status);
        snapshot.add_service_state(&status);
        snapshot.add_link_state(&self.context.metrics.links.list_links(Instant::now()));
        snapshot.add_view_ends(&self.recent_view_ends.lock(), (self.wall_clock)());
        let start_time_s = convert_to_seconds(self.start_time.0);
        snapshot.add_gauge("start_time_seconds", "When the node started", start_time_s);
        let age_s = convert_age_to_seconds(self.context.metrics.service.get_outdated_disk_age());
        let help = "Time since this process found its disk old, empty or damaged";
        snapshot.add_gauge("outdated_disk_age_seconds", help, age_s);
        snapshot.add_process_state();
        let mut text = String::new();
        encode_registry(&mut text, &self.context.metrics.registry)?;
        encode(&mut text, &snapshot.0)?;
        Ok(text)
    }
}

pub(super) struct Snapshot(Registry);

impl Snapshot {
    pub(super) fn add_gauge(&mut self, name: &str, help: &str, value: f64) {
        self.0.register(name, help, ConstGauge::new(value));
    }

    /// Adds one series per element of `values`, with the element's index as the value of `label`.
    fn add_indexed_gauges(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl Iterator<Item = f64>,
    ) {
        self.add_labelled_gauges(name, help, label, values.enumerate());
    }

    pub(super) fn add_labelled_gauges(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        series: impl Iterator<Item = (impl ToString, f64)>,
    ) {
        let series = series.map(|(key, value)| ([(label, key.to_string())], value));
        self.add_gauge_family(name, help, series);
    }

    pub(super) fn add_gauge_family<const LABEL_COUNT: usize>(
        &mut self,
        name: &str,
        help: &str,
        series: impl Iterator<Item = ([(&'static str, String); LABEL_COUNT], f64)>,
    ) {
        let family = Family::<_, FloatGauge>::default();
        for (labels, value) in series {
            family.get_or_create(&labels).set(value);
        }
        self.0.register(name, help, family);
    }

    fn add_cluster_state(&mut self, status: &ReplicaStatus) {
        let roles = Family::<[(&str, &str); 1], Gauge>::default();
        for (role, name) in ROLE_NAMES {
            roles
                .get_or_create(&[("role", name)])
                .set((role == status.role).into());
        }
        self.0
            .register("role", "1 for the node's current role", roles);
        let ledger_time_s = convert_to_seconds(status.ledger_time.0);
        for (name, help, value) in [
            (
                "node_index",
                "This node's index in the cluster file",
                status.node.0.into(),
            ),
            (
                "view",
                "The master's view, which counts replacements, handovers and resignations",
                status.view.0 as f64,
            ),
            (
                "block_height",
                "Height of the last executed block",
                status.block_height as f64,
            ),
            (
                "ledger_time_seconds",
                "Ledger time of the last executed block",
                ledger_time_s,
            ),
            (
                "voting_nodes",
                "Responsive voting nodes, this one included",
                status.voting_node_count.into(),
            ),
            (
                "quorum_nodes",
                "Voting nodes that the ledger needs",
                status.quorum.into(),
            ),
        ] {
            self.add_gauge(name, help, value);
        }

        let nodes = || status.nodes.iter();
        let help = "1 if the peer is responsive and voting";
        let values = nodes().map(|node| (node.role == Some(Role::Voting)).into());
        self.add_indexed_gauges("peer_voting", help, "peer", values);
        let responsive_nodes = nodes().enumerate().filter(|(_, node)| node.role.is_some());
        let heights = responsive_nodes.map(|(peer, node)| (peer, node.block_height as f64));
        let help = "Block height that a responsive peer claims";
        self.add_labelled_gauges("peer_block_height", help, "peer", heights);
        let help = "Bytes of the peer's lane that are not in a block yet";
        let values = nodes().map(|node| node.lane_bytes as f64);
        self.add_indexed_gauges("lane_bytes", help, "peer", values);

        let invalid_counts = Family::<[(&str, u64); 1], Counter>::default();
        for (index, node) in (0..).zip(nodes()) {
            invalid_counts
                .get_or_create(&[("peer", index)])
                .inc_by(node.invalid_message_count);
        }
        self.0.register(
            "invalid_messages",
            "Invalid messages from the peer",
            invalid_counts,
        );
    }

    /// The label is `agreement`, because Prometheus reserves `instance` for the scrape target.
    fn add_watchdog_state(&mut self, status: &ReplicaStatus) {
        let watchdog = &status.watchdog;
        let help = "Primary of the agreement instance, of which 0 is the master";
        let values = status
            .instances
            .iter()
            .map(|instance| instance.primary.0.into());
        self.add_indexed_gauges("agreement_primary", help, "agreement", values);
        let help = "Transfers per second that the agreement instance orders, repeats included";
        let values = watchdog
            .instances
            .iter()
            .map(|instance| instance.transfers_per_s as f64);
        self.add_indexed_gauges("agreement_transfers_per_second", help, "agreement", values);
        let help = "Age of the oldest batch that only other agreement instances have ordered";
        let values = watchdog
            .instances
            .iter()
            .map(|instance| convert_to_seconds(instance.lag_ms));
        self.add_indexed_gauges("agreement_lag_seconds", help, "agreement", values);

        let worst_delay_ms = watchdog.worst_banks.iter().map(|bank| bank.delay_ms).max();
        let help = "Recent delay that the master has imposed on the worst-served bank";
        let worst_delay_s = convert_to_seconds(worst_delay_ms.unwrap_or(0));
        self.add_gauge("worst_bank_delay_seconds", help, worst_delay_s);
        let cooldown_s = convert_to_seconds(watchdog.cooldown_remaining_ms);
        self.add_gauge(
            "cooldown_seconds",
            "Remaining cooldown of the watchdog",
            cooldown_s,
        );
        let help = "Size of the watchdog's tables, which is bounded whatever the load";
        self.add_gauge("watchdog_memory_bytes", help, watchdog.memory_bytes as f64);
    }

    fn add_process_state(&mut self) {
        let cpu_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
        let cpu_seconds = ConstCounter::new(cpu_time.unwrap_or_default().as_secs_f64());
        self.0.register(
            "cpu_seconds",
            "User and system CPU time of the process",
            cpu_seconds,
        );
        let suppressed_lines = ConstCounter::new(get_suppressed_line_count());
        self.0.register(
            "suppressed_log_lines",
            "Log lines over their rate limit",
            suppressed_lines,
        );
        if let Some(byte_count) = read_resident_bytes() {
            self.add_gauge(
                "resident_bytes",
                "Resident memory of the process",
                byte_count as f64,
            );
        }
    }
}

pub(super) fn convert_to_seconds(duration_ms: u64) -> f64 {
    Duration::from_millis(duration_ms).as_secs_f64()
}

/// Returns `None` on a system without Linux's `/proc`.
fn read_resident_bytes() -> Option<usize> {
    let fields = std::fs::read_to_string("/proc/self/statm").ok()?;
    let page_count: usize = fields.split(' ').nth(1)?.parse().ok()?;
    Some(page_count * rustix::param::page_size())
}
