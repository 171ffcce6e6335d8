//! Evidence: the reason why a view ended, in a form that verifies offline (R5).
//!
//! A proof shows that a view could be ended. Endorsements show that this is why it did end.

use std::io::{self, Read as _};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::complaint::{Complaint, Finding};
use crate::encoding::{self, decode_list};
use crate::hash::{Digest, hash_value};
use crate::ids::View;
use crate::limits::MAX_NODE_COUNT;
use crate::proposal::SignedProposal;
use crate::signed::{Signable, Signed};
use crate::varint::build_decode_error;
use crate::view_change::NewView;

/// The index of [`Proof::Endorsed`].
const TAG_ENDORSED: u8 = 5;

/// The flags of an [`Endorsement`].
const FLAG_CAUSE: u8 = 1;
const FLAG_ATTESTATIONS: u8 = 2;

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
    /// The primary's statement that it cannot go on in its view.
    Resignation(Arc<Signed<ForcedResignation>>),
    /// Two different new-view messages of the master for one view.
    ConflictingNewViews {
        #[serde(with = "encoding::hex_encoding")]
        first: Arc<Signed<NewView>>,
        #[serde(with = "encoding::hex_encoding")]
        second: Arc<Signed<NewView>>,
    },
    /// Another kind of proof, and what nodes signed as they left the view. A node submits its own
    /// endorsement, and the ledger records at least f+1. The complaints are empty if the endorsements
    /// confirm no cause.
    Endorsed {
        #[borsh(deserialize_with = "decode_unendorsed_proof")]
        proof: Box<Proof>,
        #[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")]
        endorsements: Vec<Arc<Signed<Endorsement>>>,
    },
}

/// Refuses a nested endorsement, whose depth could overflow the stack.
fn decode_unendorsed_proof(reader: &mut dyn io::Read) -> io::Result<Box<Proof>> {
    let mut tag = [0];
    reader.read_exact(&mut tag)?;
    if tag == [TAG_ENDORSED] {
        return Err(build_decode_error("an endorsed proof holds another one"));
    }
    BorshDeserialize::deserialize_reader(&mut tag.as_slice().chain(reader))
}

/// Why a view ends. The causes before `Complaints` are signed by the primary, and ascend in severity.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Handover,
    Resignation(ResignationReason),
    Misbehavior,
    Complaints,
}

impl Cause {
    /// Returns true if an endorsement of this cause counts for a proof of `proven`.
    ///
    /// A primary can send each node another of its statements, so that none has f+1 endorsements.
    /// So they count together, for the most severe one. Only the primary can sign its proof.
    pub fn supports(self, proven: Self) -> bool {
        self == proven || (self < proven && proven != Self::Complaints)
    }
}

/// What a node knows first hand as it leaves `view`. A correct node signs one, at that moment.
///
/// Encoding: the view, a byte of flags, the cause if there is one, and the optional finding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endorsement {
    pub view: View,
    /// The cause whose whole proof the node has accepted, or `None` if it only followed other votes.
    pub cause: Option<Cause>,
    /// The finding of the node's own complaint, if that is still live.
    pub finding: Option<Finding>,
    /// True from evidence format 3 on, so that no file with it can pass for one of an earlier format.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_attestations: bool,
}

impl BorshSerialize for Endorsement {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = (FLAG_CAUSE * u8::from(self.cause.is_some()))
            | (FLAG_ATTESTATIONS * u8::from(self.needs_attestations));
        BorshSerialize::serialize(&(self.view, flags), writer)?;
        if let Some(cause) = &self.cause {
            BorshSerialize::serialize(cause, writer)?;
        }
        BorshSerialize::serialize(&self.finding, writer)
    }
}

impl BorshDeserialize for Endorsement {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (view, flags) = <(View, u8)>::deserialize_reader(reader)?;
        if flags > (FLAG_CAUSE | FLAG_ATTESTATIONS) {
            return Err(build_decode_error("an endorsement has an unknown flag"));
        }
        let cause = (flags & FLAG_CAUSE != 0).then(|| Cause::deserialize_reader(reader));
        Ok(Self {
            view,
            cause: cause.transpose()?,
            finding: BorshDeserialize::deserialize_reader(reader)?,
            needs_attestations: flags & FLAG_ATTESTATIONS != 0,
        })
    }
}

/// A node's statement that its ledger has recorded exactly the evidence with this digest. The signed
/// messages in evidence verify one by one, so only this shows that none was removed or exchanged.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attestation {
    pub evidence_digest: Digest,
}

impl Signable for Attestation {
    const DOMAIN: &'static str = "dimora/attestation/1";
}

impl Endorsement {
    /// Returns true if this endorsement counts for a proof of `proven`.
    pub fn supports(&self, proven: Cause) -> bool {
        self.cause.is_some_and(|cause| cause.supports(proven))
    }
}

impl Signable for Endorsement {
    const DOMAIN: &'static str = "dimora/endorsement/1";
}

impl Proof {
    pub fn get_cause(&self) -> Cause {
        match self {
            Self::Complaints(_) => Cause::Complaints,
            Self::Misbehavior { .. } | Self::ConflictingNewViews { .. } => Cause::Misbehavior,
            Self::Handover(_) => Cause::Handover,
            Self::Resignation(resignation) => Cause::Resignation(resignation.reason),
            Self::Endorsed { proof, .. } => proof.get_cause(),
        }
    }

    /// Returns the proof without its endorsements, and the endorsements.
    pub fn split_endorsements(&self) -> (&Self, &[Arc<Signed<Endorsement>>]) {
        match self {
            Self::Endorsed {
                proof,
                endorsements,
            } => (proof, endorsements),
            proof => (proof, &[]),
        }
    }
}

impl Evidence {
    /// Returns the endorsement of this evidence by a node that has no live complaint.
    pub fn build_endorsement(&self) -> Endorsement {
        Endorsement {
            view: self.view,
            cause: Some(self.proof.get_cause()),
            finding: None,
            needs_attestations: true,
        }
    }

    pub fn build_attestation(&self) -> Attestation {
        Attestation {
            evidence_digest: hash_value("dimora/evidence/1", self),
        }
    }

    /// Returns the evidence with `endorsement` as its only one, which is what a node submits.
    pub fn with_endorsement(&self, endorsement: Arc<Signed<Endorsement>>) -> Self {
        let proof = Proof::Endorsed {
            proof: Box::new(self.proof.split_endorsements().0.clone()),
            endorsements: vec![endorsement],
        };
        Self {
            view: self.view,
            proof,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Resignation {
    pub view: View,
}

impl Signable for Resignation {
    const DOMAIN: &'static str = "dimora/resignation/1";
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum ResignationReason {
    /// It cannot prove that its own proposal is certified.
    UnprovableProposal,
    /// It holds a proposal of an earlier rule version.
    OldRuleVersion,
    /// The time of its proposal is no longer acceptable to voters.
    StaleTime,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForcedResignation {
    pub view: View,
    pub reason: ResignationReason,
}

impl Signable for ForcedResignation {
    const DOMAIN: &'static str = "dimora/resignation/2";
}

/// Returns true if two proposals of one instance and view differ at one height, or if `second`
/// follows `first` and moves a lane backwards. It does not check the signatures.
pub fn are_contradictory(first: &SignedProposal, second: &SignedProposal) -> bool {
    let is_conflict = first.height() == second.height() && first.digest() != second.digest();
    let is_regression = second.parent == first.tip() && !second.cut.extends(&first.cut);
    (first.instance, first.view) == (second.instance, second.view) && (is_conflict || is_regression)
}
