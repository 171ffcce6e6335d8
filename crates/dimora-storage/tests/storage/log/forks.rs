//! The log releases the batches of a branch that no block can include.

use std::sync::Arc;

use dimora_sim::SimulatedDisk;
use dimora_types::{Batch, GroupCommit, NodeId, SignedBatch, Timestamp, Tip};

use crate::script::{Script, sign_as_node};

fn build_branch(script: &Script, lane: NodeId, mut parent: Tip) -> Vec<Arc<SignedBatch>> {
    let build_batch = |_| {
        let batch = Batch::new(lane, parent, Timestamp(1), Vec::new());
        let batch = sign_as_node(&script.cluster, lane, batch);
        parent = batch.tip();
        Arc::new(batch)
    };
    (0..50).map(build_batch).collect()
}

/// A hostile owner can make a node ack a new dead branch after every certified batch.
#[test]
fn dead_branches_are_not_pending() {
    let (script, disk) = (Script::new(40), SimulatedDisk::default());
    let mut store = script.open_store(&disk).unwrap();
    let live_branch = build_branch(&script, NodeId(1), Tip::GENESIS);
    let mut batches = live_branch.clone();
    for step in &script.steps {
        let certified_batch = &step.block.batches[0];
        batches.extend(build_branch(&script, NodeId(0), certified_batch.parent()));
        let group = GroupCommit {
            batches: std::mem::take(&mut batches),
            blocks: vec![step.block.clone()],
            ..GroupCommit::default()
        };
        store.writer.commit(&group).unwrap();
    }
    drop(store);
    let pending_batches = script.open_store(&disk).unwrap().recovered.pending_batches;
    assert_eq!(pending_batches.len(), live_branch.len());
    assert_eq!(pending_batches, live_branch);
}
