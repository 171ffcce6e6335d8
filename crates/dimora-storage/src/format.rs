//! The kinds of file in a data directory, and the format version of each.
//!
//! | kind | version 1 | version 2 | version 3 | version 4 |
//! |---|---|---|---|---|
//! | segment, journal | rule version 1 only | up to rule version 2 | up to rule version 3 | up to rule version 4 |
//! | checkpoint | with the account history | without it | up to rule version 3 | up to rule version 4 |
//!
//! An older program would take a later rule version for damage, so the first start begins a segment of the
//! new version, which that program refuses. The manifest follows the same version, so that an older program
//! refuses a newer backup by name. The other kinds are at version 1. Every older version stays readable.

use crate::backup::MANIFEST_NAME;
use crate::directory::{COPY_SUFFIX, DAMAGED_SUFFIX, DataDirectory, NamePattern, TEMPORARY_SUFFIX};
use crate::disk::PROBE_NAME;
use crate::error::Result;
use crate::headers::HEADER_NAMES;
use crate::identity::IDENTITY_NAME;
use crate::ids::PAGE_FILE_NAMES;
use crate::index::RUN_NAMES;
use crate::journal::{JOURNAL_NAME, PREVIOUS_NAME, SPARE_NAME};
use crate::log::{ARCHIVE_LIST_NAME, SEGMENT_NAMES, TABLE_NAMES};
use crate::maintenance::PRUNED_MARKER_NAME;
use crate::recovery::{DAMAGE_MARKER_NAME, LOG_DAMAGE_MARKER_NAME};
use crate::staging::COMMIT_NAME;
use crate::state::{CHECKPOINT_NAME, EVIDENCE_NAMES, HISTORY_NAME, HISTORY_RUN_NAMES};
use crate::unconfirmed::UNCONFIRMED_NAME;

/// Returns the version in which this program writes the file `name`.
pub(crate) fn get_format_version(name: &str) -> u32 {
    let name = name.strip_suffix(COPY_SUFFIX).unwrap_or(name);
    let is_segment = SEGMENT_NAMES.parse_name(name).is_some();
    if is_segment
        || [CHECKPOINT_NAME, MANIFEST_NAME].contains(&name)
        || name.starts_with(JOURNAL_NAME)
    {
        4
    } else {
        1
    }
}

/// A derived file of another version counts as damaged, so it is rebuilt and never migrated.
pub(crate) fn is_derived(name: &str) -> bool {
    let is_match = |pattern: &NamePattern| pattern.parse_name(name).is_some();
    [
        RUN_NAMES,
        HISTORY_RUN_NAMES,
        TABLE_NAMES,
        EVIDENCE_NAMES,
        HEADER_NAMES,
    ]
    .iter()
    .any(is_match)
}

/// Returns true for the files that hold a ledger, its state or its votes.
pub(crate) fn is_store_file(name: &str) -> bool {
    let name = name.strip_suffix(COPY_SUFFIX).unwrap_or(name);
    let fixed_names = [
        CHECKPOINT_NAME,
        HISTORY_NAME,
        MANIFEST_NAME,
        ARCHIVE_LIST_NAME,
        UNCONFIRMED_NAME,
        PRUNED_MARKER_NAME,
        DAMAGE_MARKER_NAME,
        LOG_DAMAGE_MARKER_NAME,
    ];
    is_derived(name)
        || fixed_names.contains(&name)
        || (name.starts_with(JOURNAL_NAME) && !name.ends_with(DAMAGED_SUFFIX))
        || [SEGMENT_NAMES, PAGE_FILE_NAMES]
            .iter()
            .any(|it| it.parse_name(name).is_some())
}

/// Returns true for a name that the store writes, or its temporary form. No cleanup removes another.
pub(crate) fn is_managed_file(name: &str) -> bool {
    let name = name.strip_suffix(TEMPORARY_SUFFIX).unwrap_or(name);
    let name = name.strip_suffix(COPY_SUFFIX).unwrap_or(name);
    if name.starts_with(JOURNAL_NAME) {
        return [JOURNAL_NAME, SPARE_NAME, PREVIOUS_NAME].contains(&name);
    }
    is_store_file(name) || [IDENTITY_NAME, COMMIT_NAME, PROBE_NAME].contains(&name)
}

/// Returns the highest version among the journal, the checkpoint and the newest segment, or 0. It
/// fails if one belongs to another cluster or has an unknown version.
pub(crate) fn read_newest_version(directory: &DataDirectory) -> Result<u32> {
    let segment_height = directory.list_numbers(SEGMENT_NAMES)?.pop();
    let segment_name = segment_height.map(|height| SEGMENT_NAMES.format_name(height));
    let mut version = 0;
    for name in [JOURNAL_NAME, CHECKPOINT_NAME]
        .into_iter()
        .chain(segment_name.as_deref())
    {
        match directory.open_file(name) {
            Err(error) if error.is_damage() => {}
            file => version = version.max(file?.version),
        }
    }
    Ok(version)
}
