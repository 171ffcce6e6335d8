//! Overload and outages with the production dispatcher and service.

pub mod fixture;
pub mod outages;
pub mod overload;
