//! The first layer: text becomes rows of cells. It knows no column's meaning.

pub mod cell_forms;
pub mod header_search;
pub mod rows;
