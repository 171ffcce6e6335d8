//! The end of one disk's history: all that the choice of the base needs from it.
//!
//! Format of an exported report: the version as a `u32`, then the Borsh form of the report, signed
//! by its node.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_consensus::JournalRecord;
use dimora_storage::SurvivingCopy;
use dimora_types::{
    BlockCertificate, ClusterFile, Committee, Height, NodeId, ProposalCertificate, SecretKey,
    Signable, Signed, SignedBatch, SignedProposal, SignedVoteVector, admit_certificate, decode,
    encode,
};

use crate::error::{Result, ResumeError};

const FORMAT_VERSION: u32 = 1;

/// A report starts this far below its certificate, so that it links to a disk that is slightly behind.
const OVERLAP_BLOCK_COUNT: u64 = 64;
const MAX_BLOCK_COUNT: u64 = 4096;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct DiskReport {
    /// Set if the node has lost no vote and no batch, as far as it knows.
    pub is_intact: bool,
    /// The last certificate of a block.
    pub certificate: Option<Arc<BlockCertificate>>,
    /// The proposals of the last blocks of the log.
    pub logged_proposals: Vec<Arc<SignedProposal>>,
    /// The master's proposals and locks in the journal.
    pub voted_proposals: Vec<Arc<SignedProposal>>,
    pub locks: Vec<Arc<ProposalCertificate>>,
    /// The newest one of each node, which shows whether that node's disk is an old copy.
    pub vote_vectors: Vec<Arc<SignedVoteVector>>,
    pub batches: Vec<Arc<SignedBatch>>,
}

impl Signable for DiskReport {
    const DOMAIN: &'static str = "dimora/disk-report/1";
}

pub(crate) fn find_last_certificate(
    copy: &SurvivingCopy,
    committee: &Committee,
) -> Option<Arc<BlockCertificate>> {
    Height::iter_range(copy.get_heights())
        .rev()
        .map_while(|height| copy.read_proposal(height))
        .find_map(|it| admit_certificate(committee, &it, copy.read_certificate(it.block_height())?))
}

impl DiskReport {
    pub fn read(copy: &SurvivingCopy, committee: &Committee) -> Self {
        let mut report = Self {
            is_intact: copy.is_intact,
            certificate: find_last_certificate(copy, committee),
            batches: copy.pending_batches.clone(),
            ..Self::default()
        };
        let last_height = *copy.get_heights().end();
        let first_height = (report
            .get_certified_height()
            .saturating_sub(OVERLAP_BLOCK_COUNT))
        .max(last_height.saturating_sub(MAX_BLOCK_COUNT));
        for block in Height::iter_range(first_height..=last_height)
            .filter_map(|height| copy.read_block(height))
        {
            report.logged_proposals.push(block.proposal);
            report.batches.extend(block.batches);
        }
        for record in copy
            .journal_records
            .iter()
            .filter_map(|bytes| decode(bytes).ok())
        {
            report.add_record(record);
        }
        report.voted_proposals.retain(|it| it.instance.is_master());
        report.locks.retain(|it| it.proposal.instance.is_master());
        report
    }

    fn add_record(&mut self, record: JournalRecord) {
        match record {
            JournalRecord::Proposal(proposal) => self.voted_proposals.push(proposal),
            JournalRecord::Lock(lock) => {
                self.voted_proposals.push(lock.proposal.clone());
                self.locks
                    .retain(|it| it.proposal.instance != lock.proposal.instance);
                self.locks.push(lock);
            }
            JournalRecord::NewView(new_view) => self
                .voted_proposals
                .extend(new_view.base.iter().map(|it| it.proposal.clone())),
            JournalRecord::VoteVector(vote_vector) => {
                self.vote_vectors
                    .retain(|it| it.signer() != vote_vector.signer());
                self.vote_vectors.push(vote_vector);
            }
            JournalRecord::DataLost => self.is_intact = false,
            _ => {}
        }
    }

    pub fn get_certified_height(&self) -> Height {
        self.certificate
            .as_ref()
            .map_or(Height(0), |it| it.header.height)
    }

    pub fn export(self, node: NodeId, key: &SecretKey, cluster: &ClusterFile) -> Vec<u8> {
        encode(&(
            FORMAT_VERSION,
            Signed::sign(self, node, key, cluster.era_id()),
        ))
    }

    pub fn import(bytes: &[u8], cluster: &ClusterFile) -> Result<(NodeId, Self)> {
        match decode::<(u32, Signed<Self>)>(bytes) {
            Ok((FORMAT_VERSION, report)) if report.verify(cluster.committee()) => {
                Ok((report.signer(), report.content().clone()))
            }
            _ => Err(ResumeError::InvalidReport),
        }
    }
}
