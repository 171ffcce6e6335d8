//! A node that holds forged blocks harms no peer, and halts or follows the true chain (T1).

use std::sync::Arc;

use dimora_consensus::{Effect, HaltReason, Input};
use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_sim::{CrashKind, Simulation, SimulationConfig};
use dimora_storage::Store;
use dimora_types::*;

use super::revoked_keys::forge_certified_block;
use crate::support::*;

const NODE: NodeId = NodeId(3);

/// Stops `node`, exempts it from the checks, and adds 2,000 blocks that nobody has committed to its log.
pub fn append_forged_blocks(simulation: &mut Simulation, config: &SimulationConfig, node: NodeId) {
    simulation.crash_node(node, CrashKind::Kill);
    simulation.mark_faulty(node);
    let disk = Arc::new(simulation.get_disk(node).clone());
    let mut store = Store::open(disk, simulation.cluster(), config.store.clone()).unwrap();
    let mut proposal = store.recovered.last_proposal.clone().unwrap();
    let primary = simulation.get_identity(proposal.signer());
    let mut content = proposal.content().clone();
    content.cut.0[0] = get_next_epoch_origin(0).unwrap();
    let mut writes = GroupCommit::default();
    for _ in 0..2000 {
        content.parent = proposal.tip();
        proposal = primary.sign(content.clone());
        let (proposal, batches) = (proposal.clone(), Vec::new());
        writes.blocks.push(Arc::new(Block { proposal, batches }));
    }
    store.writer.commit(&writes).unwrap();
}

/// Keeps the node from noticing its forged blocks, as a slow disk does.
pub struct SkipLogCheck;

impl Behavior for SkipLogCheck {
    fn filter_effect(&mut self, effect: Effect, _: &mut Context) -> Option<Effect> {
        (!matches!(effect, Effect::CompareBlock(_))).then_some(effect)
    }
}

fn has_halted_on_fork(simulation: &Simulation) -> bool {
    let mut halts = simulation.record().halts.iter();
    halts.any(|(node, reason)| *node == NODE && matches!(reason, HaltReason::Forked { .. }))
}

/// The restart on the true log is the control.
#[test]
fn node_with_a_long_forged_log_halts_at_the_next_commit() -> TestResult {
    for is_forged in [false, true] {
        let config = build_small_config(1, 4);
        let (mut simulation, _) = start_cluster(config.clone())?;
        simulation.crash_node(NODE, CrashKind::Kill);
        if is_forged {
            append_forged_blocks(&mut simulation, &config, NODE);
        }
        simulation.start_node(NODE);
        simulation.run_for(from_s(3))?;
        assert_eq!(has_halted_on_fork(&simulation), is_forged);
    }
    Ok(())
}

/// Announces the greatest heights, and is otherwise correct.
struct ClaimGreatestHeight;

impl Behavior for ClaimGreatestHeight {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        let PeerMessage::Progress(progress) = message else {
            return Verdict::Pass;
        };
        let mut progress = Progress::clone(progress);
        progress.block_height = Height::MAX;
        progress.instances[0].accepted_height = Height::MAX;
        Verdict::Replace(PeerMessage::Progress(Arc::new(progress)))
    }
}

/// The hostile claim alone is the control.
#[test]
fn forged_log_beside_f_hostile_claims_stops_no_voter() -> TestResult {
    for is_forged in [false, true] {
        let config = build_small_config(2, 4);
        let (mut simulation, _) = start_cluster(config.clone())?;
        simulation.mark_faulty(NodeId(1));
        add_behavior(&simulation, NodeId(1), ClaimGreatestHeight);
        if is_forged {
            append_forged_blocks(&mut simulation, &config, NODE);
            add_behavior(&simulation, NODE, SkipLogCheck);
            simulation.start_node(NODE);
        }
        simulation.run_for(from_s(1))?;
        simulation.check_progress(from_s(10))?;
    }
    Ok(())
}

/// Gives the node a block with f+1 replies, `distance` blocks above the true chain.
fn send_forged_block(distance: Height) -> Result<Simulation, dimora_sim::Violation> {
    let (mut simulation, _) = start_cluster(build_small_config(3, 4))?;
    simulation.mark_faulty(NODE);
    let last = simulation.history().blocks().last().unwrap();
    let mut content = last.proposal.content().clone();
    content.parent.height += distance;
    let proposal = simulation
        .get_identity(last.proposal.signer())
        .sign(content);
    let signers = [NodeId(0), NodeId(1)].map(|node| simulation.get_identity(node));
    let message = forge_certified_block(&simulation, proposal, &signers);
    let from = NodeId(0);
    add_behavior(
        &simulation,
        NODE,
        InjectInputs(vec![Input::Message { from, message }]),
    );
    Ok(simulation)
}

#[test]
fn forged_block_ahead_halts_the_node_once_the_true_chain_reaches_it() -> TestResult {
    assert!(send_forged_block(100)?.run_until(from_s(20), has_halted_on_fork)?);
    Ok(())
}

#[test]
fn forged_block_far_ahead_is_ignored() -> TestResult {
    let mut simulation = send_forged_block(1_000_000)?;
    simulation.run_for(from_s(2))?;
    assert_eq!(simulation.get_status(NODE).unwrap().role, Role::Voting);
    assert!(simulation.record().halts.is_empty());
    Ok(())
}
