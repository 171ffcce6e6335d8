//! The answer to the first question about a ledger: do payments flow?

use dimora_types::{Problem, ReplicaStatus, Role};
use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum HealthState {
    Flowing,
    Delayed,
    Stalled,
    NotVoting,
    NoQuorum,
}

#[derive(Serialize)]
pub struct Health {
    pub state: HealthState,
    headline: &'static str,
    detail: String,
}

impl Health {
    pub fn assess(status: &ReplicaStatus) -> Self {
        let create = |state, headline, detail| Self {
            state,
            headline,
            detail,
        };
        let ReplicaStatus {
            voting_node_count,
            quorum,
            ..
        } = status;
        if voting_node_count < quorum {
            let (headline, detail) = explain_missing_quorum(status);
            return create(HealthState::NoQuorum, headline, detail);
        }
        if status.role != Role::Voting {
            let detail =
                "It does not vote yet, so it refuses writes, and banks use the other nodes."
                    .to_owned();
            return create(
                HealthState::NotVoting,
                "This node serves no payments",
                detail,
            );
        }
        let own_service = status.get_own_service();
        if let Some(service) = own_service.filter(|service| service.is_stalled()) {
            let age_s = service.last_block_age_ms / 1000;
            let detail =
                format!("A quorum answers, but this node has executed no block for {age_s} s.");
            return create(HealthState::Stalled, "Payments are stalled", detail);
        }
        if own_service.is_some_and(|service| !service.is_voting()) {
            let detail =
                "It executes older blocks than the other nodes, or has just resumed.".to_owned();
            return create(
                HealthState::NotVoting,
                "This node may be behind the ledger",
                detail,
            );
        }
        let nodes = status.nodes.iter().enumerate();
        let services = nodes
            .filter(|(_, node)| node.role == Some(Role::Voting))
            .filter_map(|(index, node)| Some((index, node.service.as_ref()?)));
        let delayed: Vec<_> = services.filter(|(_, it)| it.is_delayed()).collect();
        let worst = (delayed.iter()).max_by_key(|(_, it)| (it.max_wait_ms, it.refused_per_s));
        if let Some((node, service)) = worst {
            let (count, delay) = (delayed.len(), service.describe_delay());
            let detail =
                format!("Nodes that report delays: {count}. The worst is node {node}: {delay}.");
            return create(HealthState::Delayed, "Payments are delayed", detail);
        }
        let rates = own_service.and_then(|service| service.rates);
        let detail = match rates.map_or(0, |rates| rates.settled_per_s) {
            0 => "No transfer has settled in the last 2 s, and no bank is kept waiting.".to_owned(),
            rate => format!("{rate} transfers settle per second."),
        };
        create(HealthState::Flowing, "Payments flow", detail)
    }
}

/// Returns the headline and the detail. A node that is starting has not heard its peers yet, which says
/// nothing about them.
fn explain_missing_quorum(status: &ReplicaStatus) -> (&'static str, String) {
    let ReplicaStatus {
        voting_node_count,
        quorum,
        ..
    } = status;
    let has_never_voted = status.problems.iter().any(|problem| {
        matches!(
            problem,
            Problem::AwaitingFounding { .. } | Problem::AwaitingLedger
        )
    });
    if has_never_voted {
        let detail = "It refuses writes until it gets the ledger from its peers, or a founding.";
        ("This node has no ledger", detail.to_owned())
    } else if status.role == Role::Starting {
        let peer_count = quorum - 1;
        let detail =
            format!("It refuses writes until {peer_count} peers confirm that its disk is current.");
        ("This node is starting", detail)
    } else {
        let detail = format!(
            "It refuses writes: it reaches {voting_node_count} voting nodes, and needs {quorum}."
        );
        ("Payments are stopped on this node", detail)
    }
}
