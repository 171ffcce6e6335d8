//! Hostile nodes, for the simulator and the testbed.
//!
//! An [`Adversary`] wraps the production core and holds the node's key. Each active [`Behavior`]
//! may drop, alter or add inputs, messages and effects. With no active behaviour the node is
//! correct. An [`AdversaryHandle`] starts and stops behaviours at run time, from any thread.

mod abandon_epochs;
mod accuse;
mod backlog;
mod behavior;
mod censor;
mod censor_entry;
pub mod coalition;
mod collusion;
mod delay;
mod equivocate;
mod favor_backups;
mod flood;
mod forge;
mod frame;
mod handle;
mod invalid_requests;
mod mutate;
mod mutation;
mod rewind;
mod spec;
mod stall;
mod starve;
mod throttle;
mod unvotable;
mod withhold;

pub use behavior::{Behavior, Context, Identity, Verdict};
pub use censor::Targets;
pub use collusion::Collusion;
pub use frame::Adversary;
pub use handle::{AdversaryHandle, BehaviorId};
pub use spec::BehaviorSpec;
