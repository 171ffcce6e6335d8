//! What execution needs of a block and can compute without the ledger's state, so on any thread.

use std::convert::Infallible;

use dimora_types::{
    BankId, Block, Fingerprint, FingerprintBatch, HashMany, ItemTag, Operation, Query, RequestKeys,
    RuleVersion, SignedRequest, Transfer, TransferKey,
};

use crate::prefetch::{PREFETCH_DISTANCE, prefetch_request, prefetch_spare_capacity};
use crate::store::derive_guard_key;

const NO_FINGERPRINT: Fingerprint = Fingerprint::Short([0; 8]);

/// A transfer or a resolution.
#[derive(Clone, Copy)]
pub(crate) struct PreparedItem {
    /// That of the record that a new transfer writes.
    pub fingerprint: Fingerprint,
    /// The bank whose book is prefetched besides the submitter's.
    pub payee: BankId,
    /// The index of the item's key in [`PreparedBlock::keys`]. The keys of a transfer's guards follow,
    /// and then the key of the transfer that it returns.
    pub key_index: u32,
    /// For an undated transfer, the same in [`PreparedBlock::permanent_keys`], without a return.
    pub permanent_key_index: u32,
}

pub struct PreparedBlock {
    /// The rules for which the fingerprints are computed.
    pub(crate) version: RuleVersion,
    /// Those of all requests of banks, in order.
    pub(crate) items: Vec<PreparedItem>,
    /// The keys that execution will look up in the id log.
    pub keys: Vec<TransferKey>,
    /// The same for the permanent log.
    pub permanent_keys: Vec<TransferKey>,
}

/// Returns the keys that the execution of `request` will look up.
pub fn list_request_keys(request: &SignedRequest) -> RequestKeys {
    let mut prepared = PreparedBlock::create_empty();
    if let Some(bank) = request.submitter().as_bank() {
        prepared.add_request(bank, request, None);
    }
    RequestKeys {
        request_digest: request.digest(),
        window_keys: prepared.keys,
        permanent_keys: prepared.permanent_keys,
    }
}

/// Returns the keys in the id log that `bank` names in `operation`, which holds no transfers.
pub fn list_operation_keys(bank: BankId, operation: Operation) -> Vec<TransferKey> {
    match operation {
        Operation::Resolve(resolutions) => resolutions.iter().map(|it| it.key).collect(),
        Operation::Query { query, .. } => list_query_keys(bank, query),
        // A pin reads only the permanent log.
        Operation::Pin(_)
        | Operation::Transfers(_)
        | Operation::Admin(_)
        | Operation::RecordEvidence(_)
        | Operation::SetDetailsKey(_) => Vec::new(),
    }
}

fn list_query_keys(bank: BankId, query: Query) -> Vec<TransferKey> {
    match query {
        Query::Transfer(key) => vec![key],
        Query::Transfers(keys) => keys,
        Query::Guards(lookups) => {
            let guards = lookups.iter().flat_map(|it| it.checks.list_guards());
            guards.map(|guard| derive_guard_key(bank, guard)).collect()
        }
        Query::Accounts
        | Query::FindBank(_)
        | Query::GetBank(_)
        | Query::AdminSequence
        | Query::TimeFalls
        | Query::HasUnguardedIds
        | Query::DetailsKeys(_) => Vec::new(),
    }
}

impl PreparedBlock {
    /// Returns that of a block without requests.
    pub(crate) fn create_empty() -> Self {
        Self {
            version: RuleVersion::CURRENT,
            items: Vec::new(),
            keys: Vec::new(),
            permanent_keys: Vec::new(),
        }
    }

    pub fn new(block: &Block) -> Self {
        Self::with_rules(block, block.rule_version(), None)
    }

    /// Returns the result of [`Self::new`], with the fingerprints from `hash_many`.
    pub fn with_batched_hashes(block: &Block, hash_many: HashMany) -> Self {
        Self::with_rules(block, block.rule_version(), Some(hash_many))
    }

    /// The keys do not depend on `version`.
    pub(crate) fn with_rules(
        block: &Block,
        version: RuleVersion,
        hash_many: Option<HashMany>,
    ) -> Self {
        let item_count = block.transfer_count();
        let mut prepared = Self {
            version,
            items: Vec::with_capacity(item_count),
            keys: Vec::with_capacity(item_count),
            permanent_keys: Vec::new(),
        };
        let mut batch = hash_many.map(FingerprintBatch::new);
        let mut later_requests = block.requests().skip(PREFETCH_DISTANCE);
        for request in block.requests() {
            later_requests.next().inspect(|it| prefetch_request(it));
            if let Some(bank) = request.submitter().as_bank() {
                prepared.add_request(bank, request, batch.as_mut());
            }
        }
        if let Some(batch) = &mut batch {
            prepared.set_fingerprints(batch);
        }
        prepared
    }

    fn set_fingerprints(&mut self, batch: &mut FingerprintBatch) {
        batch.drain_fingerprints(|index, fingerprint| self.items[index].fingerprint = fingerprint);
    }

    /// With a `batch`, the tagged fingerprints are set only by [`Self::set_fingerprints`].
    fn add_request(
        &mut self,
        bank: BankId,
        request: &SignedRequest,
        mut batch: Option<&mut FingerprintBatch>,
    ) {
        if request.item_count() > request.transfer_count()
            && let Operation::Resolve(resolutions) = request.decode_operation()
        {
            for resolution in resolutions {
                self.add_item(resolution.key, bank, NO_FINGERPRINT);
            }
            return;
        }
        if request.transfer_count() == 0 && request.operation_count() > 1 {
            // No item refers to a query's keys. Their probes bring its records into the page cache.
            (self.keys).extend(list_operation_keys(bank, request.decode_operation()));
            return;
        }
        let is_tagged = self.version >= RuleVersion::V4 && request.reads_replays();
        let (digest, mut index) = (request.digest(), 0);
        let Ok(()) = request.visit_transfers(|transfer| {
            let tag = is_tagged.then(|| ItemTag::new(&digest, index));
            let fingerprint = match (tag, &mut batch) {
                (None, _) => Fingerprint::compute(transfer, self.version),
                (Some(tag), None) => Fingerprint::compute_tagged(transfer, tag),
                (Some(tag), Some(batch)) => {
                    if batch.is_full() {
                        self.set_fingerprints(batch);
                    }
                    batch.add_transfer(self.items.len(), transfer, tag);
                    NO_FINGERPRINT
                }
            };
            self.add_transfer(bank, transfer, fingerprint);
            index += 1;
            Ok::<_, Infallible>(())
        });
    }

    #[inline]
    fn add_transfer(&mut self, payer: BankId, transfer: &Transfer, fingerprint: Fingerprint) {
        let (id, key_index) = (transfer.id, self.keys.len());
        self.add_item(TransferKey { payer, id }, transfer.payee, fingerprint);
        for guard in transfer.repeat_checks.list_guards() {
            self.keys.push(derive_guard_key(payer, guard));
        }
        if transfer.repeat_checks.is_undated {
            (self.permanent_keys).extend_from_slice(&self.keys[key_index..]);
        }
        if let Some(return_of) = transfer.return_of {
            self.keys.push(TransferKey {
                payer: transfer.payee,
                id: return_of.original_id,
            });
        }
    }

    #[inline]
    fn add_item(&mut self, key: TransferKey, payee: BankId, fingerprint: Fingerprint) {
        prefetch_spare_capacity(&self.items);
        prefetch_spare_capacity(&self.keys);
        self.items.push(PreparedItem {
            fingerprint,
            payee,
            key_index: self.keys.len() as u32,
            permanent_key_index: self.permanent_keys.len() as u32,
        });
        self.keys.push(key);
    }
}
