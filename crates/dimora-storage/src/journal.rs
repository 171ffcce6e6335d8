//! The consensus journal: one file of opaque records, appended to or replaced atomically.

use crate::commit::{CommitScanner, CommitWriter, Sequences};
use crate::directory::DataDirectory;
use crate::error::Result;
use crate::record::RecordKind;

pub(crate) const JOURNAL_NAME: &str = "journal";

pub(crate) struct Journal {
    pub commits: CommitWriter,
    /// The number of the last group commit in the journal.
    pub sequence: u64,
}

impl Journal {
    /// Durably replaces the journal with one that holds `records`.
    pub fn replace(
        directory: &DataDirectory,
        records: &[Vec<u8>],
        sequences: Sequences,
    ) -> Result<Self> {
        let commits = CommitWriter::new(directory.create_file(JOURNAL_NAME)?);
        let mut journal = Self {
            commits,
            sequence: 0,
        };
        journal.append(records, sequences)?;
        directory.publish_file(&journal.commits.file)?;
        Ok(journal)
    }

    /// Writes `records` as one commit. The caller syncs the file.
    pub fn append(&mut self, records: &[Vec<u8>], sequences: Sequences) -> Result<()> {
        self.commits.add_record(RecordKind::Journal, records);
        self.sequence = sequences.journal;
        self.commits.write_commit(sequences)
    }

    /// Returns the journal and its records, given the sequences in the log's last commit.
    ///
    /// Both files of a group commit are synced at the same time, so a crash can leave the
    /// journal's last commit without its log commit. That commit is cut like a torn one. Any other
    /// commit that one file names and the other lacks is damage.
    pub fn recover(directory: &DataDirectory, log: Sequences) -> Result<(Self, Vec<Vec<u8>>)> {
        let file = directory.open_file(JOURNAL_NAME)?;
        let mut scanner = CommitScanner::new(&file)?;
        let (mut records, mut sequence, mut orphan_offset) = (Vec::new(), 0, None);
        while let Some(commit) = scanner.read_commit()? {
            if commit.sequences.log > log.log {
                let is_first = commit.offset == crate::record::FILE_HEADER_BYTES;
                if is_first || commit.sequences.log != commit.sequences.journal {
                    return Err(file.report_damage(commit.offset));
                }
                orphan_offset = Some(commit.offset);
                break;
            }
            for record in &commit.records {
                records.extend(file.decode_at::<Vec<Vec<u8>>>(record.offset, record.payload)?);
            }
            sequence = commit.sequences.journal;
        }
        let end = orphan_offset.unwrap_or(scanner.valid_bytes());
        let has_later_commit =
            orphan_offset.is_some() && scanner.valid_bytes() < file.get_size()?;
        if has_later_commit || sequence < log.journal || scanner.has_stopped_at_damage()? {
            return Err(file.report_damage(end));
        }
        Ok((
            Self {
                commits: CommitWriter::resume(file, end)?,
                sequence,
            },
            records,
        ))
    }
}
