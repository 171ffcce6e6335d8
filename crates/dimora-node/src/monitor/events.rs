//! Turns the core's events into log lines and counters.

use dimora_consensus::Event;
use tracing::{info, warn};

use super::metrics::Metrics;

/// The banks that a complaint's log line names.
const LOGGED_BANK_COUNT: usize = 5;

pub fn record_event(metrics: &Metrics, event: &Event) {
    match event {
        Event::RoleChanged(role) => info!(?role, "the node's role has changed"),
        Event::QuorumChanged {
            has_quorum: true,
            voting_node_count,
        } => {
            info!(voting_node_count, "the cluster has a quorum");
        }
        Event::QuorumChanged {
            has_quorum: false,
            voting_node_count,
        } => {
            warn!(
                voting_node_count,
                "the cluster has no quorum, so writes are refused"
            );
        }
        Event::DiskOutdated {
            is_damaged,
            stored_sequence,
            peer_sequence,
        } => {
            metrics.outdated_disk_events.inc();
            metrics.service.record_outdated_disk();
            warn!(
                is_damaged,
                stored_sequence,
                peer_sequence,
                "the disk is old, empty or damaged, so the node recovers before it votes"
            );
        }
        Event::Complained { view, finding } => {
            metrics
                .complaints
                .get_or_create(&[("rule", finding.rule.to_string())])
                .inc();
            let banks = finding
                .banks
                .iter()
                .take(LOGGED_BANK_COUNT)
                .map(|bank| bank.0);
            warn!(
                %view,
                rule = %finding.rule,
                bank_count = finding.banks.len(),
                measured_ms = finding.measured_ms,
                banks = ?banks.collect::<Vec<_>>(),
                "the watchdog complains about the master primary"
            );
        }
        Event::ReplacementVoted { view, rule } => {
            let rule = rule.map(tracing::field::display);
            warn!(%view, rule, "voted to replace the master primary");
        }
        Event::ViewEntered {
            instance,
            view,
            primary,
        } if instance.is_master() => {
            info!(view = %view.master, %primary, "the master has entered a view");
        }
        Event::ViewEntered {
            instance,
            view,
            primary,
        } => {
            let (view, rotation) = (view.master, view.rotation);
            info!(%instance, %view, rotation, %primary, "a backup has entered a view");
        }
        Event::ProblemFound(problem) => warn!(kind = problem.kind(), "{problem}"),
        Event::InvalidMessage { peer, cause } => warn!(%peer, cause, "received an invalid message"),
    }
}
