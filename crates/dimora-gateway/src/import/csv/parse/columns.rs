//! Decides from its name what a CSV column means.
//!
//! No list of dangerous names is complete, so a name that is not listed here is refused.

use dimora_types::Currency;

use super::harmless_names::is_harmless_name;
use crate::import::agent_check::AliasKind;
use crate::import::dates::DateKind;
use crate::import::units::{WORDS_LIKE_CODES, has_minor_unit_code};
use crate::import::words::{is_listed, split_words};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColumnKind {
    Id,
    Payee,
    Amount,
    Currency,
    Reference,
    Date(DateKind),
    /// Must name the bank that signs.
    Payer,
    /// Must name the same bank as `Payee`.
    PayeeAlias(AliasKind),
    /// The name of the payee or of its customer. It may name no other member than `Payee`.
    PayeeName,
    /// The name of the payer or of its customer. It may name no other member than the payer.
    PayerName,
    /// An option of a transfer that a file cannot set, so it must be false.
    UnsupportedFlag,
    /// Its name cannot change a payment. It is ignored unless a cell contradicts its row.
    Harmless,
    Ignored,
    /// An ignored column with a currency column's name, in a file without another one. A cell must
    /// be the row's currency, or a date, which `Valuta` means in German.
    IgnoredCurrency,
    /// Must be empty.
    Unknown,
}

impl ColumnKind {
    pub fn is_free_text(self) -> bool {
        matches!(
            self,
            Self::Reference | Self::PayeeName | Self::PayerName | Self::Harmless | Self::Ignored
        )
    }
}

/// The names of the columns that are read, in lowercase and without accents or separators.
const KNOWN_NAMES: [(ColumnKind, &str); 9] = [
    (
        ColumnKind::Currency,
        "currency currencycode ccy curr cur wahrung waehrung devise divisa moneda moeda munt \
         valuta waluta валюта 通貨 币种",
    ),
    (
        ColumnKind::Date(DateKind::Creation),
        "created createdat createdon creationdate creationtime credttm timestamp erstelltam",
    ),
    (
        ColumnKind::Date(DateKind::Settlement),
        "date datum data fecha valuedate executiondate settlementdate paymentdate intrbksttlmdt \
         valutadatum wertstellung ausfuhrungsdatum datedevaleur fechavalor datavaluta",
    ),
    (ColumnKind::Payer, "payer from payerbank payerbic instgagt"),
    (
        ColumnKind::PayeeAlias(AliasKind::Bic),
        "bic swift swiftcode payeebic",
    ),
    (
        ColumnKind::PayeeAlias(AliasKind::Other),
        "payeebank bankname memberid",
    ),
    (
        ColumnKind::PayeeName,
        "payeename nameofpayee beneficiaryname creditorname recipientname",
    ),
    (ColumnKind::PayerName, "debtorname"),
    (
        ColumnKind::UnsupportedFlag,
        "istwophase twophase islinked linked",
    ),
];

/// In order of preference.
const REFERENCE_NAMES: &str = "reference paymentreference paymentref remittanceinformation \
    remittanceinfo remittancetext remittance rmtinf ustrd verwendungszweck zahlungsreferenz causale \
    betalingskenmerk referencetext referenz referencia riferimento referentie ref";

pub fn classify_column(name: &str) -> ColumnKind {
    match name.to_ascii_lowercase().as_str() {
        "id" => return ColumnKind::Id,
        "payee" => return ColumnKind::Payee,
        "amount" => return ColumnKind::Amount,
        "reference" => return ColumnKind::Reference,
        // The names that spreadsheets and pandas give to a column of row numbers.
        "#" | "unnamed: 0" => return ColumnKind::Ignored,
        _ => {}
    }
    let words = split_words(name);
    let key = words.concat();
    if let Some((kind, _)) = KNOWN_NAMES.iter().find(|(_, names)| is_listed(names, &key)) {
        return *kind;
    }
    if !is_harmless_name(&words) {
        return ColumnKind::Unknown;
    }
    let has_any = |list| words.iter().any(|word| is_listed(list, word));
    let is_name = has_any("name name1 name2 surname company");
    if is_name && has_any("payee beneficiary creditor recipient") {
        ColumnKind::PayeeName
    } else if is_name && has_any("debtor") {
        ColumnKind::PayerName
    } else {
        ColumnKind::Harmless
    }
}

/// Returns the rank of `name` among those that stand for `reference` in a file without that column.
pub fn find_reference_rank(name: &str) -> Option<usize> {
    let mut words = split_words(name);
    // `Reference No` ranks below every name without such a word.
    let is_number = words
        .pop_if(|word| is_listed("no nr number", word))
        .is_some();
    let (key, mut names) = (words.concat(), REFERENCE_NAMES.split(' '));
    let offset = usize::from(is_number) * names.clone().count();
    Some(offset + names.position(|it| it == key)?)
}

/// Returns the currency of a column such as `Amount (EUR)` or `amount in EUR`.
pub fn find_amount_currency(name: &str) -> Option<Currency> {
    if has_minor_unit_code(name) {
        return None;
    }
    let words = split_words(&name.replace(['[', ']'], " "));
    match &words.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["amount", code] | ["amount", "in", code] => {
            let currency: Currency = code.parse().ok()?;
            let is_word =
                is_listed(WORDS_LIKE_CODES, code) && !name.contains(&format!("({currency})"));
            (!is_word).then_some(currency)
        }
        _ => None,
    }
}
