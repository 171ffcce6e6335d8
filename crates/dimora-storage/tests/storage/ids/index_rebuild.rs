//! The rebuild of a damaged id index.

use std::sync::atomic::{AtomicUsize, Ordering};

use dimora_sim::SimulatedDisk;
use dimora_storage::*;

use crate::script::{Script, list_files, read_file};

fn truncate_id_runs(disk: &SimulatedDisk) {
    for name in list_files(disk, ".run")
        .iter()
        .filter(|it| it.starts_with("index"))
    {
        disk.open_file(name).unwrap().set_size(64).unwrap();
    }
}

#[test]
fn damage_that_a_running_node_meets_in_its_id_index_is_counted() {
    let (script, disk) = (Script::generate(40, 40, 3600), SimulatedDisk::default());
    let mut store = script.open_store(&disk).unwrap();
    script.advance_store(&mut store, 20);
    truncate_id_runs(&disk);
    script.advance_store(&mut store, 40);
    assert_eq!(store.reader.get_damage_count(), 1);
}

#[test]
fn a_stop_ends_the_build_of_an_id_index_and_the_next_start_completes_it() {
    let script = Script::generate(40, 40, 3600);
    for check_count in [0, 1, 3] {
        let disk = SimulatedDisk::default();
        let mut store = script.open_store(&disk).unwrap();
        script.advance_store(&mut store, 20);
        truncate_id_runs(&disk);
        let counter = AtomicUsize::new(0);
        (store.executor)
            .set_cancellation(move || counter.fetch_add(1, Ordering::Relaxed) >= check_count);
        let result = (21..=40).try_for_each(|height| {
            store.writer.commit(&script.build_group(height))?;
            script.execute_block(&mut store, height)
        });
        assert!(matches!(result, Err(StorageError::Cancelled)), "{result:?}");
        store.writer.close().unwrap();
        drop(store.executor);
        let mut store = script.open_store(&disk).unwrap();
        script.advance_store(&mut store, 40);
        script.check_reads(&store.reader);
        script.verify_disk(&disk).unwrap();
    }
}

#[test]
#[should_panic(expected = "the whole index is built again")]
fn one_damaged_run_leaves_the_other_runs_in_use() {
    let (script, disk) = (Script::generate(40, 40, 3600), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 40);
    drop(script.open_store(&disk).unwrap());
    let mut names = list_files(&disk, ".run");
    names.retain(|name| name.starts_with("index"));
    let (damaged_name, other_names) = names.split_first().unwrap();
    assert!(!other_names.is_empty());
    let contents: Vec<_> = other_names
        .iter()
        .map(|name| read_file(&disk, name))
        .collect();
    disk.open_file(damaged_name).unwrap().set_size(64).unwrap();
    drop(script.open_store(&disk).unwrap());
    let mut later_contents = list_files(&disk, ".run")
        .into_iter()
        .map(|name| read_file(&disk, &name));
    assert!(
        later_contents.any(|it| contents.contains(&it)),
        "the whole index is built again"
    );
}
