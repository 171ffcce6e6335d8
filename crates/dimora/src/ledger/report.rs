//! The JSON form of positions, which an auditor verifies with the cluster file alone.
//!
//! `proof` is the extract that `certificate` covers. Verification derives every other field from
//! it again, so none can be altered unnoticed.

use anyhow::{Result, ensure};
use dimora_ledger::{CertifiedExtract, Positions, Suspension};
use dimora_types::{BankId, BlockCertificate, ClusterFile, Currency, Digest, Height};
use serde::{Deserialize, Serialize};

use super::figures::{Figures, format_minor_units, is_reconciled};
use super::period::format_day;
use crate::admin::check_file_header;
use crate::output::{format_time, get_bank_name};

const FORMAT_VERSION: u32 = 1;

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PositionsReport {
    format_version: u32,
    cluster_id: Digest,
    /// The last block that the positions include, and its time.
    pub height: Height,
    pub time: String,
    /// The business day. Like its cut-off and all turnover, it is `None` before rule version 4.
    pub day: Option<String>,
    /// The day's first block.
    pub first_height: Option<Height>,
    pub cut_off_time: Option<String>,
    pub is_closed: bool,
    pub positions: Vec<PositionRow>,
    pub totals: Vec<TotalRow>,
    /// Also lists the suspended banks that have no account.
    pub suspensions: Vec<SuspensionRow>,
    pub certificate: BlockCertificate,
    #[serde(with = "hex")]
    proof: Vec<u8>,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PositionRow {
    pub bank: String,
    pub bank_id: BankId,
    pub currency: Currency,
    #[serde(flatten)]
    pub figures: Figures,
    pub is_suspended: bool,
    pub suspension: String,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TotalRow {
    pub currency: Currency,
    #[serde(flatten)]
    pub figures: Figures,
    /// The genesis balances and all fundings less all withdrawals, which the ledger counts apart.
    pub supply: String,
    pub is_reconciled: bool,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SuspensionRow {
    pub bank: String,
    pub suspension: String,
}

fn compute_totals(positions: &Positions) -> Vec<TotalRow> {
    let rows = positions.supply.iter().map(|(&currency, &supply)| {
        let accounts = positions.accounts.iter();
        let accounts = accounts.filter(|it| it.account.currency == currency);
        let accounts: Vec<_> = accounts.copied().collect();
        TotalRow {
            currency,
            figures: Figures::sum_positions(&accounts, currency),
            supply: format_minor_units(supply, currency),
            is_reconciled: is_reconciled(&accounts, supply),
        }
    });
    rows.collect()
}

impl PositionsReport {
    pub fn build(extract: &CertifiedExtract, cluster: &ClusterFile) -> Self {
        let (positions, directory) = (extract.positions(), extract.directory());
        // The day, its first block and its cut-off.
        let period = extract
            .calendar()
            .map(|calendar| match extract.closed_day() {
                Some(day) => {
                    let close = calendar.closes[&day];
                    (day, close.first_height, close.cut_off_time)
                }
                None => (
                    calendar.open_day,
                    calendar.open_height,
                    calendar.next_cut_off_time,
                ),
            });
        let rows = positions.accounts.iter().map(|position| {
            let suspension = positions.suspensions[position.bank.0 as usize - 1];
            PositionRow {
                bank: get_bank_name(directory, position.bank),
                bank_id: position.bank,
                currency: position.account.currency,
                figures: Figures::sum_positions(&[*position], position.account.currency),
                is_suspended: suspension != Suspension::None,
                suspension: suspension.as_str().to_owned(),
            }
        });
        let suspensions = (directory.banks().iter().zip(&positions.suspensions))
            .filter(|(_, suspension)| **suspension != Suspension::None)
            .map(|(bank, suspension)| SuspensionRow {
                bank: bank.name.to_string(),
                suspension: suspension.as_str().to_owned(),
            });
        Self {
            format_version: FORMAT_VERSION,
            cluster_id: *cluster.cluster_id(),
            height: positions.height,
            time: format_time(positions.time),
            day: period.map(|(day, ..)| format_day(day)),
            first_height: period.map(|(_, first_height, _)| first_height),
            cut_off_time: period.map(|(.., time)| format_time(time)),
            is_closed: extract.closed_day().is_some(),
            positions: rows.collect(),
            totals: compute_totals(positions),
            suspensions: suspensions.collect(),
            certificate: extract.certificate().clone(),
            proof: extract.as_bytes().to_vec(),
        }
    }

    pub fn verify(&self, cluster: &ClusterFile) -> Result<()> {
        check_file_header(
            self.format_version,
            FORMAT_VERSION,
            &self.cluster_id,
            cluster,
        )?;
        let extract =
            CertifiedExtract::verify(self.proof.clone(), self.certificate.clone(), cluster)?;
        ensure!(
            *self == Self::build(&extract, cluster),
            "its fields differ from the certified state in `proof`"
        );
        Ok(())
    }
}
