//! The metrics about the links, service to banks, the ends of views and the stored history.
//!
//! The age of something that has never happened is infinite.

use std::time::Duration;

use dimora_types::{LinkStatus, Problem, ReplicaStatus, Timestamp, ViewEndKind};

use super::health::{Health, HealthState};
use super::page_data::estimate_ledger_height;
use super::scrape::{Snapshot, convert_to_seconds};
use super::service::{compute_quorum_margin, list_complete_voters};
use super::view_ends::RecentViewEnds;

const RECENT_WINDOW: Duration = Duration::from_secs(30 * 60);

pub(super) fn convert_age_to_seconds(age: Option<Duration>) -> f64 {
    age.map_or(f64::INFINITY, |age| age.as_secs_f64())
}

impl Snapshot {
    pub(super) fn add_link_state(&mut self, links: &[LinkStatus]) {
        let help = "TCP's round trip to a connected peer";
        let values = (links.iter()).map(|link| (link.peer, link.round_trip_us as f64 / 1e6));
        self.add_labelled_gauges("link_round_trip_seconds", help, "peer", values);
        let help = "Retransmitted share of the recent segments to a connected peer";
        let values = (links.iter()).map(|link| (link.peer, f64::from(link.loss_ppm) / 1e6));
        self.add_labelled_gauges("link_loss_ratio", help, "peer", values);
        let help = "1 for the congestion control of the link to a connected peer";
        let series = links.iter().map(|link| {
            let name = link.congestion_control.to_string();
            ([("peer", link.peer.to_string()), ("name", name)], 1.0)
        });
        self.add_gauge_family("link_congestion_control_info", help, series);
    }

    pub(super) fn add_service_state(&mut self, status: &ReplicaStatus) {
        let is_flowing = Health::assess(status).state == HealthState::Flowing;
        let help = "1 if blocks are executed and no node reports a refusal or a long wait";
        self.add_gauge("payments_flowing", help, is_flowing.into());
        let gap = estimate_ledger_height(status) - status.block_height;
        self.add_gauge(
            "blocks_behind",
            "Agreed blocks that this node has not executed",
            gap as f64,
        );

        let count_problems = |kind| {
            status
                .problems
                .iter()
                .filter(|it| it.kind() == kind)
                .count()
        };
        let kinds = Problem::KINDS
            .into_iter()
            .chain(status.problems.iter().map(Problem::kind));
        let counts = kinds.map(|kind| (kind, count_problems(kind) as f64));
        self.add_labelled_gauges(
            "problems",
            "Conditions that need an operator",
            "kind",
            counts,
        );

        let nodes = status.nodes.iter().enumerate();
        let services = nodes.filter_map(|(peer, node)| Some((peer, node.service.as_ref()?)));
        let versions = (services.clone()).map(|(peer, it)| {
            (
                [
                    ("peer", peer.to_string()),
                    ("version", it.version.to_string()),
                ],
                1.0,
            )
        });
        self.add_gauge_family(
            "peer_version_info",
            "The software that the peer claims to run",
            versions,
        );
        let heights = services.map(|(peer, it)| (peer, it.oldest_block_height as f64));
        let help = "Height of the oldest block that the peer claims to hold";
        self.add_labelled_gauges("peer_oldest_block_height", help, "peer", heights);
        // The log of a node with an empty disk starts at block 1 too.
        let holder_count = list_complete_voters(status)
            .filter(|node| (node.service.as_ref()).is_some_and(|it| it.oldest_block_height <= 1))
            .count();
        let help = "Voting nodes that claim to hold every block since the first, with its history";
        self.add_gauge("full_history_nodes", help, holder_count as f64);
        let help = "Further nodes that may fail; one that refills its history counts as failed";
        self.add_gauge("quorum_margin", help, compute_quorum_margin(status) as f64);

        let Some(service) = status.get_own_service() else {
            return;
        };
        let rates = service.rates.unwrap_or_default();
        let rates = [
            ("settled", rates.settled_per_s),
            ("reserved", rates.reserved_per_s),
            ("rejected", rates.rejected_per_s),
            ("repeated", rates.repeated_per_s),
        ];
        let rates = rates
            .into_iter()
            .map(|(result, rate)| (result, rate as f64));
        let help = "The ledger's transfers per second, or 0 unless this node votes in a quorum";
        self.add_labelled_gauges("transfers_per_second", help, "result", rates);
        for (name, help, value) in [
            (
                "refused_requests_per_second",
                "Signed requests that were declined for a transient cause",
                service.refused_per_s as f64,
            ),
            (
                "max_wait_seconds",
                "Longest recent time to a receipt, including requests that still wait",
                convert_to_seconds(service.max_wait_ms),
            ),
            (
                "last_block_age_seconds",
                "Time since the last block was executed",
                convert_to_seconds(service.last_block_age_ms),
            ),
            (
                "oldest_block_height",
                "Height of the oldest block that this node holds",
                service.oldest_block_height as f64,
            ),
            (
                "backup_age_seconds",
                "Time since the last complete backup",
                convert_age_to_seconds(service.backup_age_s.map(Duration::from_secs)),
            ),
        ] {
            self.add_gauge(name, help, value);
        }
    }

    pub(super) fn add_view_ends(&mut self, ends: &RecentViewEnds, now: Timestamp) {
        let list_ages = |kind| {
            let ends = ends.values().filter(move |end| end.kind == kind);
            ends.filter_map(|end| Some(now.duration_since(end.time?)))
        };
        let counts = ViewEndKind::ALL.into_iter().map(|kind| {
            let count = list_ages(kind).filter(|age| *age < RECENT_WINDOW).count();
            (kind.as_str(), count as f64)
        });
        let help = "Views of the master that ended in the last 30 minutes, by their evidence";
        self.add_labelled_gauges("recent_view_ends", help, "kind", counts);
        let age_s = convert_age_to_seconds(list_ages(ViewEndKind::Replacement).min());
        self.add_gauge(
            "replacement_age_seconds",
            "Time since the last replacement",
            age_s,
        );
    }
}
