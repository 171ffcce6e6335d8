//! The state that rule version 4 adds. It is empty under earlier rules, and no part of their hash.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{BankId, NodeId, PublicKey, RetentionRule, RuleVersion, Timestamp, encode};

use crate::calendar::Calendar;
use crate::details_keys::DetailsKeys;
use crate::hashed::Hashed;
use crate::id_log::IdLog;
use crate::ledger::Ledger;
use crate::permanent::{MarkerUsage, PermanentState};
use crate::registry::{CommandBlocks, DebitSuspensions};

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Version4State {
    /// The last `retain_until` of the transfers from earlier rules, or `None` if there was none.
    pub unguarded_until: Option<Timestamp>,
    /// The same for each bank that has sent transfers with an earlier program since, rounded up.
    pub unguarded_banks: Hashed<BTreeMap<BankId, Timestamp>>,
    pub permanent: PermanentState,
    pub details_keys: DetailsKeys,
    /// `None` until a command replaces the rule of the cluster file.
    pub retention_rule: Option<RetentionRule>,
    pub calendar: Hashed<Calendar>,
    pub command_blocks: Hashed<CommandBlocks>,
    pub debit_suspensions: Hashed<DebitSuspensions>,
    pub auditors: Hashed<BTreeSet<PublicKey>>,
    pub barred_nodes: BTreeSet<NodeId>,
}

impl Version4State {
    /// Encodes the digests of the fields that [`crate::state_hash::StateParts`] does not name.
    pub fn encode_digests(&mut self) -> Vec<u8> {
        encode(&(
            self.unguarded_until,
            (self.unguarded_banks).compute_digest("dimora/unguarded-banks/1"),
            &self.retention_rule,
            self.auditors.compute_digest("dimora/auditors/1"),
            &self.barred_nodes,
            self.permanent.compute_digest(),
            self.details_keys.compute_digest(),
        ))
    }
}

impl Ledger {
    #[inline]
    pub(crate) fn has_version_4_rules(&self) -> bool {
        self.version >= RuleVersion::V4
    }

    /// Returns true if the bank is suspended, wholly or for debits only.
    #[inline]
    pub(crate) fn are_debits_suspended(&self, bank: BankId) -> bool {
        self.directory().is_suspended(bank) || self.version_4.debit_suspensions.contains(&bank)
    }

    /// Returns true while the id window can hold a transfer from earlier rules, or one that `bank` has
    /// sent with an earlier program. Neither has a guard.
    pub(crate) fn has_unguarded_ids(&self, bank: Option<BankId>) -> bool {
        let state = &self.version_4;
        let own_until = bank.and_then(|bank| state.unguarded_banks.get(&bank).copied());
        !self.has_version_4_rules()
            || state.unguarded_until.max(own_until) >= Some(self.id_horizon())
    }

    /// The markers of undated transfers, their guards, and the pins. Its generations never expire.
    pub fn permanent_log(&self) -> &IdLog {
        self.version_4.permanent.log()
    }

    /// The keys that may read the outcome stream, besides the operators'.
    pub fn auditors(&self) -> &BTreeSet<PublicKey> {
        &self.version_4.auditors
    }

    /// The nodes that the operators have barred from being the master's primary.
    pub fn barred_nodes(&self) -> &BTreeSet<NodeId> {
        &self.version_4.barred_nodes
    }

    pub fn get_retention_rule(&self) -> RetentionRule {
        let genesis_rule = self.cluster.spec().retention.as_ref();
        let rule = self.version_4.retention_rule.as_ref().or(genesis_rule);
        rule.cloned().unwrap_or_default()
    }

    pub fn get_marker_usage(&self) -> MarkerUsage {
        self.version_4.permanent.get_marker_usage()
    }
}
