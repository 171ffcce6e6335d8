//! The report as a few lines of text.

use std::fmt::{self, Display, Formatter};

use super::{Latency, NodeUsage, QuorumOutage, Replacement, Report};
use crate::thread_usage::ThreadUsage;

const MAX_LISTED_BANK_COUNT: usize = 5;

fn format_optional_ms(value_ms: Option<f64>) -> String {
    value_ms.map_or("-".to_owned(), |value_ms| format!("{value_ms:.0} ms"))
}

fn format_busiest_thread<'a>(threads: impl Iterator<Item = &'a ThreadUsage>) -> String {
    let busiest = threads.max_by(|left, right| left.busy_percent.total_cmp(&right.busy_percent));
    busiest.map_or("-".to_owned(), |it| {
        format!("{} {:.0}%", it.name, it.busy_percent)
    })
}

impl Display for Latency {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "p50 {} ms, p99 {} ms, max {} ms",
            self.p50, self.p99, self.max
        )
    }
}

impl Display for Replacement {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self {
            at_s,
            old_primary,
            new_primary,
            stall_ms,
            bank_ranks,
            ..
        } = self;
        let rule = self
            .rule
            .map_or("no evidence".to_owned(), |rule| rule.to_string());
        let verdict = if self.is_false { " (FALSE)" } else { "" };
        let detection = format_optional_ms(self.detection_ms);
        write!(
            formatter,
            "at {at_s:.2} s, node {old_primary} -> {new_primary}, {rule}{verdict}, "
        )?;
        write!(formatter, "after {detection}, stall {stall_ms:.0} ms")?;
        match bank_ranks.len() {
            0 => Ok(()),
            count => {
                let listed = &bank_ranks[..count.min(MAX_LISTED_BANK_COUNT)];
                write!(formatter, ", {count} banks named, first {listed:?}")
            }
        }
    }
}

impl Display for QuorumOutage {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let until = self
            .until_s
            .map_or("the end".to_owned(), |until_s| format!("{until_s:.1} s"));
        let [refusal, resume] = [self.refusal_ms, self.resume_ms].map(format_optional_ms);
        let at_s = self.at_s;
        write!(
            formatter,
            "from {at_s:.1} s to {until}, refusal after {refusal}, receipts after {resume}"
        )?;
        if self.last_refusal_ms.is_some() {
            let last_refusal = format_optional_ms(self.last_refusal_ms);
            write!(formatter, ", last refusal after {last_refusal}")?;
        }
        Ok(())
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let mut write_row =
            |name: &str, value: &dyn Display| writeln!(formatter, "{name:<12} {value}");
        let counts = &self.transfers;
        write_row(
            "transfers",
            &format_args!(
                "{} submitted, {} settled, {} rejected, {} unanswered ({} refused)",
                counts.submitted,
                counts.settled,
                counts.rejected,
                counts.unanswered,
                counts.refused
            ),
        )?;
        let (saved, signed) = (self.saved_per_s, self.signed_requests_per_s);
        let kind = if self.is_presigned {
            "presigned"
        } else {
            "signed"
        };
        write_row(
            "throughput",
            &format_args!("{saved} transfers/s in {signed} {kind} requests/s"),
        )?;
        write_row(
            "goodput",
            &format_args!("{} transfers/s", self.goodput_per_s),
        )?;
        write_row("latency", &self.latency_ms)?;
        write_row("attempts", &self.attempt_ms)?;
        if self.recovery_ms.is_some() {
            write_row("recovery", &format_optional_ms(self.recovery_ms))?;
        }
        let (rank, wait_ms) = (self.worst_bank.rank, self.worst_bank.max_wait_ms);
        write_row(
            "worst bank",
            &format_args!("rank {rank} waited {wait_ms} ms"),
        )?;
        write_row(
            "reads",
            &format_args!("{} answered, {}", self.read_count, self.read_latency_ms),
        )?;
        self.list_view_ends()
            .try_for_each(|(kind, end)| write_row(kind.as_str(), end))?;
        self.quorum_outages
            .iter()
            .try_for_each(|it| write_row("no quorum", it))?;
        for node in self.nodes.iter().filter(|node| node.rejoin_ms.is_some()) {
            let (index, duration) = (node.index, format_optional_ms(node.rejoin_ms));
            write_row("rejoin", &format_args!("node {index} after {duration}"))?;
        }
        let duration_s = self.timeline.len().max(1) as f64;
        if !self.nodes.is_empty() {
            let sum = |get: fn(&NodeUsage) -> f64| self.nodes.iter().map(get).sum::<f64>();
            let cpu_s = sum(|node| node.cpu_s);
            let rss_mib = self
                .nodes
                .iter()
                .map(|node| node.peak_rss_mib)
                .fold(0.0, f64::max);
            let (sent_mb, disk_mb) = (
                sum(|it| it.sent_bytes as f64) / 1e6,
                sum(|it| it.disk_bytes as f64) / 1e6,
            );
            write_row(
                "nodes",
                &format_args!(
                    "{cpu_s:.1} CPU s ({:.1} cores), peak {rss_mib:.0} MiB per node, {sent_mb:.0} MB sent, {disk_mb:.0} MB on disk",
                    self.node_cores
                ),
            )?;
        }
        let (cores, lateness_ms) = (
            self.testbed_cpu_s / duration_s,
            self.generator_lateness_p99_ms,
        );
        write_row(
            "testbed",
            &format_args!("{cores:.1} cores, generator lateness p99 {lateness_ms} ms"),
        )?;
        write_row(
            "threads",
            &format_args!(
                "busiest of a node: {}, of a generator: {}",
                format_busiest_thread(self.nodes.iter().flat_map(|node| &node.threads)),
                format_busiest_thread(self.generator_threads.iter())
            ),
        )?;
        if let Some(forwarder) = &self.forwarder {
            write_row(
                "packets",
                &format_args!(
                    "{} sent, {:.2}% dropped, forwarder lateness p99 {} ms",
                    forwarder.packet_count, forwarder.dropped_percent, forwarder.lateness_ms.p99
                ),
            )?;
        }
        self.violations
            .iter()
            .try_for_each(|it| write_row("violation", it))?;
        write_row(
            "result",
            &if self.violations.is_empty() {
                "passed"
            } else {
                "FAILED"
            },
        )
    }
}
