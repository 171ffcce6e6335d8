//! Serves pages of the id log and of the permanent log to peers, and fetches them for this node's repairs.
//!
//! A peer has at most one waiting request, and the peers take turns under one byte rate (T4). The core
//! ignores these messages, so the links pass a copy of them here.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_consensus::{Envelope, Recipient};
use dimora_storage::{PageSource, Reader};
use dimora_types::{NodeId, PageRange, PeerMessage};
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
    response: Option<Arc<Vec<u8>>>,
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
            PeerMessage::Pages { range, bytes } => {
                if let Some(fetch) = &mut *self.fetch.lock()
                    && fetch.peer == peer
                    && fetch.range == *range
                {
                    fetch.response = Some(bytes.clone());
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
        let bytes = reader.read_pages(&range).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read pages for a peer");
            None
        });
        if bytes.is_none() && next_checkpoint_at <= Instant::now() {
            reader.request_checkpoint();
            next_checkpoint_at = Instant::now() + CHECKPOINT_REQUEST_INTERVAL;
        }
        let bytes = Arc::new(bytes.unwrap_or_default());
        send(&Envelope {
            recipient: Recipient::Node(peer),
            message: PeerMessage::Pages { range, bytes },
        });
        sleep_until_stop(RESPONSE_INTERVAL, stop_signal);
    }
}

pub(super) struct PeerPages<'a> {
    pub inbox: &'a PageInbox,
    pub send: &'a dyn Fn(&Envelope),
    pub stop_signal: &'a CancellationToken,
    pub peer: NodeId,
    pub timeout: Duration,
}

impl PageSource for PeerPages<'_> {
    fn fetch_pages(&mut self, range: PageRange) -> Option<Arc<Vec<u8>>> {
        *self.inbox.fetch.lock() = Some(Fetch {
            peer: self.peer,
            range,
            response: None,
        });
        (self.send)(&Envelope {
            recipient: Recipient::Node(self.peer),
            message: PeerMessage::FetchPages(range),
        });
        let start = Instant::now();
        let mut fetch = self.inbox.fetch.lock();
        while fetch.as_ref()?.response.is_none()
            && start.elapsed() < self.timeout
            && !self.stop_signal.is_cancelled()
        {
            (self.inbox.has_response).wait_for(&mut fetch, STOP_POLL_INTERVAL);
        }
        fetch.take()?.response
    }
}

#[cfg(test)]
mod tests {
    use dimora_types::IdLogKind;

    use super::*;

    fn create_range(first_page_number: u64) -> PageRange {
        PageRange {
            log: IdLogKind::Permanent,
            first_page_number,
            page_count: 1,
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

    #[test]
    fn only_the_asked_peer_can_answer_and_only_for_the_asked_range() {
        let inbox = PageInbox::default();
        let fetch_pages = |responder, first_page_number| {
            let response = PeerMessage::Pages {
                range: create_range(first_page_number),
                bytes: Arc::default(),
            };
            let mut source = PeerPages {
                inbox: &inbox,
                send: &|_| inbox.offer_message(responder, &response),
                stop_signal: &CancellationToken::new(),
                peer: NodeId(1),
                timeout: Duration::ZERO,
            };
            source.fetch_pages(create_range(7))
        };
        assert!(fetch_pages(NodeId(1), 7).is_some());
        assert!(fetch_pages(NodeId(2), 7).is_none());
        assert!(fetch_pages(NodeId(1), 8).is_none());
    }
}
