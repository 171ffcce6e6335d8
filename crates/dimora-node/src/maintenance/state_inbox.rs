//! The messages for the threads of `state_exchange.rs`. The core ignores them, so the links pass a copy here.

use std::sync::Arc;

use dimora_types::{LagReport, NodeId, PeerMessage, StateRequest, StateResponse};
use parking_lot::Mutex;

use super::peer_queues::PeerQueues;

#[derive(Default)]
pub struct StateInbox {
    pub(super) requests: PeerQueues<StateRequest>,
    pub(super) responses: PeerQueues<Arc<StateResponse>>,
    pub(super) lag_report: Mutex<Option<LagReport>>,
}

impl StateInbox {
    pub(super) fn offer_message(&self, peer: NodeId, message: &PeerMessage) {
        match message {
            PeerMessage::StateRequest(request) => self.requests.push_message(peer, *request),
            PeerMessage::StateResponse(response) => {
                self.responses.push_message(peer, response.clone());
            }
            _ => {}
        }
    }

    pub fn report_lag(&self, report: LagReport) {
        *self.lag_report.lock() = Some(report);
    }
}
