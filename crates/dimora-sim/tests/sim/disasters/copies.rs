//! Copies from before a resumption.

use std::sync::Arc;

use dimora_ledger::testing::derive_test_key;
use dimora_resume::{Pool, install_era, start_era};
use dimora_sim::SimulatedDisk;
use dimora_storage::{VerifyOptions, verify_ledger};
use dimora_types::Submitter;

use super::fixture::{Disaster, sign_record};
use crate::support::*;

#[test]
fn copy_with_rolled_back_blocks_verifies_up_to_the_base() -> TestResult {
    let mut disaster = Disaster::run(0, 4)?;
    let node = disaster.simulation.get_correct_nodes()[0];
    let later_copy = disaster.simulation.get_disk(node).fork_disk();
    let pool = disaster.build_pool([disaster.old_disks[node.index()].fork_disk()]);
    let (plan, base) = disaster.plan_era(&pool);
    let old_cluster = disaster.simulation.cluster();
    let command = sign_record(&plan, old_cluster);
    let mut pool = Pool::new(old_cluster);
    pool.add_disk("base", Arc::new(base)).unwrap();
    let confirmations = old_cluster.committee().nodes().map(|node| {
        let (disk, key) = (
            Arc::new(SimulatedDisk::default()),
            derive_test_key(Submitter::Node(node)),
        );
        install_era(old_cluster, &pool, &command, disk, &key, &disaster.store).unwrap()
    });
    let confirmations = confirmations.collect();
    let cluster = start_era(old_cluster, command, confirmations).unwrap();

    let options = VerifyOptions {
        scratch_disk: Some(Arc::new(SimulatedDisk::default())),
        ..VerifyOptions::default()
    };
    let report = verify_ledger(Arc::new(later_copy), &cluster, options, |_, _| {}).unwrap();
    assert_eq!(report.last_height, plan.era.record.base_height());
    assert!(report.rolled_back_block_count > 0 && report.certified_height > 0);
    Ok(())
}
