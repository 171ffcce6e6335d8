//! The import of ISO 20022 payment messages.

mod elements;
mod import;
