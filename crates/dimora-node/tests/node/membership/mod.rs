//! The founding of a cluster, and updates of its members.

mod founding;
pub mod key_changes;
mod lost_updates;
