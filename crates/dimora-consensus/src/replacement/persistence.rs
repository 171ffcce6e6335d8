//! The replacement's part of the journal: the cooldowns, and the evidence that is not yet in the ledger.

use std::time::Duration;

use dimora_types::{Proof, convert_to_ms};

use super::Replacement;
use crate::agreement::Agreement;
use crate::environment::Environment;
use crate::journal::JournalRecord;
use crate::notice::Notices;

impl Replacement {
    pub fn build_cooldown_record(&self, env: &Environment) -> JournalRecord {
        JournalRecord::Cooldown {
            remaining_ms: convert_to_ms(self.watchdog.get_cooldown_remaining(env.uptime())),
            is_pending: self.watchdog.is_cooldown_pending(),
        }
    }

    pub fn build_handover_record(&self, env: &Environment) -> JournalRecord {
        JournalRecord::HandoverCooldown {
            remaining_ms: convert_to_ms(self.self_handover.get_cooldown_remaining(env)),
        }
    }

    pub fn build_proof_records(
        &self,
        agreement: &Agreement,
    ) -> impl Iterator<Item = JournalRecord> {
        let evidence = self.proofs.list_evidence(agreement.get_view());
        evidence
            .chain(self.endorsements.list_unordered())
            .cloned()
            .map(JournalRecord::Proof)
    }

    /// Call it once `agreement` is restored.
    pub fn restore_records(
        &mut self,
        env: &Environment,
        records: &[JournalRecord],
        agreement: &Agreement,
    ) -> Notices {
        let mut notices = Notices::none();
        for record in records {
            match record {
                JournalRecord::Cooldown {
                    remaining_ms,
                    is_pending,
                } => {
                    let remaining = Duration::from_millis(*remaining_ms);
                    self.watchdog
                        .restore_cooldown(remaining, *is_pending, env.uptime());
                }
                JournalRecord::HandoverCooldown { remaining_ms } => {
                    let remaining = Duration::from_millis(*remaining_ms);
                    self.self_handover.restore_cooldown(env, remaining);
                }
                JournalRecord::Proof(evidence)
                    if matches!(evidence.proof, Proof::Endorsed { .. }) =>
                {
                    notices.append(self.endorsements.submit_evidence(env, evidence.clone()));
                }
                JournalRecord::Proof(evidence) => {
                    self.proofs.keep_evidence(env, evidence.clone(), agreement)
                }
                _ => {}
            }
        }
        // R3: a successor has the new-view timeout until this node has accepted one of its proposals.
        let master = agreement.master();
        let accepted_view = master.get_accepted().map(|proposal| proposal.view);
        if master.view() > accepted_view.unwrap_or_default() {
            self.watchdog
                .record_view(agreement.get_view(), env.uptime());
        }
        notices
    }
}
