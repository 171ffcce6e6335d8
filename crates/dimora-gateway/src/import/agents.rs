//! Finds the payees of a file, and checks its other bank identifiers against payer and payee.
//!
//! Invariant: a file is paid only if every identifier that names a member names the expected one.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use dimora_types::{Bank, BankId, Label};
use futures::{StreamExt as _, TryStreamExt as _};

use super::error::Problem;
use super::payment_file::FileFormat;
use super::submission::SubmissionError;
use crate::banks::BankResolver;

const MAX_CONCURRENT_LOOKUP_COUNT: usize = 32;
/// The length of a BIC without its branch code.
const BIC_PARTY_LENGTH: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Party {
    Payer,
    Payee(Label),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum AliasKind {
    Bic,
    MemberId,
    /// May be a customer's name, so it is looked up in the cluster file and never sent to a node.
    FreeText,
    Other,
}

/// An identifier in the file that must not name another member than `party`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AgentCheck {
    pub party: Party,
    /// The element or column.
    pub field: &'static str,
    pub kind: AliasKind,
    pub alias: Label,
    /// Whether `alias` must name `party`. Otherwise it may also name a bank outside the ledger.
    pub is_required: bool,
}

impl AgentCheck {
    /// Returns the check that `text` names no other member than `party`, if it could name one.
    pub fn for_free_text(field: &'static str, party: Party, text: &str) -> Option<Self> {
        Some(Self {
            party,
            field,
            kind: AliasKind::FreeText,
            alias: text.parse().ok()?,
            is_required: false,
        })
    }

    fn is_satisfied(&self, expected: &Bank, actual: Option<BankId>) -> bool {
        let Some(actual) = actual else {
            // A bank without a registered member id cannot contradict one.
            let is_unverifiable = self.kind == AliasKind::MemberId
                && expected.member_id.is_none()
                && self.party != Party::Payer;
            return !self.is_required || is_unverifiable;
        };
        // A BIC that matches a bank's name or member id is not that bank's BIC.
        let get_party = |bic: &Label| Some(bic.as_str().get(..BIC_PARTY_LENGTH)?.to_uppercase());
        let has_kind = self.kind != AliasKind::Bic
            || (expected.bic.as_ref()).is_some_and(|bic| get_party(bic) == get_party(&self.alias));
        actual == expected.id && has_kind
    }
}

/// The distinct bank identifiers of a file, each with the position of its first use.
#[derive(Default)]
pub struct Agents {
    payees: BTreeMap<Label, u64>,
    checks: BTreeMap<AgentCheck, u64>,
}

impl Agents {
    pub fn add_transfer(&mut self, payee: Label, checks: Vec<AgentCheck>, position: u64) {
        self.payees.entry(payee).or_insert(position);
        for check in checks {
            self.checks.entry(check).or_insert(position);
        }
    }

    pub fn payee_count(&self) -> usize {
        self.payees.len()
    }

    pub fn check_count(&self) -> usize {
        self.checks.len()
    }

    /// Returns the bank of each payee, once every check has passed.
    pub async fn resolve_payees(
        &self,
        banks: &BankResolver,
        format: FileFormat,
    ) -> Result<HashMap<Label, BankId>, SubmissionError> {
        let members = self.find_members(banks).await?;
        let mut unknown_payees: Vec<_> = (self.payees.iter())
            .filter(|(payee, _)| !members.contains_key(*payee))
            .collect();
        unknown_payees.sort_by_key(|(_, position)| **position);
        let mut unknown_payees = (unknown_payees.into_iter())
            .map(|(payee, position)| (format.get_location(*position), payee.clone()));
        if let Some((location, payee)) = unknown_payees.next() {
            let others = unknown_payees.collect();
            return Err(Problem::UnknownPayees { payee, others }.at(location).into());
        }
        let cluster = banks.client().cluster();
        let mut checks: Vec<_> = self.checks.iter().collect();
        checks.sort_by_key(|(_, position)| **position);
        for (check, position) in checks {
            let (role, expected) = match &check.party {
                Party::Payer => ("payer", banks.client().bank()),
                Party::Payee(payee) => ("payee", Ok(members[payee])),
            };
            let expected = async { banks.get_bank(expected?).await }.await;
            let expected = expected.map_err(|source| SubmissionError::Lookup {
                alias: check.alias.clone(),
                source,
            })?;
            let actual = match check.kind {
                AliasKind::FreeText => {
                    let bank = cluster.directory().find_bank(check.alias.as_str());
                    bank.map(|bank| bank.id)
                }
                _ => members.get(&check.alias).copied(),
            };
            if !check.is_satisfied(&expected, actual) {
                let problem = Problem::OtherAgent {
                    field: check.field,
                    alias: check.alias.to_string(),
                    role,
                    expected: expected.name.to_string(),
                };
                return Err(problem.at(format.get_location(*position)).into());
            }
        }
        Ok(members)
    }

    /// Returns the bank of each identifier that names one.
    async fn find_members(
        &self,
        banks: &BankResolver,
    ) -> Result<HashMap<Label, BankId>, SubmissionError> {
        let checks = (self.checks.keys()).filter(|check| check.kind != AliasKind::FreeText);
        let checked_aliases = checks.map(|check| &check.alias);
        let aliases: BTreeSet<_> = self.payees.keys().chain(checked_aliases).cloned().collect();
        let look_up = |alias: Label| async move {
            match banks.find_bank_id(alias.as_str()).await {
                Ok(bank) => Ok(bank.map(|bank| (alias, bank))),
                Err(source) => Err(SubmissionError::Lookup { alias, source }),
            }
        };
        let lookups = futures::stream::iter(aliases).map(look_up);
        let members: Vec<_> = lookups
            .buffered(MAX_CONCURRENT_LOOKUP_COUNT)
            .try_collect()
            .await?;
        Ok(members.into_iter().flatten().collect())
    }
}
