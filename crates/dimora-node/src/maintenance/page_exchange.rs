//! Serves pages of the id log and of the permanent log to peers, and fetches them for this node's repairs.
//!
//! A peer has at most one waiting request, and the peers take turns under one byte rate (T4). The core
//! ignores these messages, so the links pass a copy of them here.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_consensus::{Envelope, Recipient};
use dimora_storage::{ID_PAGE_BYTES, PageSource, Reader};
use dimora_types::{NodeId, PageList, PageRange, PeerMessage};
use parking_lot::{Condvar, Mutex};
use tokio_util::sync::CancellationToken;

use super::pacing::{STOP_POLL_INTERVAL, sleep_until_stop};

/// The time between two responses, which have up to 1 MiB each.
const RESPONSE_INTERVAL: Duration = Duration::from_millis(50);

/// A request for pages that no file has yet causes a checkpoint at most this often.
const CHECKPOINT_REQUEST_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct PageInbox {
    requests: Mutex<VecDeque<(NodeId, PageRange)>>,
    has_request: Condvar,
    /// This node's own outstanding request.
    fetch: Mutex<Option<Fetch>>,
    has_response: Condvar,
}

struct Fetch {
    peer: NodeId,
    range: PageRange,
    response: Option<Arc<PageList>>,
}

impl PageInbox {
    pub fn offer_message(&self, peer: NodeId, message: &PeerMessage) {
        match message {
            PeerMessage::FetchPages(range) => {
                let mut requests = self.requests.lock();
                requests.retain(|(other, _)| *other != peer);
                requests.push_back((peer, *range));
                self.has_request.notify_one();
            }
            PeerMessage::Pages { range, pages } => {
                if let Some(fetch) = &mut *self.fetch.lock()
                    && fetch.peer == peer
                    && fetch.range == *range
                {
                    fetch.response = Some(pages.clone());
                    self.has_response.notify_one();
                }
            }
            _ => {}
        }
    }

    /// Waits for at most [`STOP_POLL_INTERVAL`].
    fn take_request(&self) -> Option<(NodeId, PageRange)> {
        let mut requests = self.requests.lock();
        (self.has_request).wait_while_for(&mut requests, |it| it.is_empty(), STOP_POLL_INTERVAL);
        requests.pop_front()
    }
}

pub(super) fn serve_pages(
    inbox: &PageInbox,
    reader: &Reader,
    send: impl Fn(&Envelope),
    stop_signal: &CancellationToken,
) {
    let mut next_checkpoint_at = Instant::now();
    while !stop_signal.is_cancelled() {
        let Some((peer, range)) = inbox.take_request() else {
            continue;
        };
        let pages = reader.read_pages(&range).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read pages for a peer");
            PageList::default()
        });
        let lacks_last_page = pages.0.last().is_none_or(Vec::is_empty);
        if lacks_last_page && next_checkpoint_at <= Instant::now() {
            reader.request_checkpoint();
            next_checkpoint_at = Instant::now() + CHECKPOINT_REQUEST_INTERVAL;
        }
        let pages = Arc::new(pages);
        send(&Envelope {
            recipient: Recipient::Node(peer),
            message: PeerMessage::Pages { range, pages },
        });
        sleep_until_stop(RESPONSE_INTERVAL, stop_signal);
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
    fn ask_peer(&self, peer: NodeId, range: PageRange, timeout: Duration) -> Option<Arc<PageList>> {
        *self.inbox.fetch.lock() = Some(Fetch {
            peer,
            range,
            response: None,
        });
        (self.send)(&Envelope {
            recipient: Recipient::Node(peer),
            message: PeerMessage::FetchPages(range),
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

    #[test]
    fn a_flooding_peer_has_one_waiting_request_behind_the_others() {
        let inbox = PageInbox::default();
        for number in 0..1000 {
            let peer = NodeId(u8::from(number == 500));
            inbox.offer_message(peer, &PeerMessage::FetchPages(create_range(number)));
        }
        let requests: Vec<_> = std::iter::from_fn(|| inbox.take_request()).collect();
        assert_eq!(
            requests,
            [
                (NodeId(1), create_range(500)),
                (NodeId(0), create_range(999))
            ]
        );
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
            let response = PeerMessage::Pages {
                range: create_range(first_page_number),
                pages: Arc::new(PageList(pages.into())),
            };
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
