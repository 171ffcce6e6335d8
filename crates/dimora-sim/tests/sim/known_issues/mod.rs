//! Promises and limits that are not met yet. Each test asserts what should hold, and is expected to panic.
//! When one is fixed, move it to its subject.

mod cold_executors;
mod framing;
mod interrupted_recovery;
mod long_waits;
mod missed_replacement;
mod overload;
mod real_clients;
mod scenario_limits;
mod slow_clusters;
mod slow_key_change;
