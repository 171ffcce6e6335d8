//! A crash before the probe completes must not hide a loss of data from the next start.

use std::sync::{Arc, Mutex};

use dimora_consensus::{Effect, Input, build_block_messages};
use dimora_sim::adversary::{Behavior, Context};
use dimora_sim::{CrashKind, DiskDamage, Simulation};
use dimora_types::{BatchFilter, Block, BlockCertificate, NodeId};

use crate::support::*;

const NODE: NodeId = NodeId(2);

/// The node's lane is idle, and the peers forget its vote vectors in the second crash.
#[test]
fn loss_that_a_peer_has_shown_survives_a_power_loss_on_all_nodes() -> TestResult {
    let mut config = build_small_config(1, 4);
    config.consensus.checkpoint_bytes = usize::MAX;
    let mut simulation = Simulation::new(config);
    simulation.check_progress(from_s(2))?;
    simulation.copy_disk(NODE);
    simulation.submit_probe(NodeId(0));
    simulation.run_for(from_ms(500))?;
    simulation.damage_disk(NODE, DiskDamage::Rollback);
    simulation.run_for(from_s(3))?;
    simulation.crash_node(NodeId(3), CrashKind::PowerLoss);
    simulation.start_node(NODE);
    simulation.run_for(from_ms(600))?;
    assert!(!has_reported_loss(&simulation, NODE));
    for node in simulation.committee().nodes() {
        simulation.restart_node(node, CrashKind::PowerLoss, from_ms(500));
    }
    simulation.run_for(from_s(2))?;
    assert!(has_reported_loss(&simulation, NODE));
    check_bare_quorum(&mut simulation, NODE, from_s(15))
}

/// Offers the first block before every poll at a tick, and so before the first poll of a start.
#[derive(Default)]
struct OfferFirstBlock {
    block: Option<Arc<Block>>,
    certificate: Option<Arc<BlockCertificate>>,
    /// For each group commit, whether it replaces the journal, and its number of blocks.
    commits: Arc<Mutex<Vec<(bool, usize)>>>,
}

impl Behavior for OfferFirstBlock {
    fn filter_effect(&mut self, effect: Effect, _: &mut Context) -> Option<Effect> {
        match &effect {
            Effect::Execute(block) => _ = self.block.get_or_insert(block.clone()),
            Effect::Certified(certificate) => {
                _ = self.certificate.get_or_insert(certificate.clone())
            }
            Effect::Persist { writes, .. } => {
                let commit = (writes.replaces_journal, writes.blocks.len());
                self.commits.lock().unwrap().push(commit);
            }
            _ => {}
        }
        Some(effect)
    }

    fn handle_tick(&mut self, context: &mut Context) {
        let Some(block) = &self.block else { return };
        let from = NodeId(0);
        for message in
            build_block_messages(block, self.certificate.clone(), &BatchFilter::default())
        {
            context.inject_input(Input::Message { from, message });
        }
    }
}

/// A crash can leave a group commit in the log only.
#[test]
fn no_fetched_block_shares_the_first_group_commit() -> TestResult {
    let mut simulation = Simulation::new(build_small_config(2, 4));
    let behavior = OfferFirstBlock::default();
    let commits = behavior.commits.clone();
    add_behavior(&simulation, NODE, behavior);
    simulation.check_progress(from_s(2))?;
    simulation.damage_disk(NODE, DiskDamage::Wipe);
    commits.lock().unwrap().clear();
    simulation.start_node(NODE);
    simulation.run_for(from_ms(20))?;
    assert_eq!(commits.lock().unwrap()[..], [(true, 0), (false, 1)]);
    Ok(())
}
