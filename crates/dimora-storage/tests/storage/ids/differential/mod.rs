//! E1: a block's result depends on no store, checkpoint, restart, snapshot or removal.

mod chain;
mod generator;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use chain::{ChainSettings, UnlistedStore, generate_chain};
use dimora_ledger::{Ledger, MemoryStore, list_request_keys};
use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::*;
use dimora_types::*;
use generator::Generator;
use rand::RngExt as _;

use crate::script::{Script, list_files};

const BLOCK_COUNT: Height = 400;

/// Returns `default_count` seeds, unless `DIMORA_SEED_COUNT` asks for another number.
fn list_seeds(default_count: u64) -> Range<u64> {
    0..std::env::var("DIMORA_SEED_COUNT").map_or(default_count, |text| text.parse().unwrap())
}

fn assert_no_failure(seeds: Range<u64>, check_seed: impl Fn(&mut Generator) -> Result<(), String>) {
    let check = |seed| Some((seed, check_seed(&mut Generator::new(seed)).err()?));
    let failures: Vec<_> = seeds.clone().filter_map(check).collect();
    let failure_count = failures.len();
    assert!(
        failures.is_empty(),
        "{failure_count} of the seeds {seeds:?} fail: {failures:#?}"
    );
}

fn draw_options(generator: &mut Generator) -> StoreOptions {
    StoreOptions {
        seed: generator.random.random(),
        uses_threads: false,
        segment_bytes: 100_000,
        checkpoint_transfer_count: generator.choose_item(&[60, 400, 50_000]),
        checkpoint_pending_count: generator.choose_item(&[10, 200_000]),
        id_memtable_record_count: generator.choose_item(&[30, 300, 1_000_000]),
        id_filter_bytes: generator.choose_item(&[384, 4000, 2 << 20]),
        ..StoreOptions::default()
    }
}

/// Stops `store`, and returns the disk of its next start.
fn apply_fault(
    generator: &mut Generator,
    script: &Script,
    mut store: Store,
    disk: SimulatedDisk,
) -> Result<SimulatedDisk, String> {
    if generator.draw_chance(50) {
        store.executor.write_checkpoint().unwrap();
    }
    store.writer.close().unwrap();
    drop(store.executor);
    match generator.random.random_range(0..4) {
        0 => disk.lose_power(&mut Random::new(generator.random.random())),
        1 => {
            let names = list_files(&disk, ".run").into_iter();
            for name in names.filter(|name| !name.starts_with("history")) {
                disk.remove_file(&name).unwrap();
            }
        }
        // The restored directory has only the listed pages, and a new index.
        2 => {
            let target = SimulatedDisk::default();
            let options = RestoreOptions {
                store: draw_options(generator),
                checks_every_block: generator.draw_chance(20),
                ..RestoreOptions::default()
            };
            restore_backup(
                Arc::new(disk),
                Arc::new(target.clone()),
                &script.cluster.file,
                &options,
            )
            .map_err(|error| format!("the restore fails: {error}"))?;
            return Ok(target);
        }
        _ => {}
    }
    Ok(disk)
}

/// Executes `script` on the real store like a node that catches up, and then verifies the directory.
fn check_store(generator: &mut Generator, script: &Script) -> Result<(), String> {
    let open_store = |disk: &SimulatedDisk, options| {
        Store::open(Arc::new(disk.clone()), &script.cluster.file, options).unwrap()
    };
    let mut disk = SimulatedDisk::default();
    let mut store = open_store(&disk, draw_options(generator));
    let mut preparations = VecDeque::new();
    for (index, step) in script.steps.iter().enumerate() {
        let (header, preparer) = (step.certificate.header, store.executor.get_preparer());
        let later_steps = &script.steps[index..];
        if let Some(later_step) = later_steps.get(generator.random.random_range(0..40)) {
            for keys in later_step.block.requests().map(list_request_keys) {
                preparer.prefetch_keys(IdLogKind::Window, &keys.window_keys);
            }
        }
        if preparations.is_empty() {
            let prepared_steps = later_steps.iter().take(generator.choose_item(&[1, 8, 30]));
            preparations.extend(prepared_steps.map(|it| preparer.prepare_block(&it.block)));
        }
        let is_version_4 = step.block.rule_version() == RuleVersion::V4;
        let group = GroupCommit {
            batches: step.block.batches.clone(),
            blocks: vec![step.block.clone()],
            supplied_headers: Vec::from_iter(is_version_4.then_some(header)),
            ..GroupCommit::default()
        };
        store.writer.commit(&group).unwrap();
        let executed = store
            .executor
            .apply_block(&mut preparations.pop_front().unwrap());
        store.executor.finish_block().unwrap();
        if executed.unwrap().resolve().header != header {
            return Err(format!("block {} has another result", header.height));
        }
        let has_fault = generator.draw_chance(2) || later_steps.len() == 1;
        // A crash can lose the certificates of some blocks.
        if has_fault || generator.draw_chance(70) {
            let group = GroupCommit {
                certificates: vec![step.certificate.clone()],
                ..GroupCommit::default()
            };
            store.writer.commit(&group).unwrap();
        }
        if has_fault {
            preparations.clear();
            disk = apply_fault(generator, script, store, disk)?;
            store = open_store(&disk, draw_options(generator));
            if store.executor.ledger().state_hash() != header.state_hash {
                return Err(format!(
                    "the start after block {} has another state",
                    header.height
                ));
            }
        }
    }
    drop(store);
    let options = VerifyOptions {
        scratch_disk: Some(Arc::new(SimulatedDisk::default())),
        checks_signatures: false,
        ..VerifyOptions::default()
    };
    let result = verify_ledger(Arc::new(disk), &script.cluster.file, options, |_, _| {});
    result
        .map(drop)
        .map_err(|error| format!("the verification fails: {error}"))
}

#[test]
fn the_real_store_gives_the_results_of_a_store_that_drops_nothing() {
    assert_no_failure(list_seeds(16), |generator| {
        let version_5_height = generator.choose_item(&[1, BLOCK_COUNT / 2]);
        let settings = ChainSettings {
            block_count: BLOCK_COUNT,
            upgrade_heights: [version_5_height / 10, version_5_height],
            checkpoint_percent: 0,
            base_height: Some(generator.random.random_range(version_5_height..BLOCK_COUNT)),
        };
        let script = generate_chain(generator, &settings);
        check_store(generator, &script)
    });
}

#[test]
fn the_real_store_follows_the_certificates_of_any_store_of_rule_version_4() {
    assert_no_failure(list_seeds(16), |generator| {
        let settings = ChainSettings {
            block_count: BLOCK_COUNT,
            upgrade_heights: [1, BLOCK_COUNT * 3 / 4],
            checkpoint_percent: generator.choose_item(&[0, 3, 100]),
            base_height: None,
        };
        let script = generate_chain(generator, &settings);
        check_store(generator, &script)
    });
}

/// The reference reads the last record that was ever written under a key, so it never sees a superseded one.
#[test]
fn no_superseded_record_counts_and_no_retention_falls_after_the_upgrade() {
    assert_no_failure(list_seeds(48), |generator| {
        generator.mixes_guard_modes = false;
        let upgrade_height = generator.choose_item(&[1, BLOCK_COUNT / 4, BLOCK_COUNT / 2]);
        let settings = ChainSettings {
            block_count: BLOCK_COUNT,
            upgrade_heights: [1, upgrade_height],
            checkpoint_percent: 0,
            base_height: None,
        };
        let script = generate_chain(generator, &settings);
        let (mut reference, mut reference_store) =
            (Ledger::new(&script.cluster.file), MemoryStore::default());
        let (old_steps, new_steps) = script.steps.split_at(upgrade_height as usize - 1);
        for step in old_steps {
            (reference.execute_block(&mut UnlistedStore(&mut reference_store), &step.block))
                .unwrap();
        }
        let (mut ledger, mut store) = (reference.clone(), reference_store.clone());
        for step in new_steps {
            let height = step.block.height();
            if generator.draw_chance(30) {
                ledger = Ledger::decode_snapshot(&script.cluster.file, &ledger.encode_snapshot())
                    .unwrap();
                store.prune_records(ledger.id_log());
            }
            let earlier_records = store.records.clone();
            let outcomes = ledger.execute_block(&mut store, &step.block).unwrap();
            let expected =
                reference.execute_block(&mut UnlistedStore(&mut reference_store), &step.block);
            if outcomes != expected.unwrap()
                || ledger.state_hash() != step.certificate.header.state_hash
            {
                return Err(format!("block {height} has another result"));
            }
            for (key, earlier) in earlier_records {
                let versions = store.records[&key][earlier.len() - 1..].iter();
                let listed = versions.filter(|it| ledger.id_log().lists_page(it.page_number));
                if !listed.is_sorted_by_key(|it| it.record.retain_until) {
                    return Err(format!("block {height} lowers the retention of {key:?}"));
                }
            }
        }
        Ok(())
    });
}
