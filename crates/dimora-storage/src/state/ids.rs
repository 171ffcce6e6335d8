//! The id index: the record of every transfer in the id window, by payer and id.

use borsh::BorshSerialize;
use dimora_types::{
    Block, ClusterFile, TransferId, TransferKey, TransferRecord, convert_to_ms, decode,
};

use crate::error::{Result, StorageError};
use crate::index::{Index, IndexContext, IndexPolicy, Key, RunDescriptor};
use crate::options::StoreOptions;

pub(super) struct IdIndex {
    pub index: Index,
    /// By payer. A greater id is new, so a bank with time-ordered ids needs no lookup.
    pub greatest_ids: Vec<Option<TransferId>>,
    buffer: Vec<u8>,
}

impl IdIndex {
    pub fn open(
        context: IndexContext,
        cluster: &ClusterFile,
        options: &StoreOptions,
        runs: &[RunDescriptor],
        greatest_ids: Vec<Option<TransferId>>,
    ) -> Result<Self> {
        let policy = create_id_policy(cluster, options);
        Ok(Self {
            index: Index::open(context, policy, runs)?,
            greatest_ids,
            buffer: Vec::new(),
        })
    }

    pub fn prepare_block(&mut self, block: &Block) -> Result<()> {
        let keys = block.requests().flat_map(|request| {
            let payer = request.submitter().as_bank();
            request
                .transfer_ids()
                .filter_map(move |id| Some(TransferKey { payer: payer?, id }))
        });
        let keys = keys.filter(|key| !exceeds_greatest_id(&self.greatest_ids, key));
        self.index
            .prepare_lookups(keys.map(|key| encode_id_key(&key)))
    }

    pub fn get_record(&self, key: &TransferKey) -> Result<Option<TransferRecord>> {
        if exceeds_greatest_id(&self.greatest_ids, key) {
            return Ok(None);
        }
        let record = self
            .index
            .get(&encode_id_key(key))?
            .map(|value| decode(&value))
            .transpose();
        record.map_err(|_| StorageError::Damaged {
            file: "the id index".to_owned(),
            offset: 0,
        })
    }

    pub fn put_record(&mut self, key: TransferKey, record: TransferRecord) {
        // The ledger puts records only for registered banks, whose ids are dense.
        let payer_index = key.payer.0 as usize;
        if payer_index >= self.greatest_ids.len() {
            self.greatest_ids.resize(payer_index + 1, None);
        }
        if exceeds_greatest_id(&self.greatest_ids, &key) {
            self.greatest_ids[payer_index] = Some(key.id);
        }
        self.buffer.clear();
        record
            .serialize(&mut self.buffer)
            .expect("writing to a Vec cannot fail");
        self.index
            .insert(&encode_id_key(&key), &self.buffer, record.retain_until.0);
    }
}

fn exceeds_greatest_id(greatest_ids: &[Option<TransferId>], key: &TransferKey) -> bool {
    let greatest = greatest_ids.get(key.payer.0 as usize).copied().flatten();
    greatest.is_none_or(|greatest| u128::from_be_bytes(greatest.0) < u128::from_be_bytes(key.id.0))
}

pub(crate) fn create_id_policy(cluster: &ClusterFile, options: &StoreOptions) -> IndexPolicy {
    IndexPolicy {
        filter_bytes: options.id_filter_bytes,
        // Expired records then take about a third of the window's space at most.
        max_merged_span: convert_to_ms(cluster.id_window()) / 4,
        tolerates_loss: false,
    }
}

pub(crate) fn encode_id_key(key: &TransferKey) -> Key {
    let mut bytes = Key::default();
    bytes[..4].copy_from_slice(&key.payer.0.to_le_bytes());
    bytes[4..].copy_from_slice(&key.id.0);
    bytes
}
