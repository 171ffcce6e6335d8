//! The form in which a node holds the outcomes of a block.

use std::borrow::Cow;
use std::{io, slice};

use borsh::BorshSerialize;
use dimora_types::{Outcome, TransferResult};

/// The encoded variant of [`Outcome::Transfers`].
const TRANSFERS_TAG: u8 = 0;

/// An [`Outcome`] in 16 bytes, with the same encoding. That of one transfer or resolution has no allocation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PackedOutcome(Content);

#[derive(Clone, Debug, PartialEq, Eq)]
enum Content {
    OneResult(TransferResult),
    /// It is never a list of one result, so that equal outcomes have equal forms.
    Other(Box<Outcome>),
}

impl PackedOutcome {
    #[inline(always)]
    pub(crate) fn from_results(results: &[TransferResult]) -> Self {
        Self(match results {
            [result] => Content::OneResult(*result),
            _ => Content::Other(Box::new(Outcome::Transfers(results.to_vec()))),
        })
    }

    /// Returns the results if it is an [`Outcome::Transfers`].
    #[inline]
    pub fn get_results(&self) -> Option<&[TransferResult]> {
        match &self.0 {
            Content::OneResult(result) => Some(slice::from_ref(result)),
            Content::Other(outcome) => match &**outcome {
                Outcome::Transfers(results) => Some(results),
                _ => None,
            },
        }
    }

    /// It allocates only for a list of one result.
    pub fn to_outcome(&self) -> Cow<'_, Outcome> {
        match &self.0 {
            Content::OneResult(result) => Cow::Owned(Outcome::Transfers(vec![*result])),
            Content::Other(outcome) => Cow::Borrowed(outcome),
        }
    }

    pub fn into_outcome(self) -> Outcome {
        match self.0 {
            Content::OneResult(result) => Outcome::Transfers(vec![result]),
            Content::Other(outcome) => *outcome,
        }
    }
}

impl From<Outcome> for PackedOutcome {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Transfers(results) if results.len() == 1 => Self::from_results(&results),
            outcome => Self(Content::Other(Box::new(outcome))),
        }
    }
}

impl PartialEq<Outcome> for PackedOutcome {
    fn eq(&self, other: &Outcome) -> bool {
        *self.to_outcome() == *other
    }
}

impl BorshSerialize for PackedOutcome {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match &self.0 {
            Content::OneResult(result) => (TRANSFERS_TAG, 1u32, result).serialize(writer),
            Content::Other(outcome) => outcome.serialize(writer),
        }
    }
}

#[cfg(test)]
mod tests {
    use dimora_types::{TransferStatus, encode};

    use super::*;

    #[test]
    fn a_packed_outcome_has_the_encoding_and_the_results_of_its_outcome() {
        assert_eq!(size_of::<PackedOutcome>(), 16);
        let result = TransferResult::new(TransferStatus::Pending, 7);
        let lists = (0..3).map(|count| Outcome::Transfers(vec![result; count]));
        for outcome in lists.chain([Outcome::AdminSequence(1)]) {
            let packed = PackedOutcome::from(outcome.clone());
            assert_eq!(encode(&packed), encode(&outcome));
            if let Some(results) = packed.get_results() {
                assert_eq!(Outcome::Transfers(results.to_vec()), outcome);
                assert_eq!(PackedOutcome::from_results(results), packed);
            }
            assert_eq!(packed, outcome);
            assert_eq!(packed.into_outcome(), outcome);
        }
    }
}
