//! The status report as text.

use std::fmt::{self, Formatter};

use dimora_types::{Role, TransferRates};

use super::claims::LedgerState;
use super::links::write_links;
use super::report::{BankReport, InstanceReport, NodeReport, StatusReport};
use crate::output::format_nodes;

impl StatusReport {
    /// Returns one sentence on whether payments flow.
    pub fn describe_state(&self) -> String {
        let Self {
            voting_node_count,
            quorum,
            reached_node_count,
            ..
        } = self;
        let recovering_count = (self.nodes.iter())
            .filter(|node| node.role == Some(Role::Recovering))
            .count();
        let waiting_count = (self.nodes.iter())
            .filter(|node| node.founding_nonce.is_some())
            .count();
        match self.state {
            LedgerState::Flowing => "payments flow".to_owned(),
            LedgerState::Delayed => "payments are delayed".to_owned(),
            LedgerState::Stalled => {
                "the ledger is stalled: a quorum votes, but executes no blocks".to_owned()
            }
            LedgerState::NoQuorum if recovering_count > self.nodes.len() - quorum => format!(
                "no quorum: {recovering_count} nodes have lost their votes, and cannot recover \
                 until {quorum} nodes run on their own current data; check their data_directory \
                 and their mounts, and keep every old disk"
            ),
            // Every node that answers must agree, since one that has the ledger forbids a founding.
            LedgerState::NoQuorum | LedgerState::Unknown
                if waiting_count > 0 && waiting_count == *reached_node_count =>
            {
                format!(
                    "not founded: {waiting_count} nodes answer, and none has a ledger; if the cluster \
                     is new, the operators run `dimora cluster found` with at least {quorum} nodes; if \
                     it has run before, do not found it, but start the nodes on their own data"
                )
            }
            LedgerState::NoQuorum => {
                format!("no quorum: {voting_node_count} nodes are voting, and {quorum} must be")
            }
            LedgerState::Unknown => format!(
                "unknown: this machine reaches {reached_node_count} of {} nodes, which cannot tell \
                 whether there is no quorum or its own network is at fault",
                self.nodes.len()
            ),
        }
    }

    fn write_summary(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "State     {}", self.describe_state())?;
        for NodeReport { node, service, .. } in &self.nodes {
            if let Some(service) = service.as_ref().filter(|it| it.is_delayed()) {
                writeln!(
                    formatter,
                    "Delay     node {node}: {}",
                    service.describe_delay()
                )?;
            }
        }
        for problem in &self.problems {
            writeln!(
                formatter,
                "Problem   {} (reported by node {})",
                problem.message,
                format_nodes(&problem.reporters)
            )?;
        }
        if let Some(TransferRates {
            settled_per_s,
            reserved_per_s,
            rejected_per_s,
            repeated_per_s,
        }) = self.rates
        {
            writeln!(
                formatter,
                "Transfers {settled_per_s}/s settled, {reserved_per_s}/s reserved, \
                 {rejected_per_s}/s rejected, {repeated_per_s}/s repeated"
            )?;
        }
        if let (Some(view), Some(primary)) = (self.view, self.master_primary) {
            writeln!(formatter, "Master    node {primary}, view {view}")?;
        }
        if !self.barred_nodes.is_empty() {
            let nodes = format_nodes(&self.barred_nodes);
            writeln!(formatter, "Barred    node {nodes} may not lead the master")?;
        }
        if let (Some(height), Some(time)) = (self.block_height, &self.ledger_time) {
            writeln!(formatter, "Ledger    block {height} at {time}")?;
        }
        if self.state == LedgerState::Unknown {
            return Ok(());
        }
        let (voting_count, node_count) = (self.voting_node_count, self.nodes.len());
        write!(
            formatter,
            "Quorum    {voting_count} of {node_count} nodes vote; "
        )?;
        match self.quorum_margin {
            margin @ 0.. => writeln!(formatter, "{margin} more may fail")?,
            margin => writeln!(formatter, "the ledger is stalled until {} more do", -margin)?,
        }
        match self.cooldown_remaining_ms.div_ceil(1000) {
            0 => writeln!(formatter, "Cooldown  none"),
            seconds => writeln!(formatter, "Cooldown  {seconds} s left"),
        }
    }

    fn write_storage(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let services = || self.nodes.iter().filter_map(|node| node.service.as_ref());
        // The log of a node with an empty disk starts at block 1 too.
        let voters = self.nodes.iter().filter(|it| it.role == Some(Role::Voting));
        let heights = voters
            .clone()
            .filter_map(|node| Some(node.service.as_ref()?.oldest_block_height));
        let Some(oldest_height) = heights.min() else {
            return Ok(());
        };
        let is_holder = |node: &&NodeReport| {
            !node.is_refilling
                && (node.service.as_ref()).is_some_and(|it| it.oldest_block_height == oldest_height)
        };
        let holder_count = voters.filter(is_holder).count();
        writeln!(
            formatter,
            "History   {holder_count} of the voting nodes hold the blocks from {oldest_height}"
        )?;
        if !self.backfill.backfilling_nodes.is_empty() {
            let nodes = format_nodes(&self.backfill.backfilling_nodes);
            writeln!(
                formatter,
                "Backfill  node {nodes} still fetches older blocks or their history; empty no other disk"
            )?;
        }
        let ages_s = services().filter_map(|it| it.backup_age_s);
        match ages_s.clone().min() {
            None => writeln!(formatter, "Backups   none"),
            Some(age_s) => writeln!(
                formatter,
                "Backups   on {} of them, the newest {:.1} h old",
                ages_s.count(),
                age_s as f64 / 3600.0
            ),
        }
    }

    fn write_watchdog(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        if !self.instances.is_empty() {
            writeln!(formatter, "\ninstance  primary    ordered/s  lag ms")?;
        }
        for InstanceReport {
            instance,
            primary,
            transfers_per_s,
            lag_ms,
        } in &self.instances
        {
            let name = match instance.is_master() {
                true => "master".to_owned(),
                false => format!("backup {instance}"),
            };
            let [rate, lag] =
                [transfers_per_s, lag_ms].map(|it| format_known(self.is_measuring.then_some(it)));
            writeln!(formatter, "{name:<9} {primary:>7} {rate:>12} {lag:>7}")?;
        }
        if !self.worst_banks.is_empty() {
            writeln!(formatter, "\ndelayed by the master delay ms")?;
        }
        for BankReport { bank, delay_ms } in &self.worst_banks {
            writeln!(formatter, "{bank:<21} {delay_ms:>8}")?;
        }
        Ok(())
    }
}

fn format_known(value: Option<impl ToString>) -> String {
    value.map_or("-".to_owned(), |value| value.to_string())
}

impl fmt::Display for StatusReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        self.write_summary(formatter)?;
        self.write_storage(formatter)?;
        self.write_watchdog(formatter)?;
        write!(
            formatter,
            "\nnode  region        address                version   wait ms  refused/s  state"
        )?;
        for report in &self.nodes {
            let NodeReport {
                node,
                region,
                address,
                ..
            } = report;
            let service = report.service.as_ref();
            write!(
                formatter,
                "\n{node:>4}  {region:<13} {address:<22} {:<9} {:>7}  {:>9}  {}",
                format_known(service.map(|it| &it.version)),
                format_known(service.and_then(|it| it.rates.map(|_| it.max_wait_ms))),
                format_known(service.map(|it| it.refused_per_s)),
                report.describe_state()
            )?;
        }
        if let Some(links) = &self.links {
            write_links(links, formatter)?;
        }
        Ok(())
    }
}

impl fmt::Display for NodeReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "node {} at {}: {}",
            self.node,
            self.address,
            self.describe_state()
        )
    }
}

impl NodeReport {
    fn describe_state(&self) -> String {
        let error = self.error.as_deref().unwrap_or("");
        if let Some(nonce) = self.founding_nonce {
            return format!("waits for the ledger or a founding, nonce {nonce}");
        }
        let role = match self.role {
            None if self.is_seen_voting => {
                return format!("votes, but does not answer this machine: {error}");
            }
            None => return format!("no answer: {error}"),
            Some(Role::Starting) => "starting",
            Some(Role::Recovering) => "recovering",
            Some(Role::CatchingUp) => "catching up",
            Some(Role::Voting) => "voting",
        };
        let height = self.block_height.unwrap_or(0);
        let mut text = format!("{role}, block {height}");
        if self.is_behind {
            text += &format!(", {} behind", self.behind_blocks.unwrap_or(0));
        }
        if self.role == Some(Role::Voting) && !self.is_voting {
            text += ", not in a quorum";
        }
        if self.is_voting && !self.unheard_nodes.is_empty() {
            text += &format!(", does not hear node {}", format_nodes(&self.unheard_nodes));
        }
        if !self.recovering_lanes.is_empty() {
            text += &format!(", {} lanes recovering", self.recovering_lanes.len());
        }
        text
    }
}
