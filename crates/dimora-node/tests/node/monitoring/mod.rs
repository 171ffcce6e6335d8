//! The status page, the metrics and the health checks.

pub mod endpoints;
mod unhealthy_ledger;
