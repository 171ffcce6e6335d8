//! Fuzz targets for the decoders of network and disk bytes, and for the code behind them.
//!
//! The tests run each target on seeded mutations, and `run` runs them under libFuzzer. Where a
//! signature or a checksum would stop a mutation early, the target signs or checksums it again.

mod data_directory;
mod execution;
mod files;
mod messages;
mod samples;

pub struct Target {
    pub name: &'static str,
    /// Panics on a bug. Returns true if the input was accepted.
    pub check_input: fn(&[u8]) -> bool,
    /// Returns inputs that are accepted.
    pub build_seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: &[Target] = &[
    messages::PEER_MESSAGE,
    messages::CLIENT_MESSAGE,
    messages::NODE_MESSAGE,
    messages::JOURNAL,
    execution::OPERATIONS,
    execution::SNAPSHOT,
    files::CLUSTER_FILE,
    files::RECEIPT_FILE,
    files::EVIDENCE_FILE,
    data_directory::DATA_DIRECTORY,
];
