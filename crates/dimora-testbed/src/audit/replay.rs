//! Rebuilds the account entries from the blocks on the nodes' disks.
//!
//! Every node's blocks are read, for its chain hashes. One copy of each block is then executed
//! again. The result must have the state hash that f+1 nodes certified, so the entries are those
//! that the nodes computed.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::{Context, Result};
use dimora_ledger::testing::IdPreload;
use dimora_ledger::{
    BlockPostings, Ledger, LedgerStore, MemoryPages, PageRecords, RecordLocation, StoredRecord,
};
use dimora_storage::{FileDisk, Reader, Store, StoreOptions};
use dimora_types::{Block, Digest, Evidence, Height, TransferKey, TransferRecord, View};
use rayon::prelude::*;

use super::apply_evidence;
use crate::checker::{Account, LedgerImage, ViolationKind, Violations};
use crate::deployment::Deployment;
use crate::history::AccountSnapshot;
use crate::terms::ViewLog;

/// The number of blocks that are decoded in parallel, ahead of their execution.
const READ_AHEAD_COUNT: usize = 64;

#[derive(Default)]
struct ReplayStore {
    preload: Option<IdPreload>,
    records: foldhash::HashMap<TransferKey, StoredRecord>,
    permanent_records: foldhash::HashMap<TransferKey, TransferRecord>,
    pages: MemoryPages,
    accounts: Vec<Account>,
    evidence: Vec<Evidence>,
}

impl LedgerStore for ReplayStore {
    type Error = Infallible;

    fn get_record(
        &mut self,
        key: &TransferKey,
        _: Option<u32>,
    ) -> Result<Option<StoredRecord>, Infallible> {
        let record = self.records.get(key).copied();
        Ok(record.or_else(|| self.preload?.find_record(key)))
    }

    /// Under the current rules, a key's earlier records expire no later than its newest.
    fn get_earlier_record(
        &mut self,
        _: &TransferKey,
        _: u64,
    ) -> Result<Option<StoredRecord>, Infallible> {
        Ok(None)
    }

    fn put_record(
        &mut self,
        key: TransferKey,
        record: TransferRecord,
        location: RecordLocation<'_>,
    ) {
        self.pages.append_record(location);
        let page_number = location.page_number;
        self.records.insert(
            key,
            StoredRecord {
                page_number,
                record,
            },
        );
    }

    fn get_permanent_record(
        &mut self,
        key: &TransferKey,
        _: Option<u32>,
    ) -> Result<Option<TransferRecord>, Infallible> {
        Ok(self.permanent_records.get(key).copied())
    }

    fn put_permanent_record(
        &mut self,
        key: TransferKey,
        record: TransferRecord,
        _: RecordLocation<'_>,
    ) {
        self.permanent_records.insert(key, record);
    }

    fn read_id_page(&mut self, page_number: u64) -> Result<PageRecords, Infallible> {
        Ok(self.pages.read_page(page_number))
    }

    fn append_postings(&mut self, postings: &BlockPostings) {
        for (bank, entry) in postings.list_entries() {
            if let Some(account) = self.accounts.get_mut(bank.0 as usize - 1) {
                account.push_entry(&entry);
            }
        }
    }

    fn put_evidence(&mut self, _view: View, evidence: &Evidence) {
        self.evidence.push(evidence.clone());
    }
}

fn read_chain(deployment: &Deployment, node: usize) -> Result<(Reader, BTreeMap<Height, Digest>)> {
    let disk = Arc::new(FileDisk::open(&deployment.get_node_path(node, "data"))?);
    let options = StoreOptions {
        uses_threads: false,
        ..StoreOptions::default()
    };
    let reader = Store::open(disk, &deployment.cluster, options)?.reader;
    let mut chain = BTreeMap::new();
    for height in reader.get_first_height()..=reader.get_last_height() {
        chain.extend(
            reader
                .read_block(height)?
                .map(|block| (height, block.proposal.digest())),
        );
    }
    Ok((reader, chain))
}

pub struct StoredLogs {
    readers: Vec<Reader>,
    pub chains: BTreeMap<usize, BTreeMap<Height, Digest>>,
}

impl StoredLogs {
    pub fn list_retained_heights(&self) -> Vec<RangeInclusive<Height>> {
        let get_range = |it: &Reader| it.get_contiguous_first_height()..=it.get_last_height();
        self.readers.iter().map(get_range).collect()
    }

    /// Reads the data directories of all nodes, which must have stopped. A hostile node alters only
    /// what it sends, so its disk has to agree too.
    pub fn open(deployment: &Deployment, violations: &Violations) -> Self {
        let mut logs = Self {
            readers: Vec::new(),
            chains: BTreeMap::new(),
        };
        let nodes = (0..deployment.cluster.nodes().len()).into_par_iter();
        let results: Vec<_> = nodes.map(|node| read_chain(deployment, node)).collect();
        for (node, result) in results.into_iter().enumerate() {
            match result {
                Ok((reader, chain)) => {
                    logs.readers.push(reader);
                    logs.chains.insert(node, chain);
                }
                Err(error) => violations.add(
                    ViolationKind::NodeFailure,
                    format!("cannot read node {node}: {error:#}"),
                ),
            }
        }
        logs
    }
}

fn compute_duplicate_percent(mut request_keys: Vec<u64>) -> f64 {
    let ordered_count = request_keys.len();
    request_keys.par_sort_unstable();
    request_keys.dedup();
    100.0 * (ordered_count - request_keys.len()) as f64 / ordered_count.max(1) as f64
}

/// `ledger` is the state before block 1.
pub fn replay_ledger(
    deployment: &Deployment,
    mut ledger: Ledger,
    logs: StoredLogs,
    openings: &[AccountSnapshot],
    views: &mut ViewLog,
    violations: &Violations,
) -> Result<LedgerImage> {
    let retained_heights = logs.list_retained_heights();
    let StoredLogs { readers, chains } = logs;
    let accounts = openings.iter().map(|opening| Account {
        opening: *opening,
        ..Account::default()
    });
    let mut store = ReplayStore {
        accounts: accounts.collect(),
        preload: deployment.preload,
        ..ReplayStore::default()
    };
    let mut view = View::default();
    let mut request_keys = Vec::new();
    let last_height = readers
        .iter()
        .map(Reader::get_last_height)
        .max()
        .unwrap_or(0);
    let read_block = |height| {
        readers
            .iter()
            .find_map(|reader| reader.read_block(height).ok().flatten())
    };
    let blocks = (1..=last_height)
        .step_by(READ_AHEAD_COUNT)
        .flat_map(|first| {
            let heights = first..=last_height.min(first + READ_AHEAD_COUNT as u64 - 1);
            heights
                .into_par_iter()
                .map(read_block)
                .collect::<Vec<Option<Block>>>()
        });
    for (height, block) in (1..).zip(blocks) {
        let Some(block) = block else {
            violations.add(
                ViolationKind::LostTransfer,
                format!("no node stores block {height}"),
            );
            break;
        };
        request_keys.extend(
            block
                .requests()
                .map(|it| u64::from_le_bytes(it.digest().truncate())),
        );
        ledger
            .execute_block(&mut store, &block)
            .with_context(|| format!("cannot execute block {height}"))?;
        let certificate = readers
            .iter()
            .find_map(|reader| reader.read_certificate(height).ok().flatten());
        if certificate
            .is_some_and(|certificate| certificate.header.state_hash != ledger.state_hash())
        {
            let description =
                format!("block {height} does not execute to its certified state hash");
            violations.add(ViolationKind::DivergedLedgers, description);
        }
        while view < block.proposal.view.master {
            views.get_end(view).next_height = Some(height);
            view = view.next();
        }
    }
    for evidence in &store.evidence {
        apply_evidence(evidence, deployment.cluster.committee(), views, violations);
    }
    Ok(LedgerImage {
        duplicate_percent: Some(compute_duplicate_percent(request_keys)),
        accounts: store.accounts,
        balance_changes: Vec::new(),
        chains,
        retained_heights,
    })
}
