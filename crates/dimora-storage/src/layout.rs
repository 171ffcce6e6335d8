//! The names and the kinds of the files in a data directory, and the format version of each kind.
//!
//! | kind | version 1 | version 2 | version 3 | version 4 | version 5 |
//! |---|---|---|---|---|---|
//! | segment, journal | rule version 1 only | up to rule version 2 | up to rule version 3 | up to rule version 4 | up to rule version 5 |
//! | checkpoint | with the account history | without it | up to rule version 3 | with the permanent log | up to rule version 5 |
//!
//! An older program would take a later rule version for damage, so the first start begins a segment of the
//! new version, which that program refuses. The manifest is at version 5, and has its creation id from
//! version 3. The other kinds are at version 1. Every older version stays readable.
//!
//! This module imports no other of this crate, so every layer can use it.

use dimora_types::IdLogKind::{self, Permanent, Window};

pub(crate) const TEMPORARY_SUFFIX: &str = ".tmp";
/// Ends the name of the second copy of a value that no other file could rebuild.
pub(crate) const COPY_SUFFIX: &str = ".copy";
/// Ends the name of a file that is never read again.
pub(crate) const DAMAGED_SUFFIX: &str = ".damaged";

/// Starts the names of the files of an unfinished backup or restore.
pub(crate) const STAGED_PREFIX: &str = "staged-";
/// Starts the names of the state files of a second execution of the log.
pub(crate) const REBUILD_PREFIX: &str = "rebuild-";
/// Starts the names of the files of a snapshot from the peers, until a start installs it.
pub(crate) const SNAPSHOT_PREFIX: &str = "snapshot-";

pub(crate) const JOURNAL_NAME: &str = "journal";
/// The file that the next replacement of the journal overwrites.
pub(crate) const SPARE_NAME: &str = "journal.spare";
/// The name of the old journal while it swaps names with the spare file.
pub(crate) const PREVIOUS_NAME: &str = "journal.previous";
pub(crate) const IDENTITY_NAME: &str = "identity";
pub(crate) const ERA_NAME: &str = "current-era";
pub(crate) const CHECKPOINT_NAME: &str = "checkpoint";
pub(crate) const HISTORY_NAME: &str = "history";
pub(crate) const ARCHIVE_LIST_NAME: &str = "archive-list";
pub(crate) const UNCONFIRMED_NAME: &str = "unconfirmed-heights";
pub(crate) const GAPS_NAME: &str = "log-gaps";
pub(crate) const MANIFEST_NAME: &str = "manifest";
/// Makes the files with [`STAGED_PREFIX`] count.
pub(crate) const COMMIT_NAME: &str = "staged.commit";
/// Written and read back to test the device.
pub(crate) const PROBE_NAME: &str = "probe";
/// The unfinished copy of a file that another process has deleted or replaced.
pub(crate) const RESTORED_NAME: &str = "restored";
/// A generation of pages from a peer, until its digest has proved it.
pub(crate) const FETCHED_NAME: &str = "fetched";
/// Exists from the loss of the journal until the core replaces it.
pub(crate) const DAMAGE_MARKER_NAME: &str = "recovering";
/// The same for lost records of the log.
pub(crate) const LOG_DAMAGE_MARKER_NAME: &str = "log-damage";
/// Exists from the first pruning until the log starts at block 1 again.
pub(crate) const PRUNED_MARKER_NAME: &str = "pruned";

pub(crate) const SEGMENT_NAMES: NamePattern = NamePattern::new("segment", "log");
/// The record offsets of a sealed segment. They only save a scan, so the file may be absent.
pub(crate) const TABLE_NAMES: NamePattern = NamePattern::new("segment", "table");
pub(crate) const HEADER_NAMES: NamePattern = NamePattern::new("headers", "dat");
pub(crate) const OUTCOME_NAMES: NamePattern = NamePattern::new("outcomes", "dat");
pub(crate) const EVIDENCE_NAMES: NamePattern = NamePattern::new("evidence", "dat");
pub(crate) const HISTORY_RUN_NAMES: NamePattern = NamePattern::new("history", "run");
/// The unsorted entries of one shard, while an id index is built. The number is that of the shard.
pub(crate) const SPILL_NAMES: NamePattern = NamePattern::new("index", "spill");
/// A generation of a snapshot, until its digest has proved it. The number is that of the peer.
pub(crate) const DOWNLOAD_NAMES: NamePattern = NamePattern::new("download", "pages");
/// An empty file whose number is the time of the last backup in milliseconds. It has no content,
/// so that the node can read it whichever user has made the backup.
pub(crate) const BACKUP_TIME_NAMES: NamePattern = NamePattern::new("backup", "time");

/// The version of the kinds whose content depends on the rule version.
const CURRENT_VERSION: u32 = 5;

/// The names `<prefix>-<number>.<extension>`, with the number padded so that they sort.
#[derive(Clone, Copy)]
pub(crate) struct NamePattern {
    prefix: &'static str,
    extension: &'static str,
}

impl NamePattern {
    const fn new(prefix: &'static str, extension: &'static str) -> Self {
        Self { prefix, extension }
    }

    pub fn format_name(self, number: u64) -> String {
        format!("{}-{number:012}.{}", self.prefix, self.extension)
    }

    pub fn parse_name(self, name: &str) -> Option<u64> {
        let rest = name.strip_prefix(self.prefix)?.strip_prefix('-')?;
        rest.strip_suffix(self.extension)?
            .strip_suffix('.')?
            .parse()
            .ok()
    }
}

/// The number in a name is that of the file's first page.
pub(crate) const fn get_page_file_names(log: IdLogKind) -> NamePattern {
    match log {
        Window => NamePattern::new("ids", "pages"),
        Permanent => NamePattern::new("permanent", "pages"),
    }
}

pub(crate) const fn get_run_names(log: IdLogKind) -> NamePattern {
    match log {
        Window => NamePattern::new("index", "run"),
        Permanent => NamePattern::new("permanent", "run"),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FileKind {
    Segment,
    Table,
    Journal,
    Identity,
    Era,
    Checkpoint,
    Pages(IdLogKind),
    IdRun(IdLogKind),
    History,
    HistoryRun,
    Evidence,
    Headers,
    Outcomes,
    ArchiveList,
    UnconfirmedHeights,
    Marker,
    Manifest,
    /// It exists only during one operation.
    Scratch,
}

const FIXED_NAMES: [(&str, FileKind); 18] = [
    (JOURNAL_NAME, FileKind::Journal),
    (SPARE_NAME, FileKind::Journal),
    (PREVIOUS_NAME, FileKind::Journal),
    (IDENTITY_NAME, FileKind::Identity),
    (ERA_NAME, FileKind::Era),
    (CHECKPOINT_NAME, FileKind::Checkpoint),
    (HISTORY_NAME, FileKind::History),
    (ARCHIVE_LIST_NAME, FileKind::ArchiveList),
    (UNCONFIRMED_NAME, FileKind::UnconfirmedHeights),
    (GAPS_NAME, FileKind::Marker),
    (DAMAGE_MARKER_NAME, FileKind::Marker),
    (LOG_DAMAGE_MARKER_NAME, FileKind::Marker),
    (PRUNED_MARKER_NAME, FileKind::Marker),
    (MANIFEST_NAME, FileKind::Manifest),
    (COMMIT_NAME, FileKind::Scratch),
    (PROBE_NAME, FileKind::Scratch),
    (FETCHED_NAME, FileKind::Scratch),
    (RESTORED_NAME, FileKind::Scratch),
];

const NUMBERED_NAMES: [(NamePattern, FileKind); 12] = [
    (SEGMENT_NAMES, FileKind::Segment),
    (TABLE_NAMES, FileKind::Table),
    (get_page_file_names(Window), FileKind::Pages(Window)),
    (get_run_names(Window), FileKind::IdRun(Window)),
    (get_page_file_names(Permanent), FileKind::Pages(Permanent)),
    (get_run_names(Permanent), FileKind::IdRun(Permanent)),
    (HISTORY_RUN_NAMES, FileKind::HistoryRun),
    (EVIDENCE_NAMES, FileKind::Evidence),
    (HEADER_NAMES, FileKind::Headers),
    (OUTCOME_NAMES, FileKind::Outcomes),
    (SPILL_NAMES, FileKind::Scratch),
    (DOWNLOAD_NAMES, FileKind::Scratch),
];

impl FileKind {
    /// Returns `None` unless `name` is the final name of a file of the store, or of its second copy.
    pub fn parse_name(name: &str) -> Option<Self> {
        let name = name.strip_suffix(COPY_SUFFIX).unwrap_or(name);
        let mut fixed = FIXED_NAMES.into_iter();
        if let Some((_, kind)) = fixed.find(|(fixed_name, _)| *fixed_name == name) {
            return Some(kind);
        }
        let mut numbered = NUMBERED_NAMES.into_iter();
        numbered.find_map(|(pattern, kind)| pattern.parse_name(name).map(|_| kind))
    }
}

/// Returns the version in which this program writes the file `name`.
pub(crate) fn get_format_version(name: &str) -> u32 {
    use FileKind::{Checkpoint, Journal, Manifest, Segment};
    match FileKind::parse_name(name) {
        Some(Segment | Journal | Checkpoint | Manifest) => CURRENT_VERSION,
        _ => 1,
    }
}

/// A derived file of another version counts as damaged, so it is rebuilt and never migrated.
pub(crate) fn is_derived(name: &str) -> bool {
    use FileKind::{Evidence, Headers, HistoryRun, IdRun, Outcomes, Table};
    matches!(
        FileKind::parse_name(name),
        Some(IdRun(_) | HistoryRun | Table | Evidence | Headers | Outcomes)
    )
}

/// Returns true for the files that hold a ledger, its state or its votes.
pub(crate) fn is_store_file(name: &str) -> bool {
    match FileKind::parse_name(name) {
        Some(kind) => !matches!(kind, FileKind::Identity | FileKind::Era | FileKind::Scratch),
        // A renamed journal still holds votes.
        None => name.starts_with(JOURNAL_NAME) && !name.ends_with(DAMAGED_SUFFIX),
    }
}

/// Returns true for the files that belong to the node and not to its ledger, which a restore's target may
/// have. The node keeps `cluster-updates` beside the store.
pub fn is_kept_by_restore(name: &str) -> bool {
    name.starts_with(ERA_NAME) || name.starts_with("cluster-updates")
}

/// Returns true for a name that the store writes, or its temporary form. No cleanup removes another.
pub(crate) fn is_managed_file(name: &str) -> bool {
    FileKind::parse_name(name.strip_suffix(TEMPORARY_SUFFIX).unwrap_or(name)).is_some()
}
