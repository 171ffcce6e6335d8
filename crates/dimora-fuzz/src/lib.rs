//! Fuzz targets for the decoders of network and disk bytes, and for the code behind them.
//!
//! The tests run each target on seeded mutations, and `run` runs them under libFuzzer. Where a
//! signature or a checksum would stop a mutation early, the target signs or checksums it again.

mod client_protocol;
mod consensus;
mod consensus_seeds;
mod data_directory;
mod execution;
mod files;
mod samples;
mod target;

pub use target::Target;

pub const TARGETS: &[Target] = &[
    consensus::PEER_MESSAGE,
    client_protocol::CLIENT_MESSAGE,
    client_protocol::NODE_MESSAGE,
    consensus::JOURNAL,
    execution::OPERATIONS,
    execution::SNAPSHOT,
    files::CLUSTER_FILE,
    files::RECEIPT_FILE,
    files::EVIDENCE_FILE,
    data_directory::DATA_DIRECTORY,
];
