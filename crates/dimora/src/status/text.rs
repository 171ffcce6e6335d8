//! The status report as text.

use std::fmt;

use dimora_types::Role;

use super::report::{BankReport, InstanceReport, NodeReport, StatusReport};

impl fmt::Display for StatusReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let (Some(view), Some(primary)) = (self.view, self.master_primary) {
            writeln!(formatter, "Master    node {primary}, view {view}")?;
        }
        if let (Some(height), Some(time)) = (self.block_height, &self.ledger_time) {
            writeln!(formatter, "Ledger    block {height} at {time}")?;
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
            0 => writeln!(formatter, "Cooldown  none")?,
            seconds => writeln!(formatter, "Cooldown  {seconds} s left")?,
        }

        writeln!(formatter, "\ninstance  primary  transfers/s  lag ms")?;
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
            writeln!(
                formatter,
                "{name:<9} {primary:>7} {transfers_per_s:>12} {lag_ms:>7}"
            )?;
        }
        if !self.worst_banks.is_empty() {
            writeln!(formatter, "\nworst-served bank     delay ms")?;
        }
        for BankReport { bank, delay_ms } in &self.worst_banks {
            writeln!(formatter, "{bank:<21} {delay_ms:>8}")?;
        }
        write!(
            formatter,
            "\nnode  region        address                state"
        )?;
        self.nodes
            .iter()
            .try_for_each(|node| write!(formatter, "\n{node}"))
    }
}

impl fmt::Display for NodeReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:>4}  {:<13} {:<22} ",
            self.node, self.region, self.address
        )?;
        let role = match self.role {
            None => return write!(formatter, "down: {}", self.error.as_deref().unwrap_or("")),
            Some(Role::Starting) => "starting",
            Some(Role::Recovering) => "recovering",
            Some(Role::CatchingUp) => "catching up",
            Some(Role::Voting) => "voting",
        };
        write!(
            formatter,
            "{role}, block {}",
            self.block_height.unwrap_or(0)
        )?;
        if !self.recovering_lanes.is_empty() {
            write!(
                formatter,
                ", {} lanes recovering",
                self.recovering_lanes.len()
            )?;
        }
        match (self.is_behind, self.block_height) {
            (false, _) => Ok(()),
            (true, Some(0)) => write!(formatter, ", behind"),
            (true, _) => write!(
                formatter,
                ", {} s behind",
                self.behind_ms.unwrap_or(0) / 1000
            ),
        }
    }
}
