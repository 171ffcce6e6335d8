//! Counts cumulative votes on a [`Chain`].

use std::collections::VecDeque;
use std::sync::Arc;

use dimora_types::{ChainHeight, Link, MAX_NODE_COUNT, SignedVoteVector, Tip};

use crate::chain::Chain;

#[derive(Clone, Debug)]
pub struct Vote<H> {
    pub tip: Tip<H>,
    pub vote_vector: Arc<SignedVoteVector>,
}

/// The most votes of one node that wait for the chain, whatever it sends.
const MAX_PENDING_VOTE_COUNT: usize = 32;

#[derive(Clone, Debug, Default)]
struct Voter<H> {
    /// The newest vote that was found on the chain.
    counted: Option<Vote<H>>,
    /// The later votes, oldest first. On a full link, votes arrive long before the elements that they
    /// name, and each must count as soon as its element does. Once this is full, a new vote replaces the
    /// last one, so the chain still reaches the others.
    pending: VecDeque<Vote<H>>,
}

#[derive(Debug)]
pub struct Tally<H> {
    voters: Vec<Voter<H>>,
    has_new_votes: bool,
}

impl<H: ChainHeight> Tally<H> {
    pub fn new(node_count: usize) -> Self {
        Self {
            voters: vec![Voter::default(); node_count],
            has_new_votes: false,
        }
    }

    /// Records a vote from an authentic vote vector that is newer than the signer's earlier ones.
    pub fn record(&mut self, tip: Tip<H>, vote_vector: &Arc<SignedVoteVector>, chain: &Chain<H>) {
        let voter = &mut self.voters[vote_vector.signer().index()];
        let vote = Vote {
            tip,
            vote_vector: vote_vector.clone(),
        };
        if chain.contains(tip) {
            self.has_new_votes = true;
            voter.counted = Some(vote);
            voter.pending.clear();
        } else if tip.height >= chain.root().height {
            let is_full = voter.pending.len() >= MAX_PENDING_VOTE_COUNT;
            voter.pending.pop_back_if(|last| is_full || last.tip == tip);
            voter.pending.push_back(vote);
        }
    }

    /// Counts the pending votes that `chain` has reached.
    pub fn resolve_pending(&mut self, chain: &Chain<H>) {
        let tip_height = chain.tip().height;
        for Voter { counted, pending } in &mut self.voters {
            self.has_new_votes |= !pending.is_empty();
            if let Some(index) = pending.iter().rposition(|vote| chain.contains(vote.tip)) {
                *counted = pending.drain(..=index).next_back();
            }
            // The newest vote stays even if it is on another branch, since the chain may move there.
            while pending.len() > 1 && pending[0].tip.height <= tip_height {
                pending.pop_front();
            }
        }
    }

    /// Returns true if a vote may have been counted since the last call.
    pub fn take_new_votes(&mut self) -> bool {
        std::mem::take(&mut self.has_new_votes)
    }

    fn get_votes<'a>(&'a self, chain: &'a Chain<H>) -> impl Iterator<Item = &'a Vote<H>> {
        let votes = self
            .voters
            .iter()
            .filter_map(|voter| voter.counted.as_ref());
        votes.filter(|vote| chain.contains(vote.tip))
    }

    /// Returns the greatest height that `count` nodes reach, where `measure` gives a vote's height.
    pub fn find_height(
        &self,
        chain: &Chain<H>,
        count: usize,
        measure: impl Fn(&Vote<H>) -> H,
    ) -> Option<H> {
        let mut heights = [H::ZERO; MAX_NODE_COUNT];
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
        chain: &Chain<H>,
        height: H,
        count: usize,
        is_preferred: impl Fn(&Vote<H>) -> bool,
    ) -> (Vec<Arc<SignedVoteVector>>, Vec<Link<H>>) {
        let mut votes: Vec<_> = self
            .get_votes(chain)
            .filter(|v| v.tip.height >= height)
            .collect();
        votes.sort_by_key(|vote| !is_preferred(vote));
        votes.truncate(count);
        let last_height = votes
            .iter()
            .map(|vote| vote.tip.height)
            .fold(height, H::max);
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

#[cfg(test)]
mod tests {
    use dimora_types::{LaneHeight, NodeId, Votes};

    use super::*;
    use crate::testing::*;

    #[test]
    fn voter_that_is_always_ahead_of_the_chain_is_counted() {
        let (mut chain, mut tally) = (Chain::new(Tip::GENESIS), Tally::new(4));
        let first = sign_batch(NodeId(0), Tip::GENESIS);
        let second = sign_batch(NodeId(0), first.tip());
        let vote_vector = sign_vote_vector(NodeId(1), 1, Votes::default());
        let mut heights = Vec::new();
        for batch in [&first, &second] {
            tally.record(batch.tip(), &vote_vector, &chain);
        }
        for batch in [&first, &second] {
            chain.append(batch.link(), batch.digest());
            tally.resolve_pending(&chain);
            heights.push(tally.find_height(&chain, 1, |vote| vote.tip.height));
        }
        assert_eq!(heights, [Some(LaneHeight(1)), Some(LaneHeight(2))]);
    }

    #[test]
    fn each_pending_vote_within_the_limit_counts_when_its_element_arrives() {
        let (mut chain, mut tally) = (Chain::new(Tip::GENESIS), Tally::new(4));
        let first = sign_batch(NodeId(0), Tip::GENESIS);
        let batches =
            std::iter::successors(Some(first), |it| Some(sign_batch(NodeId(0), it.tip())));
        let batches: Vec<_> = batches.take(2 * MAX_PENDING_VOTE_COUNT).collect();
        let vote_vector = sign_vote_vector(NodeId(1), 1, Votes::default());
        for batch in &batches {
            tally.record(batch.tip(), &vote_vector, &chain);
        }
        assert_eq!(tally.voters[1].pending.len(), MAX_PENDING_VOTE_COUNT);
        for batch in &batches[..MAX_PENDING_VOTE_COUNT - 1] {
            chain.append(batch.link(), batch.digest());
            tally.resolve_pending(&chain);
            let height = tally.find_height(&chain, 1, |vote| vote.tip.height);
            assert_eq!(height, Some(batch.height()));
        }
    }

    #[test]
    fn vote_on_another_branch_and_a_repeated_vote_do_not_add_to_a_quorum() {
        let (mut chain, mut tally) = (Chain::new(Tip::GENESIS), Tally::new(4));
        let [batch, fork] = [0, 1].map(|owner| sign_batch(NodeId(owner), Tip::GENESIS));
        chain.append(batch.link(), batch.digest());
        for (voter, tip) in [(1, batch.tip()), (1, batch.tip()), (2, fork.tip())] {
            tally.record(
                tip,
                &sign_vote_vector(NodeId(voter), 1, Votes::default()),
                &chain,
            );
        }
        tally.resolve_pending(&chain);
        let heights = [1, 2].map(|count| tally.find_height(&chain, count, |vote| vote.tip.height));
        assert_eq!(heights, [Some(LaneHeight(1)), None]);
    }
}
