//! Payment files, through `transfer import` and the gateway.

pub mod agents;
pub mod dates;
mod files;
