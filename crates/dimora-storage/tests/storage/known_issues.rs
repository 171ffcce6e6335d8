//! Each test shows an open bug of the README's known issues, and fails once that bug is fixed.

use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::NodeId;

use crate::format::load_fixture;
use crate::identity::{create_owner, open_as};
use crate::restore::forge_node_table;
use crate::script::Script;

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
