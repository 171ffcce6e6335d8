//! An account statement as camt.053.001.08 or CSV.
//!
//! Both list booked entries only, so the opening balance plus the entries equals the closing
//! balance. Reservations and their releases change no balance and are left out.

use dimora_types::{Balance, Bank, Currency, Direction, EntryKind, Timestamp, hash_value};

use super::csv::{append_row, escape_formula};
use super::transaction_details::add_entry_details;
use super::xml::{XmlBuilder, format_compact_digest};
use crate::account::format_direction;
use crate::resolved_entry::ResolvedEntry;
use crate::time::{format_day, format_time};

const CSV_COLUMNS: [&str; 11] = [
    "sequence",
    "time",
    "kind",
    "direction",
    "id",
    "counterparty",
    "amount",
    "currency",
    "balance",
    "reference",
    "text_id",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StatementFormat {
    Csv,
    Camt053,
}

#[derive(Clone, Debug)]
pub struct StatementSummary {
    pub owner: Bank,
    pub currency: Currency,
    pub first_sequence: u64,
    /// `first_sequence - 1` if the statement has no entries.
    pub last_sequence: u64,
    pub opening_balance: Balance,
    pub closing_balance: Balance,
    pub opening_time: Timestamp,
    pub closing_time: Timestamp,
    /// If false, no statement can start at `closing_time` without a gap or an overlap, so camt.053 states
    /// no period.
    pub is_closing_time_pinned: bool,
    pub created_at: Timestamp,
}

/// Builds a statement in chunks, so that a statement of any size can be streamed.
#[derive(Clone)]
pub struct StatementBuilder(Output);

#[derive(Clone)]
enum Output {
    Csv(String),
    Camt053(XmlBuilder),
}

impl StatementBuilder {
    pub fn new(format: StatementFormat, summary: &StatementSummary) -> Self {
        Self(match format {
            StatementFormat::Csv => Output::Csv(CSV_COLUMNS.join(",") + "\n"),
            StatementFormat::Camt053 => Output::Camt053(start_camt053(summary)),
        })
    }

    pub fn add_entry(&mut self, resolved: &ResolvedEntry) {
        let entry = &resolved.entry;
        match &mut self.0 {
            _ if !entry.kind.is_booked() => {}
            Output::Csv(text) => add_csv_row(text, resolved),
            Output::Camt053(xml) => {
                xml.reserve_entry();
                xml.add_element("Ntry", |xml| add_entry(xml, resolved));
            }
        }
    }

    pub fn finish_statement(&mut self) {
        if let Output::Camt053(xml) = &mut self.0 {
            xml.close_document();
        }
    }

    /// Removes and returns what has been built so far.
    pub fn take_output(&mut self) -> String {
        match &mut self.0 {
            Output::Csv(text) => std::mem::take(text),
            Output::Camt053(xml) => xml.take_output(),
        }
    }
}

/// The amount is negative for a debit, so that the column sums to the change in balance.
fn add_csv_row(text: &mut String, resolved: &ResolvedEntry) {
    let (entry, counterparty) = (&resolved.entry, resolved.counterparty.as_ref());
    let sign = if entry.direction == Direction::Debit {
        "-"
    } else {
        ""
    };
    let text_id_error = resolved.get_text_id_error().map(|it| format!("#{it}"));
    let cells = [
        &entry.sequence.to_string(),
        &format_time(entry.time),
        entry.kind.as_str(),
        format_direction(entry.direction),
        &entry.id.to_string(),
        &escape_formula(counterparty.map_or("", |bank| bank.name.as_str())),
        &format!("{sign}{}", entry.amount.format(entry.currency)),
        entry.currency.as_str(),
        &entry.balance.format(entry.currency),
        &escape_formula(entry.reference.as_str()),
        &escape_formula(
            (resolved.text_id.as_deref())
                .or(text_id_error.as_deref())
                .unwrap_or_default(),
        ),
    ];
    append_row(text, &cells);
}

/// Two statements share an id only if they have the same account, entries and period.
fn derive_statement_id(summary: &StatementSummary) -> String {
    let account = (summary.owner.id, summary.currency);
    let entries = (summary.first_sequence, summary.last_sequence);
    let period = (summary.opening_time, summary.closing_time);
    format_compact_digest(hash_value(
        "dimora/statement-id/1",
        &(account, entries, period),
    ))
}

fn start_camt053(summary: &StatementSummary) -> XmlBuilder {
    let StatementSummary {
        owner, currency, ..
    } = summary;
    let mut xml = XmlBuilder::start_message("camt.053.001.08", "BkToCstmrStmt", summary.created_at);
    xml.open_element("Stmt");
    xml.add_id("Id", &derive_statement_id(summary));
    xml.add_element("RptgSeq/FrToSeq", |xml| {
        xml.add_text("FrSeq", &summary.first_sequence.to_string());
        xml.add_text("ToSeq", &summary.last_sequence.to_string());
    });
    xml.add_text("CreDtTm", &format_time(summary.created_at));
    if summary.is_closing_time_pinned {
        xml.add_element("FrToDt", |xml| {
            xml.add_text("FrDtTm", &format_time(summary.opening_time));
            xml.add_text("ToDtTm", &format_time(summary.closing_time));
        });
    }
    add_account(&mut xml, owner, *currency);
    for (code, balance, time) in [
        ("OPBD", summary.opening_balance, summary.opening_time),
        ("CLBD", summary.closing_balance, summary.closing_time),
    ] {
        xml.add_element("Bal", |xml| {
            xml.add_text("Tp/CdOrPrtry/Cd", code);
            xml.add_amount(
                "Amt",
                &balance.magnitude().format(*currency),
                currency.as_str(),
            );
            xml.add_text("CdtDbtInd", if balance.0 < 0 { "DBIT" } else { "CRDT" });
            xml.add_text("Dt/DtTm", &format_time(time));
        });
    }
    xml
}

pub(super) fn add_account(xml: &mut XmlBuilder, owner: &Bank, currency: Currency) {
    xml.add_element("Acct", |xml| {
        xml.add_text("Id/Othr/Id", &format!("{}-{currency}", owner.id));
        xml.add_text("Ccy", currency.as_str());
        xml.add_element("Ownr", |xml| {
            xml.add_limited_text("Nm", owner.name.as_str(), usize::MAX);
            xml.add_text(
                "Id/OrgId/AnyBIC",
                owner.bic.as_ref().map_or("", |bic| bic.as_str()),
            );
        });
    });
}

/// Adds the content of an `Ntry`, which camt.054 shares.
pub(super) fn add_entry(xml: &mut XmlBuilder, resolved: &ResolvedEntry) {
    let entry = &resolved.entry;
    let (indicator, family) = match entry.direction {
        Direction::Debit => ("DBIT", "ICDT"),
        Direction::Credit => ("CRDT", "RCDT"),
    };
    let time = format_time(entry.time);
    xml.add_text("NtryRef", &entry.sequence.to_string());
    xml.add_amount(
        "Amt",
        &entry.amount.format(entry.currency),
        entry.currency.as_str(),
    );
    xml.add_text("CdtDbtInd", indicator);
    xml.add_text(
        "Sts/Cd",
        if entry.kind.is_booked() {
            "BOOK"
        } else {
            "INFO"
        },
    );
    xml.add_text("BookgDt/DtTm", &time);
    match resolved.business_day {
        Some(day) => xml.add_text("ValDt/Dt", &format_day(day)),
        None => xml.add_text("ValDt/DtTm", &time),
    }
    xml.add_element("BkTxCd", |xml| {
        if entry.kind == EntryKind::Transfer {
            xml.add_element("Domn", |xml| {
                xml.add_text("Cd", "PMNT");
                xml.add_element("Fmly", |xml| {
                    xml.add_text("Cd", family);
                    xml.add_text("SubFmlyCd", "FICT");
                });
            });
        }
        xml.add_text("Prtry/Cd", entry.kind.as_str());
    });
    xml.add_element("NtryDtls", |xml| add_entry_details(xml, resolved));
}
