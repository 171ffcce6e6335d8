//! Converts between the lanes' certificates and the [`CutCertificate`] that carries them (L2).

use std::sync::Arc;

use dimora_types::{
    Committee, CutCertificate, Height, LaneProof, Link, MAX_LINK_COUNT, SignedStatement, Tip,
    get_epoch_origin,
};

use super::Lane;

/// The most ancestors that one proof names. The other links are for the descendants of its tip.
const MAX_ANCESTOR_COUNT: usize = MAX_LINK_COUNT / 3;

/// The most superseded certificates of a lane in one answer. They cover a round trip of proposals.
const MAX_UNLINKED_PROOF_COUNT: usize = 16;

#[derive(Debug)]
pub struct Proof {
    pub tip: Tip,
    pub statements: Vec<Arc<SignedStatement>>,
    /// The links above `tip`.
    pub links: Vec<Link>,
}

impl Lane {
    /// The greatest height that this node can prove certified.
    pub fn proven_height(&self) -> Height {
        self.proof.as_ref().map_or(0, |proof| proof.tip.height)
    }

    /// Returns true if this node knows the batch at `height` to be certified, or a descendant of it.
    /// A tip of a later epoch is higher, but no descendant.
    pub fn has_certificate(&self, height: Height) -> bool {
        let previous_tip = self.previous_epoch_proof.as_ref().map(|proof| proof.tip);
        let covers_height =
            |tip: Tip| (get_epoch_origin(tip.height).height..=tip.height).contains(&height);
        height <= self.committed_height
            || covers_height(self.certified())
            || previous_tip.is_some_and(covers_height)
    }

    /// Keeps `proof`, which must be higher than the last one.
    pub(super) fn record_proof(&mut self, proof: Proof) {
        let origin_height = get_epoch_origin(proof.tip.height).height;
        let previous = self.proof.replace(Arc::new(proof));
        if let Some(previous) = previous.filter(|previous| previous.tip.height < origin_height) {
            self.previous_epoch_proof = Some(previous);
        }
    }

    /// Keeps the current certificate until the master has committed its tip.
    pub fn retain_proposed_proof(&mut self) {
        let last_proof = self.proposed_proofs.back();
        let height = last_proof.map_or(self.committed_height, |proof| proof.tip.height);
        let proof = self.proof.iter().filter(|proof| proof.tip.height > height);
        self.proposed_proofs.extend(proof.cloned());
    }

    /// Proves the proposed tips above `height` that [`build_cut_certificate`] does not identify.
    pub fn build_unlinked_certificates(
        &self,
        height: Height,
    ) -> impl Iterator<Item = Arc<CutCertificate>> {
        let linked_heights: Vec<_> = (self.list_proofs(height))
            .map(|proof| {
                let link_count = self.collect_ancestor_links(proof.tip, height).len();
                proof.tip.height - link_count as Height..=proof.tip.height
            })
            .collect();
        let is_unlinked = move |proof: &&Arc<Proof>| {
            let mut ranges = linked_heights.iter();
            proof.tip.height > height && !ranges.any(|range| range.contains(&proof.tip.height))
        };
        let proofs = self.proposed_proofs.iter().filter(is_unlinked);
        proofs.take(MAX_UNLINKED_PROOF_COUNT).map(|proof| {
            Arc::new(CutCertificate {
                statements: proof.statements.clone(),
                lanes: vec![LaneProof {
                    lane: self.id,
                    tip: proof.tip,
                    statement_indices: (0..proof.statements.len() as u16).collect(),
                    links: proof.links.clone(),
                }],
            })
        })
    }

    /// Returns the certificates above `height` that a peer may need, in ascending order.
    fn list_proofs(&self, height: Height) -> impl Iterator<Item = &Proof> {
        let is_epoch_delivered =
            self.store.delivered().height >= get_epoch_origin(self.proven_height()).height;
        let previous = self
            .previous_epoch_proof
            .iter()
            .filter(move |_| !is_epoch_delivered);
        previous
            .chain(&self.proof)
            .map(Arc::as_ref)
            .filter(move |proof| proof.tip.height > height)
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
    let mut certificate = CutCertificate::default();
    let proofs = lanes.iter().zip(above_heights).flat_map(|(lane, &height)| {
        lane.list_proofs(height)
            .map(move |proof| (lane, height, proof))
    });
    for (lane, height, proof) in proofs {
        let mut add_statement = |statement: &Arc<SignedStatement>| {
            let statements = &mut certificate.statements;
            let index = statements
                .iter()
                .position(|other| Arc::ptr_eq(other, statement));
            index.unwrap_or_else(|| {
                statements.push(statement.clone());
                statements.len() - 1
            }) as u16
        };
        let statement_indices = proof.statements.iter().map(&mut add_statement).collect();
        let mut links = lane.collect_ancestor_links(proof.tip, height);
        links.extend(&proof.links);
        certificate.lanes.push(LaneProof {
            lane: lane.id,
            tip: proof.tip,
            statement_indices,
            links,
        });
    }
    Arc::new(certificate)
}

/// Learns what `certificate` proves. Signatures are checked only where it proves something new.
pub fn adopt_cut_certificate(
    lanes: &mut [Lane],
    certificate: &CutCertificate,
    committee: &Committee,
) -> Result<(), &'static str> {
    for proof in &certificate.lanes {
        let lane = lanes
            .get_mut(proof.lane.index())
            .ok_or("cut certificate for an unknown lane")?;
        if proof.tip.height <= lane.store.delivered().height {
            continue;
        }
        if !lane.is_certified(proof.tip) {
            let links = proof.get_descendant_links().to_vec();
            if links.len() > MAX_LINK_COUNT - MAX_ANCESTOR_COUNT
                || !certificate.verify_lane(proof, committee)
            {
                return Err("invalid cut certificate");
            }
            if proof.tip.height > lane.proven_height() {
                let statements = certificate.get_statements(proof).unwrap_or_default();
                lane.record_proof(Proof {
                    tip: proof.tip,
                    statements,
                    links,
                });
            }
            lane.mark_certified(proof.tip);
        }
        let mut ancestor = proof.tip;
        for link in proof.links.iter().rev() {
            if link.parent.height < ancestor.height && link.compute_tip() == ancestor {
                lane.store.mark_certified(ancestor, Some(*link));
                ancestor = link.parent;
            }
        }
    }
    Ok(())
}
