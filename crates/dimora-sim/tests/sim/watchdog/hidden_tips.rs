//! A primary proposes many tips that only one node can prove, and answers the others' fetches slowly.

use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{CutContext, Input, Recipient};
use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_sim::{Load, Simulation, SimulationConfig, Violation};
use dimora_types::{
    Ack, Batch, CutCertificate, Fetch, Height, LaneProof, NodeId, PeerMessage, Proposal,
    SignedBatch, SignedVoteVector, Tip, get_next_epoch_origin,
};

use crate::support::*;

const PRIMARY: NodeId = NodeId(0);
const HOLDERS: [NodeId; 2] = [NodeId(1), NodeId(2)];
const WITNESS: NodeId = NodeId(3);
const TIP_COUNT: usize = 100;
const START: Duration = from_s(1);

fn get_origin() -> Tip {
    get_next_epoch_origin(0).expect("a second epoch exists")
}

fn build_ack(tip: Tip) -> Ack {
    Ack {
        stored: tip,
        verified_height: tip.height,
    }
}

/// Certifies a chain with the holders' acks and a hidden one, and covers it with the next epoch.
#[derive(Default)]
struct HideTips {
    /// If set, each fetch is answered with the certificate of its first tip. Otherwise none is.
    is_answering: bool,
    batches: Vec<Arc<SignedBatch>>,
    /// The holders' acks of the last batch.
    vote_vectors: Vec<Arc<SignedVoteVector>>,
    is_origin_certified: bool,
    /// The last of the core's proposals that was replaced, and the tip of the chain that was sent.
    substitute: Option<(Height, Tip)>,
}

impl HideTips {
    fn has_acks(&self) -> bool {
        self.vote_vectors.len() == HOLDERS.len()
    }

    fn send_certificate(&self, peer: NodeId, height: Height, context: &mut Context) {
        let Some(batch) = self.batches.iter().find(|batch| batch.height() == height) else {
            return;
        };
        let mut vote_vectors = self.vote_vectors.clone();
        let mut hidden = vote_vectors[0].content().clone();
        hidden.acks[PRIMARY.index()] = build_ack(hidden.acks[PRIMARY.index()].stored);
        vote_vectors.push(context.identity.sign(hidden));
        let descendants = self.batches[height as usize..].iter();
        let lanes = vec![LaneProof {
            lane: PRIMARY,
            tip: batch.tip(),
            vote_vector_indices: vec![0, 1, 2],
            links: descendants.map(|batch| batch.link()).collect(),
        }];
        let certificate = Arc::new(CutCertificate {
            vote_vectors,
            lanes,
        });
        context.send_message(
            Recipient::Node(peer),
            PeerMessage::CutCertificate(certificate),
        );
    }

    /// Sends the core's cut. The first time, a proposal for each hidden tip precedes it.
    fn send_proposals(&mut self, template: &Proposal, context: &mut Context) {
        let mut tips = Vec::new();
        let mut parent = match self.substitute {
            Some((height, _)) if height >= template.height() => return,
            Some((_, tip)) => tip,
            None => {
                tips.extend(self.batches.iter().map(|batch| batch.tip()));
                template.parent
            }
        };
        for tip in tips.into_iter().chain([get_origin()]) {
            self.send_certificate(WITNESS, tip.height, context);
            let mut content = template.clone();
            (content.parent, content.cut.0[PRIMARY.index()]) = (parent, tip);
            let proposal = context.identity.sign(content);
            parent = proposal.tip();
            context.send_message(Recipient::All, PeerMessage::Proposal(proposal));
        }
        self.substitute = Some((template.height(), parent));
    }
}

impl Behavior for HideTips {
    fn handle_tick(&mut self, context: &mut Context) {
        while context.now.uptime >= START && self.batches.len() < TIP_COUNT {
            let parent = self.batches.last().map_or(Tip::GENESIS, |it| it.tip());
            let batch = Batch::new(PRIMARY, parent, context.now.wall, Vec::new());
            let batch = context.identity.sign(batch);
            for holder in HOLDERS {
                context.send_message(Recipient::Node(holder), PeerMessage::Batch(batch.clone()));
            }
            self.batches.push(batch);
        }
    }

    fn filter_input(&mut self, input: Input, context: &mut Context) -> Option<Input> {
        let Input::Message { from, message } = &input else {
            return Some(input);
        };
        match message {
            PeerMessage::VoteVector(vote_vector) => {
                let ack = vote_vector.acks[PRIMARY.index()];
                // The certificate needs the first holder's verification, which can follow its ack.
                let is_complete = *from != HOLDERS[0] || ack == build_ack(ack.stored);
                if self
                    .batches
                    .last()
                    .is_some_and(|batch| batch.tip() == ack.stored)
                    && is_complete
                    && self.vote_vectors.iter().all(|it| it.signer() != *from)
                {
                    self.vote_vectors.push(vote_vector.clone());
                }
            }
            PeerMessage::Progress(progress) if *from == WITNESS => {
                self.is_origin_certified |=
                    progress.certified_heights[PRIMARY.index()] == get_origin().height;
            }
            PeerMessage::Fetch(Fetch::Tips(tips)) if self.is_answering => {
                self.send_certificate(*from, tips[0].1, context);
                return None;
            }
            PeerMessage::Batch(batch) if batch.lane() == PRIMARY => return None,
            PeerMessage::Batch(_) | PeerMessage::Progress(_) => {}
            _ if self.substitute.is_some() => return None,
            _ => {}
        }
        Some(input)
    }

    fn limit_heights(&mut self, _: &CutContext<'_>, heights: &mut [Height]) {
        heights[PRIMARY.index()] = 0;
    }

    fn filter_send(
        &mut self,
        peer: NodeId,
        message: &PeerMessage,
        context: &mut Context,
    ) -> Verdict {
        match message {
            PeerMessage::VoteVector(vote_vector) => {
                let is_ending =
                    self.has_acks() || (peer == WITNESS && context.now.uptime > START / 2);
                let tip = if is_ending {
                    get_origin()
                } else {
                    Tip::GENESIS
                };
                let mut content = vote_vector.content().clone();
                content.acks[PRIMARY.index()] = build_ack(tip);
                Verdict::Replace(PeerMessage::VoteVector(context.identity.sign(content)))
            }
            PeerMessage::Proposal(proposal)
                if proposal.instance.is_master() && self.is_origin_certified =>
            {
                self.send_proposals(proposal, context);
                Verdict::Drop
            }
            PeerMessage::Batch(batch) if batch.lane() == PRIMARY => Verdict::Drop,
            PeerMessage::Complaint { .. } | PeerMessage::Evidence(_) => Verdict::Drop,
            _ => Verdict::Pass,
        }
    }
}

/// Returns how long a request waits that is sent after the hidden tips were proposed.
fn measure_wait(is_answering: bool) -> Result<Duration, Violation> {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 4));
    simulation.mark_faulty(PRIMARY);
    let behavior = HideTips {
        is_answering,
        ..HideTips::default()
    };
    add_behavior(&simulation, PRIMARY, behavior);
    simulation.run_for(from_ms(500))?;
    simulation.start_load(Load::new(50.0));
    simulation.run_for(START)?;
    let (request, sent_at) = (simulation.submit_probe(WITNESS), simulation.now());
    assert!(simulation.run_until(from_s(10), |s| !s.is_pending(&request))?);
    let mut blocks = simulation.history().blocks();
    assert!(blocks.any(|block| block.proposal.cut.0[PRIMARY.index()].height == 1));
    Ok(simulation.now() - sent_at)
}

#[test]
fn primary_that_proves_one_tip_per_fetch_does_not_keep_the_nodes_from_asking_the_witness()
-> TestResult {
    let waits = [measure_wait(false)?, measure_wait(true)?];
    assert!(waits.iter().all(|wait| *wait < from_s(1)), "{waits:?}");
    Ok(())
}
