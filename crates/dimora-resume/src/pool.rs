//! The blocks, proposals, batches and locks of all sources. Each is found by its digest, so a hostile
//! source can add nothing false and hide nothing that another one holds.

use std::collections::BTreeMap;
use std::sync::Arc;

use dimora_storage::{Disk, SurvivingCopy};
use dimora_types::{
    Block, BlockCertificate, ClusterFile, Committee, Digest, Height, NodeId, Reply, ReplySignature,
    SignedBatch, SignedProposal, Tip, admit_block, admit_proposal,
};

use crate::error::Result;
use crate::omissions::SourceExtent;
use crate::report::{DiskReport, find_last_certificate};

pub struct Pool {
    pub(crate) cluster: ClusterFile,
    /// The keys under which certificates and locks count.
    pub(crate) committee: Committee,
    pub(crate) accepts_revoked_keys: bool,
    pub(crate) copies: Vec<PooledCopy>,
    /// Each with the node that has signed it, if any.
    pub(crate) reports: Vec<(Option<NodeId>, DiskReport)>,
    pub(crate) extents: Vec<SourceExtent>,
    pub(crate) certificates: BTreeMap<Height, Arc<BlockCertificate>>,
    /// The highest block of a directory that is certified if revoked keys count too.
    pub(crate) claimed_height: Height,
    /// The valid replies for each header, by its digest.
    replies: BTreeMap<Digest, BTreeMap<NodeId, ReplySignature>>,
    proposals: BTreeMap<Digest, Arc<SignedProposal>>,
    batches: BTreeMap<Digest, Arc<SignedBatch>>,
}

/// A data directory or a backup.
pub(crate) struct PooledCopy {
    pub name: String,
    pub copy: SurvivingCopy,
    /// Its last certified block.
    pub certified: Tip,
    /// The same if revoked keys count too.
    claimed: Tip,
}

impl PooledCopy {
    /// Returns the block to which a restore should lead. Without block 1 and a valid certificate, it can only
    /// fail or reach the checkpoint, so a false claim gains nothing.
    pub fn get_claimed_tip(&self) -> Tip {
        match self.certified == Tip::GENESIS && *self.copy.get_heights().start() > 1 {
            true => self.claimed,
            false => self.certified,
        }
    }
}

pub(crate) fn get_certified_tip(certificate: &BlockCertificate) -> Tip {
    Tip {
        height: certificate.header.height,
        digest: certificate.header.chain_hash,
    }
}

impl Pool {
    pub fn new(cluster: &ClusterFile) -> Self {
        Self {
            cluster: cluster.clone(),
            committee: cluster.committee().clone(),
            accepts_revoked_keys: false,
            copies: Vec::new(),
            reports: Vec::new(),
            extents: Vec::new(),
            certificates: BTreeMap::new(),
            claimed_height: 0,
            replies: BTreeMap::new(),
            proposals: BTreeMap::new(),
            batches: BTreeMap::new(),
        }
    }

    /// For backups that are older than a revocation. Call it before adding a source.
    pub fn accept_revoked_keys(&mut self) {
        self.accepts_revoked_keys = true;
        self.committee = self.committee.with_all_keys().into_owned();
    }

    /// Adds a data directory or a backup. It counts for no node, because its `identity` does not
    /// cover its content: only a node's signed report does.
    pub fn add_disk(&mut self, name: &str, disk: Arc<dyn Disk>) -> Result<()> {
        let copy = SurvivingCopy::open(disk, &self.cluster)?;
        let report = DiskReport::read(&copy, &self.committee);
        let claimed = find_last_certificate(&copy, &self.committee.with_all_keys());
        let claimed = claimed.as_deref().map_or(Tip::GENESIS, get_certified_tip);
        self.claimed_height = self.claimed_height.max(claimed.height);
        let tip = report
            .certificate
            .as_deref()
            .map_or(Tip::GENESIS, get_certified_tip);
        self.add_report(name, None, report);
        // The blocks before a gap count too, since other sources may fill it.
        if let (Some(extent), Ok(ranges)) = (self.extents.last_mut(), copy.list_block_ranges()) {
            extent.blocks = ranges.iter().map(|it| *it.start()..it.end() + 1).collect();
        }
        self.copies.push(PooledCopy {
            name: name.to_owned(),
            copy,
            certified: tip,
            claimed,
        });
        Ok(())
    }

    pub fn add_report(&mut self, name: &str, node: Option<NodeId>, mut report: DiskReport) {
        self.extents.push(SourceExtent::new(name, &report));
        if let Some(certificate) =
            (report.certificate.take()).filter(|it| it.verify(&self.committee).is_ok())
        {
            self.certificates
                .insert(certificate.header.height, certificate);
        }
        report
            .replies
            .iter()
            .for_each(|reply| self.add_reply(reply));
        for proposal in report
            .logged_proposals
            .iter()
            .chain(&report.voted_proposals)
        {
            // The digest does not cover the signature.
            if !self.proposals.contains_key(&proposal.digest())
                && admit_proposal(&self.committee, proposal).is_ok()
            {
                self.proposals.insert(proposal.digest(), proposal.clone());
            }
        }
        self.batches
            .extend(report.batches.drain(..).map(|it| (it.digest(), it)));
        self.reports.push((node, report));
    }

    fn add_reply(&mut self, reply: &Reply) {
        if !reply.verify(&self.committee) {
            return;
        }
        let (node, signature) = (reply.signer(), *reply.signature());
        let replies = self.replies.entry(reply.digest()).or_default();
        replies.insert(node, ReplySignature { node, signature });
        if replies.len() >= self.committee.weak_quorum() {
            let certificate = BlockCertificate {
                header: *reply.content(),
                replies: replies.values().copied().collect(),
            };
            self.certificates.insert(reply.height, certificate.into());
        }
    }

    /// Adds the certificate of a bank's receipt, which can prove the uncertified end of a backup.
    pub fn add_certificate(&mut self, name: &str, certificate: Arc<BlockCertificate>) {
        self.add_report(
            name,
            None,
            DiskReport {
                certificate: Some(certificate),
                ..DiskReport::default()
            },
        );
    }

    pub(crate) fn find_proposal(&self, tip: Tip) -> Option<Arc<SignedProposal>> {
        let mut stored = self
            .copies
            .iter()
            .filter_map(|it| it.copy.read_proposal(tip.height));
        (self.proposals.get(&tip.digest).cloned()).or_else(|| {
            stored.find(|it| it.tip() == tip && admit_proposal(&self.committee, it).is_ok())
        })
    }

    /// Returns a valid certificate of the block `tip`, from any source.
    pub(crate) fn find_certificate(&self, tip: Tip) -> Option<Arc<BlockCertificate>> {
        let stored = (self.copies.iter()).filter_map(|it| it.copy.read_certificate(tip.height));
        (self.certificates.get(&tip.height).cloned().into_iter())
            .chain(stored)
            .find(|it| get_certified_tip(it) == tip && it.verify(&self.committee).is_ok())
    }

    /// Returns the tips from `ancestor` to `tip`, or `None` if the sources do not link the two.
    pub(crate) fn find_chain(&self, ancestor: Tip, mut tip: Tip) -> Option<Vec<Tip>> {
        let mut chain = vec![tip];
        while tip.height > ancestor.height {
            tip = self.find_proposal(tip)?.parent;
            chain.push(tip);
        }
        chain.reverse();
        (tip == ancestor).then_some(chain)
    }

    pub(crate) fn find_block(&self, tip: Tip) -> Option<Block> {
        let proposal = self.find_proposal(tip)?;
        let parent = self.find_proposal(proposal.parent);
        let assemble_block = |stored: Vec<Arc<SignedBatch>>| {
            let find_batch = |digest: &Digest| {
                (self.batches.get(digest))
                    .or_else(|| stored.iter().find(|it| it.digest() == *digest))
                    .cloned()
            };
            admit_block(
                &self.committee,
                parent.as_deref(),
                proposal.clone(),
                find_batch,
            )
            .ok()
        };
        let stored = self
            .copies
            .iter()
            .filter_map(|it| it.copy.read_block(tip.height));
        std::iter::once(Vec::new())
            .chain(stored.map(|block| block.batches))
            .find_map(assemble_block)
    }
}
