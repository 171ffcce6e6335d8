//! Clusters of four nodes in this process, with real sockets, TLS and files.

mod bank_service;
mod config_file;
mod failures;
mod fair_shares;
mod faulty_disk;
mod figures;
mod fixture;
mod maintenance;
mod monitoring;
mod peer_links;
mod peer_transports;
mod pruned_history;
mod repair_sources;
mod settlement;
mod unagreed_blocks;
