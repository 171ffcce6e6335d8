//! The JSON that the status page displays.

use std::collections::BTreeMap;

use dimora_storage::StorageError;
use dimora_types::{BankId, ReplicaStatus, View};
use dimora_watchdog::{EvidenceFile, Verdict, explain_verdict, verify_evidence};
use serde::Serialize;

use super::Monitor;
use super::timeline::Sample;

const LISTED_REPLACEMENT_COUNT: usize = 16;

#[derive(Serialize)]
pub struct Overview {
    cluster_name: String,
    regions: Vec<String>,
    /// Why the node refuses writes, if it does.
    refusal: Option<String>,
    status: ReplicaStatus,
    /// The names of the banks that `status` mentions.
    bank_names: BTreeMap<BankId, String>,
    samples: Vec<Sample>,
}

#[derive(Serialize)]
pub struct Replacement {
    verdict: Verdict,
    explanation: String,
}

impl Monitor {
    pub(super) fn build_overview(&self, after_sequence: u64) -> Overview {
        let (cluster, status) = (&self.context.cluster, self.context.get_status());
        let banks = status.watchdog.worst_banks.iter().map(|delay| delay.bank);
        Overview {
            cluster_name: cluster.spec().name.clone(),
            regions: cluster
                .nodes()
                .iter()
                .map(|node| node.region.clone())
                .collect(),
            refusal: self
                .context
                .check_availability()
                .err()
                .map(|refusal| refusal.to_string()),
            bank_names: banks.map(|bank| (bank, self.get_bank_name(bank))).collect(),
            status: ReplicaStatus::clone(&status),
            samples: self.timeline.lock().get_samples_after(after_sequence),
        }
    }

    /// Returns the most recent replacements, newest first. It reads the disk.
    pub(super) fn list_replacements(&self) -> Result<Vec<Replacement>, StorageError> {
        let current_view = self.context.get_status().view;
        let first_view = View(
            current_view
                .0
                .saturating_sub(LISTED_REPLACEMENT_COUNT as u64),
        );
        let evidence = self
            .reader
            .read_evidence(first_view, LISTED_REPLACEMENT_COUNT)?;
        // Evidence for the current view is stored when a node votes, which may not end the view.
        let ended_views = evidence
            .iter()
            .rev()
            .filter(|evidence| evidence.view < current_view);
        let committee = self.context.cluster.committee();
        let verdicts = ended_views.filter_map(|evidence| verify_evidence(evidence, committee).ok());
        Ok(verdicts
            .map(|verdict| Replacement {
                explanation: explain_verdict(&verdict, |bank| self.get_bank_name(bank)),
                verdict,
            })
            .collect())
    }

    /// Returns the evidence that ended `view`. It reads the disk.
    pub(super) fn find_evidence(&self, view: View) -> Result<Option<EvidenceFile>, StorageError> {
        let has_ended = view < self.context.get_status().view;
        let evidence = self.reader.read_evidence(view, 1)?.pop();
        let evidence = evidence.filter(|evidence| has_ended && evidence.view == view);
        let committee = self.context.cluster.committee();
        Ok(evidence.and_then(|evidence| EvidenceFile::new(evidence, committee).ok()))
    }

    fn get_bank_name(&self, bank: BankId) -> String {
        let directory = self.context.directory.read();
        directory
            .get_bank(bank)
            .map_or(format!("bank {bank}"), |bank| bank.name.to_string())
    }
}
