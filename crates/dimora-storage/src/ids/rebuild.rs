//! Opens the id index, and indexes the pages that its runs do not cover.

use dimora_ledger::{IdLog, Ledger};
use dimora_types::IdLogKind;

use super::lookahead::Lookahead;
use super::memtable::Memtable;
use super::page_store::PageStore;
use super::prepared::PreparedBlock;
use super::{IdCheckpoint, IdIndex};
use crate::error::Result;
use crate::index::{IndexContext, KeyHasher, Run, RunSet, remove_runs};
use crate::layout::get_run_names;
use crate::options::StoreOptions;

pub(crate) fn get_id_log(ledger: &Ledger, log: IdLogKind) -> &IdLog {
    match log {
        IdLogKind::Window => ledger.id_log(),
        IdLogKind::Permanent => ledger.permanent_log(),
    }
}

impl IdIndex {
    /// A checkpoint without runs may come from another owner. So its pages are checked against
    /// the digests in `ledger`, and the index gets a new hash secret. Removes the files of `log` that
    /// neither `checkpoint` nor `ledger` lists.
    pub fn open(
        mut context: IndexContext,
        log: IdLogKind,
        options: &StoreOptions,
        mut checkpoint: IdCheckpoint,
        ledger: &Ledger,
    ) -> Result<Self> {
        context.directory = context.directory.with_run_names(get_run_names(log));
        let directory = context.directory.clone();
        let mut unlisted_numbers = directory.list_numbers(get_run_names(log))?;
        unlisted_numbers.retain(|number| checkpoint.runs.iter().all(|run| run.number != *number));
        remove_runs(&directory, &unlisted_numbers)?;
        let id_log = get_id_log(ledger, log);
        let pages = PageStore::open(&directory, log, id_log)?;
        let is_new = checkpoint.runs.is_empty();
        if is_new {
            for file in pages.files() {
                options.check_cancellation()?;
                file.verify_digest()?;
            }
            checkpoint = IdCheckpoint {
                hash_secret: options.seed,
                ..IdCheckpoint::default()
            };
        }
        let first_number = checkpoint.indexed_page_count.min(id_log.open_page_number());
        let mut index = Self {
            hash_secret: checkpoint.hash_secret,
            hasher: KeyHasher::new(checkpoint.hash_secret),
            pages,
            active: Memtable::new(first_number),
            frozen: None,
            spare: None,
            memtable_record_count: options.id_memtable_record_count,
            prepared: PreparedBlock::default(),
            lookahead: Lookahead::start(context.uses_threads)?,
            run_set: RunSet::open(
                context,
                options.id_filter_bytes,
                &checkpoint.runs,
                Run::open,
            )?,
            greatest_ids: checkpoint.greatest_ids,
            last_lookup: None,
        };
        let index_page = |number, page: &[u8], index: &mut Self| {
            options.check_cancellation()?;
            // After a normal restart the pages fit in one memtable, and opening writes nothing.
            if (is_new && index.is_memtable_due(number)) || !index.active.can_address_page(number) {
                index.write_memtable(number)?;
                if is_new {
                    // No checkpoint lists these runs, and a large rebuild replaces many.
                    remove_runs(&directory, &index.run_set.take_obsolete_numbers())?;
                }
            }
            index.index_page(number, page, ledger)
        };
        for file in index.pages.files().to_vec() {
            let numbers = file.pages.start.max(first_number)..file.pages.end;
            file.read_pages(numbers, |number, page| index_page(number, page, &mut index))?;
        }
        index_page(id_log.open_page_number(), id_log.open_page(), &mut index)?;
        Ok(index)
    }

    fn index_page(&mut self, number: u64, page: &[u8], ledger: &Ledger) -> Result<()> {
        for (key, _) in self.pages.decode_page(number, page)? {
            if key.payer != dimora_ledger::NO_BANK
                && ledger.directory().get_bank(key.payer).is_none()
            {
                return Err(self.pages.report_damage(number));
            }
            self.add_entry(&key, number);
        }
        Ok(())
    }

    /// Turns the memtable into a run, and starts one at `next_page_number`.
    fn write_memtable(&mut self, next_page_number: u64) -> Result<()> {
        let successor = self.active.create_successor(next_page_number, None);
        let memtable = std::mem::replace(&mut self.active, successor);
        let run = memtable.write_run(&self.run_set.allocate_output(), next_page_number)?;
        self.run_set.finish_flush(Some(run));
        self.advance_merges()
    }
}
