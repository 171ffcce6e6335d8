//! The logs and indexes of transfer ids.

mod differential;
mod id_window;
mod index_model;
mod index_rebuild;
mod large_window;
mod page_repair;
pub mod permanent_log;
mod time_ordered_ids;
