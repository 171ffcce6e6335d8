//! What old blocks need to replay to their original hashes, in one module per rule version.
//!
//! Each module lists the behaviours that its version lacks beside the next one, and migrates its state
//! to that version. Nothing in the module of a released version may change its results.

mod variant_store;
mod variants;
mod version_1;
mod version_2;
mod version_3;
mod version_4;

use dimora_types::{RuleVersion, View};
pub use variant_store::BlockVariant;
pub use variants::CertifiedChain;
pub(crate) use version_1::PartitionDigests;

use crate::ledger::Ledger;

/// The behaviours of execution that some earlier version lacks. The current one has them all.
pub(crate) struct Rules {
    /// An id with other payment details gets a conflict, and not a rejection.
    pub answers_conflicts: bool,
    /// A submission without an outcome writes no record if the stored one is retained long enough.
    pub skips_covered_records: bool,
    /// See [`crate::MAX_RESTRICTED_RECORD_COUNT`].
    pub limits_restricted_records: bool,
    /// See [`crate::MAX_BLOCK_EXPIRY_COUNT`] and [`crate::MAX_PERIOD_EXPIRY_COUNT`].
    pub limits_expiries: bool,
    /// See [`crate::SHARED_PENDING_COUNT`].
    pub limits_all_pending: bool,
    /// Evidence is recorded from the nodes' endorsements, once its view has ended.
    pub tallies_evidence: bool,
    /// A signed command uses up its number even if that is too high, and an unsigned one has no outcome.
    pub records_early_commands: bool,
    /// No former key and no ambiguous alias can be registered.
    pub checks_new_members: bool,

    /// The timeline corrects ledger time after its jumps.
    pub has_timeline: bool,
    /// A record is stored for a second id window, for delayed retries.
    pub stores_expired_records: bool,
    /// A payer's read of `not_found` stays true when ledger time falls.
    pub records_absent_reads: bool,
    /// `created_in_future` is answered only if the id is retained for that time.
    pub retains_future_ids: bool,
    /// A resend may omit the spaces at the end of a reference that version 1 has recorded.
    pub matches_padded_references: bool,
    /// A cluster without a nonce executes commands only from requests that have one.
    pub requires_command_nonce: bool,
    /// See `Directory::find_cosigners`.
    pub requires_cosigners: bool,
    /// A request whose command has failed verification is not verified again.
    pub remembers_failed_commands: bool,
    /// A tally waits in running time, and anew after each replacement.
    pub times_tallies_by_running_time: bool,

    /// See [`crate::EXCESS_PENDING_COUNT`]. Version 4 also adds the state of `version_4.rs`, with the
    /// requests that use it.
    pub allows_excess_pending: bool,

    /// A guard's record is retained as long as the one that it replaces, even if that is void.
    pub keeps_guard_retention: bool,
    /// Each entry that one command makes for a bank has its own id.
    pub numbers_postings: bool,
    /// A pending guard counts only while a reservation holds it.
    pub counts_guard_holders: bool,
    /// The start of an era keeps the rejections of early commands, executes the records of lost eras from
    /// the cluster file, records a redacted batch as repeated in part, and limits a retention rule to the base.
    pub keeps_commands_across_eras: bool,
    /// A reservation holds no cover from its expiry on, even if its release follows in a later block.
    pub frees_expired_cover: bool,
    /// The id log is compacted after the requests, in proportion to their records.
    pub paces_compaction: bool,
    /// A stale details key keeps every new transfer of its request from executing, and not only its chain.
    pub defers_stale_requests: bool,
    /// See `FutureTimes`.
    pub separates_future_times: bool,
    /// After a `record_limit` for a closed time, no later new transfer of that request executes.
    pub defers_after_closed_time: bool,
    /// A recorded conflict with a pending guard takes the status with which that guard ends.
    pub updates_pending_conflicts: bool,
}

const CURRENT: Rules = Rules {
    answers_conflicts: true,
    skips_covered_records: true,
    limits_restricted_records: true,
    limits_expiries: true,
    limits_all_pending: true,
    tallies_evidence: true,
    records_early_commands: true,
    checks_new_members: true,
    has_timeline: true,
    stores_expired_records: true,
    records_absent_reads: true,
    retains_future_ids: true,
    matches_padded_references: true,
    requires_command_nonce: true,
    requires_cosigners: true,
    remembers_failed_commands: true,
    times_tallies_by_running_time: true,
    allows_excess_pending: true,
    keeps_guard_retention: true,
    numbers_postings: true,
    counts_guard_holders: true,
    keeps_commands_across_eras: true,
    frees_expired_cover: true,
    paces_compaction: true,
    defers_stale_requests: true,
    separates_future_times: true,
    defers_after_closed_time: true,
    updates_pending_conflicts: true,
};

impl Rules {
    #[inline]
    pub fn select(version: RuleVersion) -> &'static Self {
        match version {
            RuleVersion::V1 => &version_1::RULES,
            RuleVersion::V2 => &version_2::RULES,
            RuleVersion::V3 => &version_3::RULES,
            RuleVersion::V4 => &version_4::RULES,
            RuleVersion::V5 => &CURRENT,
        }
    }
}

impl Ledger {
    #[inline]
    pub(crate) fn rules(&self) -> &'static Rules {
        Rules::select(self.version)
    }

    /// Migrates the state before a block of `version`, which is in `view`.
    pub(crate) fn upgrade_rules(&mut self, version: RuleVersion, view: View) {
        let ended_versions = self.version..version;
        if ended_versions.contains(&RuleVersion::V1) {
            self.upgrade_from_version_1(view);
        }
        if ended_versions.contains(&RuleVersion::V2) {
            self.upgrade_from_version_2();
        }
        if ended_versions.contains(&RuleVersion::V3) {
            self.upgrade_from_version_3();
        }
        if ended_versions.contains(&RuleVersion::V4) {
            self.id_log.estimate_regular_times(self.cluster.id_window());
        }
        self.version = self.version.max(version);
    }
}
