//! Named limits. Each has a capacity, a gauge of its usage and a count of the times it was hit.

pub use dimora_service::Limit;
use dimora_types::NodeId;
use prometheus_client::encoding::EncodeLabelSet;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct LimitLabels {
    limit: &'static str,
    /// Empty, which Prometheus treats as absent, unless the limit applies per peer.
    peer: Option<u8>,
}

#[derive(Default)]
pub struct Limits {
    capacities: Family<LimitLabels, Gauge>,
    usages: Family<LimitLabels, Gauge>,
    hits: Family<LimitLabels, Counter>,
}

impl Limits {
    pub fn register(&self, registry: &mut Registry) {
        registry.register(
            "limit_capacity",
            "The value of a limit",
            self.capacities.clone(),
        );
        registry.register(
            "limit_usage",
            "The amount of a limit in use",
            self.usages.clone(),
        );
        let help = "Items that were dropped, refused or delayed at a limit";
        registry.register("limit_hits", help, self.hits.clone());
    }

    pub fn create(&self, name: &'static str, capacity: usize) -> Limit {
        self.create_labelled(
            &LimitLabels {
                limit: name,
                peer: None,
            },
            capacity,
        )
    }

    pub fn create_for(&self, peer: NodeId, name: &'static str, capacity: usize) -> Limit {
        self.create_labelled(
            &LimitLabels {
                limit: name,
                peer: Some(peer.0),
            },
            capacity,
        )
    }

    fn create_labelled(&self, labels: &LimitLabels, capacity: usize) -> Limit {
        self.capacities.get_or_create(labels).set(capacity as i64);
        let usage = self.usages.get_or_create_owned(labels);
        Limit::with_metrics(capacity, usage, self.hits.get_or_create_owned(labels))
    }
}
