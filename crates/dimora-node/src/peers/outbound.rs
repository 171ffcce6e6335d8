//! Routes each outgoing message to the queues of its recipients.

use std::sync::Arc;

use dimora_consensus::{Envelope, Recipient};
use dimora_transport::{Dialer, TrafficClass};
use dimora_types::{LinkState, NodeId, PeerMessage, encode};
use tokio::runtime::Handle;
use tokio::sync::Notify;

use super::outbound_link::OutboundLink;
use super::send_queue::{SendQueue, Series};
use crate::config::NodeConfig;
use crate::membership::Membership;
use crate::monitor::metrics::Metrics;

pub struct OutboundLinks {
    node: NodeId,
    links: Vec<Arc<OutboundLink>>,
}

impl OutboundLinks {
    pub fn new(membership: &Arc<Membership>, metrics: &Arc<Metrics>, config: &NodeConfig) -> Self {
        let quic = config.peer_transport.create_quic_identity(&config.key);
        let create_link = |peer| {
            metrics.links.record_failure(peer, LinkState::Unreachable);
            Arc::new(OutboundLink {
                membership: membership.clone(),
                metrics: metrics.clone(),
                peer,
                quic: quic.clone(),
                queue: Arc::new(SendQueue::new(&metrics.limits, peer)),
                reconnect_signal: Notify::new(),
            })
        };
        let (node, nodes) = (membership.node, membership.cluster.committee().nodes());
        let links = nodes
            .filter(|peer| *peer != node)
            .map(create_link)
            .collect();
        Self { node, links }
    }

    pub fn spawn_senders(&self, dialer: &Dialer, runtime: &Handle) {
        for link in &self.links {
            runtime.spawn(link.clone().run(dialer.clone()));
        }
    }

    pub(super) fn find_link(&self, peer: NodeId) -> Option<&Arc<OutboundLink>> {
        self.links.iter().find(|link| link.peer == peer)
    }

    /// Encodes the message once and queues it for each recipient.
    pub fn send(&self, envelope: &Envelope) {
        let frame = Arc::new(encode(&envelope.message));
        let class = get_traffic_class(envelope);
        let series = match &envelope.message {
            PeerMessage::VoteVector(votes) if votes.signer() == self.node => {
                Some((Series::VoteVector, Some(votes.sequence)))
            }
            PeerMessage::Progress(_) => Some((Series::Progress, None)),
            PeerMessage::Service(_) => Some((Series::Service, None)),
            _ => None,
        };
        for link in &self.links {
            if !envelope.recipient.includes(link.peer) {
                continue;
            }
            match series {
                Some((series, sequence)) => link.queue.push_newest(series, sequence, frame.clone()),
                None => link.queue.push(class, frame.clone()),
            }
        }
    }
}

fn get_traffic_class(envelope: &Envelope) -> TrafficClass {
    match envelope.recipient {
        _ if !envelope.message.is_bulk() => TrafficClass::Vote,
        Recipient::Node(_) => TrafficClass::CatchUp,
        _ => TrafficClass::Live,
    }
}
