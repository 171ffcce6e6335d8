//! The ids that a new payment may not have, although earlier releases have paid under them.
//!
//! Invariant: such an id is sent only if the ledger knows it already, or if a guard stops it. So a
//! repeat still gets its outcome, and nobody is told to pay it again under a better id.

use dimora_client::{Client, ClientError};
use dimora_types::{TransferId, TransferKey, TransferStatus};
use futures::{StreamExt as _, stream};

use super::date_text::is_month_name;
use super::error::{Problem, name_field};
use super::instruction::{Instruction, OriginalIds, derive_text_id};
use super::options::ImportOptions;
use super::payment_file::FileFormat;
use super::transfer_builder::TransferBuilder;
use super::unset_id::is_placeholder;
use super::words::is_digits;
use crate::guards::{Decimal, Form, MAX_EXACT_DIGIT_COUNT, split_parts};
use crate::identity::find_guard_conflicts;
use crate::message_id::parse_message_id;

const MAX_CONCURRENT_READ_COUNT: usize = 256;

/// Refuses a text that every payment without an id of its own would share.
pub(super) fn check_placeholder(text: &str) -> Result<(), Problem> {
    if is_placeholder(text) {
        let cause = "stands for a missing value; give each payment its own id";
        let text = text.to_owned();
        return Err(Problem::AlteredText { text, cause });
    }
    Ok(())
}

/// Returns an error if a transaction or a row with the identifiers `ids` may only be a repeat.
pub(super) fn check_new_ids(
    format: FileFormat,
    ids: &OriginalIds,
    options: &ImportOptions,
) -> Result<(), Problem> {
    if format == FileFormat::Csv {
        let text = &ids.instruction_id;
        name_field("id", check_placeholder(text))?;
        return match !options.allow_ambiguous_ids && is_convertible(text) {
            true => name_field("id", Err(Problem::ConvertibleId(text.clone()))),
            false => Ok(()),
        };
    }
    if parse_message_id(&ids.message_id).is_some() {
        let cause = "is that of a delivered payment, whose status would pass for this one's; use a new MsgId";
        let text = ids.message_id.clone();
        return name_field("MsgId", Err(Problem::AlteredText { text, cause }));
    }
    let is_missing = |text: &str| text.is_empty() || is_placeholder(text);
    if !ids.has_uetr && ids.list_identifiers().into_iter().all(is_missing) {
        name_field("MsgId", check_placeholder(&ids.message_id))?;
    }
    Ok(())
}

/// Returns true if a spreadsheet may give `text` another value, or may have made it of another id. No
/// guard recognises the result of that, as it does an id that has only lost its zeros.
pub fn is_convertible(text: &str) -> bool {
    let parts = split_parts(text);
    let is_in_range = |part: &&str| {
        part.parse()
            .is_ok_and(|month: u8| (1..=12).contains(&month))
    };
    match (Form::parse(text), &parts[..]) {
        (Some(Form::Date(_)), _) => true,
        // A time such as `3 P`.
        (_, [hour, "a" | "A" | "p" | "P" | "am" | "AM" | "pm" | "PM"]) if text.contains(' ') => {
            is_in_range(hour)
        }
        // A fraction such as `1 25/100`.
        (_, [whole, numerator, denominator])
            if text == format!("{whole} {numerator}/{denominator}") =>
        {
            parts.iter().all(|part| is_digits(part))
        }
        (_, [mantissa, "e" | "E", _]) if mantissa.bytes().all(|digit| digit == b'0') => true,
        // A day or a year with a month, as in `1-10`, `5.10` and `2027/01`.
        (Some(Form::Plain), [first, second]) if is_digits(first) && is_digits(second) => {
            let is_month = |part: &&str| part.len() <= 2 && is_in_range(part);
            let is_day_or_year = |part: &&str| matches!(part.len(), 1 | 2 | 4);
            text.contains(['-', '/', '.'])
                && parts.iter().any(is_month)
                && parts.iter().all(is_day_or_year)
        }
        (Some(Form::Plain), _) if parts.iter().any(|it| is_month_name(it)) => true,
        _ => Decimal::parse(text).is_some_and(|number| {
            let has_exponent = text.contains(['e', 'E']);
            number.digits.len() > MAX_EXACT_DIGIT_COUNT
                || (!has_exponent && number.count_whole_digits() > MAX_EXACT_DIGIT_COUNT)
        }),
    }
}

async fn is_known_id(client: &Client, id: TransferId) -> Result<bool, ClientError> {
    let payer = client.bank()?;
    let record = client.get_transfer(TransferKey { payer, id }).await?.value;
    Ok(record.is_some_and(|record| !matches!(record.status, TransferStatus::Unknown(_))))
}

/// Checks the id of a transfer from JSON or from the command line.
pub async fn check_new_text_id(
    client: &Client,
    text: &str,
) -> Result<Result<(), Problem>, ClientError> {
    let result = check_placeholder(text.trim());
    if result.is_err() && is_known_id(client, derive_text_id(text.trim())).await? {
        return Ok(Ok(()));
    }
    Ok(result)
}

/// Returns the position and the problem that refuse `instructions`, if one is new and may not be.
pub(super) async fn find_refused_id(
    client: &Client,
    instructions: impl Iterator<Item = Instruction>,
    builder: &TransferBuilder,
    options: &ImportOptions,
) -> Result<Option<(u64, Problem)>, ClientError> {
    let candidates = instructions.filter_map(|item| {
        let problem = check_new_ids(builder.format, &item.original, options).err()?;
        Some((item, problem))
    });
    let reads = stream::iter(candidates).map(|(item, problem)| async move {
        Ok::<_, ClientError>((!is_known_id(client, item.id).await?).then_some((item, problem)))
    });
    let mut pages = (reads.buffered(MAX_CONCURRENT_READ_COUNT)).chunks(MAX_CONCURRENT_READ_COUNT);
    // The first id that a guard recognises. The file's new ids may then be rewrites too.
    let mut rewritten = None;
    while let Some(page) = pages.next().await {
        let unknown: Vec<_> =
            (page.into_iter().filter_map(Result::transpose)).collect::<Result<_, _>>()?;
        let transfers = Vec::from_iter(unknown.iter().map(|it| builder.build_transfer(&it.0)));
        let conflicts = find_guard_conflicts(client, &transfers).await?;
        let mut refused = None;
        for ((item, problem), has_conflict) in unknown.into_iter().zip(conflicts) {
            match has_conflict {
                true => rewritten.get_or_insert((item.position, Problem::RewrittenIds)),
                false => refused.get_or_insert((item.position, problem)),
            };
        }
        if refused.is_some() {
            return Ok(rewritten.or(refused));
        }
    }
    Ok(None)
}
