//! Stops the nodes at the end of a run, and reads what they have stored.

use std::time::Duration;

use anyhow::Result;
use dimora_types::{BankId, convert_to_ms};

use super::LocalCluster;
use super::disk_events::measure_directory_bytes;
use super::process::NodeProcess;
use crate::audit::{StoredLogs, query_ledger, read_statements, replay_ledger};
use crate::checker::{Account, LedgerImage, ViolationKind, Violations};
use crate::history::AccountSnapshot;
use crate::network::ForwarderStatistics;
use crate::report::{NodeUsage, Observations};
use crate::runner::Audit;

/// The time that the evidence of a replacement needs to reach the ledger.
const EVIDENCE_DELAY_US: u64 = 1_500_000;
const STATEMENT_SAMPLE_COUNT: u32 = 7;

impl LocalCluster {
    /// Returns the totals so far of this host's nodes.
    pub fn measure_usages(&mut self) -> Vec<NodeUsage> {
        let measure = |node: &mut NodeProcess| {
            node.measure_usage();
            node.get_total_usage()
        };
        let local_nodes = self.nodes.iter_mut().filter(|node| node.is_local);
        local_nodes.map(measure).collect()
    }

    /// Returns the time until the evidence of the last view change should be in the ledger.
    pub fn get_evidence_delay(&self) -> Duration {
        let last_change_us = self.views.get_last_change_us();
        let due_us = last_change_us.map_or(0, |time_us| time_us + EVIDENCE_DELAY_US);
        Duration::from_micros(due_us.saturating_sub(self.get_elapsed_us()))
    }

    pub fn get_forwarder_statistics(&self) -> Option<ForwarderStatistics> {
        self.layout.shaper.as_ref()?.get_forwarder_statistics()
    }

    pub(super) fn stop_and_audit(
        &mut self,
        openings: &[AccountSnapshot],
        violations: &Violations,
    ) -> Result<Audit> {
        let mut usages = self.measure_usages();
        // Nothing drives the duty cycle of a slow CPU from here on.
        self.active_events
            .retain(|_, event| !event.action.takes_cpu_time());
        self.apply_suspensions();
        std::thread::sleep(self.get_evidence_delay());
        let (faults, mut views) = (self.faults.clone(), self.views.clone());
        let ledger = if self.scenario.cluster.pruned_log_mib.is_some() {
            let banks = self.layout.placement.list_local_banks(&self.scenario);
            let ledger = query_ledger(
                &self.deployment,
                &banks,
                openings,
                true,
                None,
                &mut views,
                violations,
            )?;
            self.stop_nodes(&mut usages, violations)?;
            LedgerImage {
                chains: StoredLogs::open(&self.deployment, violations).chains,
                ..ledger
            }
        } else {
            let statements = self.read_statement_samples(openings, violations);
            self.stop_nodes(&mut usages, violations)?;
            let logs = StoredLogs::open(&self.deployment, violations);
            let ledger = replay_ledger(
                &self.deployment,
                self.opening_ledger.clone(),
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
            duplicates: self.duplicates.counts,
            forwarder: self.get_forwarder_statistics(),
            ..Observations::default()
        };
        Ok(Audit {
            ledger,
            views,
            observations,
        })
    }

    pub fn stop_nodes(&mut self, usages: &mut [NodeUsage], violations: &Violations) -> Result<()> {
        self.kill_nodes(&self.list_nodes().collect::<Vec<_>>(), false)?;
        self.unexpected_exits
            .iter()
            .for_each(|exit| violations.add(ViolationKind::NodeFailure, exit));
        for usage in usages {
            let node = usage.index;
            // A node can reach voting after the load, when `usages` has been measured.
            usage.start_to_vote_ms = self.nodes[node].get_total_usage().start_to_vote_ms;
            for (_, job) in self.backups.extract_if(.., |it| it.0 == node) {
                match job.wait_for_result() {
                    Ok(duration) => usage.backup_ms.push(convert_to_ms(duration)),
                    Err(error) => {
                        let description = format!("a backup of node {node} has failed: {error:#}");
                        violations.add(ViolationKind::NodeFailure, description);
                    }
                }
            }
            usage.disk_bytes =
                measure_directory_bytes(&self.deployment.get_node_path(usage.index, "data"));
        }
        Ok(())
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
            read_statements(&self.deployment, &banks, openings, None).unwrap_or_else(|error| {
                violations.add(ViolationKind::Unanswered, format!("{error:#}"));
                Vec::new()
            });
        banks.into_iter().zip(statements).collect()
    }
}
