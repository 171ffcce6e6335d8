//! Validates the operation of a request, and counts what its execution will cost.

use std::io;

use borsh::BorshDeserialize;

use crate::operation::{Operation, Query, TAG_TRANSFERS, read_item_count};
use crate::transfer::{Decision, Transfer};
use crate::transfer_view::TransferView;
use crate::varint::build_decode_error;

/// A return or a pin reads a record, which may be on disk, whereas a filter answers for a new id.
const RECORD_READ_OPERATION_COUNT: usize = 8;

/// This many resolutions of a request count as transfers, which covers a gateway's batches. The others count as
/// reads, since a request is admitted whole and may name no reservation at all.
const MAX_UNWEIGHTED_RESOLUTION_COUNT: usize = 128;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct ItemCounts {
    pub transfer_count: u16,
    pub resolution_count: u16,
    /// The cost of execution beyond that of the transfers, or of a request without any.
    pub extra_operation_count: u32,
    pub has_version_4_fields: bool,
}

/// `bytes` must be exactly one operation.
pub(crate) fn validate_operation(bytes: &[u8]) -> io::Result<ItemCounts> {
    match bytes {
        [TAG_TRANSFERS, transfers @ ..] => validate_transfers(transfers),
        operation => Ok(count_items(&Operation::try_from_slice(operation)?)),
    }
}

/// `operation` holds no transfers. Its first read costs less than the request's signature.
fn count_items(operation: &Operation) -> ItemCounts {
    let (resolution_count, read_count) = match operation {
        Operation::Resolve(items) => (
            items.len(),
            (items.len() + 1).saturating_sub(MAX_UNWEIGHTED_RESOLUTION_COUNT),
        ),
        Operation::Pin(request) => (0, request.start.iter().chain(&request.end).count()),
        Operation::Query {
            query: Query::Guards(lookups),
            ..
        } => (0, lookups.iter().map(|it| it.checks.count_lookups()).sum()),
        Operation::Query {
            query: Query::Transfers(keys),
            ..
        } => (0, keys.len()),
        _ => (0, 0),
    };
    ItemCounts {
        resolution_count: resolution_count as u16,
        extra_operation_count: (resolution_count.clamp(1, MAX_UNWEIGHTED_RESOLUTION_COUNT) - 1
            + RECORD_READ_OPERATION_COUNT * read_count.saturating_sub(1))
            as u32,
        has_version_4_fields: match operation {
            Operation::Pin(_) | Operation::SetDetailsKey(_) => true,
            Operation::Resolve(items) => items
                .iter()
                .any(|it| matches!(it.decision, Decision::RejectFor(_))),
            Operation::Admin(command) => command.action.needs_version_4(),
            _ => false,
        },
        ..ItemCounts::default()
    }
}

/// Returns the cost of a transfer's checks and return. `follows_link` tells that it is in a chain.
/// A lookup for a check costs 0.5 to 0.9 transfers, as `journal/repeat-checks.md` has measured.
#[inline(always)]
fn weigh_extension(view: &TransferView<'_>, follows_link: bool) -> io::Result<usize> {
    if view.is_return() && (follows_link || view.is_linked() || view.is_two_phase()) {
        let message = format!("the return {} is two-phase or in a chain", view.id);
        return Err(build_decode_error(message));
    }
    let checks = view
        .decode_repeat_checks()
        .expect("parsing has validated the checks");
    Ok(checks.count_lookups() + RECORD_READ_OPERATION_COUNT * usize::from(view.is_return()))
}

/// Checks and counts a list of transfers without allocating.
fn validate_transfers(mut reader: &[u8]) -> io::Result<ItemCounts> {
    let count = read_item_count(&mut reader)?;
    let mut counts = ItemCounts {
        transfer_count: count as u16,
        ..ItemCounts::default()
    };
    let mut is_chain_open = false;
    for _ in 0..count {
        let mut start = reader;
        is_chain_open = match TransferView::parse(&mut reader).filter(TransferView::is_valid) {
            Some(view) => {
                if view.has_version_4_fields() {
                    counts.has_version_4_fields = true;
                    counts.extra_operation_count += weigh_extension(&view, is_chain_open)? as u32;
                }
                view.is_linked()
            }
            None => {
                // The full decoder names the cause.
                let cause = Transfer::deserialize_reader(&mut start).err();
                return Err(cause.unwrap_or_else(|| io::ErrorKind::InvalidData.into()));
            }
        };
    }
    if is_chain_open {
        return Err(build_decode_error(
            "the last transfer is linked, but no transfer follows it",
        ));
    }
    if !reader.is_empty() {
        return Err(build_decode_error(format!(
            "{} bytes follow the last transfer",
            reader.len()
        )));
    }
    Ok(counts)
}
