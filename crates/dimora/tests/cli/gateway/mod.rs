//! The HTTP gateway, in front of a real cluster.

mod access;
pub mod answers;
mod endpoints;
pub mod fixture;
mod limits;
mod recovery;
mod streams;
