//! The end of one disk's history: all that the choice of the base needs from it.
//!
//! Format of an exported report: the version as a `u32`, then the Borsh form of the report, signed
//! by its node.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_consensus::JournalRecord;
use dimora_storage::SurvivingCopy;
use dimora_types::{
    BlockCertificate, ClusterFile, Committee, Height, NodeId, ProposalCertificate, Reply,
    SecretKey, Signable, Signed, SignedBatch, SignedProposal, SignedVoteVector, admit_certificate,
    decode, encode,
};

use crate::error::{Result, ResumeError};

const FORMAT_VERSION: u32 = 1;

/// A report starts this far below its certificate, so that it links to a disk that is slightly behind.
const OVERLAP_BLOCK_COUNT: u64 = 64;
pub(crate) const MAX_BLOCK_COUNT: u64 = 4096;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct DiskReport {
    /// Set if the node has lost no vote and no batch, as far as it knows.
    pub is_intact: bool,
    /// The oldest block from which the log has no gap.
    pub first_height: Height,
    /// The last certificate of a block.
    pub certificate: Option<Arc<BlockCertificate>>,
    /// The node's replies for the executed blocks after `certificate`. With those of f others they certify a
    /// checkpoint from just before the stop, which saves an execution from block 1.
    pub replies: Vec<Reply>,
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
    (copy.get_heights())
        .rev()
        .map_while(|height| copy.read_proposal(height))
        .find_map(|it| admit_certificate(committee, &it, copy.read_certificate(it.height())?))
}

/// Returns the oldest block from which `copy` holds every later one. If its tables are unreadable, none counts.
pub(crate) fn find_contiguous_first_height(copy: &SurvivingCopy) -> Height {
    let last_range = (copy.list_block_ranges().ok()).and_then(|mut ranges| ranges.pop());
    last_range.map_or(copy.get_heights().end() + 1, |range| *range.start())
}

impl DiskReport {
    pub fn read(copy: &SurvivingCopy, committee: &Committee) -> Self {
        let mut report = Self {
            is_intact: copy.is_intact,
            first_height: find_contiguous_first_height(copy),
            certificate: find_last_certificate(copy, committee),
            batches: copy.pending_batches.clone(),
            ..Self::default()
        };
        let last_height = *copy.get_heights().end();
        let first_height = (report
            .get_certified_height()
            .saturating_sub(OVERLAP_BLOCK_COUNT))
        .max(last_height.saturating_sub(MAX_BLOCK_COUNT));
        for block in (first_height..=last_height).filter_map(|height| copy.read_block(height)) {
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

    /// Like [`Self::read`], on the disk of `node`.
    pub fn read_own(
        copy: &SurvivingCopy,
        node: NodeId,
        key: &SecretKey,
        committee: &Committee,
    ) -> Self {
        let mut report = Self::read(copy, committee);
        let certified_height = report.get_certified_height();
        let proposals =
            (report.logged_proposals.iter()).filter(|it| it.height() > certified_height);
        let headers = proposals.filter_map(|proposal| {
            let header = copy.read_uncertified_header(proposal.height());
            header.filter(|header| header.chain_hash == proposal.digest())
        });
        let replies = headers.map(|header| Reply::sign(header, node, key, committee.era_id()));
        report.replies = replies.collect();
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
        self.certificate.as_ref().map_or(0, |it| it.header.height)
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
