//! The store's background work, under the same disk faults as the rest: it saves segment tables,
//! scrubs the log, and repairs damaged segments from a peer's disk.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use dimora_storage::{Reader, RepairError, RepairSource, ScrubStep, StorageError};
use dimora_types::{Block, BlockCertificate, Digest, Height, SignedBatch, SignedProposal};

use super::Simulation;
use super::host::Task;
use crate::violation::CheckResult;

pub(super) const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

struct PeerDisk {
    reader: Reader,
    block: Option<Block>,
}

impl RepairSource for PeerDisk {
    fn fetch_proposal(
        &mut self,
        height: Height,
    ) -> Option<(Arc<SignedProposal>, Option<Arc<BlockCertificate>>)> {
        self.block = self.reader.read_block(height).ok()?;
        Some((
            self.block.as_ref()?.proposal.clone(),
            self.reader.read_certificate(height).ok()?,
        ))
    }

    fn fetch_batch(&mut self, digest: &Digest) -> Option<Arc<SignedBatch>> {
        self.block
            .as_ref()?
            .batches
            .iter()
            .find(|batch| batch.digest() == *digest)
            .cloned()
    }
}

impl Simulation {
    pub(super) fn run_maintenance(&mut self, host: usize) -> CheckResult {
        self.schedule_task(host, self.now + MAINTENANCE_INTERVAL, Task::Maintain);
        match self.maintain_store(host) {
            Ok(()) => self.execute_blocks(host),
            Err(error) => self.handle_storage_error(host, &error),
        }
    }

    /// Only a disk that has been damaged is scrubbed, because a pass reads the whole log.
    pub(super) fn maintain_store(&mut self, host: usize) -> Result<(), StorageError> {
        self.get_process(host)
            .maintenance
            .process_sealed_segments()?;
        while self.hosts[host].has_lost_data {
            match self.get_process(host).maintenance.scrub_next_segment()? {
                ScrubStep::Intact { .. } => {}
                ScrubStep::Damaged(heights) => self.repair_blocks(host, heights)?,
                ScrubStep::AwaitingSeal | ScrubStep::PassComplete => break,
            }
        }
        while self.get_process(host).maintenance.rebuild_history()? {}
        Ok(())
    }

    fn repair_blocks(&mut self, host: usize, heights: Range<Height>) -> Result<(), StorageError> {
        let (node, committee) = (self.hosts[host].node, self.committee.clone());
        let peers = self
            .hosts
            .iter()
            .filter(|peer| peer.node != node && !self.network.is_cut(peer.node, node));
        let readers: Vec<_> = peers
            .filter_map(|peer| Some(peer.process.as_ref()?.reader.clone()))
            .collect();
        for reader in readers {
            let mut source = PeerDisk {
                reader,
                block: None,
            };
            match self.get_process(host).maintenance.repair_blocks(
                heights.clone(),
                &committee,
                &mut source,
            ) {
                Ok(()) => {
                    self.record.repaired_segment_count += 1;
                    self.print_trace(format_args!("node {node}: repairs blocks {heights:?}"));
                    break;
                }
                Err(RepairError::Storage(error)) if !error.is_damage() => return Err(error),
                Err(error) => {
                    self.print_trace(format_args!("node {node}: blocks {heights:?}: {error}"))
                }
            }
        }
        Ok(())
    }
}
