//! Compares each source with the base, so that no block is lost without the operators' consent.
//!
//! A source's claims count here without a proof: blocks of an era that the cluster file lacks look forged.

use std::sync::Arc;

use dimora_storage::{Coverage, HeightRanges};
use dimora_types::{
    BlockCertificate, BlockCertificateError, Committee, EraRecord, Height, Operation, Phase,
    ProposalCertificate, SignedProposal, SignedRequest, Tip, admit_proposal, get_rank,
};

use crate::pool::Pool;
use crate::refusal::Refusal;
use crate::report::DiskReport;

/// The history that one source shows.
pub(crate) struct SourceExtent {
    pub name: String,
    /// The blocks that it holds.
    pub blocks: HeightRanges,
    last_proposal: Option<Arc<SignedProposal>>,
    locks: Vec<Arc<ProposalCertificate>>,
    certificate: Option<Arc<BlockCertificate>>,
}

impl SourceExtent {
    pub fn new(name: &str, report: &DiskReport) -> Self {
        let last_proposal = report.logged_proposals.last().cloned();
        Self {
            name: name.to_owned(),
            blocks: (last_proposal.iter())
                .map(|last| report.first_height.max(1)..last.height().saturating_add(1))
                .collect(),
            last_proposal,
            locks: report.locks.clone(),
            certificate: report.certificate.clone(),
        }
    }

    /// `base` is the coverage of the base of `record`.
    pub fn list_omissions(
        &self,
        record: &EraRecord,
        base: &Coverage,
        pool: &Pool,
    ) -> impl Iterator<Item = Refusal> + use<> {
        let later = (self.find_omitted_height(record, pool)).map(|height| Refusal::LaterBlocks {
            name: self.name.clone(),
            height,
            base_height: record.base_height(),
        });
        let mut omitted = self.blocks.subtract(&base.blocks);
        omitted.remove(base.end_height..Height::MAX);
        let ends = omitted.as_slice().first().zip(omitted.as_slice().last());
        let earlier = ends.map(|(first, last)| Refusal::EarlierBlocks {
            name: self.name.clone(),
            first_height: first.start,
            last_height: last.end - 1,
        });
        later.into_iter().chain(earlier)
    }

    /// Returns the highest block that `record` does not keep, and that no earlier era has rolled back.
    fn find_omitted_height(&self, record: &EraRecord, pool: &Pool) -> Option<Height> {
        let committee = &pool.committee;
        let proposal = self.last_proposal.iter().filter(|proposal| {
            !is_kept(proposal, record, committee)
                && !is_rolled_back(proposal, committee)
                && !pool.has_only_queries(record.base_tip(), proposal.tip())
        });
        let all_keys = committee.with_all_keys();
        // A lock of a lower rank that conflicts with the base was never committed.
        let locks = self.locks.iter().filter(|lock| {
            get_rank(Some(lock)) >= record.lock_rank
                && !is_kept(&lock.proposal, record, committee)
                && lock.verify(Phase::Prepare, &all_keys)
        });
        let certificate = self.certificate.iter().filter(|certificate| {
            let header = &certificate.header;
            match certificate.verify(&all_keys) {
                Ok(()) => !record.keeps_block(header.height, &header.chain_hash),
                Err(error) => !matches!(error, BlockCertificateError::RolledBack { .. }),
            }
        });
        (proposal.map(|it| it.height()))
            .chain(locks.map(|it| it.proposal.height()))
            .chain(certificate.map(|it| it.header.height))
            .max()
    }
}

impl Pool {
    /// Returns true if the blocks after `base` up to `tip` hold no other request than queries. The last
    /// block of a stopped node often lacks its certificate, and is empty.
    fn has_only_queries(&self, base: Tip, tip: Tip) -> bool {
        let is_query = |request: &SignedRequest| {
            request.transfer_count() == 0
                && matches!(request.decode_operation(), Operation::Query { .. })
        };
        let has_only_queries =
            |tip: &Tip| (self.find_block(*tip)).is_some_and(|block| block.requests().all(is_query));
        (self.find_chain(base, tip)).is_some_and(|chain| chain[1..].iter().all(has_only_queries))
    }
}

/// Returns true if the block of `proposal` is in the ledger after `record`.
pub(crate) fn is_kept(
    proposal: &SignedProposal,
    record: &EraRecord,
    committee: &Committee,
) -> bool {
    record.keeps_block(proposal.height(), &proposal.digest())
        && admit_proposal(committee, proposal).is_ok()
}

/// Returns true if `proposal` is from an era that has ended, and a later era has not kept its block.
pub(crate) fn is_rolled_back(proposal: &SignedProposal, committee: &Committee) -> bool {
    let (height, digest) = (proposal.height(), proposal.digest());
    (0..committee.eras().len()).any(|index| {
        committee.find_rollback(index, height, &digest).is_some()
            && proposal.is_authentic(&committee.at_era(index).with_all_keys())
    })
}
