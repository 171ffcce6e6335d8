//! The client against mock nodes that misbehave.

mod coalescing;
mod details;
mod eras;
mod mock;
mod receipts;
mod statements;
mod timeouts;
mod updates;
