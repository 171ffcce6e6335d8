//! Opens an id index, and indexes the pages that its runs do not cover.

use std::sync::Arc;

use dimora_ledger::{IdLog, Ledger};
use dimora_types::IdLogKind;

use super::key::IndexKey;
use super::memtable::Memtable;
use super::merge::SweepPolicy;
use super::page_store::{PageStore, decode_keys};
use super::prepared::ProbedKeys;
use super::rebuild::Rebuild;
use super::view::IdView;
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
        let directory = &context.directory;
        let mut unlisted_numbers = directory.list_numbers(get_run_names(log))?;
        unlisted_numbers.retain(|number| checkpoint.runs.iter().all(|run| run.number != *number));
        remove_runs(directory, &unlisted_numbers)?;
        let id_log = get_id_log(ledger, log);
        let open_number = id_log.open_page_number();
        let pages = PageStore::open(directory, log, id_log)?;
        let (trees, hashed_runs): (Vec<_>, Vec<_>) =
            checkpoint.runs.iter().partition(|run| run.tree.is_some());
        let hashed_runs = RunSet::open(context.clone(), u64::MAX, &hashed_runs, Run::open)?;
        let trees = RunSet::open(context.clone(), 0, &trees, Run::open)?;
        let mut built_runs = Vec::new();
        if checkpoint.runs.is_empty() {
            let rebuild = Rebuild::new(&context, options, ledger, id_log, pages.files());
            (built_runs, checkpoint) = rebuild.build_index()?;
        }
        let first_number = checkpoint.indexed_page_count.min(open_number);
        let hasher = KeyHasher::new(checkpoint.hash_secret);
        let mut index = Self {
            hash_secret: checkpoint.hash_secret,
            hasher,
            pages,
            active: Memtable::new(first_number, checkpoint.memtable_opened_at),
            frozen: None,
            spare: None,
            memtable_record_count: options.id_memtable_record_count,
            policy: SweepPolicy::new(options),
            hashed_runs,
            trees,
            view: Arc::new(IdView::create_empty(hasher)),
            is_rebuilt: !built_runs.is_empty(),
            greatest_ids: checkpoint.greatest_ids,
            probed: ProbedKeys::default(),
            prober_state: Arc::default(),
            last_lookup: None,
        };
        built_runs.into_iter().for_each(|run| index.add_run(run));
        index.update_view(Arc::new(index.greatest_ids.clone()));
        for file in index.pages.files().clone().iter() {
            let numbers = file.pages.start.max(first_number)..file.pages.end;
            file.read_pages(numbers, |number, page| {
                options.check_cancellation()?;
                index.index_page(number, file.pages.start, page, ledger)
            })?;
        }
        index.index_page(
            open_number,
            id_log.open_generation_start(),
            id_log.open_page(),
            ledger,
        )?;
        Ok(index)
    }

    fn index_page(
        &mut self,
        number: u64,
        generation_start: u64,
        page: &[u8],
        ledger: &Ledger,
    ) -> Result<()> {
        let keys = decode_keys(page, ledger).filter(|_| self.active.hashed.can_store_page(number));
        let keys = keys.ok_or_else(|| self.pages.report_damage(number))?;
        let compute_key = |key| IndexKey::compute(&self.hasher, key);
        let index_keys = Vec::from_iter(keys.iter().map(compute_key));
        (index_keys.iter()).for_each(|key| self.active.prefetch_slots(*key));
        for (key, index_key) in keys.iter().zip(index_keys) {
            self.add_entry(key, index_key, number, generation_start);
        }
        Ok(())
    }
}
