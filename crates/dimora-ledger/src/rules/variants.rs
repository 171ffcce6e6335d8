//! The blocks of rule version 4 that have more than one result.
//!
//! Version 4 lets a guard's record expire before a void one, and before those that this had replaced. Release
//! 0.3.0 then read the older record if its store had dropped the newer one, which it did at its next
//! checkpoint. The chain does not record that moment, and only a certificate shows the result.
//!
//! By default execution reads the listed pages alone, like a store that has just written a checkpoint. If
//! a block reads a guard whose record may be superseded, each *variant* is executed on a copy of the
//! ledger, up to the next certificate, until one gives the certified state hash. While no certificate follows
//! the block, it gets the result that release 0.3.0 gave it on this store, which the node may have signed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;

use dimora_types::{
    Block, BlockHeader, Height, RuleVersion, TransferKey, TransferRecord, TransferStatus,
};

use super::variant_store::{BlockVariant, TrialRecords, VariantStore};
use crate::execution::ExecuteError;
use crate::id_log::{Compaction, IdLog};
use crate::ledger::Ledger;
use crate::store::{LedgerStore, NO_BANK, derive_guard_key};

/// Enough for every subset of 12 guards, and every pair of 90.
const MAX_TRIAL_COUNT: usize = 4096;

/// The blocks that follow a ledger, and their certificates.
pub trait CertifiedChain<E> {
    /// Returns the first header from `height` on that f+1 nodes have signed.
    fn find_certified_header(&mut self, height: Height) -> Result<Option<BlockHeader>, E>;

    /// `height` is at most that of the header.
    fn read_block(&mut self, height: Height) -> Result<Block, E>;
}

/// The guards whose record may be superseded, each with the newest record that the store has of it.
type AmbiguousGuards = BTreeMap<TransferKey, Option<TransferRecord>>;

/// What a variant reads for the ambiguous guards.
enum GuardView {
    /// What release 0.3.0 would read from this store.
    Stored,
    /// No record, as from a store that has dropped nothing.
    AllHidden,
    /// No record for these keys, and the listed record for the others.
    Hidden(BTreeSet<TransferKey>),
    /// The same for the keys from an index on, as from a store that has dropped the successors of the others.
    HiddenFrom(Rc<[TransferKey]>, usize),
}

impl GuardView {
    fn build_variant(&self, mut guards: AmbiguousGuards) -> BlockVariant {
        if let Self::Hidden(keys) = self {
            guards.retain(|key, _| keys.contains(key));
        }
        if let Self::HiddenFrom(keys, index) = self {
            keys[..*index].iter().for_each(|key| _ = guards.remove(key));
        }
        if !matches!(self, Self::Stored) {
            guards.values_mut().for_each(|record| *record = None);
        }
        BlockVariant { guards }
    }
}

impl Ledger {
    /// Returns the variant of the next block that leads to the state which `chain` certifies. With `None`,
    /// the block executes as usual: it has no variants, or none fits.
    pub fn find_variant<E>(
        &self,
        store: &mut dyn LedgerStore<Error = E>,
        block: &Block,
        chain: &mut dyn CertifiedChain<E>,
    ) -> Result<Option<BlockVariant>, ExecuteError<E>> {
        let guards = self
            .list_ambiguous_guards(store, block)
            .map_err(ExecuteError::Store)?;
        if guards.is_empty() {
            return Ok(None);
        }
        let header = chain.find_certified_header(block.height());
        let Some(header) = header.map_err(ExecuteError::Store)? else {
            return Ok(Some(GuardView::Stored.build_variant(guards)));
        };
        let no_keys = BTreeSet::new();
        let mut views = VecDeque::from([
            GuardView::Stored,
            GuardView::AllHidden,
            GuardView::Hidden(no_keys),
        ]);
        let mut view_count = views.len();
        while let Some(view) = views.pop_front() {
            let (mut ledger, mut records) = (self.clone(), TrialRecords::new(&self.id_log));
            let mut keys = ledger.execute_trial(store, &mut records, block, &view)?;
            for height in block.height() + 1..=header.height {
                let later_block = chain.read_block(height).map_err(ExecuteError::Store)?;
                keys.extend(ledger.execute_trial(store, &mut records, &later_block, &view)?);
            }
            if ledger.state_hash() == header.state_hash {
                return Ok(Some(view.build_variant(guards)));
            }
            // Each subset arises once, after the smaller ones.
            if let GuardView::Hidden(hidden_keys) = view {
                if hidden_keys.is_empty() {
                    let later_views = self.list_later_views(store, &keys);
                    views.extend(later_views.map_err(ExecuteError::Store)?);
                }
                let greater_keys = keys.iter().filter(|key| Some(*key) > hidden_keys.last());
                for key in greater_keys.take(MAX_TRIAL_COUNT - view_count) {
                    let subset = hidden_keys.iter().chain([key]).copied();
                    views.push_back(GuardView::Hidden(subset.collect()));
                    view_count += 1;
                }
            }
        }
        Ok(None)
    }

    /// A store drops generations in their order, so it most likely hides the guards from some block on.
    fn list_later_views<E>(
        &self,
        store: &mut dyn LedgerStore<Error = E>,
        keys: &BTreeSet<TransferKey>,
    ) -> Result<Vec<GuardView>, E> {
        let mut dated_keys = Vec::new();
        for key in keys {
            let record = self.id_log.find_listed_record(store, key, None)?;
            dated_keys.push((record.map(|record| record.height), *key));
        }
        dated_keys.sort();
        let keys = Rc::from_iter(dated_keys.iter().map(|(_, key)| *key));
        let indexes =
            (1..keys.len()).filter(|index| dated_keys[index - 1].0 < dated_keys[*index].0);
        let views = indexes.map(|index| GuardView::HiddenFrom(keys.clone(), index));
        Ok(views.take(MAX_TRIAL_COUNT).collect())
    }

    /// Executes `block` without a change to `store`. Returns the keys of its ambiguous guards.
    fn execute_trial<E>(
        &mut self,
        store: &mut dyn LedgerStore<Error = E>,
        records: &mut TrialRecords,
        block: &Block,
        view: &GuardView,
    ) -> Result<BTreeSet<TransferKey>, ExecuteError<E>> {
        let mut trial_store = VariantStore::start_trial(store, records);
        let guards = self
            .list_ambiguous_guards(&mut trial_store, block)
            .map_err(ExecuteError::Store)?;
        let keys = guards.keys().copied().collect();
        trial_store.variant = view.build_variant(guards);
        self.execute_block(&mut trial_store, block)?;
        Ok(keys)
    }

    /// Looks at the guards that the compaction and the transfers of the next block will read.
    fn list_ambiguous_guards<E>(
        &self,
        store: &mut dyn LedgerStore<Error = E>,
        block: &Block,
    ) -> Result<AmbiguousGuards, E> {
        let mut guards = AmbiguousGuards::new();
        let id_window = self.cluster.id_window();
        if self.version != RuleVersion::V4
            || block.rule_version() > RuleVersion::V4
            || !self.id_log.needs_compaction(id_window)
        {
            return Ok(guards);
        }
        let (mut clock, mut id_log) = (self.clock.clone(), self.id_log.clone());
        clock.apply_stamp(self.get_stamp(block), id_window);
        let horizon = self.derive_record_horizon(clock.id_horizon());
        id_log.advance_time(clock.time(), horizon, id_window);
        let mut check_guard =
            |store: &mut dyn LedgerStore<Error = E>,
             id_log: &IdLog,
             key: TransferKey,
             may_be_superseded: &dyn Fn(&TransferRecord) -> bool| {
                let is_retained = |record: &TransferRecord| record.retain_until >= horizon;
                let stored = store.get_record(&key, None)?.map(|stored| stored.record);
                let listed = id_log
                    .find_listed_record(store, &key, None)?
                    .filter(is_retained);
                if listed != stored.filter(is_retained)
                    || listed.as_ref().is_some_and(may_be_superseded)
                {
                    guards.insert(key, stored);
                }
                Ok(())
            };
        let mut compaction = Compaction::new(horizon, id_window, None);
        while let Some((page_number, records)) = compaction.read_next_page(&id_log, store)? {
            for (key, _) in records.into_iter().filter(|(key, _)| key.payer == NO_BANK) {
                check_guard(store, &id_log, key, &|record| {
                    record.status != TransferStatus::Settled
                })?;
            }
            id_log.finish_compacted_page(page_number);
        }
        for request in block.requests() {
            let Some(payer) = request.submitter().as_bank() else {
                continue;
            };
            request.visit_transfers(|transfer| {
                transfer.repeat_checks.list_guards().try_for_each(|guard| {
                    check_guard(store, &id_log, derive_guard_key(payer, guard), &|record| {
                        match record.status {
                            TransferStatus::Pending => {
                                self.count_guard_holders(payer, guard, record)
                                    .reserved_count
                                    == 0
                            }
                            // A reservation on success can have replaced it, if the key has both modes.
                            TransferStatus::Rejected(_) => true,
                            _ => false,
                        }
                    })
                })
            })?;
        }
        Ok(guards)
    }
}
