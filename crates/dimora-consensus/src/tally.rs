//! Counts cumulative votes on a [`Chain`].

use std::sync::Arc;

use dimora_types::{Height, Link, MAX_NODE_COUNT, SignedStatement, Tip};

use crate::chain::Chain;

#[derive(Clone, Debug)]
pub struct Vote {
    pub tip: Tip,
    pub statement: Arc<SignedStatement>,
}

/// At most three votes are kept per node, whatever it sends.
#[derive(Clone, Debug, Default)]
struct Voter {
    /// The newest vote that was found on the chain.
    counted: Option<Vote>,
    /// The oldest vote beyond the chain's tip. Without it, a node whose votes always arrive before
    /// the elements that they name would never be counted.
    oldest_pending: Option<Vote>,
    newest_pending: Option<Vote>,
}

#[derive(Debug)]
pub struct Tally {
    voters: Vec<Voter>,
    has_new_votes: bool,
}

impl Tally {
    pub fn new(node_count: usize) -> Self {
        Self {
            voters: vec![Voter::default(); node_count],
            has_new_votes: false,
        }
    }

    /// Records a vote from an authentic statement that is newer than the signer's earlier ones.
    pub fn record(&mut self, tip: Tip, statement: &Arc<SignedStatement>, chain: &Chain) {
        let voter = &mut self.voters[statement.signer().index()];
        let vote = Some(Vote {
            tip,
            statement: statement.clone(),
        });
        if chain.contains(tip) {
            self.has_new_votes = true;
            *voter = Voter {
                counted: vote,
                ..Voter::default()
            };
        } else if tip.height >= chain.root().height {
            let previous = std::mem::replace(&mut voter.newest_pending, vote);
            if voter.oldest_pending.is_none() {
                voter.oldest_pending = previous;
            }
        }
    }

    /// Counts the pending votes that `chain` has reached.
    pub fn resolve_pending(&mut self, chain: &Chain) {
        let tip_height = chain.tip().height;
        for voter in &mut self.voters {
            self.has_new_votes |= voter.newest_pending.is_some() || voter.oldest_pending.is_some();
            if let Some(vote) = voter
                .newest_pending
                .take_if(|vote| chain.contains(vote.tip))
            {
                *voter = Voter {
                    counted: Some(vote),
                    ..Voter::default()
                };
            } else if let Some(vote) = voter.oldest_pending.take_if(|v| v.tip.height <= tip_height)
                && chain.contains(vote.tip)
            {
                voter.counted = Some(vote);
            }
        }
    }

    /// Returns true if a vote may have been counted since the last call.
    pub fn take_new_votes(&mut self) -> bool {
        std::mem::take(&mut self.has_new_votes)
    }

    fn get_votes<'a>(&'a self, chain: &'a Chain) -> impl Iterator<Item = &'a Vote> {
        let votes = self
            .voters
            .iter()
            .filter_map(|voter| voter.counted.as_ref());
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

    /// Returns `count` statements that vote for `height` or above, those that satisfy `is_preferred`
    /// first, and the links from `height` up to their votes.
    pub fn collect_support(
        &self,
        chain: &Chain,
        height: Height,
        count: usize,
        is_preferred: impl Fn(&Vote) -> bool,
    ) -> (Vec<Arc<SignedStatement>>, Vec<Link>) {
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
        let statements = votes.iter().map(|vote| vote.statement.clone()).collect();
        (statements, chain.get_links(height, last_height))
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
