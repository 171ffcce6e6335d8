//! What proves an account's entries and positions.

mod days;
pub mod history;
pub mod pins;
