//! Converts between the lanes' certificates and the [`CutCertificate`] that carries them (L2).
//!
//! Invariant (W7): a node can prove every tip that it has accepted, until the master commits it. So a
//! lane keeps all of its certificates above the committed cut, which the limit on acks bounds. A
//! higher certificate is no substitute, since the links between the two may be unknown.

use std::sync::Arc;

use dimora_types::{
    Committee, CutCertificate, Height, LaneProof, Link, MAX_LINK_COUNT, MAX_PEER_MESSAGE_BYTES,
    NodeId, SignedVoteVector, Tip,
};

use super::Lane;

/// The most ancestors that one proof names. The other links are for the descendants of its tip.
const MAX_ANCESTOR_COUNT: usize = MAX_LINK_COUNT / 3;

/// A certificate takes no further lane beyond this size. A hostile signer can lengthen every proof, and
/// a message over the limit could not be sent. The peer's next fetch asks for the other lanes.
const TARGET_CERTIFICATE_BYTES: usize = MAX_PEER_MESSAGE_BYTES / 2;

#[derive(Debug)]
pub struct Proof {
    pub tip: Tip,
    pub vote_vectors: Vec<Arc<SignedVoteVector>>,
    /// The links above `tip`.
    pub links: Vec<Link>,
}

impl Lane {
    /// Returns the height of the highest certificate, or 0 if it needs a key that has been revoked.
    pub fn get_proven_height(&self, committee: &Committee) -> Height {
        let is_valid = |proof: &&Proof| proof.vote_vectors.iter().all(|it| it.verify(committee));
        self.get_highest_proof(0)
            .filter(is_valid)
            .map_or(0, |proof| proof.tip.height)
    }

    /// Returns true if `tip` is certified, and the committed cut or this node can show that to a peer.
    pub fn can_prove(&self, tip: Tip) -> bool {
        self.is_certified(tip)
            && (tip.height <= self.committed_height || self.find_proof(tip.height).is_some())
    }

    /// Returns the lowest certificate that one message can link to `height`.
    fn find_proof(&self, height: Height) -> Option<&Proof> {
        let last_height = height.saturating_add(MAX_ANCESTOR_COUNT as Height);
        let (_, proof) = self.proofs.range(height..=last_height).next()?;
        Some(proof)
    }

    pub(super) fn record_proof(&mut self, proof: Proof) {
        self.proofs.insert(proof.tip.height, proof);
        self.prune_proofs();
    }

    pub(super) fn prune_proofs(&mut self) {
        while self.proofs.len() > 1
            && let Some(entry) = self.proofs.first_entry()
            && *entry.key() <= self.committed_height
        {
            entry.remove();
        }
    }

    /// Keeps the highest `max_count` certificates of delivered batches. Blocks that arrive without a
    /// commit certificate do not advance the committed cut, so nothing else bounds those.
    pub fn limit_delivered_proofs(&mut self, max_count: usize) {
        let delivered_height = self.store.delivered().height;
        let delivered_count = self.proofs.range(..=delivered_height).count();
        for _ in max_count..delivered_count {
            self.proofs.pop_first();
        }
    }

    /// Returns the highest certificate if it is above `height`.
    fn get_highest_proof(&self, height: Height) -> Option<&Proof> {
        (self.proofs.values().next_back()).filter(|proof| proof.tip.height > height)
    }

    /// Returns the links that identify the ancestors of `tip` above `height`, in ascending order.
    fn collect_ancestor_links(&self, tip: Tip, height: Height) -> Vec<Link> {
        let ancestors = std::iter::successors(self.store.find_link(tip), |link| {
            self.store.find_link(link.parent)
        });
        let mut links: Vec<_> = ancestors
            .take_while(|link| link.parent.height > height)
            .take(MAX_ANCESTOR_COUNT)
            .collect();
        links.reverse();
        links
    }
}

/// Proves each lane whose certificate is above its entry in `above_heights`.
pub fn build_cut_certificate(lanes: &[Lane], above_heights: &[Height]) -> Arc<CutCertificate> {
    let pairs = lanes.iter().zip(above_heights);
    combine_proofs(
        pairs.filter_map(|(lane, &height)| Some((lane, height, lane.get_highest_proof(height)?))),
    )
}

/// Proves as many of `tips` as this node can. The highest certificates of their lanes usually link to
/// them all. They come last, because the peer's budget may admit only the first messages.
pub fn build_tip_certificates(
    lanes: &[Lane],
    tips: &[(NodeId, Height)],
) -> Vec<Arc<CutCertificate>> {
    let mut above_heights = vec![Height::MAX; lanes.len()];
    let tips = tips.iter().filter(|(lane, _)| lane.index() < lanes.len());
    for (lane, height) in tips.clone() {
        let above_height = &mut above_heights[lane.index()];
        *above_height = height.saturating_sub(1).min(*above_height);
    }
    let highest = build_cut_certificate(lanes, &above_heights);
    let is_linked = |lane: NodeId, height: Height| {
        let mut proofs = highest.lanes.iter().filter(|proof| proof.lane == lane);
        proofs.any(|proof| {
            let lowest = proof.links.first().map_or(proof.tip, |link| link.parent);
            (lowest.height..=proof.tip.height).contains(&height)
        })
    };
    let mut certificates: Vec<_> = tips
        .filter(|(lane, height)| !is_linked(*lane, *height))
        .filter_map(|(lane, height)| {
            let lane = &lanes[lane.index()];
            let proof = lane.find_proof(*height)?;
            Some(combine_proofs([(lane, height.saturating_sub(1), proof)]))
        })
        .collect();
    certificates.extend((!highest.lanes.is_empty()).then_some(highest));
    certificates
}

/// Each proof comes with its lane, and with the height above which its ancestors are named.
fn combine_proofs<'a>(
    proofs: impl IntoIterator<Item = (&'a Lane, Height, &'a Proof)>,
) -> Arc<CutCertificate> {
    let mut certificate = CutCertificate::default();
    let mut size_bytes = 0;
    for (lane, height, proof) in proofs {
        if size_bytes > TARGET_CERTIFICATE_BYTES {
            break;
        }
        let mut add_vote_vector = |vote_vector: &Arc<SignedVoteVector>| {
            let vote_vectors = &mut certificate.vote_vectors;
            let index = vote_vectors
                .iter()
                .position(|other| Arc::ptr_eq(other, vote_vector));
            index.unwrap_or_else(|| {
                size_bytes += borsh::object_length(vote_vector).unwrap_or(0);
                vote_vectors.push(vote_vector.clone());
                vote_vectors.len() - 1
            }) as u16
        };
        let vote_vector_indices = proof
            .vote_vectors
            .iter()
            .map(&mut add_vote_vector)
            .collect();
        let mut links = lane.collect_ancestor_links(proof.tip, height);
        links.extend(&proof.links);
        size_bytes += size_of_val(links.as_slice());
        certificate.lanes.push(LaneProof {
            lane: lane.id,
            tip: proof.tip,
            vote_vector_indices,
            links,
        });
    }
    Arc::new(certificate)
}

/// Learns what `certificate` proves. Signatures are checked only where it proves something new.
/// A proof counts only if each of its vote vectors satisfies `is_admitted`.
pub fn adopt_cut_certificate(
    lanes: &mut [Lane],
    certificate: &CutCertificate,
    committee: &Committee,
    is_admitted: impl Fn(&SignedVoteVector) -> bool,
) -> Result<(), &'static str> {
    for proof in &certificate.lanes {
        let lane = lanes
            .get_mut(proof.lane.index())
            .ok_or("cut certificate for an unknown lane")?;
        if proof.tip.height <= lane.store.delivered().height {
            continue;
        }
        if !lane.can_prove(proof.tip) {
            let links = proof.get_descendant_links().to_vec();
            if links.len() > MAX_LINK_COUNT - MAX_ANCESTOR_COUNT {
                return Err("cut certificate with too many links");
            }
            if !certificate.verify_lane(proof, committee) {
                // A correct peer's proof may be older than a revocation. The other lanes still count.
                if certificate.verify_lane(proof, &committee.with_all_keys()) {
                    continue;
                }
                return Err("invalid cut certificate");
            }
            let vote_vectors = certificate.get_vote_vectors(proof).unwrap_or_default();
            if !vote_vectors
                .iter()
                .all(|vote_vector| is_admitted(vote_vector))
            {
                continue;
            }
            lane.record_proof(Proof {
                tip: proof.tip,
                vote_vectors,
                links,
            });
            lane.mark_certified(proof.tip);
        }
        let mut ancestor = proof.tip;
        for link in proof.links.iter().rev() {
            if link.parent.height < ancestor.height && link.compute_tip() == ancestor {
                lane.store.mark_certified(ancestor, Some(*link));
                ancestor = link.parent;
            }
        }
        lane.prune_digests();
    }
    Ok(())
}
