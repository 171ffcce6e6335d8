//! Evidence: the reason why a view ended, in a form that verifies offline (R5).

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::committee::MAX_NODE_COUNT;
use crate::complaint::Complaint;
use crate::encoding::decode_list;
use crate::ids::View;
use crate::proposal::SignedProposal;
use crate::signed::{Signable, Signed};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Evidence {
    /// The view whose primary was replaced.
    pub view: View,
    pub proof: Proof,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Proof {
    /// Complaints of 2f+1 nodes that one node heard while all were live.
    Complaints(
        #[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")] Vec<Arc<Signed<Complaint>>>,
    ),
    /// Two proposals that no correct primary signs: see [`are_contradictory`].
    Misbehavior {
        first: Arc<SignedProposal>,
        second: Arc<SignedProposal>,
    },
    /// The primary's own request to be replaced.
    Handover(Arc<Signed<Resignation>>),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Resignation {
    pub view: View,
}

impl Signable for Resignation {
    const DOMAIN: &'static str = "dimora/resignation/1";
}

/// Returns true if two proposals of one instance and view differ at one height, or if `second`
/// follows `first` and moves a lane backwards. It does not check the signatures.
pub fn are_contradictory(first: &SignedProposal, second: &SignedProposal) -> bool {
    let is_conflict = first.height() == second.height() && first.digest() != second.digest();
    let is_regression = second.parent == first.tip() && !second.cut.extends(&first.cut);
    (first.instance, first.view) == (second.instance, second.view) && (is_conflict || is_regression)
}
