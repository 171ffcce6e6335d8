//! Checks the shape of a response, and finds out what it has added to this node.

use std::collections::BTreeSet;

use dimora_types::{Height, MAX_RESPONSE_ITEM_COUNT, Need, PeerMessage};

use super::SyncView;
use super::fetcher::{Outcome, SentFetch};
use super::server::measure_size;
use super::sources::Priority;

#[derive(Debug)]
pub struct ReceivedResponse {
    pub fetch: SentFetch,
    is_empty: bool,
    /// The distinct items that the node asked for and lacked at their arrival, with their sizes.
    new_items: Vec<(PeerMessage, usize)>,
}

fn is_held(item: &PeerMessage, view: SyncView) -> bool {
    match item {
        PeerMessage::Batch(batch) => view.lanes.get(batch.lane().index()).is_some_and(|lane| {
            batch.height() <= lane.store.delivered().height
                || lane.store.find(batch.tip()).is_some()
        }),
        PeerMessage::Block { proposal, .. } => {
            !view.delivery.is_missing(proposal.height().block_height())
        }
        _ => true,
    }
}

/// Bounds the work that one response can cause (T4).
fn check_items(fetch: &SentFetch, items: &[PeerMessage]) -> Result<(), &'static str> {
    let is_expected = |item: &PeerMessage| match item {
        PeerMessage::Batch(_) => {
            matches!(fetch.need, Need::Batches { .. } | Need::BlockBatches { .. })
        }
        PeerMessage::Block { .. } => {
            matches!(
                fetch.need,
                Need::Ancestors { .. } | Need::Proposals { .. } | Need::Instance { .. }
            )
        }
        PeerMessage::CutCertificate(_) => {
            matches!(
                fetch.need,
                Need::Tips(_) | Need::Certified { .. } | Need::Links { .. }
            )
        }
        PeerMessage::Proposal(_)
        | PeerMessage::PrepareCertificate(_)
        | PeerMessage::CommitCertificate(_)
        | PeerMessage::ViewCertificate(_)
        | PeerMessage::NewView(_) => matches!(fetch.need, Need::Instance { .. }),
        _ => false,
    };
    if !items.iter().all(is_expected) {
        return Err("fetch response with an item of the wrong kind");
    }
    let leading_bytes: usize = items.iter().rev().skip(1).map(measure_size).sum();
    if leading_bytes >= fetch.target_bytes as usize {
        return Err("fetch response over its target size");
    }
    Ok(())
}

impl ReceivedResponse {
    /// A malformed response counts as an empty one.
    pub fn new(
        fetch: SentFetch,
        items: &[PeerMessage],
        view: SyncView,
    ) -> (Self, Result<(), &'static str>) {
        let result = check_items(&fetch, items);
        let items = if result.is_ok() { items } else { &[] };
        let mut digests = BTreeSet::new();
        let is_new = |item: &&PeerMessage| match item {
            PeerMessage::Batch(batch) => fetch.need.selects_batch(batch) && digests.insert(batch.digest()),
            _ => true,
        } && !is_held(item, view);
        let new_items = items
            .iter()
            .filter(is_new)
            .map(|item| (item.clone(), measure_size(item)))
            .collect();
        (
            Self {
                fetch,
                is_empty: items.is_empty(),
                new_items,
            },
            result,
        )
    }

    pub fn evaluate(&self, view: SyncView) -> Outcome {
        let (kept, discarded): (Vec<_>, Vec<_>) = self
            .new_items
            .iter()
            .partition(|(item, _)| is_held(item, view));
        let sum_sizes =
            |items: &[&(PeerMessage, usize)]| items.iter().map(|(_, size)| size).sum::<usize>();
        let is_full = 2 * sum_sizes(&kept) >= self.fetch.target_bytes as usize
            || 2 * kept.len() >= MAX_RESPONSE_ITEM_COUNT;
        let is_sufficient = match &self.fetch.need {
            Need::Batches {
                lane,
                tip,
                above_height,
            } => {
                let store = &view.lanes[lane.index()].store;
                is_full
                    || store.find_chain_end(*tip).height
                        <= store.delivered().height.max(*above_height)
            }
            Need::BlockBatches { filter, .. } => {
                is_full
                    || filter.0.iter().all(|(lane, heights)| {
                        let store = &view.lanes[lane.index()].store;
                        let below = heights
                            .start
                            .saturating_sub(1)
                            .max(store.delivered().height);
                        below
                            .iter_through(heights.end.saturating_sub(1))
                            .all(|height| store.get(height).is_some())
                    })
            }
            Need::Ancestors { above_height, .. } => (view.delivery.find_missing_ancestor())
                .is_none_or(|tip| tip.height <= *above_height),
            Need::Proposals { heights } => {
                !Height::iter_range(heights.clone()).any(|height| view.delivery.is_missing(height))
            }
            Need::Links { lane, tip, .. } => {
                view.lanes[lane.index()].store.find_link(*tip).is_some()
            }
            // The claim of the source shows whether these are complete.
            _ => false,
        };
        let is_speculative = matches!(
            self.fetch.priority,
            Priority::UncertifiedBatches | Priority::Proposals
        );
        Outcome {
            is_empty: self.is_empty,
            is_sufficient,
            discarded_bytes: if is_speculative {
                sum_sizes(&discarded)
            } else {
                0
            },
        }
    }
}
