//! The setup of a cluster, and the start of a node.

pub mod founding;
mod interrupted_start;
pub mod open_file_limit;
pub mod setup;
