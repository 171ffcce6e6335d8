//! Overload and outages with the production dispatcher and service.

mod busy_banks;
pub mod fixture;
pub mod outages;
pub mod overload;
