//! Overload and outages with the production dispatcher and service.

mod acceptances;
mod busy_banks;
mod busy_executors;
mod busy_lanes;
mod fixture;
mod full_lanes;
mod large_requests;
mod late_primaries;
mod outages;
mod overload;
mod site_loss;
mod sudden_delays;
