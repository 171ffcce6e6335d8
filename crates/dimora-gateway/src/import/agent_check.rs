//! A bank identifier that a reader has found in a file, and the party that it must agree with.

use std::borrow::Cow;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{Bank, BankId, Label, is_bic};

use crate::banks::BIC_PARTY_LENGTH;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Party {
    Payer,
    Payee(Label),
    /// The payer, or this payee.
    Either(Label),
    /// No member, because a CSV row that named one there would have a second reading, which `field`
    /// describes. It has the number of that row, if the check comes with a later one.
    NonMember(Option<u64>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum AliasKind {
    Bic,
    MemberId,
    /// May be a customer's name, so it is looked up in the cluster file and never sent to a node.
    FreeText,
    Other,
}

/// An identifier in the file that must not name another member than `party`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct AgentCheck {
    pub party: Party,
    /// The element or column.
    pub field: Cow<'static, str>,
    pub kind: AliasKind,
    pub alias: Label,
    /// Whether `alias` must name `party`. Otherwise it may also name a bank outside the ledger.
    pub is_required: bool,
}

impl AgentCheck {
    /// Returns the check that `text` names no other member than `party`, if it could name one.
    pub fn for_free_text(field: &str, party: Party, text: &str) -> Option<Self> {
        Some(Self {
            party,
            field: field.to_owned().into(),
            kind: AliasKind::FreeText,
            alias: text.parse().ok()?,
            is_required: false,
        })
    }

    /// Returns the same for `text` as a name, and for each of its words that has the form of a BIC.
    /// Digits alone are a customer's number, and no bank's member id.
    pub fn list_for_cell(field: &str, party: &Party, text: &str) -> Vec<Self> {
        let words = text.split(|it: char| !it.is_alphanumeric());
        let bics = words.filter(|word| *word != text && is_bic(word));
        (std::iter::once(text).chain(bics))
            .filter(|alias| alias.contains(char::is_alphabetic))
            .filter_map(|alias| Self::for_free_text(field, party.clone(), alias))
            .collect()
    }

    pub fn is_satisfied(&self, expected: &Bank, actual: Option<BankId>) -> bool {
        let Some(actual) = actual else {
            // A bank without a registered member id cannot contradict one.
            let is_unverifiable = self.kind == AliasKind::MemberId
                && expected.member_id.is_none()
                && self.party != Party::Payer;
            return !self.is_required || is_unverifiable;
        };
        // A BIC that matches a bank's name or member id is not that bank's BIC.
        let get_party = |bic: &Label| Some(bic.as_str().get(..BIC_PARTY_LENGTH)?.to_uppercase());
        let has_kind = self.kind != AliasKind::Bic
            || (expected.bic.as_ref()).is_some_and(|bic| get_party(bic) == get_party(&self.alias));
        actual == expected.id && has_kind
    }
}
