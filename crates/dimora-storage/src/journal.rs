//! The consensus journal: one file of opaque records, appended to or replaced atomically.
//!
//! Each commit is one LZ4 block, since votes repeat the same digests and certificates the same
//! vote vectors. A replacement overwrites the file before last under a new salt, which invalidates
//! its old content. Allocating and freeing its blocks instead would stall every sync on the device.

use std::io;

use dimora_types::encode;

use crate::commit::{CommitScanner, CommitWriter, Sequences, rewrite_commit};
use crate::directory::DataDirectory;
use crate::error::{IoContext, Result, StorageError, is_media_error};
use crate::layout::{JOURNAL_NAME, PREVIOUS_NAME, SPARE_NAME};
use crate::record::{FILE_HEADER_BYTES, RawBytes, Record, RecordFile, RecordKind};

/// No LZ4 block expands by more than this factor.
const MAX_EXPANSION: usize = 255;

pub(crate) struct Journal {
    pub commits: CommitWriter,
    /// The number of the last group commit in the journal.
    pub sequence: u64,
    /// Where a last commit starts whose log commit is missing.
    orphan_offset: Option<u64>,
}

/// An intact journal that has been read and not changed.
pub(crate) struct JournalContent {
    pub records: Vec<Vec<u8>>,
    /// The records of a last commit whose log commit is missing.
    pub orphan_records: Vec<Vec<u8>>,
    orphan_offset: Option<u64>,
    /// Of the last commit that counts.
    pub sequences: Sequences,
    pub file: RecordFile,
    last_commit_offset: Option<u64>,
    end: u64,
}

impl JournalContent {
    /// Makes the last commit durable, cuts the torn tail, and returns the journal and its records.
    pub fn resume(self, directory: &DataDirectory) -> Result<(Journal, Vec<Vec<u8>>)> {
        if self.file.name == PREVIOUS_NAME {
            directory.rename_file(PREVIOUS_NAME, JOURNAL_NAME)?;
        } else {
            // It would pass for the journal if that were lost later.
            directory.remove_file(PREVIOUS_NAME)?;
        }
        if let Some(offset) = self.last_commit_offset {
            rewrite_commit(&self.file, offset)?;
        }
        let journal = Journal {
            commits: CommitWriter::resume(self.file, self.end)?,
            sequence: self.sequences.journal,
            orphan_offset: self.orphan_offset,
        };
        Ok((journal, self.records))
    }
}

impl Journal {
    /// Durably replaces the journal with one that holds `records`. Votes wait meanwhile, so it takes
    /// only two syncs: whichever renames a power loss keeps, [`Self::read`] finds a whole journal.
    pub fn replace(
        directory: &DataDirectory,
        records: &[Vec<u8>],
        sequences: Sequences,
    ) -> Result<Self> {
        let commits = CommitWriter::new(directory.reuse_file(SPARE_NAME, JOURNAL_NAME)?);
        let mut journal = Self {
            commits,
            sequence: 0,
            orphan_offset: None,
        };
        journal.append(records, sequences)?;
        journal.commits.file.sync()?;
        let has_previous = directory.contains_file(JOURNAL_NAME)?;
        if has_previous {
            directory.rename_without_sync(JOURNAL_NAME, PREVIOUS_NAME)?;
        }
        directory.rename_file(SPARE_NAME, JOURNAL_NAME)?;
        if has_previous {
            directory.rename_without_sync(PREVIOUS_NAME, SPARE_NAME)?;
        }
        Ok(journal)
    }

    /// Durably removes the orphan commit. Any later commit in either file would make it look whole.
    pub fn cut_orphan(&mut self) -> Result<()> {
        if let Some(offset) = self.orphan_offset.take() {
            self.commits = CommitWriter::resume(self.commits.file.clone(), offset)?;
        }
        Ok(())
    }

    /// Writes `records` as one commit. The caller syncs the file.
    pub fn append(&mut self, records: &[Vec<u8>], sequences: Sequences) -> Result<()> {
        if !records.is_empty() {
            let block = lz4_flex::block::compress_prepend_size(&encode(records));
            self.commits
                .add_record(RecordKind::Journal, &RawBytes(&block));
        }
        self.sequence = sequences.journal;
        self.commits.write_commit(sequences)
    }

    /// Frees the spare file and the old content behind the last commit, so that every byte of a
    /// closed directory is covered by a checksum.
    pub fn release_space(self, directory: &DataDirectory) -> Result<()> {
        self.commits.file.set_size(self.commits.written_bytes())?;
        directory.remove_file(SPARE_NAME)
    }

    /// Reads the journal, given the sequences in the log's last intact commit.
    ///
    /// Both files of a group commit are synced at the same time, so a crash can leave the
    /// journal's last commit without its log commit. If the log `ends_at_newest_commit`, that one is
    /// an orphan. A journal that is further ahead is whole, and the log has lost
    /// commits. A journal that lacks a commit which the log names is damaged.
    pub fn read(
        directory: &DataDirectory,
        log: Sequences,
        ends_at_newest_commit: bool,
    ) -> Result<JournalContent> {
        let file = directory.open_file(find_journal_name(directory)?)?;
        let mut scanner = CommitScanner::new(&file)?;
        let (mut records, mut sequences) = (Vec::new(), Sequences::default());
        let mut before_orphan = None;
        while let Some(commit) = scanner.read_commit()? {
            let is_orphan = commit.offset > FILE_HEADER_BYTES
                && sequences.log <= log.log
                && commit.sequences.log > log.log
                && commit.sequences.log == commit.sequences.journal;
            before_orphan = is_orphan.then_some((commit.offset, records.len(), sequences));
            for record in &commit.records {
                records.extend(decompress_records(&file, record)?);
            }
            sequences = commit.sequences;
        }
        let (last_commit_offset, end) = (scanner.last_commit_offset(), scanner.valid_bytes());
        if sequences.journal < log.journal || scanner.has_stopped_at_damage()? {
            return Err(file.report_damage(end));
        }
        let (mut orphan_records, mut orphan_offset) = (Vec::new(), None);
        if let Some((offset, record_count, previous_sequences)) = before_orphan
            && ends_at_newest_commit
            && !scanner.has_next_header()?
        {
            orphan_records = records.split_off(record_count);
            (orphan_offset, sequences) = (Some(offset), previous_sequences);
        }
        Ok(JournalContent {
            records,
            orphan_records,
            orphan_offset,
            sequences,
            last_commit_offset,
            file,
            end,
        })
    }
}

/// A replacement that was interrupted has never been acknowledged, so the previous journal counts.
fn find_journal_name(directory: &DataDirectory) -> Result<&'static str> {
    let is_interrupted =
        !directory.contains_file(JOURNAL_NAME)? && directory.contains_file(PREVIOUS_NAME)?;
    Ok(if is_interrupted {
        PREVIOUS_NAME
    } else {
        JOURNAL_NAME
    })
}

fn decompress_records(file: &RecordFile, record: &Record<'_>) -> Result<Vec<Vec<u8>>> {
    let bytes = lz4_flex::block::uncompressed_size(record.payload)
        .ok()
        .filter(|(size, block)| *size <= MAX_EXPANSION * block.len())
        .and_then(|(size, block)| lz4_flex::block::decompress(block, size).ok());
    file.decode_at(
        record.offset,
        &bytes.ok_or_else(|| file.report_damage(record.offset))?,
    )
}

/// Nothing can rebuild votes, and the loss of more than f journals stops the ledger for good. So only
/// the owner may give up a journal that the device might read later.
pub(crate) fn check_journal_is_readable(directory: &DataDirectory) -> Result<()> {
    let name = find_journal_name(directory)?;
    let read_journal = || {
        let file = directory.disk.open_file(name)?;
        file.read_at(0, &mut vec![0; file.get_size()? as usize])
    };
    match read_journal() {
        Err(error) if is_media_error(&error) => Err(StorageError::UnreadableJournal(error)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.add_context("read", name),
    }
}
