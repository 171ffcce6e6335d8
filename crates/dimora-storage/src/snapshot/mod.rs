//! Fetches the state from the peers instead of executing the blocks that lead to it.
//!
//! A snapshot is the encoded ledger after one block, and the pages of its id log and permanent log.
//! Invariant (T1): the replies or headers of f+1 nodes under confirmed keys prove the ledger's state hash, and its digests
//! prove the pages. The account history and the evidence are no part of it, and follow later.
//!
//! [`SnapshotFetcher`] writes the files beside those of the running store, under [`SNAPSHOT_PREFIX`], and the
//! checkpoint last. The next start installs them. Neither it nor [`StateServer`] has a clock or a socket.
//!
//! [`SNAPSHOT_PREFIX`]: crate::layout::SNAPSHOT_PREFIX

mod chunk_stream;
mod fetcher;
mod history;
mod installation;
mod ledger_fetch;
mod page_download;
mod page_fetch;
mod server;
mod trigger;

use dimora_types::{NodeId, StateRequest};
pub use fetcher::SnapshotFetcher;
pub(crate) use installation::{finish_installation, install_snapshot};
pub use server::StateServer;

type Requests = Vec<(NodeId, StateRequest)>;
