//! Fetches pages of the id log and of the permanent log from the peers, for this node's repairs.

use std::time::{Duration, Instant};

use dimora_consensus::{Envelope, Recipient};
use dimora_storage::{ID_PAGE_BYTES, PageSource};
use dimora_types::{NodeId, PageList, PageRange, PeerMessage, StateRequest, StateResponse};
use parking_lot::{Condvar, Mutex};
use tokio_util::sync::CancellationToken;

use super::pacing::STOP_POLL_INTERVAL;

#[derive(Default)]
pub struct PageInbox {
    /// The one outstanding request.
    fetch: Mutex<Option<Fetch>>,
    has_response: Condvar,
}

struct Fetch {
    peer: NodeId,
    range: PageRange,
    response: Option<PageList>,
}

impl PageInbox {
    pub fn offer_message(&self, peer: NodeId, message: &PeerMessage) {
        if let PeerMessage::StateResponse(response) = message
            && let StateResponse::Pages { range, pages } = &**response
            && let Some(fetch) = &mut *self.fetch.lock()
            && fetch.peer == peer
            && fetch.range == *range
        {
            fetch.response = Some(pages.clone());
            self.has_response.notify_one();
        }
    }
}

/// Takes each page from the first peer that has it, since no peer may have them all.
pub(super) struct PeerPages<'a> {
    pub inbox: &'a PageInbox,
    pub send: &'a dyn Fn(&Envelope),
    pub stop_signal: &'a CancellationToken,
    /// In the order of asking, each with its timeout. One that does not answer is removed.
    pub peers: Vec<(NodeId, Duration)>,
}

impl PeerPages<'_> {
    fn ask_peer(&self, peer: NodeId, range: PageRange, timeout: Duration) -> Option<PageList> {
        *self.inbox.fetch.lock() = Some(Fetch {
            peer,
            range,
            response: None,
        });
        (self.send)(&Envelope {
            recipient: Recipient::Node(peer),
            message: PeerMessage::StateRequest(StateRequest::Pages(range)),
        });
        let start = Instant::now();
        let mut fetch = self.inbox.fetch.lock();
        while fetch.as_ref()?.response.is_none()
            && start.elapsed() < timeout
            && !self.stop_signal.is_cancelled()
        {
            (self.inbox.has_response).wait_for(&mut fetch, STOP_POLL_INTERVAL);
        }
        fetch.take()?.response
    }
}

impl PageSource for PeerPages<'_> {
    fn fetch_pages(&mut self, range: PageRange) -> PageList {
        let mut pages = vec![Vec::new(); range.page_count.into()];
        for (peer, timeout) in self.peers.clone() {
            let Some(response) = self.ask_peer(peer, range, timeout) else {
                self.peers.retain(|(other, _)| *other != peer);
                continue;
            };
            for (page, supplied) in pages.iter_mut().zip(&response.0) {
                if page.is_empty() && supplied.len() == ID_PAGE_BYTES {
                    page.clone_from(supplied);
                }
            }
            if !pages.iter().any(Vec::is_empty) {
                break;
            }
        }
        PageList(pages)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use dimora_types::IdLogKind;

    use super::*;

    fn create_range(first_page_number: u64) -> PageRange {
        PageRange {
            log: IdLogKind::Permanent,
            generation_start: 0,
            first_page_number,
            page_count: 2,
        }
    }

    /// Asks the nodes 0 to 3 for two pages, and returns the first byte of each, or 0. `respond` returns a
    /// responder, the first page number of its response, and a byte for each page, or 0 for a missing one.
    fn fetch_pages(respond: impl Fn(u8) -> (u8, u64, [u8; 2])) -> (Vec<u8>, usize) {
        let inbox = PageInbox::default();
        let send = |envelope: &Envelope| {
            let Recipient::Node(peer) = envelope.recipient else {
                unreachable!()
            };
            let (responder, first_page_number, bytes) = respond(peer.0);
            let pages = bytes.map(|byte| vec![byte; ID_PAGE_BYTES * usize::from(byte > 0)]);
            let response = PeerMessage::StateResponse(Arc::new(StateResponse::Pages {
                range: create_range(first_page_number),
                pages: PageList(pages.into()),
            }));
            inbox.offer_message(NodeId(responder), &response);
        };
        let mut source = PeerPages {
            inbox: &inbox,
            send: &send,
            stop_signal: &CancellationToken::new(),
            peers: (0..4).map(|it| (NodeId(it), Duration::ZERO)).collect(),
        };
        let pages = source.fetch_pages(create_range(7)).0;
        let bytes = pages.iter().map(|it| it.first().copied().unwrap_or(0));
        (bytes.collect(), source.peers.len())
    }

    #[test]
    fn only_the_asked_peer_can_answer_and_only_for_the_asked_range() {
        assert_eq!(fetch_pages(|peer| (peer, 7, [1, 2])), (vec![1, 2], 4));
        assert_eq!(fetch_pages(|peer| (peer + 1, 7, [1, 2])), (vec![0, 0], 0));
        assert_eq!(fetch_pages(|peer| (peer, 8, [1, 2])), (vec![0, 0], 0));
    }

    #[test]
    fn each_page_comes_from_the_first_peer_that_has_it() {
        let stored_bytes = [[0, 0], [0, 1], [2, 2], [3, 3]];
        let respond = |peer| (peer, 7, stored_bytes[usize::from(peer)]);
        assert_eq!(fetch_pages(respond), (vec![2, 1], 4));
    }
}
