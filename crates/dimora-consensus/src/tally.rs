//! Counts cumulative votes on a [`Chain`].

use std::collections::BTreeMap;
use std::sync::Arc;

use dimora_types::{Height, Link, MAX_NODE_COUNT, NodeId, SignedVoteVector, Tip};

use crate::chain::Chain;

#[derive(Clone, Debug)]
pub struct Vote {
    pub tip: Tip,
    pub vote_vector: Arc<SignedVoteVector>,
}

/// The votes of one node that are beyond the chain's tip.
#[derive(Clone, Debug, Default)]
struct PendingVotes {
    /// Without it, a node whose votes always arrive before the elements that they name would never be counted.
    oldest: Option<Vote>,
    newest: Option<Vote>,
}

/// At most three votes are kept per node, whatever it sends.
///
/// Most calls find no new quorum, and run with cold caches. So they read only `heights` and `pending`.
#[derive(Debug)]
pub struct Tally {
    /// By node, the newest vote that was found on the chain.
    counted: Vec<Option<Vote>>,
    /// The heights of `counted`, or 0.
    heights: Vec<Height>,
    /// Only the nodes that have such votes.
    pending: BTreeMap<NodeId, PendingVotes>,
    has_new_votes: bool,
}

impl Tally {
    pub fn new(node_count: usize) -> Self {
        Self {
            counted: vec![None; node_count],
            heights: vec![0; node_count],
            pending: BTreeMap::new(),
            has_new_votes: false,
        }
    }

    /// Records a vote from an authentic vote vector that is newer than the signer's earlier ones.
    pub fn record(&mut self, tip: Tip, vote_vector: &Arc<SignedVoteVector>, chain: &Chain) {
        if tip.height < chain.root().height {
            return;
        }
        let node = vote_vector.signer();
        let vote = Vote {
            tip,
            vote_vector: vote_vector.clone(),
        };
        if chain.contains(tip) {
            self.pending.remove(&node);
            self.count_vote(vote);
        } else {
            let pending = self.pending.entry(node).or_default();
            let previous = pending.newest.replace(vote);
            if pending.oldest.is_none() {
                pending.oldest = previous;
            }
        }
    }

    fn count_vote(&mut self, vote: Vote) {
        let index = vote.vote_vector.signer().index();
        self.heights[index] = vote.tip.height;
        self.counted[index] = Some(vote);
        self.has_new_votes = true;
    }

    /// Counts the pending votes that `chain` has reached.
    pub fn resolve_pending(&mut self, chain: &Chain) {
        let tip_height = chain.tip().height;
        let mut pending = std::mem::take(&mut self.pending);
        self.has_new_votes |= !pending.is_empty();
        pending.retain(|_, votes| {
            if let Some(vote) = votes.newest.take_if(|vote| chain.contains(vote.tip)) {
                self.count_vote(vote);
                return false;
            }
            if let Some(vote) = votes.oldest.take_if(|vote| vote.tip.height <= tip_height)
                && chain.contains(vote.tip)
            {
                self.count_vote(vote);
            }
            true
        });
        self.pending = pending;
    }

    /// Returns false if [`Self::find_height`] cannot exceed `height` for `count` nodes.
    pub fn may_exceed_height(&self, height: Height, count: usize) -> bool {
        self.heights.iter().filter(|it| **it > height).count() >= count
    }

    /// Returns true if a vote may have been counted since the last call.
    pub fn take_new_votes(&mut self) -> bool {
        std::mem::take(&mut self.has_new_votes)
    }

    fn get_votes<'a>(&'a self, chain: &'a Chain) -> impl Iterator<Item = &'a Vote> {
        let votes = self.counted.iter().flatten();
        votes.filter(|vote| chain.contains(vote.tip))
    }

    /// Returns the greatest height that `count` nodes reach, where `measure` gives a vote's height.
    pub fn find_height(
        &self,
        chain: &Chain,
        count: usize,
        measure: impl Fn(&Vote) -> Height,
    ) -> Option<Height> {
        let mut heights = [0; MAX_NODE_COUNT];
        let mut length = 0;
        for vote in self.get_votes(chain) {
            heights[length] = measure(vote);
            length += 1;
        }
        let index = length.checked_sub(count)?;
        Some(*heights[..length].select_nth_unstable(index).1)
    }

    /// Returns `count` vote vectors that vote for `height` or above, those that satisfy `is_preferred`
    /// first, and the links from `height` up to their votes.
    pub fn collect_support(
        &self,
        chain: &Chain,
        height: Height,
        count: usize,
        is_preferred: impl Fn(&Vote) -> bool,
    ) -> (Vec<Arc<SignedVoteVector>>, Vec<Link>) {
        let mut votes: Vec<_> = self
            .get_votes(chain)
            .filter(|v| v.tip.height >= height)
            .collect();
        votes.sort_by_key(|vote| !is_preferred(vote));
        votes.truncate(count);
        let last_height = votes
            .iter()
            .map(|vote| vote.tip.height)
            .fold(height, Height::max);
        let vote_vectors = votes.iter().map(|vote| vote.vote_vector.clone()).collect();
        (vote_vectors, chain.get_links(height, last_height))
    }
}

/// Returns the greatest value that at least `count` of `values` reach.
pub fn find_nth_highest<T: Ord + Copy>(values: impl Iterator<Item = T>, count: usize) -> Option<T> {
    let mut values: Vec<T> = values.collect();
    let index = values.len().checked_sub(count)?;
    Some(*values.select_nth_unstable(index).1)
}

pub fn find_nth_lowest<T: Ord + Copy>(values: impl Iterator<Item = T>, count: usize) -> Option<T> {
    find_nth_highest(values.map(std::cmp::Reverse), count).map(|value| value.0)
}
