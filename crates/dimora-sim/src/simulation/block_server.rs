//! Answers fetches from a simulated disk, and checks what a correct node serves.

use std::sync::Arc;

use dimora_consensus::{BlockStore, Envelope, Recipient, read_stored_response};
use dimora_storage::{Reader, StorageError};
use dimora_types::{Block, BlockCertificate, Fetch, Height, NodeId, SignedProposal};

use super::Simulation;
use crate::violation::CheckResult;

/// Keeps what it has read, and the first error.
struct RecordingStore {
    reader: Reader,
    blocks: Vec<(Block, Option<Arc<BlockCertificate>>)>,
    error: Option<StorageError>,
}

impl RecordingStore {
    fn record_error<T>(&mut self, result: Result<Option<T>, StorageError>) -> Option<T> {
        result
            .map_err(|error| self.error.get_or_insert(error))
            .ok()?
    }
}

impl BlockStore for RecordingStore {
    fn read_proposal(&mut self, height: Height) -> Option<Arc<SignedProposal>> {
        Some(self.read_block(height)?.proposal)
    }

    fn read_certificate(&mut self, height: Height) -> Option<Arc<BlockCertificate>> {
        let certificate = self.record_error(self.reader.read_certificate(height))?;
        self.blocks.last_mut()?.1 = Some(certificate.clone());
        Some(certificate)
    }

    fn read_block(&mut self, height: Height) -> Option<Block> {
        let block = self.record_error(self.reader.read_block(height))?;
        self.blocks.push((block.clone(), None));
        Some(block)
    }
}

impl Simulation {
    pub(super) fn serve_blocks(&mut self, host: usize, peer: NodeId, fetch: &Fetch) -> CheckResult {
        let reader = self.get_process(host).reader.clone();
        let mut store = RecordingStore {
            reader,
            blocks: Vec::new(),
            error: None,
        };
        let message = read_stored_response(fetch, &mut store);
        if let Some(error) = store.error {
            return self.handle_storage_error(host, &error);
        }
        let server = &self.hosts[host];
        if !server.is_faulty && !server.has_forged_block {
            for (block, certificate) in &store.blocks {
                self.history
                    .check_served_block(server.node, block, certificate.as_deref())?;
            }
        }
        self.send_envelope(
            host,
            Envelope {
                recipient: Recipient::Node(peer),
                message,
            },
        )
    }
}
