//! A vote vector: all of a node's current acks and votes, under one signature.
//!
//! Votes are cumulative, so the newest vote vector supersedes all earlier ones. Its size and the cost
//! of its signature depend on neither the load nor the number of proposals in flight.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::committee::Committee;
use crate::encoding::decode_list;
use crate::hash::Tip;
use crate::ids::{Height, InstanceView};
use crate::limits::{MAX_INSTANCE_COUNT, MAX_NODE_COUNT};
use crate::signed::{Signable, Signed};

pub type SignedVoteVector = Signed<VoteVector>;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteVector {
    /// Increases with every vote vector that the node signs, across restarts.
    pub sequence: u64,
    /// One ack per lane.
    #[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")]
    pub acks: Vec<Ack>,
    /// One entry per instance.
    #[borsh(deserialize_with = "decode_list::<MAX_INSTANCE_COUNT, _>")]
    pub votes: Vec<Votes>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ack {
    /// Every batch up to this one is on the signer's disk or is already certified.
    pub stored: Tip,
    /// The banks' signatures in the ancestors of `stored` are valid up to this height.
    pub verified_height: Height,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Votes {
    /// The view that the signer is in, and in which `prepare` and `commit` are cast.
    pub view: InstanceView,
    /// The highest view that the signer has voted to enter.
    pub voted_view: InstanceView,
    pub prepare: Tip,
    pub commit: Tip,
}

/// The two rounds of voting on a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Prepare,
    Commit,
}

impl Votes {
    pub fn get_tip(&self, phase: Phase) -> Tip {
        match phase {
            Phase::Prepare => self.prepare,
            Phase::Commit => self.commit,
        }
    }
}

impl Signable for VoteVector {
    /// Journals and certificates hold signatures under this domain, so it keeps the type's former name.
    const DOMAIN: &'static str = "dimora/statement/1";
}

impl SignedVoteVector {
    /// Returns true if there is one ack per lane, one entry per instance and a valid signature.
    pub fn is_authentic(&self, committee: &Committee) -> bool {
        self.acks.len() == committee.node_count()
            && self.votes.len() == committee.instance_count()
            && self.verify(committee)
    }
}
