//! The disk fails for a moment at each operation of the background work, whose errors do not stop a node.

use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::*;

use crate::script::{Script, ScriptSource, flip_bit, list_files};
use crate::snapshot::fixture::{Peers, open_store, pass_response};
use crate::snapshot::pruned_peers::{check_history, create_history_fetcher, join_pruned_peers};

/// Calls `check_failure` with each number of operations that precede the failure, until it returns false.
fn sweep_failures(check_failure: impl Fn(u64) -> bool) {
    let failure_count = (0..).take_while(|count| check_failure(*count)).count();
    assert!(failure_count > 5, "{failure_count}");
}

/// Returns true if the scheduled failure has occurred.
fn end_failure(disk: &SimulatedDisk) -> bool {
    let has_failed = disk.has_failed();
    disk.clear_failure();
    has_failed
}

fn run_maintenance(script: &Script, maintenance: &mut Maintenance) -> Result<(), RepairError> {
    while maintenance.process_sealed_segments()? {}
    loop {
        match maintenance.scrub_next_segment()? {
            ScrubStep::Damaged(heights) => {
                let committee = script.cluster.file.committee();
                maintenance.repair_blocks(heights, committee, &mut ScriptSource(script))?;
            }
            ScrubStep::PassComplete => break,
            _ => {}
        }
    }
    while maintenance.rebuild_history()? {}
    Ok(())
}

#[test]
fn fetch_of_the_history_loses_no_entry() {
    let script = Script::generate_undated(46, 24);
    sweep_failures(|operation_count| {
        let (mut peers, disk) = (Peers::start(&script, 40), SimulatedDisk::default());
        let mut store = join_pruned_peers(&mut peers, &disk, 45);
        let mut fetcher = create_history_fetcher(&peers, &store.reader);
        disk.schedule_failure(operation_count);
        drop(peers.serve_fetcher(&mut fetcher, 10, &pass_response));
        let has_failed = end_failure(&disk);
        store.executor.write_checkpoint().unwrap();
        (peers.serve_fetcher(&mut fetcher, 30, &pass_response)).unwrap();
        check_history(&peers, &store.reader, 45);

        drop((fetcher, store));
        disk.lose_power(&mut Random::new(operation_count));
        check_history(&peers, &open_store(&script, &disk).unwrap().reader, 45);
        has_failed
    });
}

#[test]
fn repair_and_rebuild_leave_every_block_and_entry_readable() {
    let script = Script::generate(8, 24, 3600);
    sweep_failures(|operation_count| {
        let disk = SimulatedDisk::default();
        script.write_certified_blocks(&disk, 8);
        flip_bit(&disk, &list_files(&disk, ".log")[1], 1000);
        for name in ["history", "history.copy"] {
            flip_bit(&disk, name, 100);
        }
        let mut store = open_store(&script, &disk).unwrap();
        // The log keeps the damaged file open.
        assert!(
            (1..=8)
                .filter(|it| store.reader.read_block(*it).unwrap().is_none())
                .count()
                > 0
        );
        let mut maintenance = Maintenance::new(store.reader.clone(), Retention::KeepAll).unwrap();
        disk.schedule_failure(operation_count);
        drop(run_maintenance(&script, &mut maintenance));
        let has_failed = end_failure(&disk);
        store.executor.write_checkpoint().unwrap();
        (0..2).for_each(|_| run_maintenance(&script, &mut maintenance).unwrap());
        script.check_reads(&store.reader);
        assert!(!store.reader.lacks_history());
        has_failed
    });
}

#[test]
fn pruning_leaves_no_segment_before_a_deleted_one() {
    let script = Script::new(30);
    sweep_failures(|operation_count| {
        let disk = SimulatedDisk::default();
        script.write_certified_blocks(&disk, 30);
        let reader = open_store(&script, &disk).unwrap().reader;
        let retention = Retention::Prune {
            local_segment_count: 2,
        };
        let mut maintenance = Maintenance::new(reader.clone(), retention).unwrap();
        disk.schedule_failure(operation_count);
        drop(run_maintenance(&script, &mut maintenance));
        let has_failed = end_failure(&disk);
        run_maintenance(&script, &mut maintenance).unwrap();
        let expected_name = format!("segment-{:012}.log", reader.get_first_height());
        assert_eq!(list_files(&disk, ".log")[0], expected_name);
        has_failed
    });
}
