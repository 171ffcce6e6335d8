//! Overload is shed fairly, and what a peer can make a node store or do is bounded (L3 to L5, T4).

mod availability;
mod bounded_state;
pub mod cold_executors;
pub mod full_lanes;
mod held_lanes;
mod hostile_requests;
mod lane_isolation;
pub mod overload;
pub mod real_clients;
pub mod repair_traffic;
mod verifiers;
