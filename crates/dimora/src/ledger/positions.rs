//! `dimora ledger positions`, and its text and CSV forms.

use anyhow::{Result, ensure};
use clap::Args;
use dimora_gateway::export::escape_formula;
use dimora_storage::CopyScope;
use dimora_types::{Currency, Day};

use super::figures::Figures;
use super::format::{Format, FormatOptions, format_csv_row};
use super::period::{explain_missing_close, format_day, parse_day};
use super::report::PositionsReport;
use super::source::SourceOptions;
use crate::output::{Output, print_line, print_text};

/// The columns of the text form, with which the CSV form starts.
const COLUMNS: [&str; 10] = [
    "bank",
    "currency",
    "opening_balance",
    "debits",
    "credits",
    "fundings",
    "withdrawals",
    "balance",
    "reserved",
    "credit_limit",
];
const MORE_CSV_COLUMNS: &str = "debit_count,credit_count,suspension,bank_id,day,height,\
    insufficient_funds_count,insufficient_funds_amount";

#[derive(Args)]
pub struct PositionsOptions {
    /// The business day whose close to print
    #[arg(long, value_name = "DATE", value_parser = parse_day)]
    day: Option<Day>,
    #[command(flatten)]
    format: FormatOptions,
    #[command(flatten)]
    source: SourceOptions,
}

impl PositionsOptions {
    pub async fn print_positions(self, output: Output) -> Result<()> {
        let format = self.format.select_format(output)?;
        let source = self.source.open_source(self.day, CopyScope::State).await?;
        if let Some(day) = self.day {
            ensure!(
                source.extract.closed_day() == Some(day),
                "there is no close of {}: {}",
                format_day(day),
                explain_missing_close(day, source.extract.calendar())
            );
        }
        let report = PositionsReport::build(&source.extract, &source.cluster);
        match format {
            Format::Text => print_line(format_positions(&report)),
            Format::Json => print_line(serde_json::to_string(&report)?),
            Format::Csv => print_text(format_csv(&report)),
        }
    }
}

/// Returns one cell for each of [`COLUMNS`].
fn list_cells<'a>(name: &'a str, currency: &'a Currency, figures: &'a Figures) -> [&'a str; 10] {
    let get_text = |figure: &'a Option<String>| figure.as_deref().unwrap_or_default();
    [
        name,
        currency.as_str(),
        get_text(&figures.opening_balance),
        get_text(&figures.debits),
        get_text(&figures.credits),
        get_text(&figures.fundings),
        get_text(&figures.withdrawals),
        &figures.balance,
        &figures.reserved,
        &figures.credit_limit,
    ]
}

fn format_csv(report: &PositionsReport) -> String {
    let mut text = format!("{},{MORE_CSV_COLUMNS}\n", COLUMNS.join(","));
    let format_count = |count: Option<u64>| count.map(|it| it.to_string()).unwrap_or_default();
    for row in &report.positions {
        let name = escape_formula(&row.bank);
        let mut cells = list_cells(&name, &row.currency, &row.figures)
            .map(String::from)
            .to_vec();
        cells.extend([
            format_count(row.figures.debit_count),
            format_count(row.figures.credit_count),
            row.suspension.clone(),
            row.bank_id.to_string(),
            report.day.clone().unwrap_or_default(),
            report.height.to_string(),
            format_count(row.figures.insufficient_funds_count),
            (row.figures.insufficient_funds_amount.clone()).unwrap_or_default(),
        ]);
        text += &format_csv_row(&cells);
    }
    text
}

pub fn format_positions(report: &PositionsReport) -> String {
    let mut lines = vec![format!(
        "Positions after block {} at {}",
        report.height, report.time
    )];
    if let (Some(day), Some(time)) = (&report.day, &report.cut_off_time) {
        let state = if report.is_closed {
            "closed at"
        } else {
            "open until"
        };
        lines.push(format!("Business day {day}, {state} {time}"));
    }
    let mut rows = vec![COLUMNS];
    rows.extend(
        (report.positions.iter()).map(|it| list_cells(&it.bank, &it.currency, &it.figures)),
    );
    rows.extend((report.totals.iter()).map(|it| list_cells("Total", &it.currency, &it.figures)));
    lines.extend(align_rows(&rows));
    for row in &report.positions {
        let figures = &row.figures;
        if let (Some(count @ 1..), Some(amount)) = (
            figures.insufficient_funds_count,
            &figures.insufficient_funds_amount,
        ) {
            lines.push(format!(
                "Short: {} had {count} transfers of {amount} {} in all rejected for insufficient funds",
                row.bank, row.currency
            ));
        }
    }
    for row in &report.suspensions {
        lines.push(format!("Suspended ({}): {}", row.suspension, row.bank));
    }
    for total in &report.totals {
        let verdict = if total.is_reconciled {
            "reconciles"
        } else {
            "DOES NOT RECONCILE"
        };
        lines.push(format!(
            "{} {verdict} with the genesis balances and all fundings less withdrawals: {}",
            total.currency, total.supply
        ));
    }
    let signers: Vec<_> = report
        .certificate
        .replies
        .iter()
        .map(|it| it.node.0)
        .collect();
    lines.push(format!(
        "Certified in block {} by nodes {signers:?}",
        report.certificate.header.height
    ));
    lines.join("\n")
}

/// Aligns the first column to the left, and the others to the right.
fn align_rows<const N: usize>(rows: &[[&str; N]]) -> impl Iterator<Item = String> {
    let widths: [usize; N] = std::array::from_fn(|index| {
        rows.iter()
            .map(|row| row[index].chars().count())
            .max()
            .unwrap_or(0)
    });
    rows.iter().map(move |row| {
        let cells = row.iter().zip(widths).enumerate();
        let cells = cells.map(|(index, (cell, width))| match index {
            0 => format!("{cell:<width$}"),
            _ => format!("  {cell:>width$}"),
        });
        cells.collect()
    })
}
