//! Hostile owners send their batches to few correct nodes and a fork to the others, prove them to the
//! correct primary alone, and leave every fetch unanswered (I2, P4).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{CutContext, Event, Input, Recipient};
use dimora_sim::adversary::{Behavior, BehaviorSpec, Context, Identity, Verdict};
use dimora_sim::{Fault, Load, Simulation, SimulationConfig};
use dimora_types::{
    Ack, Batch, CutCertificate, Digest, LaneHeight, LaneProof, LaneTip, Link, Need, NodeId,
    PeerMessage, SignedRequest, SignedVoteVector, Timestamp, Tip, View,
};

use crate::support::*;

const START: Duration = from_s(1);
const BATCH_INTERVAL: Duration = from_ms(10);
const BATCH_COUNT: usize = 150;

#[derive(Clone, Copy, Debug, Default)]
struct Attack {
    /// If set, each lane goes to another f+1 correct nodes, so none holds a whole block. Otherwise the
    /// lanes go to all but the primary.
    are_holders_split: bool,
    /// In each batch.
    request_count: usize,
    /// The first batches that get no certificate of their own, so that no proposal names their digests.
    skipped_count: usize,
    /// The least number of links in each certificate.
    link_count: usize,
}

struct SplitHolders {
    attack: Attack,
    coalition: Vec<Identity>,
    /// One link per batch of the own lane.
    links: Vec<Link<LaneHeight>>,
    /// Each correct node's newest vote vector.
    vote_vectors: BTreeMap<NodeId, Arc<SignedVoteVector>>,
    proven_count: usize,
    fork_tip: LaneTip,
    /// A valid request, which the batches repeat.
    request: Option<Arc<SignedRequest>>,
    next_batch_at: Duration,
}

impl SplitHolders {
    fn is_hostile(&self, node: NodeId) -> bool {
        self.coalition.iter().any(|member| member.node == node)
    }

    fn send_batch(&mut self, primary: NodeId, context: &mut Context) {
        let (identity, time) = (context.identity.clone(), context.now.wall);
        let (owner, committee) = (identity.node, &identity.committee);
        let parent = self.links.last().map_or(Tip::GENESIS, Link::compute_tip);
        let requests = self.request.iter().cycle().take(self.attack.request_count);
        let batch = identity.sign(Batch::new(owner, parent, time, requests.cloned().collect()));
        self.links.push(batch.link());
        let fork = identity.sign(Batch::new(
            owner,
            self.fork_tip,
            Timestamp(time.0 - 1),
            Vec::new(),
        ));
        self.fork_tip = fork.tip();
        let is_holder = |node: &NodeId| *node != primary && !self.is_hostile(*node);
        let mut holders: Vec<_> = committee.nodes().filter(is_holder).collect();
        if self.attack.are_holders_split {
            let index = self.coalition.iter().position(|it| it.node == owner);
            holders.rotate_left(2 * index.expect("the owner is a member"));
            holders.truncate(committee.weak_quorum());
        }
        for peer in committee.nodes().filter(|node| !self.is_hostile(*node)) {
            let batch = if holders.contains(&peer) {
                &batch
            } else {
                &fork
            };
            context.send_message(Recipient::Node(peer), PeerMessage::Batch(batch.clone()));
        }
    }

    /// Proves the lowest unproven batch, once f+1 correct nodes have acked it.
    fn build_certificate(&mut self, context: &Context) -> Option<Arc<CutCertificate>> {
        let (lane, committee) = (context.identity.node, &context.identity.committee);
        let count_acked =
            |it: &Arc<SignedVoteVector>| it.acks[lane.index()].stored.height.0 as usize;
        let mut vote_vectors: Vec<_> = self.vote_vectors.values().cloned().collect();
        vote_vectors.retain(|it| {
            count_acked(it) > self.proven_count
                && self
                    .links
                    .get(count_acked(it) - 1)
                    .is_some_and(|link| link.compute_tip() == it.acks[lane.index()].stored)
        });
        vote_vectors.sort_by_key(|it| std::cmp::Reverse(it.acks[lane.index()].verified_height));
        vote_vectors.truncate(committee.weak_quorum());
        let acked_count = vote_vectors.iter().map(count_acked).max()?;
        let mut links = self.links.get(self.proven_count..acked_count)?.to_vec();
        let tip = links[0].compute_tip();
        if vote_vectors.len() < committee.weak_quorum()
            || vote_vectors[0].acks[lane.index()].verified_height < tip.height
        {
            return None;
        }
        while links.len() < self.attack.link_count {
            links.push(Link {
                parent: links.last()?.compute_tip(),
                content: Digest([1; 32]),
            });
        }
        let mut content = vote_vectors[0].content().clone();
        content.acks[lane.index()] = Ack {
            stored: links.last()?.compute_tip(),
            verified_height: tip.height,
        };
        vote_vectors.extend(self.coalition.iter().map(|it| it.sign(content.clone())));
        self.proven_count += 1;
        let lanes = vec![LaneProof {
            lane,
            tip,
            vote_vector_indices: (0..vote_vectors.len() as u16).collect(),
            links,
        }];
        Some(Arc::new(CutCertificate {
            vote_vectors,
            lanes,
        }))
    }
}

impl Behavior for SplitHolders {
    fn filter_input(&mut self, input: Input, context: &mut Context) -> Option<Input> {
        if context.now.uptime >= self.next_batch_at {
            self.next_batch_at += BATCH_INTERVAL;
            let primary = context.identity.committee.get_master_primary(context.view);
            if self.links.len() < BATCH_COUNT {
                self.send_batch(primary, context);
            }
            if let Some(certificate) = self.build_certificate(context) {
                context.send_message(
                    Recipient::Node(primary),
                    PeerMessage::CutCertificate(certificate),
                );
            }
        }
        if let Input::Message { from, message } = &input {
            match message {
                PeerMessage::VoteVector(vote_vector) if !self.is_hostile(*from) => {
                    self.vote_vectors.insert(*from, vote_vector.clone());
                }
                PeerMessage::Batch(batch) if self.request.is_none() => {
                    self.request = batch.requests().first().cloned();
                }
                // A peer that answers the empty fetches is asked again.
                PeerMessage::Fetch(fetch) if !matches!(fetch.need, Need::Nothing { .. }) => {
                    return None;
                }
                _ => {}
            }
        }
        Some(input)
    }

    fn limit_heights(&mut self, _: &CutContext<'_>, heights: &mut [LaneHeight]) {
        for member in &self.coalition {
            heights[member.node.index()] = LaneHeight(0);
        }
    }

    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, context: &mut Context) -> Verdict {
        match message {
            PeerMessage::VoteVector(vote_vector) => {
                let mut content = vote_vector.content().clone();
                for member in &self.coalition {
                    content.acks[member.node.index()].stored = LaneTip {
                        height: LaneHeight(self.links.len() as u64),
                        digest: Digest([1; 32]),
                    };
                }
                Verdict::Replace(PeerMessage::VoteVector(context.identity.sign(content)))
            }
            PeerMessage::Batch(_) | PeerMessage::CutCertificate(_) => Verdict::Drop,
            _ => Verdict::Pass,
        }
    }
}

/// Requires that no correct node complains, and that a request sent at `sent_at` completes in `timeout`.
fn check_attack(attack: Attack, sent_at: Duration, timeout: Duration) -> TestResult {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 13));
    let committee = simulation.committee().clone();
    let coalition: Vec<_> = (2..6)
        .map(|view| simulation.get_identity(committee.get_master_primary(View(view))))
        .collect();
    for node in coalition.iter().map(|member| member.node) {
        for behavior in [BehaviorSpec::Accuse, BehaviorSpec::FavorBackups] {
            simulation.start_fault(Fault::Hostile { node, behavior });
        }
        let behavior = SplitHolders {
            attack,
            coalition: coalition.clone(),
            links: Vec::new(),
            vote_vectors: BTreeMap::new(),
            proven_count: attack.skipped_count,
            fork_tip: Tip::GENESIS,
            request: None,
            next_batch_at: START,
        };
        add_behavior(&simulation, node, behavior);
    }
    simulation.start_load(Load::new(50.0));
    simulation.run_for(sent_at)?;
    let request = simulation.submit_direct_read(committee.get_master_primary(View(1)));
    let is_complete = simulation.run_until(timeout, |it| !it.is_pending(&request))?;
    assert!(is_complete, "{attack:?}");
    let mut blocks = simulation.history().blocks();
    let lane = coalition[0].node.index();
    assert!(blocks.any(|block| block.proposal.cut.0[lane].height > LaneHeight(0)));
    let mut events = simulation.record().events.iter();
    assert!(
        !events.any(|(_, _, event)| matches!(event, Event::Complained { .. })),
        "{attack:?}"
    );
    Ok(())
}

#[test]
fn blocks_that_no_correct_node_holds_are_fetched_oldest_first() -> TestResult {
    for are_holders_split in [false, true] {
        let attack = Attack {
            are_holders_split,
            request_count: 100,
            ..Attack::default()
        };
        check_attack(attack, from_ms(1500), from_ms(1500))?;
    }
    Ok(())
}

#[test]
fn batches_that_no_proposal_names_are_fetched_in_parallel() -> TestResult {
    let attack = Attack {
        are_holders_split: true,
        // All batches together must fit into a lane's least share, or the last one is never acked.
        request_count: 81,
        skipped_count: BATCH_COUNT - 1,
        ..Attack::default()
    };
    check_attack(attack, from_ms(2800), from_s(2))
}

#[test]
fn padded_certificates_do_not_frame_the_primary() -> TestResult {
    let attack = Attack {
        are_holders_split: true,
        link_count: 1024,
        ..Attack::default()
    };
    check_attack(attack, from_ms(2500), from_s(1))
}
