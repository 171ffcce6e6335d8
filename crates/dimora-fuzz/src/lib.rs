//! Fuzz targets for the decoders of messages and files, and for the code behind them.
//!
//! The tests run each target on seeded mutations, and `run` runs them under libFuzzer. Where a
//! signature or a checksum would stop a mutation early, the target signs or checksums it again.

mod bank_input;
mod client_protocol;
mod client_seeds;
mod consensus;
mod consensus_seeds;
mod data_directory;
mod execution;
mod files;
mod ledger_reads;
mod request_samples;
mod resumption;
mod samples;
mod state_transfer;
mod stored_ledger;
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
    execution::ID_PAGE,
    state_transfer::STATE_REQUEST,
    state_transfer::SNAPSHOT_FETCH,
    ledger_reads::EXTRACT,
    ledger_reads::BLOCK_CONTENT,
    resumption::DISK_REPORT,
    resumption::ERA_RECORD,
    bank_input::PAYMENT_FILE,
    bank_input::ISO_MESSAGE,
    bank_input::CSV_TABLE,
    bank_input::CUSTOMER_DETAILS,
    bank_input::TEXT_VALUE,
];
