//! Learns which master proposals are committed, from commit certificates and from fetched blocks.

use std::sync::Arc;

use dimora_types::{
    BlockCertificate, Committee, Height, ProposalCertificate, SignedProposal, Tip,
    admit_certificate, admit_proposal,
};

use super::Execution;
use super::committed::CommitProof;
use crate::agreement::Agreement;
use crate::api::Effect;
use crate::environment::{Environment, MessageResult};
use crate::lanes::Lanes;
use crate::notice::{Notice, Notices};
use crate::outbox::Outbox;
use crate::peers::Peers;

impl Execution {
    pub fn record_committed(
        &mut self,
        proposal: &Arc<SignedProposal>,
        proof: CommitProof,
        agreement: &Agreement,
        lanes: &mut Lanes,
        outbox: &mut Outbox,
    ) -> Notices {
        let store = agreement.master().proposals();
        if let Err(reason) = self
            .delivery
            .record_committed(proposal, proof, store, lanes)
        {
            outbox.halt(reason);
            return Notices::none();
        }
        let mut notices = Notices::from(Notice::LanesCertified);
        notices.push(Notice::MasterCommitted(proposal.clone()));
        notices
    }

    /// Takes a valid commit certificate of the master.
    pub fn record_certificate(
        &mut self,
        env: &Environment,
        certificate: &ProposalCertificate,
        agreement: &Agreement,
        lanes: &mut Lanes,
        outbox: &mut Outbox,
    ) -> Notices {
        // The tally may hold a vote from before a key's replacement. The block is then executed, but
        // this node's reply awaits the next commit.
        let proof = if agreement.holds_retiring_key(env, certificate) {
            CommitProof::Replies
        } else {
            CommitProof::Votes
        };
        self.record_committed(&certificate.proposal, proof, agreement, lanes, outbox)
    }

    /// Fills a gap from the master's own store. A voter holds the proposals that are not in its log,
    /// even those that `delivery` has dropped.
    pub fn record_stored_ancestors(
        &mut self,
        agreement: &Agreement,
        lanes: &mut Lanes,
        outbox: &mut Outbox,
    ) -> Notices {
        if let Some(tip) = self.delivery.find_missing_ancestor()
            && let Some(proof) = self.delivery.find_inherited_proof(tip)
            && let Some(proposal) = agreement.master().proposals().find(tip)
        {
            return self.record_committed(proposal, proof, agreement, lanes, outbox);
        }
        Notices::none()
    }

    /// Returns what proves a fetched block committed, or `None` if the block is known or unproven. The
    /// proof is that of a committed child, or else the `offered` replies, up to `max_attested_height`.
    pub fn admit_block(
        &mut self,
        env: &Environment,
        proposal: &Arc<SignedProposal>,
        offered: Option<Arc<BlockCertificate>>,
        max_attested_height: Height,
        peers: &Peers,
    ) -> MessageResult<Option<CommitProof>> {
        if !self.delivery.is_missing(proposal.height()) {
            return Ok(None);
        }
        let admit_offered = |keys: &Committee| admit_certificate(keys, proposal, offered.clone()?);
        let certificate = admit_offered(&env.committee);
        let inherited = self.delivery.find_inherited_proof(proposal.tip());
        if inherited.is_none()
            && (certificate.as_ref())
                .is_some_and(|it| !peers.key_lease().admits_replies(it, &env.committee))
        {
            return Ok(None);
        }
        let is_attested = certificate.is_some() && proposal.height() <= max_attested_height;
        let Some(proof) = inherited.or(is_attested.then_some(CommitProof::Replies)) else {
            let verify = |keys: &_| offered.is_none() || admit_offered(keys).is_some();
            env.check_revoked_signers("invalid block certificate", verify)?;
            return Ok(None);
        };
        admit_proposal(&env.committee, proposal)
            .map_err(|_| "block without its primary's signature")?;
        if let Some(certificate) = certificate {
            self.replies.record_certificate(certificate);
        }
        Ok(Some(proof))
    }

    /// Returns the height below which the master needs no proposal. A proposal's voters are its only
    /// source until it is in their logs, so the master keeps those above `durable_height` that it has voted for.
    pub fn get_prunable_height(&self, env: &Environment, durable_height: Height) -> Height {
        let committed_height = self.delivery.committed_height();
        committed_height
            .saturating_sub(env.config.proposal_window)
            .max(durable_height)
    }

    /// T1: asks the driver to compare the log with a commit certificate that lies below its end, and
    /// returns whether it did. A node that has missed a revocation can be given any number of forged
    /// blocks. `delivery` compares only the recent ones, and holds none after a restart.
    pub fn request_log_check(
        &self,
        env: &Environment,
        durable_height: Height,
        agreement: &Agreement,
        outbox: &mut Outbox,
    ) -> bool {
        let unconfirmed = self.delivery.agreed_height() + 1..=durable_height;
        if !unconfirmed.is_empty()
            && let Some(certificate) = agreement.get_trusted_commit(env)
            && unconfirmed.contains(&certificate.proposal.height())
        {
            outbox.push_effect(Effect::CompareBlock(certificate.proposal.tip()));
            return true;
        }
        false
    }

    /// Returns the master proposal at `tip`, if it is in memory.
    pub fn find_master_proposal<'a>(
        &'a self,
        tip: Tip,
        agreement: &'a Agreement,
    ) -> Option<&'a Arc<SignedProposal>> {
        (agreement.master().proposals().find(tip)).or_else(|| self.delivery.find_proposal(tip))
    }
}
