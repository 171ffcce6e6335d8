//! The import of CSV files.

mod columns;
mod damage;
mod import;
mod mutations;
mod readings;
mod table;
mod titles;
mod totals;
