//! Stops the nodes at the end of a run, and reads what they have stored.

use std::time::Duration;

use anyhow::Result;
use dimora_types::BankId;

use super::LocalCluster;
use super::disk_events::measure_directory_bytes;
use crate::audit::{StoredLogs, query_ledger, read_statements, replay_ledger};
use crate::checker::{Account, LedgerImage, ViolationKind, Violations};
use crate::history::AccountSnapshot;
use crate::report::{NodeUsage, Observations};
use crate::runner::Audit;
use crate::scenario::Action;

/// The time that the evidence of a replacement needs to reach the ledger.
const EVIDENCE_DELAY_US: u64 = 1_500_000;
const STATEMENT_SAMPLE_COUNT: u32 = 7;

impl LocalCluster {
    pub(super) fn stop_and_audit(
        &mut self,
        openings: &[AccountSnapshot],
        violations: &Violations,
    ) -> Result<Audit> {
        let forwarder = self.take_forwarder_statistics();
        let mut usages = Vec::new();
        for node in &mut self.nodes {
            node.measure_usage();
            usages.push(node.get_total_usage());
        }
        // Nothing drives the duty cycle of a slow CPU from here on.
        self.active_events
            .retain(|_, event| !matches!(event.action, Action::SlowCpu { .. }));
        self.apply_suspensions();
        let last_change_us = self.views.get_last_change_us();
        let evidence_due_us = last_change_us.map_or(0, |time_us| time_us + EVIDENCE_DELAY_US);
        std::thread::sleep(Duration::from_micros(
            evidence_due_us.saturating_sub(self.get_elapsed_us()),
        ));
        let (faults, mut views) = (self.faults.clone(), self.views.clone());
        let ledger = if self.scenario.cluster.pruned_log_mib.is_some() {
            let ledger = query_ledger(&self.deployment, openings, true, &mut views, violations)?;
            let logs = self.stop_nodes(&mut usages, violations)?;
            LedgerImage {
                retained_heights: logs.list_retained_heights(),
                chains: logs.chains,
                ..ledger
            }
        } else {
            let statements = self.read_statement_samples(openings, violations);
            let logs = self.stop_nodes(&mut usages, violations)?;
            let opening_ledger = self.opening_ledger.clone();
            let ledger = replay_ledger(
                &self.deployment,
                opening_ledger,
                logs,
                openings,
                &mut views,
                violations,
            )?;
            for (bank, statement) in statements {
                if !ledger.accounts[bank.0 as usize - 1]
                    .entries
                    .starts_with(&statement.entries)
                {
                    let description =
                        format!("the statement of bank {bank} differs from the stored blocks");
                    violations.add(ViolationKind::WrongBalance, description);
                }
            }
            ledger
        };
        let observations = Observations {
            faults,
            nodes: usages,
            forwarder,
            ..Observations::default()
        };
        Ok(Audit {
            ledger,
            views,
            observations,
        })
    }

    fn stop_nodes(
        &mut self,
        usages: &mut [NodeUsage],
        violations: &Violations,
    ) -> Result<StoredLogs> {
        self.kill_nodes(&self.list_nodes().collect::<Vec<_>>(), false)?;
        self.unexpected_exits
            .iter()
            .for_each(|exit| violations.add(ViolationKind::NodeFailure, exit));
        for usage in usages {
            usage.disk_bytes =
                measure_directory_bytes(&self.deployment.get_node_path(usage.index, "data"));
        }
        Ok(StoredLogs::open(&self.deployment, violations))
    }

    /// Reads the statements of a few banks from the running nodes, to check their indexes too.
    fn read_statement_samples(
        &self,
        openings: &[AccountSnapshot],
        violations: &Violations,
    ) -> Vec<(BankId, Account)> {
        let ranks = (0..STATEMENT_SAMPLE_COUNT).map(|shift| self.scenario.banks.count >> shift);
        let has_quorum = !self.faults.has_open_outage();
        let banks: Vec<_> = ranks
            .filter(|rank| has_quorum && *rank > 1)
            .map(BankId)
            .collect();
        let statements =
            read_statements(&self.deployment, &banks, openings).unwrap_or_else(|error| {
                violations.add(ViolationKind::Unanswered, format!("{error:#}"));
                Vec::new()
            });
        banks.into_iter().zip(statements).collect()
    }
}
