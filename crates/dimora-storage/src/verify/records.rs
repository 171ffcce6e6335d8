//! Checks the account history and the evidence of a directory, which no certificate covers directly.

use dimora_ledger::Ledger;
use dimora_types::{Committee, View};
use dimora_watchdog::verify_evidence;

use super::VerifyError;
use super::replay::Replay;
use crate::backup::Completeness;
use crate::directory::DataDirectory;
use crate::log::LogReader;
use crate::state::{StoredHistory, read_evidence_file};

/// Compares the stored history and evidence with those of a replay from block 1.
pub(super) fn compare_records(
    replay: &mut Replay,
    directory: &DataDirectory,
    history: Option<&StoredHistory>,
    evidence_views: &[u64],
    completeness: Completeness,
    committee: &Committee,
) -> Result<(), VerifyError> {
    replay.executor.wait_for_background_work()?;
    let derived = &replay.executor.shared_state().history;
    // A backup of format 2 may have all blocks, and the history of a node that had pruned some.
    let is_served = completeness == Completeness::NotABackup;
    if let Some(history) = history
        && let Some((bank, currency)) =
            history.find_difference(&mut derived.lock_entries(), is_served)?
    {
        return Err(VerifyError::WrongHistory { bank, currency });
    }
    for view in evidence_views.iter().copied().map(View) {
        let stored = read_evidence_file(directory, view)?;
        let listed = derived.evidence().list_views(view, 1).pop();
        let is_valid = match listed.filter(|it| *it == view) {
            Some(_) => derived.evidence().load_evidence(view)? == stored,
            // A backup's evidence may be ahead of its log, and a restore drops it.
            None => {
                !is_served
                    && stored.view == view
                    && verify_evidence(&stored, &committee.with_all_keys()).is_ok()
            }
        };
        if !is_valid {
            return Err(VerifyError::WrongEvidence(view));
        }
    }
    Ok(())
}

pub(super) fn check_running_hashes(
    history: &StoredHistory,
    ledger: &Ledger,
    log: &LogReader,
) -> Result<(), VerifyError> {
    for account in ledger.list_histories() {
        if !history.check_running_hash(&account, log, |_, _| Ok(()))? {
            let (bank, currency) = (account.bank, account.currency);
            return Err(VerifyError::WrongHistory { bank, currency });
        }
    }
    Ok(())
}
