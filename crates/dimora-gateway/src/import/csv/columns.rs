//! Decides from its name what a CSV column means.
//!
//! No list of dangerous names is complete, so a name that is not listed here is refused.

use unicode_normalization::UnicodeNormalization as _;
use unicode_normalization::char::is_combining_mark;

use crate::import::agents::AliasKind;
use crate::import::dates::DateKind;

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
    /// An option of a transfer that a file cannot set, so it must be false.
    UnsupportedFlag,
    Ignored,
    /// Must be empty.
    Unknown,
}

/// The names of the columns that are read, in lowercase and without accents or separators.
const KNOWN_NAMES: [(ColumnKind, &str); 7] = [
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
        ColumnKind::UnsupportedFlag,
        "istwophase twophase islinked linked",
    ),
];

/// Words for what cannot change a payment between banks: notes, addresses, customers, bookkeeping.
const HARMLESS_WORDS: &str = "\
    note notes comment comments remark remarks memo description text purpose narrative \
    remittance reference ref extra info information tag tags label row index \
    address addr street city town zip postcode postal country region province email mail phone \
    telephone tel mobile fax contact website name customer client supplier vendor company iban \
    subject message details author county building house floor suite location \
    department dept team project category centre center invoice po contract \
    notiz notizen kommentar bemerkung bemerkungen anmerkung beschreibung verwendungszweck \
    adresse anschrift strasse straße ort stadt plz land telefon kunde kundennummer lieferant \
    abteilung kostenstelle projekt kategorie rechnung rechnungsnummer rechnungsdatum \
    remarque remarques commentaire commentaires libelle motif rue ville pays nom fournisseur facture \
    nota notas comentario comentarios observaciones descripcion concepto direccion calle ciudad \
    pais telefono nombre cliente proveedor departamento factura \
    commento descrizione causale indirizzo citta paese nome fornitore fattura \
    observacoes descricao endereco cidade \
    opmerking opmerkingen omschrijving adres straat plaats naam klant afdeling factuur";

/// Words that may accompany a harmless word, as in `payee address line 2`.
const QUALIFIER_WORDS: &str = "payee beneficiary creditor debtor recipient internal our your billing \
    cost first last full line number no nr num id code e of de du";

/// Whole names whose words are not all harmless.
const HARMLESS_NAMES: &str =
    "invoicedate ordernumber orderno orderid createdby preparedby enteredby";

pub fn classify_column(name: &str) -> ColumnKind {
    match name.to_ascii_lowercase().as_str() {
        "id" => return ColumnKind::Id,
        "payee" => return ColumnKind::Payee,
        "amount" => return ColumnKind::Amount,
        "reference" => return ColumnKind::Reference,
        _ => {}
    }
    let words = split_words(name);
    let key = words.concat();
    if let Some((kind, _)) = KNOWN_NAMES.iter().find(|(_, names)| is_listed(names, &key)) {
        return *kind;
    }
    let is_harmless = |word: &String| is_listed(HARMLESS_WORDS, word.trim_end_matches(is_digit));
    let is_qualifier =
        |word: &String| is_listed(QUALIFIER_WORDS, word) || word.chars().all(is_digit);
    let has_only_harmless_words = words.iter().any(is_harmless)
        && (words.iter()).all(|word| is_harmless(word) || is_qualifier(word));
    if has_only_harmless_words || is_listed(HARMLESS_NAMES, &key) {
        ColumnKind::Ignored
    } else {
        ColumnKind::Unknown
    }
}

/// Returns true if the space-separated `list` has `word`.
pub fn is_listed(list: &str, word: &str) -> bool {
    list.split(' ').any(|item| item == word)
}

fn is_digit(character: char) -> bool {
    character.is_ascii_digit()
}

/// Splits at separators and at a capital after a small letter. Drops case and accents.
pub fn split_words(text: &str) -> Vec<String> {
    let mut spaced = String::new();
    let mut previous = ' ';
    for character in text.nfd().filter(|it| !is_combining_mark(*it)) {
        if previous.is_lowercase() && character.is_uppercase() {
            spaced.push(' ');
        }
        spaced.extend(character.to_lowercase());
        previous = character;
    }
    let words = spaced.split(|it: char| it.is_whitespace() || "_-./():#,".contains(it));
    let words = words.filter(|word| !word.is_empty());
    words.map(str::to_owned).collect()
}
