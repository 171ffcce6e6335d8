//! The group commit. After a crash it is whole, in one file only, or absent.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use dimora_types::{BlockCertificate, GroupCommit};

use crate::commit::Sequences;
use crate::error::{Result, StorageError};
use crate::journal::Journal;
use crate::layout::{DAMAGE_MARKER_NAME, LOG_DAMAGE_MARKER_NAME};
use crate::log::{LogAppender, LogReader, Successor};
use crate::options::StoreOptions;
use crate::recovery::RecoveredFiles;
use crate::worker::{JobHandle, Worker};

/// Certificates wait for the next write to the log. At this limit they cause one.
const MAX_UNWRITTEN_CERTIFICATE_COUNT: usize = 256;

/// The only writer of the log and the journal.
pub struct LogWriter {
    log: Arc<LogReader>,
    appender: LogAppender,
    successor: Option<Successor>,
    journal: Journal,
    sequences: Sequences,
    unwritten_certificates: Vec<Arc<BlockCertificate>>,
    segment_bytes: u64,
    has_damage_marker: bool,
    /// After a failed write or sync, the content of the files is unknown.
    has_failed: bool,
    sync_worker: Worker,
}

impl LogWriter {
    pub(crate) fn new(
        log: Arc<LogReader>,
        files: RecoveredFiles,
        options: &StoreOptions,
    ) -> Result<Self> {
        Ok(Self {
            log,
            sequences: Sequences {
                log: files.log_sequence,
                journal: files.journal.sequence,
            },
            appender: files.appender,
            successor: None,
            journal: files.journal,
            unwritten_certificates: Vec::new(),
            segment_bytes: options.segment_bytes,
            has_damage_marker: files.has_damage_marker,
            has_failed: false,
            sync_worker: Worker::start_in_foreground("storage-sync", options.uses_threads)?,
        })
    }

    /// Returns once the batches, blocks and journal records of `group` are durable. Certificates
    /// are readable at once, and durable with the next batch or block.
    ///
    /// After one error, every later call fails.
    pub fn commit(&mut self, group: &GroupCommit) -> Result<()> {
        self.write_guarded(group, false)
    }

    /// Writes the waiting certificates and a final commit to both files, so that the next start
    /// reports damage in the last group commit instead of taking it for a torn tail.
    pub fn close(mut self) -> Result<()> {
        self.write_guarded(&GroupCommit::default(), true)?;
        self.log.directory.restore_open_files();
        self.journal.release_space(&self.log.directory)
    }

    fn write_guarded(&mut self, group: &GroupCommit, is_final: bool) -> Result<()> {
        if std::mem::replace(&mut self.has_failed, true) {
            return Err(StorageError::Stopped);
        }
        self.write_group(group, is_final)?;
        self.has_failed = false;
        Ok(())
    }

    fn write_group(&mut self, group: &GroupCommit, is_final: bool) -> Result<()> {
        let sequence = self
            .sequences
            .log
            .max(self.sequences.journal)
            .saturating_add(1);
        let successor_sync = self.advance_successor(is_final)?;
        let writes_log = self.encode_log_records(group, is_final)?;
        let appends_journal =
            is_final || (!group.replaces_journal && !group.journal_records.is_empty());
        if writes_log || appends_journal {
            self.journal.cut_orphan()?;
        }
        if writes_log {
            self.sequences.log = sequence;
            self.appender
                .commits
                .write_uncached_commit(self.sequences)?;
        }
        if appends_journal {
            self.sequences.journal = sequence;
            self.journal
                .append(&group.journal_records, self.sequences)?;
        }
        self.sync_files(writes_log, appends_journal)?;
        successor_sync.map_or(Ok(()), |sync| sync.wait_for_result())?;
        if writes_log {
            self.log.add_offsets(self.appender.take_new_offsets());
        }
        if group.replaces_journal {
            self.sequences.journal = sequence;
            self.replace_journal(&group.journal_records)?;
        }
        Ok(())
    }

    /// If the active segment is due to be sealed, copies some pending batches to the next one, and activates that
    /// once it has all. Returns the sync of an incomplete copy.
    fn advance_successor(&mut self, is_final: bool) -> Result<Option<JobHandle<()>>> {
        let directory = &self.log.directory;
        let is_seal_requested = self.log.is_seal_requested.load(Ordering::Relaxed);
        let mut successor = match self.successor.take() {
            Some(successor) => successor,
            None if is_seal_requested || self.appender.is_full(self.segment_bytes) => {
                Successor::create(directory, &self.appender)?
            }
            None => return Ok(None),
        };
        if !is_seal_requested
            && !is_final
            && !successor.copy_batches(&self.appender, self.segment_bytes)
        {
            let file = successor.write_batches()?;
            self.successor = Some(successor);
            return Ok(Some(self.sync_worker.submit(move || file.sync())));
        }
        self.appender = successor.finish(directory, &self.appender)?;
        (self.log).activate_segment(self.appender.publish(directory, self.sequences)?);
        self.log.is_seal_requested.store(false, Ordering::Relaxed);
        Ok(None)
    }

    /// Returns true if the log has a commit to write.
    fn encode_log_records(&mut self, group: &GroupCommit, is_final: bool) -> Result<bool> {
        group
            .batches
            .iter()
            .for_each(|batch| self.appender.add_batch(batch));
        group
            .blocks
            .iter()
            .try_for_each(|block| self.appender.add_block(block))?;
        for header in &group.supplied_headers {
            self.log.add_supplied_header(*header);
        }
        for certificate in &group.certificates {
            self.log.add_unwritten_certificate(certificate.clone());
            self.unwritten_certificates.push(certificate.clone());
        }
        let writes_log = is_final
            || self.appender.commits.has_records()
            || self.unwritten_certificates.len() >= MAX_UNWRITTEN_CERTIFICATE_COUNT;
        if writes_log {
            for certificate in self.unwritten_certificates.drain(..) {
                self.appender.add_certificate(&certificate);
            }
        }
        Ok(writes_log)
    }

    /// Syncs two files at the same time, so that a group commit waits for one sync, not two.
    fn sync_files(&self, syncs_log: bool, syncs_journal: bool) -> Result<()> {
        let (log, journal) = (&self.appender.commits.file, &self.journal.commits.file);
        match (syncs_log, syncs_journal) {
            (true, true) => {
                let journal = journal.clone();
                let journal_sync = self.sync_worker.submit(move || journal.sync());
                log.sync().and(journal_sync.wait_for_result())
            }
            (true, false) => log.sync(),
            (false, true) => journal.sync(),
            (false, false) => Ok(()),
        }
    }

    fn replace_journal(&mut self, records: &[Vec<u8>]) -> Result<()> {
        self.journal = Journal::replace(&self.log.directory, records, self.sequences)?;
        if std::mem::take(&mut self.has_damage_marker) {
            self.log.directory.remove_file(DAMAGE_MARKER_NAME)?;
            self.log.directory.remove_file(LOG_DAMAGE_MARKER_NAME)?;
            self.log.directory.sync()?;
        }
        Ok(())
    }
}
