//! Hostile owners send their batches to few correct nodes and a fork to the others, prove them to few
//! nodes, and answer no fetch (I2, P4).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{CutContext, Event, Input, Recipient};
use dimora_sim::adversary::{Behavior, BehaviorSpec, Context, Identity, Verdict};
use dimora_sim::{Fault, Load, Simulation, SimulationConfig};
use dimora_types::{
    Ack, Batch, CutCertificate, Digest, Fetch, Height, LaneProof, Link, NodeId, PeerMessage,
    SignedRequest, SignedVoteVector, Timestamp, Tip, View,
};

use crate::support::*;

const START: Duration = from_s(1);
const BATCH_INTERVAL: Duration = from_ms(10);
const BATCH_COUNT: usize = 150;

#[derive(Clone, Copy, Debug, Default)]
struct Attack {
    /// If set, the certificates go to the holders instead of the primary.
    is_proven_to_holders: bool,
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
    links: Vec<Link>,
    /// Each correct node's newest vote vector.
    vote_vectors: BTreeMap<NodeId, Arc<SignedVoteVector>>,
    proven_count: usize,
    fork_tip: Tip,
    /// A valid request, which the batches repeat.
    request: Option<Arc<SignedRequest>>,
    next_batch_at: Duration,
}

impl SplitHolders {
    fn is_hostile(&self, node: NodeId) -> bool {
        self.coalition.iter().any(|member| member.node == node)
    }

    /// Each lane goes to another f+1 correct nodes, so none holds a whole block.
    fn list_holders(&self, primary: NodeId, identity: &Identity) -> Vec<NodeId> {
        let is_holder = |node: &NodeId| *node != primary && !self.is_hostile(*node);
        let mut holders: Vec<_> = identity.committee.nodes().filter(is_holder).collect();
        let index = self
            .coalition
            .iter()
            .position(|it| it.node == identity.node);
        holders.rotate_left(2 * index.expect("the owner is a member"));
        holders.truncate(identity.committee.weak_quorum());
        holders
    }

    fn send_batch(&mut self, holders: &[NodeId], context: &mut Context) {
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
        let count_acked = |it: &Arc<SignedVoteVector>| it.acks[lane.index()].stored.height as usize;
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
            let holders = self.list_holders(primary, &context.identity);
            if self.links.len() < BATCH_COUNT {
                self.send_batch(&holders, context);
            }
            if let Some(certificate) = self.build_certificate(context) {
                let receivers = match self.attack.is_proven_to_holders {
                    true => holders,
                    false => vec![primary],
                };
                for node in receivers {
                    let message = PeerMessage::CutCertificate(certificate.clone());
                    context.send_message(Recipient::Node(node), message);
                }
            }
        }
        if let Input::Message { from, message } = &input {
            match message {
                PeerMessage::VoteVector(vote_vector) if !self.is_hostile(*from) => {
                    self.vote_vectors.insert(*from, vote_vector.clone());
                }
                PeerMessage::Batch(batch) if self.request.is_none() => {
                    self.request = batch.requests().first().map(SignedRequest::to_shared);
                }
                // A peer that ends its answers is asked again.
                PeerMessage::Fetch(Fetch::Batches { id, .. } | Fetch::Blocks { id, .. }) => {
                    context.send_message(Recipient::Node(*from), PeerMessage::EndOfAnswer(*id));
                    return None;
                }
                _ => {}
            }
        }
        Some(input)
    }

    fn limit_heights(&mut self, _: &CutContext<'_>, heights: &mut [Height]) {
        for member in &self.coalition {
            heights[member.node.index()] = 0;
        }
    }

    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, context: &mut Context) -> Verdict {
        match message {
            PeerMessage::VoteVector(vote_vector) => {
                let mut content = vote_vector.content().clone();
                for member in &self.coalition {
                    content.acks[member.node.index()].stored = Tip {
                        height: self.links.len() as u64,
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

/// Starts the attack of the four nodes that lead the master from `first_view` on.
fn start_attack(attack: Attack, first_view: u64) -> Simulation {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 13).with_interval(from_ms(10)));
    let committee = simulation.committee().clone();
    let coalition: Vec<_> = (first_view..first_view + 4)
        .map(|view| simulation.get_identity(committee.get_master_primary(View(view))))
        .collect();
    for node in coalition.iter().map(|member| member.node) {
        let behavior = BehaviorSpec::Accuse;
        simulation.start_fault(Fault::Hostile { node, behavior });
        if !attack.is_proven_to_holders {
            let behavior = BehaviorSpec::FavorBackups;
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
    simulation
}

/// Requires that the hostile lanes are ordered, that no bank waits long, and that no correct node complains.
fn check_attack(attack: Attack) -> TestResult {
    let mut simulation = start_attack(attack, 2);
    simulation.run_for(from_s(6))?;
    let lane = simulation.committee().get_master_primary(View(2)).index();
    let last_block = simulation
        .history()
        .blocks()
        .last()
        .expect("a block exists");
    assert_eq!(
        last_block.proposal.cut.0[lane].height,
        BATCH_COUNT as Height
    );
    let wait = simulation.get_longest_wait();
    assert!(wait < from_s(2), "{attack:?}: {wait:?}");
    let mut events = simulation.record().events.iter();
    let has_complaint = events.any(|(_, _, event)| matches!(event, Event::Complained { .. }));
    assert!(!has_complaint, "{attack:?}");
    Ok(())
}

#[test]
fn blocks_that_no_correct_node_holds_whole_stop_no_payment() -> TestResult {
    [0, 100].into_iter().try_for_each(|skipped_count| {
        check_attack(Attack {
            request_count: 20,
            skipped_count,
            ..Attack::default()
        })
    })
}

#[test]
fn padded_certificates_do_not_frame_the_primary() -> TestResult {
    check_attack(Attack {
        link_count: 1024,
        ..Attack::default()
    })
}

/// The holders would await the batches of a resend, and the others must fetch their certificates
/// past four false sources before they time them.
#[test]
fn primary_that_holds_batches_which_few_nodes_know_to_be_certified_is_replaced() -> TestResult {
    let attack = Attack {
        is_proven_to_holders: true,
        ..Attack::default()
    };
    let mut simulation = start_attack(attack, 0);
    for view in 0..4 {
        let overstate = AlterProgress(|progress| progress.certified_heights.fill(1 << 20));
        let node = simulation.committee().get_master_primary(View(view));
        add_behavior(&simulation, node, overstate);
    }
    simulation.run_until(from_s(20), |it| it.get_view() > View(0))?;
    let duration = simulation.now() - START;
    assert!(duration < from_ms(2500), "{duration:?}");
    Ok(())
}
