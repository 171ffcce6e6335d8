//! Many administration actions under one set of signatures. All of them take effect, or none.
//!
//! A change of the members becomes a public update of the cluster file, and amounts are
//! confidential. So the operators sign the *redacted* batch, in which a salted digest replaces the
//! actions on accounts, and the same signatures verify both forms.

use std::io::{self, Read as _};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::admin::{AdminAction, AdminError};
use crate::encoding::decode_list;
use crate::hash::{Digest, hash_value};
use crate::varint::build_decode_error;

pub const MAX_BATCH_ACTION_COUNT: usize = 10_000;

/// The first byte of an encoded [`AdminAction::Batch`].
const TAG_BATCH: u8 = 11;
/// The first byte of an encoded [`AdminError::BatchAction`].
const TAG_BATCH_ERROR: u8 = 24;

/// The actions on members execute first. No action on an account depends on a key or a suspension,
/// so the result is that of any order that registers each bank before its use.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ActionBatch {
    #[borsh(deserialize_with = "decode_actions")]
    pub members: Vec<AdminAction>,
    pub accounts: AccountActions,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum AccountActions {
    Listed {
        /// Random, so that nobody can test a guess of `actions` against the digest.
        salt: Digest,
        #[borsh(deserialize_with = "decode_actions")]
        actions: Vec<AdminAction>,
    },
    Redacted(Digest),
}

impl ActionBatch {
    pub fn new(actions: Vec<AdminAction>, salt: Digest) -> Self {
        let (members, actions) = actions
            .into_iter()
            .partition(AdminAction::changes_directory);
        let accounts = AccountActions::Listed { salt, actions };
        Self { members, accounts }
    }

    /// Empty in a redacted batch.
    pub fn account_actions(&self) -> &[AdminAction] {
        match &self.accounts {
            AccountActions::Listed { actions, .. } => actions,
            AccountActions::Redacted(_) => &[],
        }
    }

    pub fn is_redacted(&self) -> bool {
        matches!(self.accounts, AccountActions::Redacted(_))
    }

    pub fn to_redacted(&self) -> Self {
        let digest = match &self.accounts {
            AccountActions::Redacted(digest) => *digest,
            listed => hash_value("dimora/account-actions/1", listed),
        };
        Self {
            members: self.members.clone(),
            accounts: AccountActions::Redacted(digest),
        }
    }

    /// Checks the number of actions, and that each is of a kind that its list may hold.
    pub fn check_structure(&self) -> Result<(), AdminError> {
        let accounts = self.account_actions();
        let is_valid = self.members.len() + accounts.len() <= MAX_BATCH_ACTION_COUNT
            && self
                .members
                .iter()
                .all(|it| it.get_changed_bank().is_some())
            && accounts.iter().all(|it| it.as_account_change().is_some());
        is_valid.then_some(()).ok_or(AdminError::InvalidBatch)
    }
}

/// A value of a recursive enum, other than its variant `TAG`. Decoding refuses that variant before
/// it recurses, so no input can overflow the stack.
struct Leaf<T, const TAG: u8>(T);

impl<T: BorshDeserialize, const TAG: u8> BorshDeserialize for Leaf<T, TAG> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let tag = [u8::deserialize_reader(reader)?];
        if tag == [TAG] {
            return Err(build_decode_error("a batch holds another batch"));
        }
        // The trait object ends the recursion of the reader's type.
        let reader: &mut dyn io::Read = reader;
        T::deserialize_reader(&mut tag.as_slice().chain(reader)).map(Self)
    }
}

fn decode_actions(reader: &mut impl io::Read) -> io::Result<Vec<AdminAction>> {
    let leaves = decode_list::<MAX_BATCH_ACTION_COUNT, Leaf<_, TAG_BATCH>>(reader)?;
    Ok(leaves.into_iter().map(|leaf| leaf.0).collect())
}

pub(crate) fn decode_batch_cause(reader: &mut impl io::Read) -> io::Result<Box<AdminError>> {
    Leaf::<_, TAG_BATCH_ERROR>::deserialize_reader(reader).map(|leaf| Box::new(leaf.0))
}
