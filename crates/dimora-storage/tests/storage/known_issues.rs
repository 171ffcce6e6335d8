//! Each test shows an open bug of the README's known issues, and fails once that bug is fixed.

use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::{NodeId, View};

use crate::damage::prune_store;
use crate::format::load_fixture;
use crate::identity::{create_owner, open_as};
use crate::restore::forge_node_table;
use crate::script::{Script, ScriptSource, flip_bit, list_files};

/// A node's own checkpoint can be ahead of its certificates too.
#[test]
#[should_panic(expected = "the node runs on a state that it has never derived")]
fn a_forged_state_after_the_last_certificate_is_refused() {
    let (script, disk) = (Script::new(12), SimulatedDisk::default());
    script.advance_store(&mut script.open_store(&disk).unwrap(), 12);
    forge_node_table(&disk);
    let expected_hash = script.get_step(12).certificate.header.state_hash;
    let store = script.open_store(&disk).ok();
    assert!(
        store.is_none_or(|store| store.executor.ledger().state_hash() == expected_hash),
        "the node runs on a state that it has never derived"
    );
}

/// Returns a pruning node that has run its maintenance after damage to the file that `select_name` picks.
fn damage_pruning_node(script: &Script, select_name: fn(&SimulatedDisk) -> String) -> Reader {
    let disk = script.write_disk();
    prune_store(&script.open_store(&disk).unwrap().reader, 2);
    flip_bit(&disk, &select_name(&disk), 20);
    let reader = script.open_store(&disk).unwrap().reader;
    let retention = Retention::Prune {
        local_segment_count: 2,
    };
    let mut maintenance = Maintenance::new(reader.clone(), retention).unwrap();
    let (committee, mut source) = (script.cluster.file.committee(), ScriptSource(script));
    loop {
        match maintenance.scrub_next_segment().unwrap() {
            ScrubStep::Damaged(heights) => {
                (maintenance.repair_blocks(heights, committee, &mut source)).unwrap()
            }
            ScrubStep::PassComplete => break,
            _ => {}
        }
    }
    reader.read_header(reader.get_first_height()).unwrap();
    while maintenance.rebuild_history().unwrap() {}
    reader
}

#[test]
#[should_panic(expected = "the evidence stays lost")]
fn a_pruning_node_regains_damaged_evidence() {
    let reader = damage_pruning_node(&Script::new(20), |disk| list_files(disk, ".dat").remove(0));
    let evidence = reader.read_evidence(View(0), 1).unwrap();
    assert_eq!(evidence.len(), 1, "the evidence stays lost");
}

#[test]
#[should_panic(expected = "the header stays unknown")]
fn a_pruning_node_renews_the_receipts_of_a_repaired_block() {
    let reader = damage_pruning_node(&Script::new(20), |disk| list_files(disk, ".log").remove(0));
    let header = reader.read_header(reader.get_first_height()).unwrap();
    assert!(header.is_some(), "the header stays unknown");
}

#[test]
#[should_panic(expected = "the directory stays with the wrong node")]
fn a_start_on_another_nodes_directory_of_format_1_can_be_undone() {
    let (script, disk) = (Script::new(1), load_fixture());
    let open = |index| {
        let owner = Owner {
            // A journal that ends at a consensus checkpoint is the same on every node.
            list_journal_writers: |_| (0..4).map(NodeId).collect(),
            ..create_owner(index)
        };
        open_as(&script, owner, &disk, None)
    };
    drop(open(2));
    assert!(open(1).is_ok(), "the directory stays with the wrong node");
}
