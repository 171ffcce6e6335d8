//! Key changes, repairs in turn and errors of all clocks, on a cluster under load.

use dimora_sim::{
    CrashKind, DiskDamage, Fault, Random, Simulation, repair_nodes_in_turn,
    revoke_key_during_outage,
};
use dimora_types::{
    Amount, BankId, Currency, DEFAULT_ID_WINDOW, NodeId, Operation, Outcome, Transfer, TransferId,
    convert_to_ms,
};

use crate::support::*;

/// `Agreement` fails if an absent node stores a forged block.
fn revoke_keys(has_old_cluster_file: bool) -> TestResult {
    for seed in 0..3 {
        let (mut simulation, _) = start_cluster(build_small_config(seed, 4))?;
        revoke_key_during_outage(
            &mut simulation,
            has_old_cluster_file,
            &mut Random::new(seed),
        )?;
        assert!(
            simulation
                .history()
                .cluster()
                .committee()
                .last_revoked_height()
                > 0
        );
        simulation.audit_stores()?;
    }
    Ok(())
}

#[test]
fn node_with_a_current_cluster_file_stores_no_block_from_a_revoked_key() -> TestResult {
    revoke_keys(false)
}

#[test]
fn node_that_missed_a_revocation_stores_no_block_from_the_revoked_key() -> TestResult {
    revoke_keys(true)
}

/// Its journal holds a vote vector under the revoked key, which it must not send again.
#[test]
fn node_whose_key_was_revoked_while_it_was_down_repeats_no_old_vote_vector() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(4, 4))?;
    let node = NodeId(3);
    simulation.crash_node(node, CrashKind::Kill);
    simulation.replace_node_key(node, from_s(20))?;
    simulation.start_node(node);
    check_bare_quorum(&mut simulation, node, from_s(10))
}

#[test]
fn procedures_wait_for_a_node_that_recovers_from_an_empty_disk() -> TestResult {
    for seed in 0..2 {
        let start_with_recovering_node = || {
            let (mut simulation, _) = start_cluster(build_small_config(seed, 4))?;
            simulation.damage_disk(NodeId(2), DiskDamage::Wipe);
            simulation.start_node(NodeId(2));
            Ok(simulation)
        };
        repair_nodes_in_turn(&mut start_with_recovering_node()?, &mut Random::new(seed))?;
        revoke_key_during_outage(
            &mut start_with_recovering_node()?,
            false,
            &mut Random::new(seed),
        )?;
    }
    Ok(())
}

#[test]
fn every_lane_orders_after_repairs_in_turn() -> TestResult {
    for (seed, node_count) in [(1, 4), (2, 7), (3, 7)] {
        let (mut simulation, _) = start_cluster(build_small_config(seed, node_count))?;
        repair_nodes_in_turn(&mut simulation, &mut Random::new(seed))?;
        simulation.check_all_lanes(from_s(10))?;
    }
    Ok(())
}

#[test]
fn id_is_paid_once_and_payments_resume_after_all_clocks_skip_its_window() -> TestResult {
    let mut simulation = Simulation::new(build_small_config(5, 4));
    simulation.run_for(from_s(1))?;
    let (id, now) = (TransferId([7; 16]), simulation.wall_time());
    let transfer = Transfer::new(id, BankId(2), Amount(5), Currency::EUR, now);
    let operation = Operation::Transfers(vec![transfer]);
    simulation.submit_operation(BankId(1), &operation);
    simulation.check_progress(from_s(5))?;

    let step_ms = convert_to_ms(DEFAULT_ID_WINDOW + from_s(60)) as i64;
    let faults = [0, 1, 2, 3]
        .map(NodeId)
        .map(|node| simulation.start_fault(Fault::ClockStep { node, step_ms }));
    simulation.run_for(from_s(3))?;
    assert!(simulation.history().reference().0.time() > now.saturating_add(DEFAULT_ID_WINDOW));
    faults
        .into_iter()
        .for_each(|fault| simulation.stop_fault(fault));
    simulation.run_for(from_s(1))?;

    simulation.submit_operation(BankId(1), &operation);
    simulation.check_progress(from_s(10))?;
    let results = simulation
        .history()
        .outcomes()
        .filter_map(|outcome| match outcome {
            Outcome::Transfers(results) => {
                Some((results[0].status.is_success(), results[0].is_duplicate))
            }
            _ => None,
        });
    assert_eq!(results.collect::<Vec<_>>(), [(true, false), (true, true)]);
    simulation.check_payment(from_s(10))
}
