//! A power loss on all nodes under load, the loss of most disks, and the operators' resumption.

mod copies;
mod fixture;
mod pruned_sources;
mod records;

use dimora_sim::{CrashKind, DiskDamage, Mix, Property};
use dimora_types::View;

use self::fixture::Disaster;
use crate::support::*;

/// Each seed with its number of nodes. `DISASTER_SEED_COUNT` selects a longer campaign.
fn list_seeds() -> impl Iterator<Item = (u64, usize)> {
    let count = std::env::var("DISASTER_SEED_COUNT").map_or(4, |text| text.parse().unwrap());
    (0..count)
        .inspect(|seed| eprintln!("seed {seed}"))
        .zip([4, 7, 4].into_iter().cycle())
}

#[test]
fn f_plus_1_correct_disks_keep_every_saved_transfer_beside_f_hostile_ones() -> TestResult {
    let mut uncertified_count = 0;
    for (seed, node_count) in list_seeds() {
        let mut disaster = Disaster::run(seed, node_count)?;
        let disks = disaster.choose_current_disks(node_count / 3 + 1);
        let pool = disaster.build_pool(disks);
        let (plan, base) = disaster.plan_era(&pool);
        assert!(disaster.is_saved_block_kept(&plan));
        assert!(plan.era.record.count_tolerated_faults().is_some());
        assert!(
            plan.era.record.first_view < View(1000),
            "a forged lock has counted"
        );
        uncertified_count += u32::from(plan.era.record.certified_height < disaster.saved_height);
        disaster.resume_ledger(&plan, base)?;
    }
    eprintln!("{uncertified_count} runs had a receipt above the last certified block");
    assert!(uncertified_count > 0, "no run has needed a lock");
    Ok(())
}

#[test]
fn old_disks_resume_the_ledger_without_a_claim_that_nothing_is_lost() -> TestResult {
    for (seed, node_count) in list_seeds() {
        let mut disaster = Disaster::run(seed, node_count)?;
        let correct_nodes = disaster.simulation.get_correct_nodes();
        let old_disks: Vec<_> = correct_nodes
            .iter()
            .map(|node| disaster.old_disks[node.index()].fork_disk())
            .collect();
        // One current disk shows that the others are old.
        let current_disk = disaster.simulation.get_disk(correct_nodes[0]).fork_disk();
        let pool = disaster.build_pool(old_disks[1..].iter().cloned().chain([current_disk]));
        assert!(!disaster.plan_era(&pool).0.era.record.is_complete());

        let pool = disaster.build_pool(old_disks.into_iter().take(1));
        let (plan, base) = disaster.plan_era(&pool);
        assert!(!disaster.is_saved_block_kept(&plan) && !plan.era.record.is_complete());
        disaster.resume_ledger(&plan, base)?;
    }
    Ok(())
}

/// Only the operators end the stall (P5).
#[test]
fn ledger_resumes_after_the_loss_of_more_than_f_journals() -> TestResult {
    let mut disaster = Disaster::run_with_options(8, 4, 0, Mix::AllOperations)?;
    let simulation = &mut disaster.simulation;
    let nodes = simulation.get_correct_nodes();
    (nodes[2..].iter()).for_each(|node| simulation.damage_disk(*node, DiskDamage::Wipe));
    nodes.iter().for_each(|node| simulation.start_node(*node));
    let violation = simulation.check_progress(from_s(60)).unwrap_err();
    assert_eq!(violation.property, Property::Progress);
    (nodes.iter()).for_each(|node| simulation.crash_node(*node, CrashKind::Kill));

    let disks: Vec<_> = nodes[..2]
        .iter()
        .map(|it| simulation.get_disk(*it).fork_disk())
        .collect();
    let pool = disaster.build_pool(disks);
    let (plan, base) = disaster.plan_era(&pool);
    assert!(disaster.is_saved_block_kept(&plan));
    assert_eq!(plan.era.record.count_tolerated_faults(), Some(0));
    disaster.resume_ledger(&plan, base)
}
