//! A node's measurements of its outgoing link to one peer.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::ids::NodeId;

/// A link counts as degraded from this loss or this backlog.
const DEGRADED_LOSS_PPM: u32 = 50_000;
const DEGRADED_BACKLOG_MS: u64 = 500;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct LinkStatus {
    pub peer: NodeId,
    pub state: LinkState,
    /// `None` without a measurement, as on a link that is down.
    pub round_trip_us: Option<u64>,
    /// The share of recent packets that had to be sent again, in millionths.
    pub loss_ppm: Option<u32>,
    /// The messages that wait for the link.
    pub backlog_bytes: u64,
    /// The age of the oldest vote or new batch among them.
    pub backlog_ms: u64,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum LinkState {
    /// The peer's TCP port refuses connections or does not answer.
    Unreachable,
    /// The peer answers, but the two nodes disagree on a key, the cluster or the wire version.
    HandshakeFailed,
    /// One of the nodes is configured for TCP, or QUIC is still connecting.
    Tcp,
    /// The link uses TCP, because the peer does not answer over UDP.
    UdpBlocked,
    Quic,
}

impl LinkState {
    pub fn is_up(self) -> bool {
        !matches!(self, Self::Unreachable | Self::HandshakeFailed)
    }

    /// Returns the name that JSON and the metrics use.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Unreachable => "unreachable",
            Self::HandshakeFailed => "handshake_failed",
            Self::Tcp => "tcp",
            Self::UdpBlocked => "udp_blocked",
            Self::Quic => "quic",
        }
    }
}

impl LinkStatus {
    /// Returns `None` for a healthy link.
    pub fn describe_fault(&self) -> Option<String> {
        let loss_ppm = self.loss_ppm.unwrap_or(0);
        Some(match self.state {
            LinkState::Unreachable => {
                "no TCP connection; check the address, the route and the firewalls".to_owned()
            }
            LinkState::HandshakeFailed => {
                "the handshake fails on a key, the cluster id or the version; \
                 the sender's log names which"
                    .to_owned()
            }
            LinkState::UdpBlocked => {
                "UDP is blocked, so the link uses TCP; open the receiver's port for UDP too"
                    .to_owned()
            }
            _ if loss_ppm >= DEGRADED_LOSS_PPM => {
                format!("{:.1}% of the packets are lost", f64::from(loss_ppm) / 1e4)
            }
            _ if self.backlog_ms >= DEGRADED_BACKLOG_MS => {
                format!("messages wait {} ms to be sent", self.backlog_ms)
            }
            _ => return None,
        })
    }
}
