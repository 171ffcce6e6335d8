//! `dimora status`, the status page and the metrics.

mod links;
mod status_page;
