//! ISO 20022 messages between the gateways of two banks.

mod elements;
pub mod fixture;
mod messages;
