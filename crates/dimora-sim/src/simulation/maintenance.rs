//! The store's background work, under the same disk faults as the rest: it saves segment tables,
//! scrubs the log, and repairs damaged segments from a peer's disk.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::Input;
use dimora_storage::{Reader, RepairError, RepairSource, Retention, ScrubStep, StorageError};
use dimora_types::{
    Batch, Block, BlockCertificate, Digest, Height, NodeId, Signable, Signed, SignedBatch,
    SignedProposal, Timestamp,
};

use super::Simulation;
use super::host::Task;
use crate::violation::CheckResult;

pub(super) const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

/// The share of the repairs whose first source alters what it supplies.
const ALTERATION_PROBABILITY: f64 = 0.5;

/// Changes a block or its certificate, without any key.
#[derive(Clone, Copy)]
enum Alteration {
    BatchSigner,
    BatchContent,
    ProposalSigner,
    CertifiedState,
}

const ALTERATIONS: [Alteration; 4] = [
    Alteration::BatchSigner,
    Alteration::BatchContent,
    Alteration::ProposalSigner,
    Alteration::CertifiedState,
];

fn replace_signer<T: Signable + Clone>(signed: &Signed<T>) -> Arc<Signed<T>> {
    let signer = NodeId(signed.signer().0 ^ 1);
    Arc::new(Signed::from_parts(
        signer,
        signed.content().clone(),
        *signed.signature(),
    ))
}

struct PeerDisk {
    reader: Reader,
    block: Option<Block>,
    alteration: Option<Alteration>,
}

impl RepairSource for PeerDisk {
    fn fetch_proposal(
        &mut self,
        height: Height,
    ) -> Option<(Arc<SignedProposal>, Option<Arc<BlockCertificate>>)> {
        self.block = self.reader.read_block(height).ok()?;
        let mut proposal = match &self.block {
            Some(block) => block.proposal.clone(),
            None => self.reader.read_start_proposal(height).ok()??,
        };
        let mut certificate = self.reader.read_certificate(height).ok()?;
        match (self.alteration, &mut certificate) {
            (Some(Alteration::ProposalSigner), _) => proposal = replace_signer(&proposal),
            (Some(Alteration::CertifiedState), Some(certificate)) => {
                Arc::make_mut(certificate).header.state_hash = Digest::default()
            }
            _ => {}
        }
        Some((proposal, certificate))
    }

    fn fetch_batch(&mut self, digest: &Digest) -> Option<Arc<SignedBatch>> {
        let mut batches = self.block.as_ref()?.batches.iter();
        let batch = batches.find(|batch| batch.digest() == *digest)?;
        Some(match self.alteration {
            Some(Alteration::BatchSigner) => replace_signer(batch),
            Some(Alteration::BatchContent) => {
                let empty = Batch::new(
                    batch.lane(),
                    batch.parent(),
                    Timestamp::default(),
                    Vec::new(),
                );
                Arc::new(Signed::from_parts(
                    batch.signer(),
                    empty,
                    *batch.signature(),
                ))
            }
            _ => batch.clone(),
        })
    }
}

impl Simulation {
    pub(super) fn run_maintenance(&mut self, host: usize) -> CheckResult {
        self.schedule_task(host, self.now + MAINTENANCE_INTERVAL, Task::Maintain);
        self.fetch_updates(host);
        if self.hosts[host].process.is_none() {
            return Ok(());
        }
        match self.maintain_store(host) {
            Ok(()) => {
                self.report_pruning(host);
                self.execute_blocks(host)
            }
            Err(error) => self.handle_storage_error(host, &error),
        }
    }

    /// Tells the core the oldest block of its log, and the store that of the running peers.
    fn report_pruning(&mut self, host: usize) {
        if self.config.retention == Retention::KeepAll {
            return;
        }
        let peers = (self.hosts.iter()).filter(|peer| peer.node != self.hosts[host].node);
        let processes = peers.filter_map(|peer| peer.process.as_ref());
        let oldest_peer_height = processes
            .map(|it| it.reader.get_contiguous_first_height())
            .min();
        let reader = &self.get_process(host).reader;
        reader.set_oldest_peer_height(oldest_peer_height);
        let first_height = reader.get_contiguous_first_height();
        self.deliver_input(host, Input::FirstBlockHeight(first_height));
    }

    /// Only a disk that has been damaged or has skipped blocks is scrubbed, because a pass reads the whole log.
    pub(super) fn maintain_store(&mut self, host: usize) -> Result<(), StorageError> {
        while self
            .get_process(host)
            .maintenance
            .process_sealed_segments()?
        {}
        while self.hosts[host].has_lost_data || self.hosts[host].may_have_snapshot {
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
        let (node, committee) = (
            self.hosts[host].node,
            self.get_process(host).committee.clone(),
        );
        let peers = self
            .hosts
            .iter()
            .filter(|peer| peer.node != node && !self.network.is_cut(peer.node, node));
        let readers: Vec<_> = peers
            .filter_map(|peer| Some(peer.process.as_ref()?.reader.clone()))
            .collect();
        let altered = (readers.first().cloned())
            .filter(|_| self.random.draw_bool(ALTERATION_PROBABILITY))
            .map(|reader| (reader, Some(self.random.choose_value(&ALTERATIONS))));
        self.record.altered_repair_count += u64::from(altered.is_some());
        for (reader, alteration) in altered
            .into_iter()
            .chain(readers.into_iter().map(|it| (it, None)))
        {
            let mut source = PeerDisk {
                reader,
                block: None,
                alteration,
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
