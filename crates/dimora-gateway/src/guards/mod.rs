//! Derives the guards by which the ledger recognises a payment whose id has changed.
//!
//! The ledger executes a new id only if no transfer has written one of its guards' keys with another
//! value. Every key includes [the payee](crate::identity), the amount and the currency. A spreadsheet keeps an id's
//! value or changes its form, so there are two guards:
//!
//! | guard | key | value |
//! |---|---|---|
//! | value | [`IdValue`] | the id |
//! | form | the reference | [`Form`] |
//!
//! A number that cannot be a date may have a second value instead of a form: its digits without the
//! separator, or those that survive rounding.
//!
//! The derivations are a compatibility promise, like those of the ids.

mod clashes;
mod form;
mod value;

use dimora_types::{Guard, GuardMode, Transfer};
use encoding_rs::{Encoding, UTF_8};

pub use self::clashes::GuardClashes;
pub(crate) use self::form::{Form, split_parts};
use self::value::IdValue;
pub(crate) use self::value::{Decimal, MAX_EXACT_DIGIT_COUNT};
use crate::import::instruction::is_uuid;

/// The value guard, and the form guard.
pub type Guards = [Option<Guard>; 2];

/// The form value that [`GuardClashes`] replaces with any other.
const NEUTRAL_VALUE: [u8; 8] = [0; 8];

/// Where a text id was read.
#[derive(Clone, Copy)]
pub enum IdSource {
    /// JSON, or an argument of the command line.
    Call,
    /// A CSV file in this encoding.
    Sheet(&'static Encoding),
}

/// Returns the guards of `transfer`, whose id was written as `id_text`. A UUID has none.
pub fn derive_id_guards(transfer: &Transfer, id_text: &str, source: IdSource) -> Guards {
    let id_text = id_text.trim();
    if is_uuid(id_text) {
        return [None; 2];
    }
    let encoding = match source {
        IdSource::Call => UTF_8,
        IdSource::Sheet(encoding) => encoding,
    };
    let value = IdValue::parse(id_text, encoding);
    let payment = (transfer.payee, transfer.amount, transfer.currency);
    let build_value_guard = |value: &IdValue| {
        Guard::new(
            &("value", payment, value),
            &transfer.id,
            GuardMode::AnyOutcome,
        )
    };
    let second_guard = match (&value, Decimal::parse_as_grouped(id_text)) {
        (_, Some(integer)) => Some(build_value_guard(&IdValue::Number(integer))),
        (Some(IdValue::Number(number)), _)
            if number.count_whole_digits() > MAX_EXACT_DIGIT_COUNT =>
        {
            derive_rounding_guard(transfer, number, source)
        }
        _ => Form::parse(id_text)
            .map(|form| build_form_guard(transfer, get_stable_reference(transfer), [form])),
    };
    [value.as_ref().map(build_value_guard), second_guard]
}

/// The value that every transaction with a UETR writes. So one with another UETR is another
/// payment, and one without a UETR is a repeat.
pub(crate) const UETR_VALUE: [u8; 8] = *b"has UETR";

/// Returns the guards of an ISO 20022 transaction, whose id changes with its UETR, or without one
/// with its `MsgId`. `content` has its customers and its date, and `encoding` is that of its file.
pub(crate) fn derive_transaction_guards(
    transfer: &Transfer,
    identifiers: [&str; 3],
    content: &str,
    encoding: &'static Encoding,
) -> Guards {
    let values = identifiers.map(|text| {
        IdValue::parse(text, encoding).unwrap_or_else(|| IdValue::Bytes(text.as_bytes().into()))
    });
    let payment = (transfer.payee, transfer.amount, transfer.currency);
    let key = ("transaction", payment, values, &*encoding.encode(content).0);
    let forms: Vec<_> = identifiers.into_iter().filter_map(Form::parse).collect();
    [
        // A new `MsgId` is the usual way to send a rejected transaction again.
        Some(Guard::new(&key, &transfer.id, GuardMode::OnSuccess)),
        (!forms.is_empty()).then(|| build_form_guard(transfer, content, forms)),
    ]
}

/// Returns the reference, unless a spreadsheet could rewrite it together with the id.
fn get_stable_reference(transfer: &Transfer) -> &str {
    let text = transfer.reference.as_str();
    match Decimal::parse(text).is_some() || Form::parse(text).is_some() {
        true => "",
        false => text,
    }
}

fn build_form_guard(
    transfer: &Transfer,
    context: &str,
    forms: impl IntoIterator<Item = Form>,
) -> Guard {
    let get_pattern = |form| match form {
        Form::Plain => None,
        Form::Date(pattern) => Some(pattern),
    };
    let patterns: Vec<_> = forms.into_iter().filter_map(get_pattern).collect();
    let key = (
        "form",
        transfer.payee,
        transfer.amount,
        transfer.currency,
        context,
    );
    let guard = Guard::new(&key, &patterns, GuardMode::OnSuccess);
    match patterns.is_empty() {
        true => Guard {
            value: NEUTRAL_VALUE,
            ..guard
        },
        false => guard,
    }
}

/// A long number writes its first digits, and one in a sheet that has only zeros after them looks
/// them up. It writes nothing, because a counter passes through such a number.
fn derive_rounding_guard(transfer: &Transfer, number: &Decimal, source: IdSource) -> Option<Guard> {
    let exact_digits = number
        .digits
        .get(..MAX_EXACT_DIGIT_COUNT)
        .unwrap_or(&number.digits);
    let key = (
        "rounding",
        (transfer.payee, transfer.amount, transfer.currency),
        exact_digits.trim_end_matches('0'),
        number.count_whole_digits() as u64,
        get_stable_reference(transfer),
    );
    let guard = Guard::new(&key, &(), GuardMode::AnyOutcome);
    match source {
        _ if number.digits.len() > MAX_EXACT_DIGIT_COUNT => Some(guard),
        IdSource::Call => None,
        IdSource::Sheet(_) => Some(Guard {
            value: NEUTRAL_VALUE,
            mode: GuardMode::CheckOnly,
            ..guard
        }),
    }
}
