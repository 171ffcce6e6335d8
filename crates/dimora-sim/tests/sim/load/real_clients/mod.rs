//! Overload and outages with the production dispatcher and service.

mod busy_banks;
mod busy_lanes;
pub mod fixture;
mod full_lanes;
pub mod outages;
pub mod overload;
mod sudden_delays;
