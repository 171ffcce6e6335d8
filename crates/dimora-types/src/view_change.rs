//! The messages that carry an instance's state into a new view.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::certificate::ProposalCertificate;
use crate::committee::Committee;
use crate::encoding::decode_list;
use crate::hash::Tip;
use crate::ids::{Height, InstanceId, InstanceView, Rank};
use crate::limits::MAX_NODE_COUNT;
use crate::signed::{Signable, Signed, has_distinct_signers};

/// The signer's promise to vote in no view below `view`, with its state when it made the promise.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ViewChange {
    pub instance: InstanceId,
    pub view: InstanceView,
    /// The rank of the signer's highest prepared proposal. The height is 0 if it has none.
    pub lock_rank: Rank,
    /// The height in each lane that the signer can prove certified.
    #[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")]
    pub certified_heights: Vec<Height>,
}

impl Signable for ViewChange {
    const DOMAIN: &'static str = "dimora/view-change/1";
}

/// Justifies the first proposal of a view: it must extend `base` and cover every view change's
/// certified heights (I3).
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct NewView {
    pub instance: InstanceId,
    pub view: InstanceView,
    #[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")]
    pub view_changes: Vec<Arc<Signed<ViewChange>>>,
    /// A prepare certificate that ranks at least as high as every view change's lock.
    pub base: Option<Arc<ProposalCertificate>>,
}

impl Signable for NewView {
    const DOMAIN: &'static str = "dimora/new-view/1";
}

/// Returns the rank of the proposal that `lock` certifies.
pub fn get_rank(lock: Option<&Arc<ProposalCertificate>>) -> Rank {
    lock.map(|lock| (lock.proposal.view, lock.proposal.height()))
        .unwrap_or_default()
}

impl NewView {
    pub fn base_tip(&self) -> Tip {
        self.base
            .as_ref()
            .map_or(Tip::GENESIS, |base| base.proposal.tip())
    }
}

impl Signed<NewView> {
    /// `is_base_valid` checks the signatures of the base.
    pub fn is_authentic(
        &self,
        committee: &Committee,
        is_base_valid: impl Fn(&ProposalCertificate) -> bool,
    ) -> bool {
        let base_rank = get_rank(self.base.as_ref());
        let signers = self
            .view_changes
            .iter()
            .map(|view_change| view_change.signer());
        self.signer() == committee.get_primary(self.instance, self.view)
            && base_rank.0 < self.view
            && has_distinct_signers(signers, committee.quorum())
            && self.verify(committee)
            && self.view_changes.iter().all(|view_change| {
                (view_change.instance, view_change.view) == (self.instance, self.view)
                    && view_change.lock_rank <= base_rank
                    && view_change.verify(committee)
            })
            && self
                .base
                .as_ref()
                .is_none_or(|base| base.proposal.instance == self.instance && is_base_valid(base))
    }
}
