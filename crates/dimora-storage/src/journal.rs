//! The consensus journal: one file of opaque records, in which a compaction supersedes all earlier ones.
//!
//! Each commit is one LZ4 block, since votes repeat the same digests and certificates the same
//! vote vectors. A compaction also starts a rotation: it and the next commit are written to a spare
//! file as well, which then takes the journal's name. So the file of that name is always whole, and
//! no commit waits for two syncs in a row.
//!
//! The spare file is the journal before last under a new salt, which invalidates its old content.
//! Allocating and freeing its blocks instead would stall every sync on the device.

use dimora_types::encode;

use crate::commit::{CommitScanner, CommitWriter, Sequences};
use crate::directory::DataDirectory;
use crate::error::{IoContext, Result};
use crate::format::get_format_version;
use crate::record::{FILE_HEADER_BYTES, RawBytes, Record, RecordFile, RecordKind};
use crate::worker::DiskJob;

pub(crate) const JOURNAL_NAME: &str = "journal";
/// The file that the next replacement overwrites.
const SPARE_NAME: &str = "journal.spare";
/// The name of the old journal while it swaps places with the spare file.
const PREVIOUS_NAME: &str = "journal.previous";

/// No LZ4 block expands by more than this factor.
const MAX_EXPANSION: usize = 255;

pub(crate) struct Journal {
    commits: CommitWriter,
    /// The spare file during a rotation.
    successor: Option<CommitWriter>,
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
    file: RecordFile,
    end: u64,
}

impl JournalContent {
    /// Cuts the torn tail, and returns the journal and its records.
    pub fn resume(self, directory: &DataDirectory) -> Result<(Journal, Vec<Vec<u8>>)> {
        if self.file.name == PREVIOUS_NAME {
            directory.rename_file(PREVIOUS_NAME, JOURNAL_NAME)?;
        }
        let journal = Journal {
            commits: CommitWriter::resume(self.file, self.end)?,
            successor: None,
            sequence: self.sequences.journal,
            orphan_offset: self.orphan_offset,
        };
        Ok((journal, self.records))
    }
}

impl Journal {
    /// Durably replaces the journal with one that holds `records`.
    pub fn replace(
        directory: &DataDirectory,
        records: &[Vec<u8>],
        sequences: Sequences,
    ) -> Result<Self> {
        let mut commits = CommitWriter::new(directory.reuse_file(SPARE_NAME, JOURNAL_NAME)?);
        let block = compress_records(records);
        commits.add_record(RecordKind::JournalCompaction, &RawBytes(&block));
        commits.write_commit(sequences)?;
        commits.file.sync()?;
        directory.sync()?;
        swap_files(directory)?;
        Ok(Self {
            commits,
            successor: None,
            sequence: sequences.journal,
            orphan_offset: None,
        })
    }

    pub fn has_old_version(&self) -> bool {
        self.commits.file.version < get_format_version(JOURNAL_NAME)
    }

    /// Durably removes the orphan commit. Any later commit in either file would make it look whole.
    pub fn cut_orphan(&mut self) -> Result<()> {
        if let Some(offset) = self.orphan_offset.take() {
            self.commits = CommitWriter::resume(self.commits.file.clone(), offset)?;
        }
        Ok(())
    }

    /// Writes `records` as one commit, which is durable once all returned jobs have run. They may
    /// run at the same time, and must end before the next call.
    pub fn append(
        &mut self,
        directory: &DataDirectory,
        records: &[Vec<u8>],
        is_compaction: bool,
        sequences: Sequences,
    ) -> Result<Vec<DiskJob>> {
        let block = compress_records(records);
        let write_commit = |commits: &mut CommitWriter| -> Result<DiskJob> {
            if is_compaction {
                commits.add_record(RecordKind::JournalCompaction, &RawBytes(&block));
            } else if !records.is_empty() {
                commits.add_record(RecordKind::Journal, &RawBytes(&block));
            }
            commits.write_commit(sequences)?;
            let file = commits.file.clone();
            Ok(Box::new(move || file.sync()))
        };
        self.sequence = sequences.journal;
        let mut jobs = vec![write_commit(&mut self.commits)?];
        let directory = directory.clone();
        if let Some(successor) = self.successor.take() {
            self.commits = successor;
            jobs.push(write_commit(&mut self.commits)?);
            jobs.push(Box::new(move || swap_files(&directory)));
        } else if is_compaction {
            let file = directory.reuse_file(SPARE_NAME, JOURNAL_NAME)?;
            jobs.push(write_commit(
                self.successor.insert(CommitWriter::new(file)),
            )?);
            jobs.push(Box::new(move || directory.sync()));
        }
        Ok(jobs)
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
        // Until a swap is durable, the old file has every acknowledged commit.
        let is_interrupted =
            !directory.contains_file(JOURNAL_NAME)? && directory.contains_file(PREVIOUS_NAME)?;
        let name = if is_interrupted {
            PREVIOUS_NAME
        } else {
            JOURNAL_NAME
        };
        let file = directory.open_file(name)?;
        let mut scanner = CommitScanner::new(&file)?;
        let (mut records, mut sequences) = (Vec::new(), Sequences::default());
        let (mut compaction_index, mut before_orphan) = (0, None);
        while let Some(commit) = scanner.read_commit()? {
            let is_orphan = commit.offset > FILE_HEADER_BYTES
                && sequences.log <= log.log
                && commit.sequences.log > log.log
                && commit.sequences.log == commit.sequences.journal;
            before_orphan =
                is_orphan.then_some((commit.offset, compaction_index..records.len(), sequences));
            for record in &commit.records {
                if record.has_kind(RecordKind::JournalCompaction) {
                    compaction_index = records.len();
                }
                records.extend(decompress_records(&file, record)?);
            }
            sequences = commit.sequences;
        }
        let end = scanner.valid_bytes();
        if sequences.journal < log.journal || scanner.has_stopped_at_damage()? {
            return Err(file.report_damage(end));
        }
        let (mut orphan_records, mut orphan_offset) = (Vec::new(), None);
        if let Some((offset, live_range, previous_sequences)) = before_orphan
            && ends_at_newest_commit
            && !scanner.has_next_header()?
        {
            orphan_records = records.split_off(live_range.end);
            compaction_index = live_range.start;
            (orphan_offset, sequences) = (Some(offset), previous_sequences);
        }
        Ok(JournalContent {
            records: records.split_off(compaction_index),
            orphan_records,
            orphan_offset,
            sequences,
            file,
            end,
        })
    }
}

/// Durably gives the spare file the journal's name, and keeps the old journal as the next spare.
fn swap_files(directory: &DataDirectory) -> Result<()> {
    let rename_file =
        |source, target| (directory.disk.rename_file(source, target)).add_context("rename", source);
    let has_previous = directory.contains_file(JOURNAL_NAME)?;
    if has_previous {
        rename_file(JOURNAL_NAME, PREVIOUS_NAME)?;
    }
    directory.rename_file(SPARE_NAME, JOURNAL_NAME)?;
    if has_previous {
        rename_file(PREVIOUS_NAME, SPARE_NAME)?;
    }
    Ok(())
}

fn compress_records(records: &[Vec<u8>]) -> Vec<u8> {
    lz4_flex::block::compress_prepend_size(&encode(records))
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
