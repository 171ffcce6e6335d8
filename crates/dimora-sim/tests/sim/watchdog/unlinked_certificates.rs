//! A hostile owner gives the master's primary a certificate that nobody can link to the proposed tip.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use dimora_consensus::{Input, Recipient};
use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_sim::{Load, Simulation, SimulationConfig, Violation};
use dimora_types::{
    Ack, Batch, CutCertificate, Height, LaneProof, NodeId, PeerMessage, Signature, Signed,
    SignedBatch, SignedVoteVector, Tip, View, VoteVector, Votes, get_next_epoch_origin,
};

use crate::support::*;

const OWNER: NodeId = NodeId(1);
const HOSTILE_NODES: [u8; 4] = [OWNER.0, 5, 8, 11];
/// These nodes store the first two batches. They include the first primaries.
const EARLY_NODES: [u8; 5] = [0, 2, 4, 7, 10];
/// The only early node that stores the third batch too.
const COMMON_NODE: u8 = 2;
/// These nodes store only the third batch. Each is 20 ms of round trip nearer to the owner.
const LATE_NODES: [u8; 4] = [12, 9, 6, 3];

#[derive(Default)]
struct Mailbox {
    outgoing: Vec<(NodeId, PeerMessage)>,
    /// Each node's newest vote vector for each height that it has acked in the owner's lane.
    vote_vectors: BTreeMap<(NodeId, Height), Arc<SignedVoteVector>>,
}

/// Replaces the owner's batches and vote vectors with the messages of the test.
struct ScriptOwner(Arc<Mutex<Mailbox>>);

impl Behavior for ScriptOwner {
    fn filter_input(&mut self, input: Input, context: &mut Context) -> Option<Input> {
        let mut mailbox = self.0.lock().unwrap();
        for (peer, message) in mailbox.outgoing.drain(..) {
            context.send_message(Recipient::Node(peer), message);
        }
        if let Input::Message { from, message } = &input
            && let PeerMessage::VoteVector(vote_vector) = message
        {
            let height = vote_vector.acks[OWNER.index()].stored.height;
            mailbox
                .vote_vectors
                .insert((*from, height), vote_vector.clone());
        }
        Some(input)
    }

    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        match message {
            PeerMessage::Batch(_) | PeerMessage::VoteVector(_) => Verdict::Drop,
            _ => Verdict::Pass,
        }
    }
}

struct Attack {
    simulation: Simulation,
    mailbox: Arc<Mutex<Mailbox>>,
}

impl Attack {
    fn start(seed: u64) -> Result<Self, Violation> {
        let mut simulation = Simulation::new(SimulationConfig::new(seed, 13));
        let mailbox = Arc::<Mutex<Mailbox>>::default();
        for node in HOSTILE_NODES {
            simulation.mark_faulty(NodeId(node));
            // Their cores would otherwise fetch the batches and vouch for the proposal.
            let filter = DropInputs(
                |message| matches!(message, PeerMessage::Batch(batch) if batch.lane() == OWNER),
            );
            add_behavior(&simulation, NodeId(node), filter);
        }
        add_behavior(&simulation, OWNER, ScriptOwner(mailbox.clone()));
        simulation.start_load(Load::new(100.0));
        simulation.check_progress(from_s(5))?;
        Ok(Self {
            simulation,
            mailbox,
        })
    }

    /// Returns once `message` has left the owner.
    fn send_message(&mut self, nodes: &[u8], message: PeerMessage) -> TestResult {
        let messages = nodes.iter().map(|node| (NodeId(*node), message.clone()));
        self.mailbox.lock().unwrap().outgoing.extend(messages);
        while !self.mailbox.lock().unwrap().outgoing.is_empty() {
            self.simulation.run_for(from_ms(1))?;
        }
        Ok(())
    }

    /// The signature is invalid, so no node can relay the batch before it is certified.
    fn build_batch(&self, parent: Tip) -> Arc<SignedBatch> {
        let batch = Batch::new(OWNER, parent, self.simulation.wall_time(), Vec::new());
        Arc::new(Signed::from_parts(OWNER, batch, Signature([0; 64])))
    }

    fn sign_ack(&self, node: u8, tip: Tip) -> Arc<SignedVoteVector> {
        let committee = self.simulation.committee();
        let mut acks = vec![Ack::default(); committee.node_count()];
        acks[OWNER.index()] = Ack {
            stored: tip,
            verified_height: tip.height,
        };
        self.simulation.get_identity(NodeId(node)).sign(VoteVector {
            sequence: tip.height,
            acks,
            votes: vec![Votes::default(); committee.instance_count()],
        })
    }

    /// Waits for f+1 correct acks of `tip`, and adds the hostile ones. The result has no links.
    fn collect_certificate(&mut self, tip: Tip) -> Result<PeerMessage, Violation> {
        let mut vote_vectors = Vec::new();
        let is_complete = self.simulation.run_until(from_s(2), |simulation| {
            let get_ack = |vote_vector: &Arc<SignedVoteVector>| vote_vector.acks[OWNER.index()];
            vote_vectors =
                Vec::from_iter(self.mailbox.lock().unwrap().vote_vectors.values().cloned());
            vote_vectors.retain(|vote_vector| get_ack(vote_vector).stored == tip);
            vote_vectors.len() >= simulation.committee().weak_quorum()
                && (vote_vectors.iter()).any(|it| get_ack(it).verified_height == tip.height)
        })?;
        assert!(is_complete, "too few correct nodes have acked {tip:?}");
        vote_vectors.extend(HOSTILE_NODES.map(|node| self.sign_ack(node, tip)));
        let lanes = vec![LaneProof {
            lane: OWNER,
            tip,
            vote_vector_indices: (0..vote_vectors.len() as u16).collect(),
            links: Vec::new(),
        }];
        let certificate = CutCertificate {
            vote_vectors,
            lanes,
        };
        Ok(PeerMessage::CutCertificate(Arc::new(certificate)))
    }

    /// Has the primary propose the first of three batches, shows it the certificate of the third,
    /// and ends the epoch, so that nobody fetches the batches between. Returns the next origin.
    fn run_epoch(&mut self, origin: Tip) -> Result<Tip, Violation> {
        let next_origin = get_next_epoch_origin(origin.height).expect("epochs remain");
        let first = self.build_batch(origin);
        let second = self.build_batch(first.tip());
        let third = self.build_batch(second.tip());
        self.send_message(&EARLY_NODES, PeerMessage::Batch(first.clone()))?;
        let first_certificate = self.collect_certificate(first.tip())?;
        self.send_message(&EARLY_NODES, PeerMessage::Batch(second.clone()))?;
        let second_certificate = self.collect_certificate(second.tip())?;
        self.send_message(&[COMMON_NODE], PeerMessage::Batch(third.clone()))?;
        self.send_message(&LATE_NODES, PeerMessage::Batch(third.clone()))?;
        self.simulation.run_for(from_ms(100))?;
        let request = self.sign_ack(OWNER.0, next_origin);
        self.send_message(&EARLY_NODES, PeerMessage::VoteVector(request))?;
        let origin_certificate = self.collect_certificate(next_origin)?;

        // The acks arrive together, before any late node forwards a certificate to the primary.
        for node in LATE_NODES {
            self.simulation.run_for(from_ms(15))?;
            self.send_message(&[node], second_certificate.clone())?;
            self.simulation.run_for(from_ms(2))?;
            self.send_message(&[node], origin_certificate.clone())?;
        }
        let third_certificate = self.collect_certificate(third.tip())?;

        let primary = self.simulation.get_master_primary().0;
        self.send_message(&[primary], first_certificate)?;
        self.simulation.run_for(from_ms(15))?;
        self.send_message(&[primary], third_certificate)?;
        self.send_message(&EARLY_NODES, origin_certificate)?;
        self.simulation.run_for(from_s(1))?;
        self.simulation.check_progress(from_s(20))?;
        Ok(next_origin)
    }
}

#[test]
fn master_stays_although_its_newest_certificate_does_not_link_to_its_proposal() -> TestResult {
    let mut attack = Attack::start(1)?;
    let origin = attack.run_epoch(Tip::GENESIS)?;
    attack.run_epoch(origin)?;
    let simulation = &mut attack.simulation;
    let replacements = &simulation.record().replacements;
    assert_eq!(simulation.get_view(), View(0), "{replacements:?}");
    simulation.audit_stores()
}
