//! The JSON form of positions, which an auditor verifies with the cluster file alone.
//!
//! `proof` is the extract that `certificate` covers. Verification derives every other field from
//! it again, so none can be altered unnoticed.

use anyhow::{Context as _, Result, ensure};
use dimora_ledger::{CertifiedExtract, LedgerExtract, Position, Positions, Turnover};
use dimora_types::{BankId, BlockCertificate, ClusterFile, Currency, Digest, Height, Suspension};
use serde::{Deserialize, Serialize};

use super::format::format_day;
use crate::output::{format_minor_units, format_time, get_bank_name};

const FORMAT_VERSION: u32 = 1;

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PositionsReport {
    format_version: u32,
    cluster_id: Digest,
    /// The last block that the positions include, and its time.
    pub height: Height,
    pub time: String,
    /// The business day. Like its cut-off and all turnover, it is `None` under rule version 1.
    pub day: Option<String>,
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

/// Of one account, or summed over those of a currency.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Figures {
    pub opening_balance: Option<String>,
    pub debits: Option<String>,
    pub credits: Option<String>,
    pub fundings: Option<String>,
    pub withdrawals: Option<String>,
    pub balance: String,
    pub reserved: String,
    pub credit_limit: String,
    pub debit_count: Option<u64>,
    pub credit_count: Option<u64>,
}

impl Figures {
    fn sum_accounts(accounts: &[Position], currency: Currency) -> Self {
        let format_sum = |select: fn(&Position) -> i128| {
            format_minor_units(accounts.iter().map(select).sum(), currency)
        };
        let format_turnover =
            |select| sum_turnover(accounts, select).map(|sum| format_minor_units(sum, currency));
        Self {
            opening_balance: format_turnover(|it| it.opening_balance.0.into()),
            debits: format_turnover(|it| it.debits.cast_signed()),
            credits: format_turnover(|it| it.credits.cast_signed()),
            fundings: format_turnover(|it| it.fundings.cast_signed()),
            withdrawals: format_turnover(|it| it.withdrawals.cast_signed()),
            balance: format_sum(|it| it.balance.0.into()),
            reserved: format_sum(|it| it.reserved.0.into()),
            credit_limit: format_sum(|it| it.credit_limit.0.into()),
            debit_count: accounts
                .iter()
                .map(|it| Some(it.turnover?.debit_count))
                .sum(),
            credit_count: accounts
                .iter()
                .map(|it| Some(it.turnover?.credit_count))
                .sum(),
        }
    }
}

fn sum_turnover(accounts: &[Position], select: fn(&Turnover) -> i128) -> Option<i128> {
    accounts
        .iter()
        .map(|it| it.turnover.as_ref().map(select))
        .sum()
}

fn compute_totals(positions: &Positions) -> Vec<TotalRow> {
    let rows = positions.supply.iter().map(|(&currency, &supply)| {
        let accounts = positions
            .accounts
            .iter()
            .filter(|it| it.currency == currency);
        let accounts: Vec<_> = accounts.copied().collect();
        let balance: i128 = accounts.iter().map(|it| i128::from(it.balance.0)).sum();
        let expected_balance = sum_turnover(&accounts, |it| {
            i128::from(it.opening_balance.0) + it.fundings.cast_signed()
                - it.withdrawals.cast_signed()
        });
        let figures = Figures::sum_accounts(&accounts, currency);
        TotalRow {
            currency,
            supply: format_minor_units(supply, currency),
            is_reconciled: balance == supply
                && figures.debits == figures.credits
                && expected_balance.is_none_or(|expected| expected == balance),
            figures,
        }
    });
    rows.collect()
}

impl PositionsReport {
    pub fn build(extract: &CertifiedExtract, cluster: &ClusterFile) -> Result<Self> {
        let positions =
            (extract.read_positions()?).with_context(|| describe_missing_close(extract))?;
        let directory = extract.directory();
        let closed_day = extract.extract().day();
        let day = closed_day.or(extract.calendar().map(|calendar| calendar.open_day));
        let period =
            (extract.calendar().zip(day)).map(|(calendar, day)| calendar.compute_period(day));
        let rows = positions.accounts.iter().map(|position| {
            let suspension = positions.suspensions[position.bank.0 as usize - 1];
            PositionRow {
                bank: get_bank_name(directory, position.bank),
                bank_id: position.bank,
                currency: position.currency,
                figures: Figures::sum_accounts(&[*position], position.currency),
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
        Ok(Self {
            format_version: FORMAT_VERSION,
            cluster_id: *cluster.cluster_id(),
            height: positions.height,
            time: format_time(positions.time),
            day: day.map(format_day),
            cut_off_time: period.map(|period| format_time(period.end)),
            is_closed: closed_day.is_some(),
            positions: rows.collect(),
            totals: compute_totals(&positions),
            suspensions: suspensions.collect(),
            certificate: extract.certificate().clone(),
            proof: extract.extract().encode(),
        })
    }

    pub fn verify(&self, cluster: &ClusterFile) -> Result<()> {
        ensure!(
            self.format_version == FORMAT_VERSION,
            "format_version is {}, and this program reads {FORMAT_VERSION}",
            self.format_version
        );
        ensure!(
            self.cluster_id == *cluster.cluster_id(),
            "it is for cluster {}, not for cluster {}",
            self.cluster_id,
            cluster.cluster_id()
        );
        let extract = LedgerExtract::decode(&self.proof)?;
        let extract = extract.verify(self.certificate.clone(), cluster.committee())?;
        ensure!(
            *self == Self::build(&extract, cluster)?,
            "its fields differ from the certified state in `proof`"
        );
        Ok(())
    }
}

fn describe_missing_close(extract: &CertifiedExtract) -> String {
    let day = extract.extract().day().map(format_day).unwrap_or_default();
    let Some(calendar) = extract.calendar() else {
        return format!(
            "there is no close of {day}: this ledger has rule version 1, which has no cut-offs"
        );
    };
    let kept_days = match calendar.closes.front().zip(calendar.closes.back()) {
        Some((first, last)) => format!(
            "the closes of {} to {} are kept",
            format_day(first.day),
            format_day(last.last_day)
        ),
        None => "no day has closed yet".to_owned(),
    };
    format!(
        "there is no close of {day}: {kept_days}, and the cut-off of {} is at {}",
        format_day(calendar.open_day),
        format_time(calendar.next_cut_off_time)
    )
}
