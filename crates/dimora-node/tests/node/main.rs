//! Clusters of four nodes in this process, with real sockets, TLS and files.

mod bank_service;
mod client_threads;
mod config_file;
mod core_reports;
mod failures;
mod fair_shares;
mod faulty_disk;
mod figures;
mod fixture;
mod founding;
mod key_changes;
mod late_replies;
mod ledger_queries;
mod lost_updates;
mod maintenance;
mod monitoring;
mod peer_links;
mod pruned_history;
mod receipt_paths;
mod settlement;
mod unagreed_blocks;
