//! The counters and histograms that the node's threads update. No label names a bank.

use dimora_service::QueueDelays;
use dimora_types::Refusal;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};

use super::limit::Limits;
use super::links::LinkMonitor;
use super::service::ServiceMonitor;

pub type LabelledCounter = Family<[(&'static str, String); 1], Counter>;

pub struct Metrics {
    pub registry: Registry,
    pub limits: Limits,
    pub service: ServiceMonitor,
    pub links: LinkMonitor,
    pub queue_delays: QueueDelays,
    pub executed_requests: Counter,
    pub executed_transfers: Counter,
    pub marker_count: Gauge,
    pub marker_limit: Gauge,
    pub refusals: RefusalCounters,
    pub complaints: LabelledCounter,
    pub outdated_disk_events: Counter,
    pub failed_handshakes: Counter,
    pub peer_sent_bytes: Counter,
    pub peer_received_bytes: Counter,
    pub client_sent_bytes: Counter,
    pub served_block_bytes: Counter,
    pub prefetched_requests: Counter,
    pub repaired_segments: Counter,
    pub damaged_segments: Gauge,
    pub snapshot_missing_bytes: Gauge,
    pub disk_available_bytes: Gauge,
    pub disk_size_bytes: Gauge,
    pub archive_available_bytes: Gauge,
    pub archive_size_bytes: Gauge,
    pub receipt_seconds: Histogram,
    pub commit_seconds: Histogram,
    pub commit_in_progress: Gauge,
    pub execution_seconds: Histogram,
    pub core_round_seconds: Histogram,
    pub verification_round_signatures: Histogram,
}

impl Metrics {
    pub fn new() -> Self {
        let mut registry = Registry::with_prefix("dimora");
        let limits = Limits::default();
        limits.register(&mut registry);
        let mut builder = Builder(registry);
        let service = ServiceMonitor::new();
        let create_histogram =
            |start, count| Histogram::new(exponential_buckets(start, 2.0, count));
        Self {
            queue_delays: QueueDelays::new(|name, capacity| limits.create(name, capacity)),
            limits,
            executed_requests: builder.create("executed_requests", "Signed requests executed"),
            executed_transfers: builder.create(
                "executed_transfers",
                "Transfers executed, rejections and repeats included",
            ),
            marker_count: builder.create("markers", "Permanent records of undated transfers"),
            marker_limit: builder.create(
                "marker_limit",
                "The number of markers from which a bank can get date_required",
            ),
            refusals: RefusalCounters::new(
                builder.create("refusals", "Refused requests and queries"),
                service.clone(),
            ),
            service,
            links: LinkMonitor::default(),
            complaints: builder.create("complaints", "Complaints of this node about the master"),
            outdated_disk_events: builder.create(
                "outdated_disk_events",
                "Starts with an old or empty disk, and findings of damage",
            ),
            failed_handshakes: builder.create("failed_handshakes", "Failed incoming handshakes"),
            peer_sent_bytes: builder.create("peer_sent_bytes", "Bytes sent to nodes"),
            peer_received_bytes: builder.create("peer_received_bytes", "Bytes received from nodes"),
            client_sent_bytes: builder.create("client_sent_bytes", "Bytes sent to clients"),
            served_block_bytes: builder.create(
                "served_block_bytes",
                "Bytes of blocks sent to lagging nodes",
            ),
            prefetched_requests: builder.create(
                "prefetched_requests",
                "Requests held until a quorum had read their old ids",
            ),
            repaired_segments: builder
                .create("repaired_segments", "Log segments rewritten or fetched"),
            disk_available_bytes: builder
                .create("disk_available_bytes", "Free space of the data disk"),
            disk_size_bytes: builder.create("disk_size_bytes", "Size of the data disk"),
            archive_available_bytes: builder.create(
                "archive_available_bytes",
                "Free space of the archive's disk, or 0 without one",
            ),
            archive_size_bytes: builder.create(
                "archive_size_bytes",
                "Size of the archive's disk, or 0 without one",
            ),
            snapshot_missing_bytes: builder.create(
                "snapshot_missing_bytes",
                "Size of the files that the snapshot which this node is fetching still lacks",
            ),
            damaged_segments: builder.create(
                "damaged_segments",
                "Log segments that the last scrub could not repair",
            ),
            receipt_seconds: builder.add(
                "receipt_seconds",
                "Time from the admission of a request to its receipt",
                Histogram::new([
                    0.005, 0.01, 0.025, 0.05, 0.1, 0.15, 0.2, 0.25, 0.3, 0.5, 1.0, 2.0, 3.0, 5.0,
                    10.0,
                ]),
            ),
            commit_seconds: builder.add(
                "commit_seconds",
                "Time to write and sync one group commit",
                create_histogram(0.00025, 15),
            ),
            commit_in_progress: builder.create(
                "commit_in_progress",
                "1 while a group commit is being written and synced",
            ),
            execution_seconds: builder.add(
                "execution_seconds",
                "Time to execute one block",
                create_histogram(0.00025, 15),
            ),
            core_round_seconds: builder.add(
                "core_round_seconds",
                "Time for which one round of inputs occupies the core",
                create_histogram(0.0000625, 15),
            ),
            verification_round_signatures: builder.add(
                "verification_round_signatures",
                "Signatures in one batch verification",
                create_histogram(1.0, 13),
            ),
            registry: builder.0,
        }
    }
}

struct Builder(Registry);

impl Builder {
    fn create<M: Metric + Clone + Default>(&mut self, name: &str, help: &str) -> M {
        self.add(name, help, M::default())
    }

    fn add<M: Metric + Clone>(&mut self, name: &str, help: &str, metric: M) -> M {
        self.0.register(name, help, metric.clone());
        metric
    }
}

type CauseFamily = Family<[(&'static str, &'static str); 1], Counter>;

#[derive(Clone)]
pub struct RefusalCounters {
    family: CauseFamily,
    service: ServiceMonitor,
}

impl RefusalCounters {
    /// Starts the transient causes at zero, since Prometheus sees no increase in a new series.
    fn new(family: CauseFamily, service: ServiceMonitor) -> Self {
        for cause in ["overloaded", "no_quorum", "not_ready"] {
            family.get_or_create_owned(&[("cause", cause)]);
        }
        Self { family, service }
    }

    /// Records the refusal of a signed request.
    pub fn record(&self, refusal: &Refusal) {
        if refusal.is_transient() {
            self.service.record_refusal();
        }
        self.count_cause(refusal);
    }

    /// Any key can have a query refused, so this does not mark the node's service as delayed.
    pub fn record_query(&self, refusal: &Refusal) {
        self.count_cause(refusal);
    }

    fn count_cause(&self, refusal: &Refusal) {
        let cause = match refusal {
            Refusal::Overloaded | Refusal::RateLimited => "overloaded",
            Refusal::NoQuorum { .. } => "no_quorum",
            Refusal::NotReady => "not_ready",
            Refusal::InvalidSignature => "invalid_signature",
            Refusal::UnknownKey => "unknown_key",
            Refusal::NotAuthorized => "not_authorized",
            Refusal::Pruned => "pruned",
            Refusal::Lost => "lost",
            Refusal::Malformed(_) => "malformed",
        };
        self.family.get_or_create(&[("cause", cause)]).inc();
    }
}
