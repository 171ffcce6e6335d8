//! The second layer: the header becomes typed columns, and one row becomes one transfer.

pub mod amount;
pub mod columns;
mod harmless_names;
pub mod header;
pub mod payment;
