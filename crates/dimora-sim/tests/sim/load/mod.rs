//! Overload is shed fairly, and what a peer can make a node store or do is bounded (L3 to L5, T4).

mod availability;
mod bounded_state;
mod cold_executors;
mod full_lanes;
mod held_lanes;
mod hostile_requests;
mod lane_isolation;
mod narrow_links;
mod overload;
mod real_clients;
pub mod repair_traffic;
mod verifiers;
