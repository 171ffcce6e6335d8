//! Clusters of four nodes in this process, with real sockets, TLS and files.

mod banks;
mod config_file;
mod core_reports;
mod failures;
mod faulty_disk;
mod fixture;
mod membership;
mod monitoring;
mod peer_links;
mod storage;
