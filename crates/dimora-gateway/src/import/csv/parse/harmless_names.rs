//! Recognises the name of a CSV column that cannot change a payment between banks.
//!
//! The words are in lowercase and without accents.

use crate::import::words::is_listed;

/// Nouns for a note or a contact. A name that ends in one is harmless, unless it has
/// one of `PAYMENT_WORDS`.
const TEXT_NOUNS: &str = "\
    note notes comment comments remark remarks memo description text purpose narrative \
    address addr street city town zip postcode email phone telephone fax contact website url \
    notiz notizen kommentar bemerkung bemerkungen anmerkung hinweis beschreibung adresse \
    anschrift telefon kontakt ansprechpartner opmerking opmerkingen omschrijving adres";

/// These words make a note a document that reverses a payment, as in `credit note`, or the text of
/// a code that can change it, as in `currency description`.
const PAYMENT_WORDS: &str = "credit debit cr dr amount currency ccy direction status";

/// Further words for notes, addresses, customers and bookkeeping.
const HARMLESS_WORDS: &str = "\
    remittance reference ref extra info information tags label row index observation observations \
    postal country state region province mail tel mobile name surname customer client supplier \
    vendor company iban subject message details author approver owner responsible employee person \
    attention county building house floor suite location office department dept division team \
    project category centre center ctr po contract batch lei attachment attachments \
    verwendungszweck buchungstext strasse straße hausnummer ort stadt plz postleitzahl land \
    telefonnummer kunde kundennummer lieferant abteilung kostenstelle projekt kategorie \
    rechnungsnummer rechnungsdatum belegnummer belegdatum \
    remarque remarques commentaire commentaires libelle motif rue ville pays nom fournisseur courriel \
    nota notas comentario comentarios observaciones descripcion concepto direccion calle ciudad \
    pais telefono nombre cliente proveedor departamento contacto centro \
    commento descrizione causale indirizzo citta paese nome fornitore contatto \
    observacoes descricao endereco cidade contato uwagi anteckning примечание 備考 备注 \
    straat plaats naam klant afdeling kostenplaats contactpersoon factuurnummer factuurdatum";

/// Words that may accompany a harmless word, as in `payee address line 2`.
const QUALIFIER_WORDS: &str = "payee beneficiary creditor debtor recipient internal interne interna \
    internas our your billing payment order additional optional profit first last full line number \
    no nr num n numero id code codigo e of de du di";

/// With one of these words or `INVOICE_WORDS`, `state` is a status and not part of an address.
const STATUS_OWNER_WORDS: &str = "payment order batch row line contract po message";

/// A cost is an amount, unless its name has one of `COST_CENTRE_WORDS` too.
const COST_WORDS: &str = "cost cout couts coste costes costo custo";
const COST_CENTRE_WORDS: &str = "centre center ctr centro";

const INVOICE_WORDS: &str = "invoice inv rechnung rechnungs facture factura fattura fatura factuur";
/// The words of a name for the day on which an invoice was issued. It is not due on that day.
const ISSUE_DATE_WORDS: &str = "date dt datum data fecha issue issued of de du la dd mm yy yyyy";

/// Whole names whose words are not all harmless.
const HARMLESS_NAMES: &str = "no line ordernumber orderno orderid orderdate purchaseorder postcode \
    documentnumber documentno documentdate createdby preparedby enteredby approvedby requestedby \
    reviewedby businessunit glaccount glcode costcode costcentre costcenter vatnumber vatno vatid \
    taxid accountholder accountname invoicedate invoiceno invoicenumber lineno linenumber \
    sourcesystem accountmanager";

/// `words` are those of the column's name.
pub fn is_harmless_name(words: &[String]) -> bool {
    let words: Vec<_> = (words.iter())
        .map(|word| word.trim_end_matches(|it: char| it.is_ascii_digit()))
        .filter(|word| !word.is_empty())
        .collect();
    let is_in_any = |lists: &[&str], word: &str| lists.iter().any(|list| is_listed(list, word));
    let has_any = |lists: &[&str]| words.iter().any(|word| is_in_any(lists, word));
    let has_only = |lists: &[&str]| words.iter().all(|word| is_in_any(lists, word));

    if has_any(&["state"]) && has_any(&[STATUS_OWNER_WORDS, INVOICE_WORDS]) {
        return false;
    }
    let is_text = match words[..] {
        [noun, "for" | "to" | "from", ..] | [.., noun] => is_listed(TEXT_NOUNS, noun),
        [] => false,
    };
    let nouns = [TEXT_NOUNS, HARMLESS_WORDS, INVOICE_WORDS];
    (is_text && !has_any(&[PAYMENT_WORDS]))
        || (has_any(&nouns) && has_only(&[&nouns[..], &[QUALIFIER_WORDS]].concat()))
        || (has_any(&[COST_CENTRE_WORDS])
            && has_only(&[COST_WORDS, HARMLESS_WORDS, QUALIFIER_WORDS]))
        || (has_any(&[INVOICE_WORDS]) && has_only(&[INVOICE_WORDS, ISSUE_DATE_WORDS]))
        || is_listed(HARMLESS_NAMES, &words.concat())
}
