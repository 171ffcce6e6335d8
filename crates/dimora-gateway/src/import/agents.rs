//! Finds the payees of a file, and checks its other bank identifiers against payer and payee.
//!
//! Invariant: a file is paid only if every identifier that names a member names the expected one.

use std::collections::{BTreeMap, HashMap};
use std::io;

use borsh::BorshSerialize;
use dimora_types::{BankId, Directory, Label};
use futures::{StreamExt as _, TryStreamExt as _};
use tempfile::SpooledTempFile;

use super::agent_check::{AgentCheck, AliasKind, Party};
use super::error::{ImportError, Problem};
use super::payment_file::FileFormat;
use super::submission::SubmissionError;
use crate::banks::BankResolver;
use crate::spool::{MAX_MEMORY_SPOOL_BYTES, read_spool};

const MAX_CONCURRENT_LOOKUP_COUNT: usize = 32;
/// Further checks of free text move to the spool.
const MAX_MEMORY_TEXT_COUNT: usize = 10_000;

/// The distinct bank identifiers of a file, each with the position of its first use.
pub struct Agents {
    payees: BTreeMap<Label, u64>,
    checks: BTreeMap<AgentCheck, u64>,
    /// Every row may have other free text, and only that which names a member matters.
    text_checks: BTreeMap<AgentCheck, u64>,
    text_spool: SpooledTempFile,
    spooled_count: u64,
}

impl Agents {
    pub fn new() -> Self {
        Self {
            payees: BTreeMap::new(),
            checks: BTreeMap::new(),
            text_checks: BTreeMap::new(),
            text_spool: SpooledTempFile::new(MAX_MEMORY_SPOOL_BYTES),
            spooled_count: 0,
        }
    }

    pub fn add_transfer(
        &mut self,
        payee: Label,
        checks: Vec<AgentCheck>,
        position: u64,
    ) -> io::Result<()> {
        self.payees.entry(payee).or_insert(position);
        self.add_checks(checks, position)
    }

    /// A check that names a payee needs [`Self::add_transfer`] instead.
    pub fn add_checks(&mut self, checks: Vec<AgentCheck>, position: u64) -> io::Result<()> {
        for check in checks {
            let checks = match check.kind {
                AliasKind::FreeText => &mut self.text_checks,
                _ => &mut self.checks,
            };
            checks.entry(check).or_insert(position);
        }
        if self.text_checks.len() > MAX_MEMORY_TEXT_COUNT {
            let mut writer = io::BufWriter::new(&mut self.text_spool);
            self.spooled_count += self.text_checks.len() as u64;
            for entry in std::mem::take(&mut self.text_checks) {
                entry.serialize(&mut writer)?;
            }
            io::Write::flush(&mut writer)?;
        }
        Ok(())
    }

    /// Moves the free text that names a member of `directory` to `checks`, and drops the rest.
    fn select_text_checks(&mut self, directory: &Directory) -> io::Result<()> {
        let entries = read_spool::<(AgentCheck, u64)>(&mut self.text_spool, self.spooled_count)?;
        for entry in entries.chain(std::mem::take(&mut self.text_checks).into_iter().map(Ok)) {
            let (check, position) = entry?;
            if directory.find_bank(check.alias.as_str()).is_some() {
                self.checks.entry(check).or_insert(position);
            }
        }
        Ok(())
    }

    pub fn payee_count(&self) -> usize {
        self.payees.len()
    }

    /// The position of each payee's first use.
    pub fn payee_positions(&self) -> &BTreeMap<Label, u64> {
        &self.payees
    }

    pub fn check_count(&self) -> usize {
        self.checks.len()
    }

    /// Returns the bank of each payee, once every check has passed.
    pub async fn resolve_payees(
        &mut self,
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
        (self.select_text_checks(cluster.directory())).map_err(ImportError::from)?;
        let mut checks: Vec<_> = self.checks.iter().collect();
        checks.sort_by_key(|(_, position)| **position);
        for (check, position) in checks {
            let (role, expected) = match &check.party {
                Party::Payer => ("payer", banks.client().bank()),
                Party::Payee(payee) | Party::Either(payee) => ("payee", Ok(members[payee])),
                Party::NonMember(row_number) => {
                    let location = format.get_location(row_number.unwrap_or(*position));
                    let repair = check.field.to_string();
                    let payee = check.alias.clone();
                    return Err(Problem::OtherPayeeReading { repair, payee }
                        .at(location)
                        .into());
                }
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
            let is_payer =
                matches!(check.party, Party::Either(_)) && actual == banks.client().bank().ok();
            if !is_payer && !check.is_satisfied(&expected, actual) {
                let problem = Problem::OtherAgent {
                    field: check.field.to_string(),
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
        let checked_aliases = checks.map(|check| (&check.alias, check.is_required));
        let mut aliases = BTreeMap::<Label, bool>::new();
        for (alias, is_required) in checked_aliases.chain(self.payees.keys().map(|it| (it, true))) {
            *aliases.entry(alias.clone()).or_default() |= is_required;
        }
        let look_up = |(alias, is_required): (Label, bool)| async move {
            let bank = match is_required {
                true => banks.find_bank_id(alias.as_str()).await,
                false => banks.find_recent_bank_id(alias.as_str()).await,
            };
            match bank {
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
