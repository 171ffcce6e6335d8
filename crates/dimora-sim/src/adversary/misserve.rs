//! Attracts fetches and answers them badly.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{Effect, Input, Recipient, build_response};
use dimora_types::{
    Fetch, FetchId, FetchResponse, MAX_RESPONSE_ITEM_COUNT, Need, NodeId, PeerMessage,
};
use serde::{Deserialize, Serialize};

use super::{Behavior, Context};

/// Just within the shortest timeout, and far beyond it.
const DELAYS_MS: [u64; 2] = [70, 3000];

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ResponseFault {
    /// The right response, after one of `DELAYS_MS`.
    Late,
    /// No item, at once, so that this node always looks idle.
    Empty,
    /// Only the first item.
    Partial,
    /// As many copies of an old batch as the encoding allows.
    Oversized,
    /// Responses under the preceding ids that were sent to other nodes, and none to the fetch.
    Unsolicited,
}

impl ResponseFault {
    pub const ALL: [Self; 5] = [
        Self::Late,
        Self::Empty,
        Self::Partial,
        Self::Oversized,
        Self::Unsolicited,
    ];
}

pub struct Misserve {
    fault: ResponseFault,
    delayed: Vec<(Duration, NodeId, Fetch)>,
    old_batch: Option<PeerMessage>,
    last_ids: BTreeMap<NodeId, FetchId>,
}

impl Misserve {
    pub fn new(fault: ResponseFault) -> Self {
        Self {
            fault,
            delayed: Vec::new(),
            old_batch: None,
            last_ids: BTreeMap::new(),
        }
    }

    fn send_old_batches(&self, peer: NodeId, id: FetchId, count: usize, context: &mut Context) {
        let items = self.old_batch.iter().cycle().take(count).cloned().collect();
        let response = Arc::new(FetchResponse {
            id,
            is_bulk: true,
            items,
        });
        context.send_message(Recipient::Node(peer), PeerMessage::FetchResponse(response));
    }
}

impl Behavior for Misserve {
    fn filter_input(&mut self, input: Input, context: &mut Context) -> Option<Input> {
        let Input::Message {
            from,
            message: PeerMessage::Fetch(fetch),
        } = &input
        else {
            return Some(input);
        };
        let last_id = self.last_ids.insert(*from, fetch.id);
        // A prompt answer to these makes the peer ask again.
        if matches!(fetch.need, Need::Nothing { .. }) {
            return Some(input);
        }
        let (peer, fetch) = (*from, fetch.clone());
        match self.fault {
            ResponseFault::Late => {
                let delay = Duration::from_millis(context.random.choose_value(&DELAYS_MS));
                self.delayed.push((context.now.uptime + delay, peer, fetch));
            }
            ResponseFault::Empty => {
                context.send_message(Recipient::Node(peer), build_response(&fetch, []))
            }
            ResponseFault::Partial => inject_fetch(
                peer,
                Fetch {
                    target_bytes: 1,
                    ..fetch
                },
                context,
            ),
            ResponseFault::Oversized => {
                self.send_old_batches(peer, fetch.id, MAX_RESPONSE_ITEM_COUNT, context)
            }
            ResponseFault::Unsolicited => {
                let ids = (1..=4).map(|offset| FetchId(fetch.id.0.wrapping_sub(offset)));
                for id in ids.take_while(|id| Some(*id) != last_id) {
                    self.send_old_batches(peer, id, 1, context);
                }
            }
        }
        None
    }

    fn filter_effect(&mut self, effect: Effect, _: &mut Context) -> Option<Effect> {
        if let Effect::Execute(block) = &effect
            && self.old_batch.is_none()
        {
            self.old_batch = block.batches.first().cloned().map(PeerMessage::Batch);
        }
        Some(effect)
    }

    fn handle_tick(&mut self, context: &mut Context) {
        let uptime = context.now.uptime;
        for (_, peer, fetch) in self.delayed.extract_if(.., |entry| entry.0 <= uptime) {
            inject_fetch(peer, fetch, context);
        }
    }
}

fn inject_fetch(from: NodeId, fetch: Fetch, context: &mut Context) {
    let message = PeerMessage::Fetch(fetch);
    context.inject_input(Input::Message { from, message });
}
