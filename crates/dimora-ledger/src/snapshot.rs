//! The ledger's state as bytes.
//!
//! Format: version (u32), cluster id, height, ledger time, the registry, the id log's state, then
//! one book per bank. Once the id log has been compacted, the next page to compact (u64) follows.
//!
//! Equal states give equal bytes. The state hash is not stored but recomputed, so comparing it with
//! a certified block header authenticates a snapshot from an untrusted peer.

use std::io;
use std::num::NonZeroU64;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{ClusterFile, Digest, encode};

use crate::books::{BookContent, Books};
use crate::id_log::IdLog;
use crate::ledger::{InvariantError, Ledger};
use crate::registry::Registry;

pub const SNAPSHOT_VERSION: u32 = 1;

#[derive(Debug, thiserror::Error)]
pub enum SnapshotError {
    #[error(
        "the ledger snapshot has version {0}, and this program reads version {SNAPSHOT_VERSION}"
    )]
    UnknownVersion(u32),
    #[error("the ledger snapshot belongs to cluster {actual}, not to cluster {expected}")]
    WrongCluster { actual: Digest, expected: Digest },
    #[error("the ledger snapshot is malformed: {0}")]
    Malformed(#[from] io::Error),
    #[error("{0} bytes follow the end of the ledger snapshot")]
    TrailingBytes(usize),
    #[error("the ledger snapshot is inconsistent: {0}")]
    Inconsistent(#[from] InvariantError),
}

impl Ledger {
    pub fn encode_snapshot(&self) -> Vec<u8> {
        let header = (
            SNAPSHOT_VERSION,
            self.cluster.cluster_id(),
            self.height,
            self.time,
        );
        let mut bytes = encode(&(header, &*self.registry, &self.id_log));
        for book in self.books.export_contents() {
            book.serialize(&mut bytes)
                .expect("writing to a Vec cannot fail");
        }
        if self.id_log.next_compacted_page > 0 {
            bytes.extend(self.id_log.next_compacted_page.to_le_bytes());
        }
        bytes
    }

    pub fn decode_snapshot(cluster: &ClusterFile, mut bytes: &[u8]) -> Result<Self, SnapshotError> {
        let reader = &mut bytes;
        let version = u32::deserialize(reader)?;
        if version != SNAPSHOT_VERSION {
            return Err(SnapshotError::UnknownVersion(version));
        }
        let (actual, expected) = (Digest::deserialize(reader)?, *cluster.cluster_id());
        if actual != expected {
            return Err(SnapshotError::WrongCluster { actual, expected });
        }
        let (height, time, registry, mut id_log): (_, _, Registry, IdLog) =
            BorshDeserialize::deserialize(reader)?;
        let mut books = Books::default();
        for _ in registry.directory.banks() {
            books.add_bank(BookContent::deserialize(reader)?);
        }
        if !reader.is_empty() {
            id_log.next_compacted_page = NonZeroU64::deserialize(reader)?.get();
        }
        if !bytes.is_empty() {
            return Err(SnapshotError::TrailingBytes(bytes.len()));
        }
        let ledger = Self::from_parts(cluster, height, time, registry, books, id_log);
        ledger.check_invariants()?;
        Ok(ledger)
    }
}
