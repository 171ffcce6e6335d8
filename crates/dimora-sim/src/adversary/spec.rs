//! The catalogue of behaviours, as data that can be sent to another process.

use std::time::Duration;

use dimora_types::NodeId;
use serde::{Deserialize, Serialize};

use super::abandon_epochs::AbandonEpochs;
use super::accuse::Accuse;
use super::behavior::Behavior;
use super::censor::{Censor, Targets};
use super::censor_entry::CensorEntry;
use super::coalition::{Coalition, CoalitionSpec};
use super::delay::Delay;
use super::equivocate::Equivocate;
use super::favor_backups::FavorBackups;
use super::flood::Flood;
use super::forge::Forge;
use super::invalid_requests::InvalidRequests;
use super::mutate::Mutate;
use super::rewind::Rewind;
use super::stall::Stall;
use super::starve::Starve;
use super::throttle::Throttle;
use super::unvotable::Unvotable;
use super::withhold::Withhold;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum BehaviorSpec {
    /// As a primary, orders `ratio` of the offered transfers.
    Throttle { ratio: f64 },
    /// As a primary, proposes everything `delay_ms` later.
    Delay { delay_ms: u64 },
    /// As a primary, proposes nothing for `stall_ms` of every `period_ms`.
    Stall { stall_ms: u64, period_ms: u64 },
    /// As a primary, holds the requests of `targets` for `delay_ms`, or for ever.
    Censor {
        targets: Targets,
        delay_ms: Option<u64>,
    },
    /// As an entry node, holds the requests of `targets` for `delay_ms`, or for ever.
    CensorEntry {
        targets: Targets,
        delay_ms: Option<u64>,
    },
    /// Complains about every correct master, and replays other nodes' complaints.
    Accuse,
    /// Votes in the backups only.
    FavorBackups,
    /// Sends the master's proposals to `served_count` correct nodes only.
    Starve { served_count: usize },
    /// As a primary, sends proposals that nobody can vote for.
    Unvotable,
    /// Sends no batches, acks, proposals or votes to the nodes in `to`.
    Withhold { to: Vec<NodeId> },
    /// Sends conflicting batches, proposals and votes to different nodes.
    Equivocate,
    /// Sends false replies, receipts, progress claims and catch-up data.
    Forge,
    /// Sends each peer `messages_per_s` replayed, expensive and malformed messages.
    Flood { messages_per_s: u64 },
    /// Alters each message with `probability`, and signs it again.
    Mutate { probability: f64 },
    /// Adds replayed requests to its lane, and then one with an invalid signature.
    InvalidRequests,
    /// As a new primary, builds on an old certificate, to drop cuts that are prepared.
    Rewind,
    /// Asks for a new epoch of its lane several times a second.
    AbandonEpochs,
    /// Follows a strategy together with the other members.
    Coalition(CoalitionSpec),
}

impl BehaviorSpec {
    pub(super) fn build_behavior(self) -> Box<dyn Behavior> {
        let to_duration = Duration::from_millis;
        match self {
            Self::Throttle { ratio } => Box::new(Throttle::new(ratio)),
            Self::Delay { delay_ms } => Box::new(Delay::new(to_duration(delay_ms))),
            Self::Stall {
                stall_ms,
                period_ms,
            } => Box::new(Stall::new(to_duration(stall_ms), to_duration(period_ms))),
            Self::Censor { targets, delay_ms } => {
                Box::new(Censor::new(targets, delay_ms.map(to_duration)))
            }
            Self::CensorEntry { targets, delay_ms } => {
                Box::new(CensorEntry::new(targets, delay_ms.map(to_duration)))
            }
            Self::Accuse => Box::<Accuse>::default(),
            Self::FavorBackups => Box::<FavorBackups>::default(),
            Self::Starve { served_count } => Box::new(Starve { served_count }),
            Self::Unvotable => Box::new(Unvotable),
            Self::Withhold { to } => Box::new(Withhold { targets: to }),
            Self::Equivocate => Box::<Equivocate>::default(),
            Self::Rewind => Box::<Rewind>::default(),
            Self::AbandonEpochs => Box::<AbandonEpochs>::default(),
            Self::Coalition(spec) => Box::new(Coalition::new(spec)),
            Self::Forge => Box::<Forge>::default(),
            Self::Flood { messages_per_s } => Box::new(Flood::new(messages_per_s)),
            Self::Mutate { probability } => Box::new(Mutate { probability }),
            Self::InvalidRequests => Box::<InvalidRequests>::default(),
        }
    }
}
