//! Gives the victim a certificate that it has no reason to keep, and that nobody else can form.
//!
//! The primary sends one batch to the other correct nodes and then ends its lane's epoch. Once the
//! victim holds the higher certificate of the new epoch, it gets the one of the batch.

use std::collections::BTreeMap;
use std::sync::Arc;

use dimora_consensus::Recipient;
use dimora_types::{
    Ack, Batch, CutCertificate, LaneProof, NodeId, PeerMessage, SignedVoteVector, Tip,
    get_next_epoch_origin,
};

use super::forgery::sign_hidden_vote_vectors;
use super::observer::Observer;
use super::roster::Roster;
use crate::adversary::behavior::Context;

pub struct HiddenTip {
    lane: NodeId,
    parent: Tip,
    tip: Tip,
    pub origin: Tip,
    /// The nodes that were sent the batch.
    holders: Vec<NodeId>,
    acks: BTreeMap<NodeId, Arc<SignedVoteVector>>,
    certificate: Option<Arc<CutCertificate>>,
    pub is_proposed: bool,
}

fn build_ack(tip: Tip) -> Ack {
    Ack {
        stored: tip,
        verified_height: tip.height,
    }
}

impl HiddenTip {
    pub fn send_batch(parent: Tip, roster: &Roster, context: &mut Context) -> Option<Self> {
        let (lane, origin) = (context.identity.node, get_next_epoch_origin(parent.height)?);
        let batch = Batch::new(lane, parent, context.now.wall, Vec::new());
        let batch = context.identity.sign(batch);
        let holders = roster.correct_nodes.get(1..)?.to_vec();
        for holder in &holders {
            context.send_message(Recipient::Node(*holder), PeerMessage::Batch(batch.clone()));
        }
        Some(Self {
            lane,
            parent,
            tip: batch.tip(),
            origin,
            holders,
            acks: BTreeMap::new(),
            certificate: None,
            is_proposed: false,
        })
    }

    /// Returns the primary's ack of its own lane as `peer` sees it, unless the core's will do.
    pub fn get_ack(&self, peer: NodeId, core_ack: Ack) -> Option<Ack> {
        let is_awaited = self.certificate.is_none() && self.holders.contains(&peer);
        let tip = if is_awaited { self.parent } else { self.origin };
        (core_ack.stored.height < self.origin.height).then(|| build_ack(tip))
    }

    /// Returns true if the core's `message` would fork the lane or prove the hidden tip.
    pub fn is_spoiled_by(&self, message: &PeerMessage) -> bool {
        match message {
            PeerMessage::Batch(batch) => {
                batch.lane() == self.lane
                    && (self.tip.height..self.origin.height).contains(&batch.height())
            }
            PeerMessage::CutCertificate(certificate) => {
                certificate.lanes.iter().any(|proof| proof.tip == self.tip)
            }
            _ => false,
        }
    }

    pub fn record_vote_vector(&mut self, vote_vector: &Arc<SignedVoteVector>, roster: &Roster) {
        let lane_index = self.lane.index();
        let is_ack = (vote_vector.acks.get(lane_index)).is_some_and(|ack| ack.stored == self.tip);
        if self.certificate.is_some() || !is_ack || !self.holders.contains(&vote_vector.signer()) {
            return;
        }
        self.acks.insert(vote_vector.signer(), vote_vector.clone());
        let mut vote_vectors = sign_hidden_vote_vectors(roster, |vote_vector| {
            vote_vector.acks[lane_index] = build_ack(self.tip);
        });
        vote_vectors.extend(self.acks.values().cloned());
        let proof = LaneProof {
            lane: self.lane,
            tip: self.tip,
            vote_vector_indices: (0..vote_vectors.len() as u16).collect(),
            links: Vec::new(),
        };
        let certificate = CutCertificate {
            vote_vectors,
            lanes: vec![proof],
        };
        if certificate.verify_lane(&certificate.lanes[0], &roster.committee) {
            self.certificate = Some(Arc::new(certificate));
        }
    }

    /// Once the victim knows the new epoch, sends it the certificate and returns the tips to propose.
    pub fn poll_tips(
        &mut self,
        observer: &Observer,
        roster: &Roster,
        context: &mut Context,
    ) -> Option<[Tip; 2]> {
        let (victim, certificate) = (roster.get_victim()?, self.certificate.clone()?);
        let known_height =
            observer.announcements.get(&victim)?.certified_heights[self.lane.index()];
        if self.is_proposed || known_height < self.origin.height {
            return None;
        }
        self.is_proposed = true;
        let message = PeerMessage::CutCertificate(certificate);
        context.send_message(Recipient::Node(victim), message);
        Some([self.tip, self.origin])
    }
}
