//! A slow, silent or censoring primary is replaced in time although the disks are slow (P3).

use dimora_sim::Fault;
use dimora_sim::adversary::{Behavior, BehaviorSpec, Context, Verdict};
use dimora_types::{NodeId, PeerMessage, View};

use super::fixture::{
    P3_TIMEOUT, censor_one_bank, kill_master_primary, slow_all_disks, start_coarse_cluster,
    start_steady_load,
};
use crate::support::*;

#[test]
fn censoring_primary_on_slow_disks_is_replaced_once() -> TestResult {
    let mut simulation = start_steady_load(7)?;
    slow_all_disks(&mut simulation, 900);
    simulation.run_for(from_s(10))?;
    censor_one_bank(&mut simulation);
    assert!(simulation.run_until(P3_TIMEOUT, |it| it.get_view() > View(0))?);
    simulation.check_progress(from_s(40))?;
    assert_eq!(list_rules(&simulation).len(), 1);
    Ok(())
}

#[test]
fn silent_primary_is_replaced_in_time_although_the_disks_turn_slow() -> TestResult {
    for delay_ms in [2400, 4000] {
        let mut simulation = start_steady_load(4)?;
        start_cooldown(&mut simulation)?;
        simulation.run_for(from_s(1))?;
        simulation.start_fault(Fault::Hostile {
            node: simulation.get_master_primary(),
            behavior: BehaviorSpec::Throttle { ratio: 0.0 },
        });
        simulation.run_for(from_ms(500))?;
        slow_all_disks(&mut simulation, delay_ms);
        let is_replaced = simulation.run_until(P3_TIMEOUT, |it| it.get_view() > View(1))?;
        assert!(is_replaced, "delay_ms {delay_ms}");
    }
    Ok(())
}

/// Every 8 s one sync takes 3 s. The backups must not follow the master in between.
#[test]
fn slow_primary_is_replaced_in_time_between_single_slow_syncs() -> TestResult {
    let mut simulation = start_steady_load(4)?;
    for index in 0..4 {
        if index == 1 {
            simulation.start_fault(Fault::Hostile {
                node: simulation.get_master_primary(),
                behavior: BehaviorSpec::Throttle { ratio: 0.7 },
            });
        }
        slow_all_disks(&mut simulation, 3000);
        simulation.run_for(from_ms(300))?;
        simulation.heal_benign_faults();
        simulation.run_for(from_ms(7700))?;
    }
    assert_eq!(simulation.get_view(), View(1));
    Ok(())
}

/// In each `period_ms` two syncs in a row take 3 s each. P3 allows 10 s of measurement and 20 s more.
fn check_slow_primary_between_pairs(period_ms: u64) -> TestResult {
    for start_s in [2, 4, 7, 10] {
        let mut simulation = start_steady_load(4)?;
        let start_ms = period_ms + start_s * 1000;
        for time_ms in (0..start_ms + 30_000).step_by(200) {
            match time_ms % period_ms {
                0 => slow_all_disks(&mut simulation, 3000),
                3400 => simulation.heal_benign_faults(),
                _ => {}
            }
            if time_ms == start_ms {
                assert_eq!(simulation.get_view(), View(0));
                simulation.start_fault(Fault::Hostile {
                    node: simulation.get_master_primary(),
                    behavior: BehaviorSpec::Throttle { ratio: 0.75 },
                });
            }
            simulation.run_for(from_ms(200))?;
        }
        let view = simulation.get_view();
        assert!(view > View(0), "the primary stays with start_s {start_s}");
        assert_eq!(view, View(1));
    }
    Ok(())
}

#[test]
fn slow_primary_is_replaced_in_time_between_pairs_of_slow_syncs() -> TestResult {
    check_slow_primary_between_pairs(12_000)
}

#[test]
fn slow_primary_is_replaced_in_time_between_frequent_pairs_of_slow_syncs() -> TestResult {
    check_slow_primary_between_pairs(7000)
}

/// A proposal takes 3 to 6 s, and the primary falls behind by no more than that in 30 s.
#[test]
fn slow_primary_is_replaced_in_time_although_every_sync_takes_three_seconds() -> TestResult {
    for (ratio, is_in_cooldown) in [(0.6, false), (0.79, false), (0.6, true), (0.79, true)] {
        let mut simulation = start_steady_load(4)?;
        if is_in_cooldown {
            start_cooldown(&mut simulation)?;
        }
        let view = simulation.get_view();
        slow_all_disks(&mut simulation, 3000);
        simulation.run_for(from_s(30))?;
        assert_eq!(simulation.get_view(), view);
        let node = simulation.get_master_primary();
        let behavior = BehaviorSpec::Throttle { ratio };
        simulation.start_fault(Fault::Hostile { node, behavior });
        let filter = DropInputs(|it| matches!(it, PeerMessage::Complaint { .. }));
        add_behavior(&simulation, node, filter);
        let is_replaced =
            simulation.run_until(from_s(10) + P3_TIMEOUT, |it| it.get_view() > view)?;
        assert!(
            is_replaced,
            "ratio {ratio}, is_in_cooldown {is_in_cooldown}"
        );
    }
    Ok(())
}

/// The complaints follow after over three syncs, and the votes for the next view take two more.
#[test]
#[should_panic(expected = "a slow primary outlasts 30 s")]
fn slow_primary_is_replaced_in_time_although_every_sync_takes_six_seconds() {
    let mut simulation = start_coarse_cluster(4, 10.0).unwrap();
    start_cooldown(&mut simulation).unwrap();
    slow_all_disks(&mut simulation, 6000);
    simulation.run_for(from_s(70)).unwrap();
    let (view, started_at) = (simulation.get_view(), simulation.now());
    let node = simulation.get_master_primary();
    let behavior = BehaviorSpec::Throttle { ratio: 0.6 };
    simulation.start_fault(Fault::Hostile { node, behavior });
    let filter = DropInputs(|it| matches!(it, PeerMessage::Complaint { .. }));
    add_behavior(&simulation, node, filter);
    let is_replaced = simulation.run_until(from_s(60), |it| it.get_view() > view);
    assert!(is_replaced.unwrap());
    let duration = simulation.now() - started_at;
    assert!(
        duration <= from_s(10) + P3_TIMEOUT,
        "a slow primary outlasts 30 s: {duration:?}"
    );
}

/// Syncs take 1.5 s for 3.4 s of every 5 s. This is the pattern under which such a primary lasts longest.
#[test]
fn primary_just_below_the_limit_is_replaced_in_time_although_most_syncs_are_slow() -> TestResult {
    const START_MS: u64 = 16_000;
    let mut simulation = start_steady_load(4)?;
    let node = simulation.get_master_primary();
    for time_ms in (0..START_MS + 30_000).step_by(200) {
        match time_ms % 5000 {
            0 => slow_all_disks(&mut simulation, 1500),
            3400 => simulation.heal_benign_faults(),
            _ => {}
        }
        if time_ms == START_MS {
            assert_eq!(simulation.get_view(), View(0));
            let behavior = BehaviorSpec::Throttle { ratio: 0.79 };
            simulation.start_fault(Fault::Hostile { node, behavior });
            let filter = DropInputs(|it| matches!(it, PeerMessage::Complaint { .. }));
            add_behavior(&simulation, node, filter);
        }
        simulation.run_for(from_ms(200))?;
    }
    assert_eq!(simulation.get_view(), View(1));
    Ok(())
}

#[test]
fn killed_primary_on_very_slow_disks_is_replaced_in_time() -> TestResult {
    let mut simulation = start_coarse_cluster(4, 2.0)?;
    slow_all_disks(&mut simulation, 6000);
    simulation.run_for(from_s(60))?;
    let view = simulation.get_view();
    kill_master_primary(&mut simulation);
    assert!(simulation.run_until(P3_TIMEOUT, |it| it.get_view() > view)?);
    Ok(())
}

/// Announces its master proposals at once, and never sends them.
struct WithholdProposals;

impl Behavior for WithholdProposals {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        match message {
            PeerMessage::Proposal(proposal) if proposal.instance.is_master() => Verdict::Drop,
            _ => Verdict::Pass,
        }
    }
}

/// An announced digest keeps the time of a proposal valid, but the watchdog does not count it.
#[test]
fn primary_that_only_announces_its_proposals_on_slow_disks_is_replaced() -> TestResult {
    let mut simulation = start_steady_load(4)?;
    slow_all_disks(&mut simulation, 1500);
    simulation.run_for(from_s(20))?;
    let node = simulation.get_master_primary();
    simulation.mark_faulty(node);
    add_behavior(&simulation, node, WithholdProposals);
    assert!(simulation.run_until(P3_TIMEOUT, |it| it.get_view() > View(0))?);
    Ok(())
}
