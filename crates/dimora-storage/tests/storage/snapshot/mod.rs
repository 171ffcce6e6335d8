//! A node fetches a snapshot from three peers, of which one may be hostile, and a start installs it.

mod expiry;
mod fixture;
mod hostile_peers;
mod installation;
mod log_gaps;
mod pruned_peers;
mod transient_errors;
