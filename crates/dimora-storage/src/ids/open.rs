//! Opens the id index, and indexes the pages that its runs do not cover.

use std::sync::Arc;

use dimora_ledger::Ledger;

use super::entry::IdHash;
use super::lookahead::Lookahead;
use super::memtable::Memtable;
use super::merge::SweepPolicy;
use super::page_store::{PageStore, decode_keys};
use super::prepared::PreparedBlock;
use super::rebuild::Rebuild;
use super::view::{IdView, SharedIdView};
use super::{IdCheckpoint, IdIndex, PageFile};
use crate::error::Result;
use crate::index::{IndexContext, KeyHasher, RunSet};
use crate::options::StoreOptions;

impl IdCheckpoint {
    /// Copies `files`, the untrusted id log of `ledger`, into the directory of `context`. Each copy is
    /// checked against its digest and indexed while it is cached, so the disk reads the log once.
    pub fn import_id_log(
        context: &IndexContext,
        options: &StoreOptions,
        ledger: &Ledger,
        files: &[PageFile],
    ) -> Result<Self> {
        let rebuild = Rebuild::new(context, options, ledger, files);
        let (_, checkpoint) =
            rebuild.build_index(|file| file.create_cached_copy(&context.directory))?;
        Ok(checkpoint)
    }
}

impl IdIndex {
    /// A checkpoint without runs may come from another owner. So its pages are checked against
    /// the digests in `ledger`, and the index gets a new hash secret.
    pub fn open(
        context: IndexContext,
        options: &StoreOptions,
        mut checkpoint: IdCheckpoint,
        ledger: &Ledger,
        shared_view: SharedIdView,
    ) -> Result<Self> {
        let id_log = ledger.id_log();
        let pages = PageStore::open(&context.directory, id_log)?;
        let lookahead = Lookahead::start(context.uses_threads)?;
        let mut run_set = RunSet::open(context.clone(), u64::MAX, &checkpoint.runs)?;
        let open_number = id_log.open_page_number();
        let listed_run_count = checkpoint.runs.len();
        if listed_run_count == 0 {
            let rebuild = Rebuild::new(&context, options, ledger, pages.files());
            let runs;
            (runs, checkpoint) = rebuild.build_index(|file| Ok(file.clone()))?;
            runs.into_iter().for_each(|run| run_set.add_run(run));
        }
        let first_number = checkpoint.indexed_page_count.min(open_number);
        let hasher = KeyHasher::new(checkpoint.hash_secret);
        let mut index = Self {
            hash_secret: checkpoint.hash_secret,
            hasher,
            pages,
            active: Memtable::new(first_number),
            frozen: None,
            spare: None,
            memtable_record_count: options.id_memtable_record_count,
            policy: SweepPolicy::new(options),
            has_unlisted_runs: run_set.runs().len() > listed_run_count,
            run_set,
            view: Arc::new(IdView::new(
                hasher,
                Arc::default(),
                Vec::new(),
                Vec::new(),
                Arc::default(),
            )),
            shared_view,
            greatest_ids: checkpoint.greatest_ids,
            prepared: PreparedBlock::default(),
            lookahead,
            last_lookup: None,
        };
        index.update_view();
        for file in index.pages.files().to_vec() {
            let numbers = file.pages.start.max(first_number)..file.pages.end;
            file.read_pages(numbers, |number, page| {
                index.index_page(number, page, ledger)
            })?;
        }
        index.index_page(open_number, id_log.open_page(), ledger)?;
        Ok(index)
    }

    fn index_page(&mut self, number: u64, page: &[u8], ledger: &Ledger) -> Result<()> {
        if !self.active.can_store_page(number) {
            return Err(super::page_store::report_page_damage(number));
        }
        let keys = decode_keys(number, page, ledger)?;
        let hashes = Vec::from_iter(keys.iter().map(|key| IdHash::compute(&self.hasher, key)));
        self.active.prefetch_slots(hashes.into_iter());
        keys.iter().for_each(|key| self.add_entry(key, number));
        Ok(())
    }
}
