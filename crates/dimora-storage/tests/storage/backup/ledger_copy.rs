//! The entries of one bank are read from a directory without a replay, if its running hash proves them.

use std::cell::Cell;
use std::sync::Arc;

use dimora_ledger::testing::TestCluster;
use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::*;

use crate::faults::damage::prune_store;
use crate::script::{Script, certify_header, forge_value, list_files, read_file};

const CHECKPOINT_HEIGHT: Height = 8;
const LAST_HEIGHT: Height = 10;

/// The payer, the payee and the number of their transfers in each block.
const PAYMENTS: [(u32, u32, u128); 2] = [(1, 2, 200), (3, 1, 10)];

/// The blocks before `upgrade_height` have rule version 1.
fn write_ledger(upgrade_height: Height) -> (TestCluster, SimulatedDisk) {
    let (mut cluster, disk) = (TestCluster::new(4, 3), SimulatedDisk::default());
    let options = StoreOptions {
        uses_threads: false,
        ..StoreOptions::default()
    };
    let mut store = Store::open(Arc::new(disk.clone()), &cluster.file, options).unwrap();
    let (time, mut parent) = (Timestamp(1_800_000_000_000), None::<Arc<Block>>);
    for height in 1..=LAST_HEIGHT {
        cluster.rule_version = match height < upgrade_height {
            true => RuleVersion::V1,
            false => RuleVersion::CURRENT,
        };
        let requests = PAYMENTS.map(|(payer, payee, count)| {
            let ids = (0..count).map(|index| TransferId::from(u128::from(height) * 1000 + index));
            let transfers =
                ids.map(|id| Transfer::new(id, BankId(payee), Amount(1), Currency::EUR, time));
            cluster.sign_request(
                Submitter::Bank(BankId(payer)),
                &Operation::Transfers(transfers.collect()),
            )
        });
        let block = Arc::new(cluster.build_block(parent.as_deref(), time, requests.into()));
        let mut group = GroupCommit {
            blocks: vec![block.clone()],
            ..GroupCommit::default()
        };
        store.writer.commit(&group).unwrap();
        let header = store.executor.execute(&block).unwrap().header;
        group.blocks.clear();
        group.certificates.push(certify_header(&cluster, header));
        store.writer.commit(&group).unwrap();
        if height == CHECKPOINT_HEIGHT {
            store.executor.write_checkpoint().unwrap();
        }
        parent = Some(block);
    }
    store.writer.close().unwrap();
    (cluster, disk)
}

/// Returns the last 100 entries of `bank`, and the number of executed blocks.
fn read_entries(
    cluster: &TestCluster,
    disk: &SimulatedDisk,
    scope: CopyScope,
    bank: BankId,
) -> (Vec<AccountEntry>, Height) {
    let options = VerifyOptions {
        scratch_disk: Some(Arc::new(SimulatedDisk::default())),
        ..VerifyOptions::default()
    };
    let block_count = Cell::new(0);
    let count_block = |_| block_count.set(block_count.get() + 1);
    let disk = Arc::new(disk.clone());
    let mut copy = LedgerCopy::open(disk, &cluster.file, &options, scope, count_block).unwrap();
    let range = HistoryRange {
        bank,
        currency: Currency::EUR,
        first_sequence: copy.executor().ledger().get_accounts(bank)[0].entry_count - 99,
        entry_count: 100,
    };
    let HistoryPage::Entries(entries) = copy.reader.read_history(&range).unwrap() else {
        panic!("the copy lacks entries of bank {bank}");
    };
    (entries, block_count.get())
}

/// Returns the number of executed blocks, and requires the entries that a replay gives.
fn count_executed_blocks(cluster: &TestCluster, disk: &SimulatedDisk, bank: BankId) -> Height {
    let (expected, _) = read_entries(cluster, disk, CopyScope::History, bank);
    let name = &cluster.file.directory().get_bank(bank).unwrap().name;
    let scope = CopyScope::BankHistory(name.as_str());
    let (entries, block_count) = read_entries(cluster, disk, scope, bank);
    assert_eq!(entries, expected);
    block_count
}

#[test]
fn only_a_bank_with_many_entries_needs_a_replay() {
    let (cluster, disk) = write_ledger(1);
    let block_counts = [3, 2].map(|bank| count_executed_blocks(&cluster, &disk, BankId(bank)));
    assert_eq!(block_counts, [LAST_HEIGHT - CHECKPOINT_HEIGHT, LAST_HEIGHT]);
}

#[test]
fn entries_of_rule_version_1_are_derived_by_a_replay() {
    let (cluster, disk) = write_ledger(2);
    assert_eq!(
        count_executed_blocks(&cluster, &disk, BankId(3)),
        LAST_HEIGHT
    );
}

/// T1
#[test]
fn forged_entry_is_replaced_by_a_replay() {
    let (cluster, disk) = write_ledger(1);
    // The file ends with the last bank's last chunk, that chunk's baseline of 30 bytes, and two counters.
    forge_value(&disk, "history", |bytes| bytes[bytes.len() - 47] ^= 2);
    assert_eq!(
        count_executed_blocks(&cluster, &disk, BankId(3)),
        LAST_HEIGHT
    );
}

#[test]
fn copy_stays_readable_while_its_node_prunes() {
    let (script, disk) = (Script::new(60), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 60);
    let store = script.open_store(&disk).unwrap();
    let (source, options) = (Arc::new(disk.clone()), VerifyOptions::default());
    let copy = LedgerCopy::open(
        source,
        &script.cluster.file,
        &options,
        CopyScope::State,
        |_| {},
    )
    .unwrap();
    prune_store(&store.reader, 1);
    for height in 1..=60 {
        assert!(
            copy.reader.read_block(height).unwrap().is_some(),
            "block {height}"
        );
    }
}

/// A resumption leaves the rolled-back segments in the archive.
#[test]
fn archived_segments_of_another_chain_are_not_read() {
    let (script, disk) = (Script::new(30), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 30);
    let (other_disk, archive) = (
        Script::generate(30, 40, 3600).write_disk(),
        SimulatedDisk::default(),
    );
    let own_names = list_files(&disk, ".log");
    for name in list_files(&other_disk, ".log")
        .iter()
        .filter(|it| !own_names.contains(it))
    {
        let file = archive.create_file(name).unwrap();
        file.write_at(0, &read_file(&other_disk, name)).unwrap();
    }
    assert!(list_files(&archive, ".log")[0] < own_names[own_names.len() - 1]);
    let options = VerifyOptions {
        archive: Some(Arc::new(archive)),
        ..VerifyOptions::default()
    };
    let copy = LedgerCopy::open(
        Arc::new(disk),
        &script.cluster.file,
        &options,
        CopyScope::History,
        |_| {},
    );
    script.check_reads(&copy.unwrap().reader);
}
