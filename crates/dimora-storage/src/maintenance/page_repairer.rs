//! Repairs a file of the id log or of the permanent log with pages from the peers.
//!
//! It needs no block, so it also works if all nodes prune, and its time does not grow with the ledger.
//! Invariant (T1): a fetched page reaches the file only after the digest of its whole generation, which is
//! in this node's own checkpoint, has proved it. Until then it is in a scratch file.

use std::collections::VecDeque;

use dimora_ledger::{Generation, ID_PAGE_BYTES};
use dimora_types::IdLogKind;

use super::page_fetch::{PageFetch, PageRepair};
use super::repair_source::PageSource;
use crate::disk::check_space;
use crate::error::{IoContext, Result, tolerate_damage};
use crate::ids::{PageFile, PageFileId, get_id_log};
use crate::layout::{FETCHED_NAME, TEMPORARY_SUFFIX};
use crate::reader::Reader;
use crate::record::RecordFile;
use crate::state::read_stored_ledger;

pub(super) struct PageRepairer {
    reader: Reader,
    /// The damaged generations of a checkpoint that the executor cannot open.
    unopened: VecDeque<(IdLogKind, Generation)>,
    /// The open file whose repair was last attempted, so that one which no peer has holds up no other.
    last_attempted: Option<PageFileId>,
}

/// A page file that needs a repair.
pub struct DamagedPages(Target);

enum Target {
    /// The executor uses the file, and may append to it.
    Open(PageFile),
    Unopened(IdLogKind, Generation),
}

impl PageRepairer {
    pub fn new(reader: Reader) -> Self {
        Self {
            reader,
            unopened: VecDeque::new(),
            last_attempted: None,
        }
    }

    pub fn find_damaged_pages(&mut self) -> Result<Option<DamagedPages>> {
        let state = &self.reader.state;
        // With every block the executor discards the files and executes the log instead.
        if state.checkpoint.is_unusable() && !self.reader.log.is_replayable() {
            if self.unopened.is_empty() {
                self.unopened = self.list_damaged_generations()?;
            }
            let first = self.unopened.front().cloned();
            return Ok(
                first.map(|(log, generation)| DamagedPages(Target::Unopened(log, generation)))
            );
        }
        self.unopened.clear();
        let files = state.checkpoint.list_page_files();
        let damaged = (files.iter()).filter(|file| state.damage.contains_page_file(file.id()));
        let next = damaged.min_by_key(|file| Some(file.id()) <= self.last_attempted);
        self.last_attempted = next.map(PageFile::id);
        Ok(next.map(|file| DamagedPages(Target::Open(file.clone()))))
    }

    /// Reads every page that the stored checkpoint lists.
    fn list_damaged_generations(&self) -> Result<VecDeque<(IdLogKind, Generation)>> {
        let directory = &self.reader.log.directory;
        let settings = &self.reader.settings;
        let mut damaged = VecDeque::new();
        let Some(ledger) =
            tolerate_damage(read_stored_ledger(directory, &settings.cluster))?.flatten()
        else {
            return Ok(damaged);
        };
        for log in IdLogKind::ALL {
            for generation in get_id_log(&ledger, log).list_generations() {
                settings.options.check_cancellation()?;
                let file = PageFile::open(directory, log, generation);
                if tolerate_damage(file.and_then(|it| it.verify_digest()))?.is_none() {
                    damaged.push_back((log, generation.clone()));
                }
            }
        }
        Ok(damaged)
    }

    pub fn repair_pages(
        &mut self,
        pages: &DamagedPages,
        source: &mut dyn PageSource,
    ) -> Result<PageRepair> {
        let result = match &pages.0 {
            Target::Open(file) => self.repair_open_file(file, source),
            Target::Unopened(log, generation) => {
                self.repair_unopened_file(*log, generation, source)
            }
        };
        let removal = self
            .reader
            .log
            .directory
            .remove_temporary_file(FETCHED_NAME);
        result.and_then(|repair| removal.map(|()| repair))
    }

    fn repair_open_file(&self, file: &PageFile, source: &mut dyn PageSource) -> Result<PageRepair> {
        let directory = &self.reader.log.directory;
        let fetched = file.with_file(directory.create_file(FETCHED_NAME)?);
        let result = self.fetch_generation(&fetched, Some(file), source)?;
        if result != PageRepair::Complete {
            return Ok(result);
        }
        file.repair_file(directory, &fetched)?;
        self.reader.state.damage.clear_page_file(file.id());
        Ok(PageRepair::Complete)
    }

    fn repair_unopened_file(
        &mut self,
        log: IdLogKind,
        generation: &Generation,
        source: &mut dyn PageSource,
    ) -> Result<PageRepair> {
        let directory = &self.reader.log.directory;
        let name = PageFileId::new(log, generation).format_name();
        let fetched = PageFile::new(directory.create_file(FETCHED_NAME)?, log, generation);
        let own = tolerate_damage(directory.open_file(&name))?.map(|it| fetched.with_file(it));
        let result = self.fetch_generation(&fetched, own.as_ref(), source)?;
        if result != PageRepair::Complete {
            return Ok(result);
        }
        // An existing file is overwritten, since its read error may pass and the executor then open it.
        if let Some(own) = own {
            own.repair_file(directory, &fetched)?;
        } else if directory.contains_file(&name)? {
            let file = directory.disk.open_file(&name).add_context("open", &name)?;
            let file = RecordFile::with_salt(&name, file, fetched.file.salt);
            fetched.with_file(file).repair_file(directory, &fetched)?;
        } else {
            directory.rename_file(&format!("{FETCHED_NAME}{TEMPORARY_SUFFIX}"), &name)?;
        }
        self.unopened.pop_front();
        if self.unopened.is_empty() {
            self.reader.state.checkpoint.set_unusable(false);
        }
        Ok(PageRepair::Complete)
    }

    fn fetch_generation(
        &self,
        target: &PageFile,
        own: Option<&PageFile>,
        source: &mut dyn PageSource,
    ) -> Result<PageRepair> {
        let size_bytes = (target.pages.end - target.pages.start) * ID_PAGE_BYTES as u64;
        check_space(&*self.reader.log.directory.disk, size_bytes, Some(0))?;
        let mut fetch = PageFetch {
            target,
            own,
            source,
            options: &self.reader.settings.options,
        };
        fetch.fill_target()
    }
}
