//! The client against mock nodes that lie.

mod mock;
mod receipts;
mod statements;
mod timeouts;
mod updates;
