//! The JSON that the status page displays.

use std::collections::BTreeMap;

use dimora_types::{BankId, Height, ReplicaStatus, Timestamp, View, ViewEndKind};
use serde::Serialize;

use super::Monitor;
use super::health::Health;
use super::service::{compute_quorum_margin, find_vouched_height};
use super::timeline::Sample;

#[derive(Serialize)]
pub struct Overview {
    cluster_name: String,
    regions: Vec<String>,
    health: Health,
    /// Why the node refuses writes, if it does.
    refusal: Option<String>,
    /// The messages of `status.problems`.
    problems: Vec<String>,
    status: ReplicaStatus,
    ledger_height: Height,
    quorum_margin: i64,
    /// The names of the banks that `status` mentions.
    bank_names: BTreeMap<BankId, String>,
    samples: Vec<Sample>,
    markers: Vec<Marker>,
}

/// The end of a recent view.
#[derive(Serialize)]
struct Marker {
    view: View,
    kind: ViewEndKind,
    time: Option<Timestamp>,
}

/// Returns the greatest height that this node has reached, or that f+1 responsive nodes claim.
pub(super) fn estimate_ledger_height(status: &ReplicaStatus) -> Height {
    find_vouched_height(status).max(status.block_height.max(status.agreed_height))
}

impl Monitor {
    pub(super) fn build_overview(&self, after_sequence: u64) -> Overview {
        let (cluster, status) = (&self.context.cluster, self.context.build_operator_status());
        let banks = status.watchdog.worst_banks.iter().map(|delay| delay.bank);
        let markers = (self.recent_view_ends.lock().iter())
            .map(|(view, end)| Marker {
                view: *view,
                kind: end.kind,
                time: end.time,
            })
            .collect();
        Overview {
            cluster_name: cluster.spec().name.clone(),
            regions: cluster
                .nodes()
                .iter()
                .map(|node| node.region.clone())
                .collect(),
            health: Health::assess(&status),
            refusal: self
                .context
                .check_availability()
                .err()
                .map(|refusal| refusal.to_string()),
            problems: status.problems.iter().map(ToString::to_string).collect(),
            ledger_height: estimate_ledger_height(&status),
            quorum_margin: compute_quorum_margin(&status),
            bank_names: banks.map(|bank| (bank, self.get_bank_name(bank))).collect(),
            status,
            samples: self.timeline.lock().get_samples_after(after_sequence),
            markers,
        }
    }

    pub(super) fn get_bank_name(&self, bank: BankId) -> String {
        let directory = self.context.directory.read();
        directory
            .get_bank(bank)
            .map_or(format!("bank {bank}"), |bank| bank.name.to_string())
    }
}
