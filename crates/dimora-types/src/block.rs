//! Blocks: committed master proposals, their results, and the replies that attest the results.

use std::collections::HashSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::admin::SignedCommand;
use crate::batch::SignedBatch;
use crate::batch_verifier::BatchVerifier;
use crate::committee::Committee;
use crate::encoding::decode_list;
use crate::hash::Digest;
use crate::ids::{Height, NodeId, Timestamp};
use crate::keys::compute_signing_digest;
use crate::limits::MAX_NODE_COUNT;
use crate::proposal::SignedProposal;
use crate::reply_signature::ReplySignature;
use crate::request::SignedRequest;
use crate::rule_version::RuleVersion;
use crate::signed::{Signable, Signed, has_distinct_signers};
use crate::{BankId, Operation, Submitter, TransferKey};

/// A committed master proposal with the batches that its cut adds, in execution order.
#[derive(Clone, Debug)]
pub struct Block {
    pub proposal: Arc<SignedProposal>,
    pub batches: Vec<Arc<SignedBatch>>,
}

impl Block {
    /// Orders the batches that each lane adds, given in lane order and by ascending height.
    ///
    /// Lanes take turns, one batch each, and the first lane advances with the block's height. The
    /// rule favours no lane and leaves the primary no choice.
    pub fn assemble(proposal: Arc<SignedProposal>, mut lanes: Vec<Vec<Arc<SignedBatch>>>) -> Self {
        let first_lane = proposal
            .height()
            .checked_rem(lanes.len() as u64)
            .unwrap_or(0);
        lanes.rotate_left(first_lane as usize);
        let round_count = lanes.iter().map(Vec::len).max().unwrap_or(0);
        let batches = (0..round_count)
            .flat_map(|round| {
                lanes
                    .iter()
                    .filter_map(move |lane| lane.get(round).cloned())
            })
            .collect();
        Self { proposal, batches }
    }

    pub fn height(&self) -> Height {
        self.proposal.height()
    }

    pub fn rule_version(&self) -> RuleVersion {
        self.proposal.rule_version
    }

    pub fn requests(&self) -> impl Iterator<Item = &SignedRequest> {
        self.batches.iter().flat_map(|batch| batch.requests())
    }

    /// Returns for each transfer or resolution of the request `request_digest` of `bank` whether it
    /// is that bank's first for its key in this block. It is empty if the block lacks the request.
    pub fn list_first_operations(&self, bank: BankId, request_digest: Digest) -> Vec<bool> {
        let mut seen_keys = HashSet::new();
        for request in self
            .requests()
            .filter(|it| it.submitter().as_bank() == Some(bank))
        {
            let keys: Vec<_> = match request.transfer_count() {
                0 => match request.decode_operation() {
                    Operation::Resolve(items) => items.iter().map(|item| item.key).collect(),
                    _ => Vec::new(),
                },
                _ => (request.transfer_ids())
                    .map(|id| TransferKey { payer: bank, id })
                    .collect(),
            };
            let flags = keys.into_iter().map(|key| seen_keys.insert(key)).collect();
            if request.digest() == request_digest {
                return flags;
            }
        }
        Vec::new()
    }

    /// Returns the commands that operators have submitted, whether or not they execute.
    pub fn list_commands(&self) -> impl Iterator<Item = SignedCommand> {
        (self.requests())
            .filter(|request| matches!(request.submitter(), Submitter::Operator(_)))
            .filter_map(|request| match request.decode_operation() {
                Operation::Admin(command) => Some(command),
                _ => None,
            })
    }

    pub fn request_count(&self) -> usize {
        self.batches.iter().map(|it| it.requests().len()).sum()
    }

    pub fn transfer_count(&self) -> usize {
        self.batches.iter().map(|it| it.transfer_count()).sum()
    }

    /// Returns the block's ledger time, given that of the previous block.
    pub fn compute_time(&self, previous_time: Timestamp) -> Timestamp {
        if let Some(time) = self.proposal.time {
            return time.max(previous_time);
        }
        self.batches
            .iter()
            .map(|batch| batch.timestamp())
            .fold(previous_time, Timestamp::max)
    }
}

/// The result of executing a block.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct BlockHeader {
    pub height: Height,
    pub time: Timestamp,
    /// The digest of the block's proposal, which covers every earlier block and batch.
    pub chain_hash: Digest,
    pub state_hash: Digest,
    /// The Merkle root of the outcomes, one leaf per request.
    pub outcome_root: Digest,
}

impl BlockHeader {
    /// Returns the 32 bytes that a node's reply signs.
    pub fn compute_signing_digest(&self, era_id: &Digest) -> Digest {
        compute_signing_digest(era_id, &self.compute_digest())
    }
}

impl Signable for BlockHeader {
    const DOMAIN: &'static str = "dimora/reply/1";
}

/// One node's attestation that a block is committed, durable and executed with this result.
pub type Reply = Signed<BlockHeader>;

/// f+1 matching replies, of which at least one is from a correct node.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BlockCertificate {
    pub header: BlockHeader,
    #[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")]
    pub replies: Vec<ReplySignature>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockCertificateError {
    #[error("block {height} needs replies from {required} different nodes")]
    TooFewReplies { height: Height, required: usize },
    #[error("the reply of node {node} for block {height} has an invalid signature")]
    InvalidSignature { height: Height, node: NodeId },
    /// The certificate may be genuine, but whoever has stolen the key can make a false one.
    #[error("the certificate of block {height} needs a revoked key of node {node}")]
    RevokedKey { height: Height, node: NodeId },
    #[error(
        "the certificate of block {height} needs a key of node {node} from an update without a receipt"
    )]
    UnprovenKey { height: Height, node: NodeId },
    #[error(
        "block {height} was rolled back: era {era} resumed the ledger after block {base_height}"
    )]
    RolledBack {
        height: Height,
        era: u32,
        base_height: Height,
    },
}

impl ReplySignature {
    /// Returns true if one of the node's keys that are not revoked has signed `message`.
    pub fn verify(&self, message: &Digest, committee: &Committee) -> bool {
        let mut keys = committee.get_accepted_keys(self.node);
        keys.any(|key| key.verify(message, &self.signature))
    }
}

impl BlockCertificate {
    /// Checks that f+1 nodes have signed under keys that are not revoked, whatever the height (T2).
    /// A further reply under a revoked or an unproven key is ignored.
    /// Replies of an earlier era count only if the later eras have kept the block.
    pub fn verify(&self, committee: &Committee) -> Result<(), BlockCertificateError> {
        let (height, digest) = (self.header.height, &self.header.chain_hash);
        let is_signed_in = |index: &usize| {
            let message = self
                .header
                .compute_signing_digest(&committee.eras()[*index].id);
            (self.replies.first()).is_some_and(|it| it.verify(&message, &committee.with_all_keys()))
        };
        let result = self.verify_in_era(committee);
        if let Err(BlockCertificateError::InvalidSignature { .. }) = result
            && let Some(index) = (0..committee.eras().len() - 1).rfind(is_signed_in)
        {
            let earlier = committee.at_era(index);
            let Some(era) = committee.find_rollback(index, height, digest) else {
                return self.verify_in_era(&earlier);
            };
            self.verify_in_era(&earlier.with_all_keys())?;
            return Err(BlockCertificateError::RolledBack {
                height,
                era: era.record.era,
                base_height: era.record.base_height(),
            });
        }
        result
    }

    fn verify_in_era(&self, committee: &Committee) -> Result<(), BlockCertificateError> {
        let (height, required) = (self.header.height, committee.weak_quorum());
        if !has_distinct_signers(self.replies.iter().map(|reply| reply.node), required) {
            return Err(BlockCertificateError::TooFewReplies { height, required });
        }
        let message = self.header.compute_signing_digest(committee.era_id());
        if self.is_signed_with_first_keys(&message, committee) {
            return Ok(());
        }
        let mut ignored = Vec::new();
        for reply in &self.replies {
            if reply.verify(&message, committee) {
                continue;
            }
            let node = reply.node;
            if !reply.verify(&message, &committee.with_all_keys()) {
                return Err(BlockCertificateError::InvalidSignature { height, node });
            }
            let mut unproven_keys = committee.get_unproven_keys(node);
            ignored.push(
                match unproven_keys.any(|key| key.verify(&message, &reply.signature)) {
                    true => BlockCertificateError::UnprovenKey { height, node },
                    false => BlockCertificateError::RevokedKey { height, node },
                },
            );
        }
        if self.replies.len() - ignored.len() < required {
            return Err(ignored.swap_remove(0));
        }
        Ok(())
    }

    /// Checks each reply under its node's first accepted key, in one batch at half the cost.
    fn is_signed_with_first_keys(&self, message: &Digest, committee: &Committee) -> bool {
        let mut verifier = BatchVerifier::default();
        for reply in &self.replies {
            let Some(key) = committee.get_accepted_keys(reply.node).next() else {
                return false;
            };
            verifier.add(key, message, &reply.signature);
        }
        verifier.verify()
    }
}
