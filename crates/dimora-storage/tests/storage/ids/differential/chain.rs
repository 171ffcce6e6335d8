//! A random chain with the results of a ledger in memory, which passes through the rule versions and an era.

use std::convert::Infallible;
use std::sync::Arc;

use dimora_ledger::testing::{TestCluster, derive_test_key};
use dimora_ledger::{
    BlockPostings, Ledger, LedgerStore, MemoryStore, PageRecords, RecordLocation, StoredRecord,
};
use dimora_types::*;
use rand::RngExt as _;

use super::generator::{BANK_COUNT, DAY_MS, Generator};
use crate::script::{Script, Step, certify_result, create_options};

/// Hides from the ledger which pages are no longer listed, so that it reads them as release 0.3.0 did.
pub struct UnlistedStore<'a>(pub &'a mut MemoryStore);

impl LedgerStore for UnlistedStore<'_> {
    type Error = Infallible;

    fn get_record(
        &mut self,
        key: &TransferKey,
        _: Option<u32>,
    ) -> Result<Option<StoredRecord>, Infallible> {
        let page_number = u64::MAX;
        Ok((self.0.get_newest_record(key)).map(|record| StoredRecord {
            page_number,
            record,
        }))
    }

    fn get_earlier_record(
        &mut self,
        _: &TransferKey,
        _: u64,
    ) -> Result<Option<StoredRecord>, Infallible> {
        unreachable!("page u64::MAX counts as listed")
    }

    fn put_record(
        &mut self,
        key: TransferKey,
        record: TransferRecord,
        location: RecordLocation<'_>,
    ) {
        self.0.put_record(key, record, location);
    }

    fn get_permanent_record(
        &mut self,
        key: &TransferKey,
        _: Option<u32>,
    ) -> Result<Option<TransferRecord>, Infallible> {
        self.0.get_permanent_record(key, None)
    }

    fn put_permanent_record(
        &mut self,
        key: TransferKey,
        record: TransferRecord,
        location: RecordLocation<'_>,
    ) {
        self.0.put_permanent_record(key, record, location);
    }

    fn read_id_page(&mut self, page_number: u64) -> Result<PageRecords, Infallible> {
        self.0.read_id_page(page_number)
    }

    fn append_postings(&mut self, postings: &BlockPostings) {
        self.0.append_postings(postings);
    }

    fn put_evidence(&mut self, view: View, evidence: &Evidence) {
        self.0.put_evidence(view, evidence);
    }
}

pub struct ChainSettings {
    pub block_count: Height,
    /// The first blocks of rule versions 4 and 5. Earlier ones have version 3.
    pub upgrade_heights: [Height; 2],
    /// The chance per block of rule version 4 that the store of release 0.3.0 writes a checkpoint.
    pub checkpoint_percent: u32,
    /// The last block before an era.
    pub base_height: Option<Height>,
}

/// Returns the cluster file with an era that follows `base`.
fn start_era(cluster: &TestCluster, base: &Block, sequence: u64) -> ClusterFile {
    let file = &cluster.file;
    let record = EraRecord {
        era: 1,
        previous: *file.era_id(),
        previous_update: file.chain().last_digest(),
        certified_height: base.height(),
        digests: vec![base.proposal.digest()],
        first_view: cluster.view,
        ..file.committee().era().record.clone()
    };
    let mut command = SignedCommand::new(sequence, AdminAction::StartEra(record.into()));
    for operator in (0..2).map(Submitter::Operator) {
        command.add_signature(file.era_id(), &derive_test_key(operator));
    }
    let era = Era::from_command(&command).unwrap();
    let confirm = |node| era.sign_start(node, &derive_test_key(Submitter::Node(node)));
    let receipt = Some(UpdateReceipt {
        previous: file.chain().last_digest(),
        height: base.height() + 1,
        replies: (0..3).map(NodeId).map(confirm).collect(),
    });
    file.extend(&[ClusterUpdate { command, receipt }]).unwrap()
}

/// The nodes' clocks, with outages and errors.
struct Clocks {
    true_ms: u64,
    error_ms: i64,
    jump_percent: u32,
}

impl Clocks {
    fn advance_time(&mut self, generator: &mut Generator) -> Timestamp {
        self.true_ms += generator.random.random_range(0..=10_000);
        if generator.draw_chance(self.jump_percent) {
            let size_ms = generator.choose_item(&[15_000, 3 * generator.window_ms, DAY_MS]);
            match generator.random.random_range(0..4) {
                0 => self.true_ms += size_ms,
                1 => self.error_ms = size_ms as i64 * generator.choose_item(&[1, -1]),
                _ => self.error_ms = 0,
            }
        }
        Timestamp(self.true_ms.saturating_add_signed(self.error_ms))
    }
}

/// The blocks before rule version 5 get the results of release 0.3.0.
pub fn generate_chain(generator: &mut Generator, settings: &ChainSettings) -> Script {
    let mut cluster = TestCluster::from_spec(ClusterSpec {
        id_window_s: generator.window_ms / 1000,
        ..TestCluster::build_spec(4, BANK_COUNT)
    });
    let (mut ledger, mut model) = (Ledger::new(&cluster.file), MemoryStore::default());
    let mut clocks = Clocks {
        true_ms: 1_800_000_000_000,
        error_ms: 0,
        jump_percent: generator.choose_item(&[0, 0, 2]),
    };
    let mut steps = Vec::<Step>::new();
    for height in 1..=settings.block_count {
        let upgrade_count = (settings.upgrade_heights).partition_point(|it| *it <= height);
        cluster.rule_version = [RuleVersion::V3, RuleVersion::V4, RuleVersion::V5][upgrade_count];
        let parent = steps.last().map(|step| &*step.block);
        if let Some(base) = parent.filter(|it| Some(it.height()) == settings.base_height) {
            cluster.view = View(1);
            cluster.file = start_era(&cluster, base, ledger.get_next_sequence());
            ledger = Ledger::decode_snapshot(&cluster.file, &ledger.encode_snapshot()).unwrap();
        }
        let time = clocks.advance_time(generator);
        let mut requests = Vec::new();
        for _ in 0..generator.random.random_range(0..5) {
            let bank = generator.generate_bank();
            let operation = generator.generate_operation(bank, time, upgrade_count > 0);
            requests.push(cluster.sign_call(bank, height, &operation));
        }
        let block = cluster.build_block(parent, time, requests);
        let outcomes = if cluster.rule_version < RuleVersion::V5 {
            if generator.draw_chance(settings.checkpoint_percent) {
                model.prune_records(ledger.id_log());
            }
            ledger.execute_block(&mut UnlistedStore(&mut model), &block)
        } else {
            ledger.execute_block(&mut model, &block)
        };
        let outcomes = outcomes.unwrap();
        ledger.check_invariants().unwrap();
        steps.push(Step {
            certificate: certify_result(&cluster, &ledger, &block, &outcomes),
            block: Arc::new(block),
            outcomes,
        });
    }
    Script {
        cluster,
        steps,
        model,
        options: create_options(),
    }
}
