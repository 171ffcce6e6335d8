//! The chain on which acks are counted: the stored batches, continued by the links that the owner has sent.
//!
//! Links and acks overtake batches. So the master's primary forms certificates on time although its
//! downlink queues the batches, and no peer has to forward any over that same link. A link needs no
//! signature, since it counts only if a quorum has acked its digest or that of a descendant (L1).

use std::collections::BTreeMap;

use dimora_types::{LaneHeight, LaneTip, Link};

use crate::chain::Chain;

#[derive(Debug)]
pub struct LinkedChain {
    chain: Chain<LaneHeight>,
    /// The links that wait for their parents, by the parent's height. The lane's window bounds them.
    waiting_links: BTreeMap<LaneHeight, Link<LaneHeight>>,
}

impl LinkedChain {
    pub fn new(root: LaneTip) -> Self {
        Self {
            chain: Chain::new(root),
            waiting_links: BTreeMap::new(),
        }
    }

    pub fn chain(&self) -> &Chain<LaneHeight> {
        &self.chain
    }

    pub fn insert_link(&mut self, link: Link<LaneHeight>, lane_window: u64) {
        if link.parent.height.count_above(self.chain.root().height) < lane_window {
            self.waiting_links.insert(link.parent.height, link);
        }
    }

    /// Makes `stored` a prefix of the chain, and appends the links that continue it.
    pub fn extend_chain(&mut self, stored: &Chain<LaneHeight>) {
        self.chain.adopt_prefix(stored);
        while let Some(entry) = self.waiting_links.first_entry()
            && *entry.key() <= self.chain.tip().height
        {
            let link = entry.remove();
            self.chain.append(link, link.compute_digest());
        }
    }
}

#[cfg(test)]
mod tests {
    use dimora_types::{NodeId, Tip};

    use super::*;
    use crate::testing::sign_batch;

    /// Each `owner` gives another branch.
    fn build_links(owner: u8) -> Vec<Link<LaneHeight>> {
        let build_link = |parent| Some(sign_batch(NodeId(owner), parent).link());
        let links =
            std::iter::successors(build_link(Tip::GENESIS), |it| build_link(it.compute_tip()));
        links.take(4).collect()
    }

    #[test]
    fn links_within_the_window_extend_the_chain_in_any_order() {
        let (mut linked, links) = (LinkedChain::new(Tip::GENESIS), build_links(0));
        for link in links.iter().rev() {
            linked.insert_link(*link, 3);
            linked.extend_chain(&Chain::new(Tip::GENESIS));
        }
        assert_eq!(linked.chain().tip(), links[2].compute_tip());
        assert!(linked.waiting_links.is_empty());
    }

    #[test]
    fn stored_batch_replaces_only_the_links_of_another_branch() {
        for (owner, expected_index) in [(0, 3), (1, 0)] {
            let (mut linked, mut stored) =
                (LinkedChain::new(Tip::GENESIS), Chain::new(Tip::GENESIS));
            for link in build_links(0) {
                linked.insert_link(link, 4);
            }
            linked.extend_chain(&stored);
            let links = build_links(owner);
            stored.append(links[0], links[0].compute_digest());
            linked.extend_chain(&stored);
            assert_eq!(linked.chain().tip(), links[expected_index].compute_tip());
        }
    }
}
