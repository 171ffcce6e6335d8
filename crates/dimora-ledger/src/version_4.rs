//! The state that rule version 4 adds. It is empty under earlier rules, and no part of their hash.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{BankId, NodeId, PublicKey, RetentionRule, Timestamp, encode};

use crate::calendar::Calendar;
use crate::details_keys::DetailsKeys;
use crate::hashed::Hashed;
use crate::permanent::PermanentState;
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
