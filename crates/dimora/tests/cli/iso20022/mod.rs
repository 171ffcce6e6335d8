//! ISO 20022 messages between the gateways of two banks.

mod bulks;
mod business_days;
mod elements;
pub mod fixture;
mod messages;
mod originals;
mod resends;
