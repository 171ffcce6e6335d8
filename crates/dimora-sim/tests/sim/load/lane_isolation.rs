//! What one lane can cost the others (L3), and what it can make a slow node hold.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use dimora_consensus::Effect;
use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_sim::{Load, Simulation, SimulationConfig};
use dimora_types::{
    Ack, Height, NodeId, PeerMessage, Progress, SignedRequest, get_epoch_origin,
    get_next_epoch_origin,
};

use crate::recovery::lane_epochs::count_epoch_changes;
use crate::support::*;

/// Keeps its lane busy, withholds the batches from `victims`, and ends each epoch early.
struct WithholdAcrossEpochs {
    victims: Vec<NodeId>,
    replayed_request: Option<Arc<SignedRequest>>,
    /// The height of its lane in the last executed block.
    executed_height: Height,
}

impl Behavior for WithholdAcrossEpochs {
    fn filter_effect(&mut self, effect: Effect, context: &mut Context) -> Option<Effect> {
        if let Effect::Execute(block) = &effect {
            self.executed_height = block.proposal.cut.0[context.identity.node.index()].height;
            self.replayed_request = block
                .requests()
                .next()
                .map(SignedRequest::to_shared)
                .or(self.replayed_request.take());
        }
        Some(effect)
    }

    fn handle_tick(&mut self, context: &mut Context) {
        if let Some(request) = &self.replayed_request {
            context.inject_request(request.clone());
        }
    }

    fn filter_send(
        &mut self,
        peer: NodeId,
        message: &PeerMessage,
        context: &mut Context,
    ) -> Verdict {
        let batch_count = self.executed_height - get_epoch_origin(self.executed_height).height;
        match message {
            PeerMessage::Batch(_) if self.victims.contains(&peer) => Verdict::Drop,
            PeerMessage::Reply(_) => Verdict::Drop,
            // Otherwise the victims would see f+1 peers far ahead, and fetch ranges of blocks.
            PeerMessage::Progress(progress) => {
                Verdict::Replace(PeerMessage::Progress(Arc::new(Progress {
                    block_height: 0,
                    ..Progress::clone(progress)
                })))
            }
            PeerMessage::VoteVector(vote_vector) if batch_count >= 10 => {
                let mut content = vote_vector.content().clone();
                let stored = get_next_epoch_origin(self.executed_height).expect("epochs remain");
                content.acks[context.identity.node.index()] = Ack {
                    stored,
                    verified_height: stored.height,
                };
                Verdict::Replace(PeerMessage::VoteVector(context.identity.sign(content)))
            }
            _ => Verdict::Pass,
        }
    }
}

#[test]
fn batches_withheld_in_many_epochs_delay_no_bank_for_long() -> TestResult {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 7).with_interval(from_ms(10)));
    simulation.check_progress(from_s(5))?;
    let master = simulation.get_master_primary();
    let mut nodes: Vec<_> = simulation.committee().nodes().collect();
    nodes.retain(|node| *node != master);
    let (owners, victims) = nodes.split_at(2);
    for (owner, victims) in owners.iter().zip(victims.chunks(2)) {
        simulation.mark_faulty(*owner);
        let behavior = WithholdAcrossEpochs {
            victims: victims.to_vec(),
            replayed_request: None,
            executed_height: 0,
        };
        add_behavior(&simulation, *owner, behavior);
    }
    let mut longest_wait = from_ms(0);
    simulation.start_load(Load::new(20.0));
    for victim in victims.iter().cycle().take(24) {
        let (start, request) = (simulation.now(), simulation.submit_probe(*victim));
        simulation.run_until(from_s(5), |s| !s.is_pending(&request))?;
        longest_wait = longest_wait.max(simulation.now() - start);
    }
    assert!(longest_wait < from_ms(600), "{longest_wait:?}");
    for owner in owners {
        assert!(count_epoch_changes(&simulation, *owner) >= 5);
    }
    Ok(())
}

/// Never finishes a signature check, and counts the request bytes that wait for one.
struct StallVerification(Arc<AtomicUsize>);

impl Behavior for StallVerification {
    fn filter_effect(&mut self, effect: Effect, _: &mut Context) -> Option<Effect> {
        let Effect::VerifyBatch(batch) = &effect else {
            return Some(effect);
        };
        self.0.fetch_add(batch.payload_bytes(), Ordering::Relaxed);
        None
    }
}

/// The other nodes certify without it, so the lanes' windows do not bound its queue.
#[test]
fn slow_verifier_queues_at_most_the_budget_of_each_lane() -> TestResult {
    let (node_count, budget_bytes) = (4, 32 << 10);
    let mut config = build_small_config(2, node_count);
    config.consensus.lane_budget_bytes = budget_bytes;
    let mut simulation = Simulation::new(config);
    let queued_bytes = Arc::new(AtomicUsize::new(0));
    add_behavior(
        &simulation,
        NodeId(1),
        StallVerification(queued_bytes.clone()),
    );
    simulation.start_load(Load {
        size: 50..=50,
        ..Load::new(40.0)
    });
    simulation.run_for(from_s(20))?;
    simulation.check_progress(from_s(5))?;
    let queued_bytes = queued_bytes.load(Ordering::Relaxed);
    assert!(
        (1..=node_count * budget_bytes).contains(&queued_bytes),
        "{queued_bytes}"
    );
    Ok(())
}
