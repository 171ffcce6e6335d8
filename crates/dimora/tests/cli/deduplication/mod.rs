//! A payment that is sent again is paid once, through every interface.

mod earlier_rule_versions;
mod identity;
mod new_ids;
pub mod repeats;
mod reused_ids;
pub mod similar_ids;
