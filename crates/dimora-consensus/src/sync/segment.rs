//! The need of a log segment's repair, which has the lowest priority.
//!
//! The fetcher selects the source, as for any gap. Only storage can check the items, so they go to the
//! driver, and the repair excludes the peers whose items do not fit.

use std::time::Duration;

use dimora_types::{Need, NodeId, PeerMessage};

use super::SyncView;
use super::fetcher::SentFetch;
use super::sources::{Gap, Priority, Subject};
use crate::api::{Effect, NodeSet, SegmentItems, SegmentRequest};
use crate::outbox::Outbox;

#[derive(Debug, Default)]
pub struct SegmentFetch {
    request: Option<SegmentRequest>,
    /// The peers that have answered `request` without an item.
    lacking_peers: NodeSet,
}

impl SegmentFetch {
    pub fn new(request: Option<SegmentRequest>) -> Self {
        Self {
            request,
            lacking_peers: NodeSet::default(),
        }
    }

    pub fn get_need(&self) -> Option<Need> {
        Some(self.request.as_ref()?.need.clone())
    }

    /// Returns the gap of the request. It fails the request if a quorum is in contact and none can serve it.
    pub fn poll_gap(&mut self, view: SyncView, outbox: &mut Outbox) -> Option<Gap> {
        let request = self.request.as_ref()?;
        let first_height = match &request.need {
            Need::Proposals { heights } | Need::BlockBatches { heights, .. } => heights.start,
            _ => return None,
        };
        let sources: Vec<_> = (view.list_holders(first_height))
            .map(|(peer, _)| peer)
            .filter(|peer| {
                !request.excluded_peers.contains(*peer) && !self.lacking_peers.contains(*peer)
            })
            .collect();
        let node_count = view.peers.get_responsive(view.uptime).count() + 1;
        if sources.is_empty() && node_count >= view.committee.quorum() {
            self.finish_request(None, outbox);
            return None;
        }
        Some(Gap::with_sources(
            Subject::Segment,
            Priority::Segment,
            Duration::ZERO,
            sources,
        ))
    }

    /// Ignores the late response to an earlier request.
    pub fn handle_response(
        &mut self,
        peer: NodeId,
        fetch: &SentFetch,
        items: &[PeerMessage],
        outbox: &mut Outbox,
    ) {
        let is_awaited = (self.request.as_ref()).is_some_and(|request| {
            request.need == fetch.need && !request.excluded_peers.contains(peer)
        });
        if !is_awaited {
            return;
        }
        if items.is_empty() {
            self.lacking_peers.insert(peer);
            return;
        }
        let response = SegmentItems {
            peer,
            target_bytes: fetch.target_bytes,
            items: items.to_vec(),
        };
        self.finish_request(Some(response), outbox);
    }

    fn finish_request(&mut self, response: Option<SegmentItems>, outbox: &mut Outbox) {
        if let Some(request) = self.request.take() {
            outbox.push_effect(Effect::SegmentItems { request, response });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use dimora_types::{BatchFilter, Height, Progress, Tip};

    use super::super::{Synchronizer, build_response};
    use super::*;
    use crate::delivery::Delivery;
    use crate::testing::*;

    /// Runs node 0 for a second, in which each peer answers with `count_batches(peer)` batches, or not at
    /// all. Node 1 has pruned the block. Returns the peers that were asked, and each result's supplier.
    fn run_repair(
        excluded_peers: &[u8],
        count_batches: fn(NodeId) -> Option<usize>,
    ) -> (Vec<u8>, Vec<Option<u8>>) {
        let (lanes, agreement, mut peers, mut context) = create_components(NodeId(0));
        let delivery = Delivery::new(None, &context.config);
        let mut sync = Synchronizer::new(&context.committee, NodeId(0), 0);
        sync.set_segment_request(Some(SegmentRequest {
            need: Need::BlockBatches {
                heights: Height(0)..Height(1),
                filter: BatchFilter::default(),
            },
            excluded_peers: excluded_peers.iter().copied().map(NodeId).collect(),
        }));
        let (mut asked_peers, mut suppliers) = (Vec::new(), Vec::new());
        for uptime_ms in (0..1000).step_by(25) {
            set_uptime(uptime_ms, &mut peers, &mut context);
            let progress = Progress {
                first_block_height: Height(1),
                ..peers[NodeId(1)].last_progress().unwrap().clone()
            };
            peers[NodeId(1)].record_progress(Arc::new(progress), context.now.uptime);
            let view = SyncView {
                config: &context.config,
                committee: &context.committee,
                role: context.role,
                peers: &peers,
                lanes: &lanes,
                instances: &agreement,
                delivery: &delivery,
                durable_height: Height(0),
                is_disk_stalled: false,
                uptime: context.now.uptime,
            };
            sync.poll(view, &mut context.outbox);
            while let Some(effect) = context.outbox.effects.pop_front() {
                match effect {
                    Effect::SegmentItems { response, .. } => {
                        suppliers.push(response.map(|it| it.peer.0))
                    }
                    Effect::Send(crate::api::Envelope {
                        recipient: crate::api::Recipient::Node(peer),
                        message: PeerMessage::Fetch(fetch),
                    }) if matches!(fetch.need, Need::BlockBatches { .. }) => {
                        asked_peers.push(peer.0);
                        let Some(batch_count) = count_batches(peer) else {
                            continue;
                        };
                        let items =
                            vec![PeerMessage::Batch(sign_batch(peer, Tip::GENESIS)); batch_count];
                        let PeerMessage::FetchResponse(response) = build_response(&fetch, items)
                        else {
                            unreachable!("build_response returns a FetchResponse");
                        };
                        let result =
                            sync.handle_response(peer, &response, view, &mut context.outbox);
                        assert_eq!(result, Ok(false), "the items go to the repair alone");
                    }
                    _ => {}
                }
            }
        }
        (asked_peers, suppliers)
    }

    #[test]
    fn fetcher_passes_the_need_on_from_a_silent_or_lacking_peer() {
        let expected = (vec![2, 3], vec![Some(3)]);
        assert_eq!(run_repair(&[], |peer| (peer.0 == 3).then_some(1)), expected);
        assert_eq!(
            run_repair(&[], |peer| Some(usize::from(peer.0 == 3))),
            expected
        );
    }

    #[test]
    fn excluded_peer_is_not_asked() {
        assert_eq!(run_repair(&[2], |_| Some(1)), (vec![3], vec![Some(3)]));
    }

    #[test]
    fn request_fails_once_every_source_lacks_the_blocks() {
        assert_eq!(run_repair(&[], |_| Some(0)), (vec![2, 3], vec![None]));
    }
}
