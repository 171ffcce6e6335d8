//! Derives from the acks that a node has seen up to which height each lane is certified.
//!
//! It compares heights and no digests, so it is right only while no lane forks.

use dimora_types::{Ack, Committee, Height, NodeId};

pub struct CertifiedHeights {
    quorum: usize,
    weak_quorum: usize,
    /// By lane, then by signer.
    acks: Vec<Vec<Ack>>,
    heights: Vec<Height>,
}

impl CertifiedHeights {
    pub fn new(committee: &Committee) -> Self {
        let node_count = committee.node_count();
        Self {
            quorum: committee.quorum(),
            weak_quorum: committee.weak_quorum(),
            acks: vec![vec![Ack::default(); node_count]; node_count],
            heights: vec![0; node_count],
        }
    }

    /// Returns each lane whose certified height has risen, with that height.
    pub fn record_acks(&mut self, signer: NodeId, acks: &[Ack]) -> Vec<(usize, Height)> {
        let mut advanced_lanes = Vec::new();
        for (lane, (lane_acks, ack)) in self.acks.iter_mut().zip(acks).enumerate() {
            match lane_acks.get_mut(usize::from(signer.0)) {
                Some(known_ack) if known_ack != ack => *known_ack = *ack,
                _ => continue,
            }
            let stored = lane_acks.iter().map(|it| it.stored.height);
            let verified = lane_acks.iter().map(|it| it.verified_height);
            let height = find_nth_highest(stored, self.quorum)
                .min(find_nth_highest(verified, self.weak_quorum));
            if height > self.heights[lane] {
                self.heights[lane] = height;
                advanced_lanes.push((lane, height));
            }
        }
        advanced_lanes
    }
}

/// `rank` 1 is the highest.
fn find_nth_highest(heights: impl Iterator<Item = Height>, rank: usize) -> Height {
    let mut heights: Vec<_> = heights.collect();
    let index = heights.len() - rank;
    *heights.select_nth_unstable(index).1
}
