//! The executor.

mod queries;
mod stages;
