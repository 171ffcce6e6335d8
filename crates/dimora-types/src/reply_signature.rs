//! One node's signature in a block certificate or in the receipt of an update.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::ids::NodeId;
use crate::keys::Signature;

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct ReplySignature {
    pub node: NodeId,
    pub signature: Signature,
}
