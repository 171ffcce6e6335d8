//! Finds damage in the page files and in the runs of the account history before a lookup or a merge does.

use dimora_ledger::ID_PAGE_BYTES;

use crate::error::{Result, catch_damage, tolerate_damage};
use crate::ids::{PageFile, PageFileId, PagePosition};
use crate::index::Run;
use crate::reader::Reader;
use crate::state::check_absent_entries;

/// The buckets of one step, which hold about 40 MB of history.
const STEP_BUCKET_COUNT: u64 = 4096;

/// The pages of one step: 15 MB. The syncs of the log wait behind a step's reads.
const STEP_PAGE_COUNT: u64 = 4096;

/// The position of a pass. Files come and go meanwhile, so it holds none open.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct StateCursor {
    /// The last page file that the pass has visited.
    page_file: Option<PageFileId>,
    /// Set if the pass has not reached the end of that file.
    page_position: Option<PagePosition>,
    run_number: u64,
    bucket_index: u64,
    /// True if a step has found damage in the current run.
    is_run_damaged: bool,
}

pub(super) struct StateScrubber {
    reader: Reader,
    cursor: StateCursor,
}

impl StateScrubber {
    pub fn new(reader: Reader) -> Self {
        Self {
            reader,
            cursor: StateCursor::default(),
        }
    }

    pub fn cursor(&self) -> StateCursor {
        self.cursor
    }

    pub fn restart_pass(&mut self) {
        self.cursor = StateCursor::default();
    }

    /// Checks the next part, and returns its size, or `None` at the end of the pass.
    pub fn scrub_next_file(&mut self) -> Result<Option<u64>> {
        match self.scrub_next_page_file()? {
            None => self.scrub_next_history_part(),
            size_bytes => Ok(size_bytes),
        }
    }

    fn scrub_next_page_file(&mut self) -> Result<Option<u64>> {
        let cursor = &mut self.cursor;
        let state = &self.reader.state;
        let files = state.checkpoint.list_page_files();
        let unfinished = cursor.page_position.take().and_then(|position| {
            let file = files.iter().find(|it| Some(it.id()) == cursor.page_file)?;
            Some((file, position))
        });
        let start_next_file = || {
            let file = files.iter().find(|it| Some(it.id()) > cursor.page_file)?;
            file.file.release_cache();
            Some((file, PagePosition::default()))
        };
        let Some((file, position)) = unfinished.or_else(start_next_file) else {
            return Ok(None);
        };
        cursor.page_file = Some(file.id());
        // It is opened again, since a start will need its name and its header too.
        let copy = tolerate_damage(file.open_copy(&self.reader.log.directory))?;
        // A copy onto the file has another salt, under which the executor can neither read nor append.
        let copy = copy.filter(|it| it.file.salt == file.file.salt);
        let verify = |copy: PageFile| tolerate_damage(copy.verify_part(position, STEP_PAGE_COUNT));
        let result = copy.map(verify).transpose()?.flatten();
        let size_bytes = (file.file.get_size()?).min(STEP_PAGE_COUNT * ID_PAGE_BYTES as u64);
        cursor.page_position = result.flatten();
        if cursor.page_position.is_some() {
            return Ok(Some(size_bytes));
        }
        let current_files = state.checkpoint.list_page_files();
        if result.is_some() {
            state.damage.clear_page_file(file.id());
        } else if (current_files.iter()).any(|it| it.file.salt == file.file.salt) {
            state.damage.insert_page_file(file.id());
        }
        Ok(Some(size_bytes))
    }

    /// Repeats the start's search for holes once the read error that interrupted it has passed.
    fn resume_history_check(&self) -> Result<()> {
        if self.reader.has_history_read_error() {
            return Ok(());
        }
        check_absent_entries(&self.reader.state, self.reader.get_first_height())
    }

    fn scrub_next_history_part(&mut self) -> Result<Option<u64>> {
        let cursor = &mut self.cursor;
        let runs = self.reader.state.history.lock_entries().list_runs();
        let get_number = |run: &&Run| run.descriptor.number;
        let later_runs = runs
            .iter()
            .filter(|run| get_number(run) >= cursor.run_number);
        let Some(run) = later_runs.min_by_key(get_number) else {
            return self.resume_history_check().map(|()| None);
        };
        let descriptor = run.descriptor;
        if descriptor.number != cursor.run_number || cursor.bucket_index == 0 {
            (cursor.run_number, cursor.bucket_index) = (descriptor.number, 0);
            cursor.is_run_damaged = false;
            run.file.release_cache();
        }
        let end_index = descriptor
            .bucket_count
            .min(cursor.bucket_index + STEP_BUCKET_COUNT);
        let indexes = std::mem::replace(&mut cursor.bucket_index, end_index)..end_index;
        if end_index == descriptor.bucket_count {
            (cursor.run_number, cursor.bucket_index) = (descriptor.number + 1, 0);
        }
        let size_bytes =
            descriptor.size_bytes / descriptor.bucket_count * (end_index - indexes.start);
        let result = run.verify_buckets(indexes);
        cursor.is_run_damaged |= result.is_err();
        if let Err(error) = catch_damage(result)? {
            let state = &self.reader.state;
            (state.history.lock_entries()).record_damage(&error, descriptor.retain_until);
            state.damage.count_finding();
        } else if end_index == descriptor.bucket_count && !cursor.is_run_damaged {
            self.reader
                .state
                .history
                .lock_entries()
                .clear_read_error(run);
        }
        Ok(Some(size_bytes))
    }
}
