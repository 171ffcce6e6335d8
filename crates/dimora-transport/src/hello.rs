//! The first frame in each direction, after the TLS handshake.
//!
//! The dialer sends a [`Hello`] and the acceptor answers with a [`HelloResponse`]. Every wire
//! version must keep these two encodings, so that an incompatible peer can be refused by name.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::Digest;

pub(crate) const MAX_HELLO_BYTES: usize = 256;

/// The purpose of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Channel {
    /// Votes and other small messages, from the dialing node to the accepting node.
    Control,
    /// Batches and blocks, from the dialing node to the accepting node.
    Bulk,
    /// Requests of a bank, an operator or an anonymous observer, and their responses.
    Client,
    /// A further connection of the control or the bulk channel (`stripes.rs`).
    Stripe { is_bulk: bool, index: u8 },
}

impl Channel {
    /// Returns the stripe with `index` of this channel between peers.
    pub fn get_stripe(self, index: u8) -> Self {
        let is_bulk = self == Self::Bulk;
        Self::Stripe { is_bulk, index }
    }

    /// Returns the channel that a stripe belongs to, and any other channel unchanged.
    pub fn get_base(self) -> Self {
        match self {
            Self::Stripe { is_bulk: true, .. } => Self::Bulk,
            Self::Stripe { is_bulk: false, .. } => Self::Control,
            _ => self,
        }
    }

    /// Returns the id for [`Hello::cluster_id`].
    pub(crate) fn select_id(self, cluster_id: Digest, era_id: Digest) -> Digest {
        match self {
            Self::Control | Self::Bulk | Self::Stripe { .. } => era_id,
            Self::Client => cluster_id,
        }
    }
}

/// An inclusive range of wire versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VersionRange {
    pub oldest: u16,
    pub newest: u16,
}

impl VersionRange {
    /// The versions of the protocol between nodes that this build implements.
    pub const PEER: Self = Self {
        oldest: 5,
        newest: 5,
    };

    /// The versions of the protocol between a client and a node that this build implements.
    pub const CLIENT: Self = Self {
        oldest: 2,
        newest: 5,
    };

    /// The two protocols have separate versions, so that an upgrade of the nodes needs none of the
    /// banks' programs.
    pub fn get_supported(channel: Channel) -> Self {
        match channel {
            Channel::Control | Channel::Bulk | Channel::Stripe { .. } => Self::PEER,
            Channel::Client => Self::CLIENT,
        }
    }

    /// Returns the newest version in both ranges.
    pub(crate) fn negotiate(self, offered: Self) -> Result<u16, Refusal> {
        let version = self.newest.min(offered.newest);
        if version < self.oldest.max(offered.oldest) {
            return Err(Refusal::UnsupportedVersion {
                offered,
                supported: self,
            });
        }
        Ok(version)
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} to {}", self.oldest, self.newest)
    }
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Hello {
    pub versions: VersionRange,
    /// The cluster id on [`Channel::Client`]. Between peers it is the era id, so that the claims of a node
    /// which has missed a resumption do not add to those of the f hostile nodes.
    pub cluster_id: Digest,
    pub channel: Channel,
}

/// The negotiated wire version, or the cause of the refusal.
pub(crate) type HelloResponse = Result<u16, Refusal>;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    #[error(
        "the dialer offers wire versions {offered}, and the node supports {supported}: upgrade the older program"
    )]
    UnsupportedVersion {
        offered: VersionRange,
        supported: VersionRange,
    },
    #[error("the dialer's cluster file has id {offered}, and the node's has id {expected}")]
    WrongCluster { offered: Digest, expected: Digest },
    #[error("the dialer's key is not the current key of another node")]
    UnknownNodeKey,
    #[error("the node has reached its limit of {limit} such connections")]
    TooManyConnections { limit: u32 },
}
