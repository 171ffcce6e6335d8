//! Hostile nodes, for the simulator and the testbed.
//!
//! An [`Adversary`] wraps the production core and holds the node's key. Each active [`Behavior`]
//! may drop, alter or add inputs, messages and effects. With no active behaviour the node is
//! correct. An [`AdversaryHandle`] starts and stops behaviours at run time, from any thread.

mod behavior;
mod equivocate;
mod flood;
mod forge;
mod frame;
mod handle;
mod invalid_requests;
mod mutate;
mod mutation;
mod spec;
mod withhold;

pub use behavior::{Behavior, Context, Identity, Verdict};
pub use frame::Adversary;
pub use handle::{AdversaryHandle, BehaviorId};
pub use spec::BehaviorSpec;
