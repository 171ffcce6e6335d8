//! The archive of old log segments.

mod adoption;
mod full_disk;
mod hung_disk;
pub mod read_errors;
