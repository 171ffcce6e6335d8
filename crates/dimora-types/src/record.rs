//! The id index's record of one transfer, kept for the id window.
//!
//! Encoding: status (1 or 2 bytes), payee (varint), amount (varint), currency (3), fingerprint (8),
//! height (varint), `retain_until` (varint). That is about 28 bytes.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::currency::Currency;
use crate::hash::hash_short_input;
use crate::ids::{BankId, Height, Timestamp};
use crate::money::Amount;
use crate::outcome::TransferStatus;
use crate::transfer::Transfer;
use crate::varint::{read_varint, write_varint};

/// What two submissions under one key must share to be the same transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PaymentDetails {
    pub payee: BankId,
    pub amount: Amount,
    pub currency: Currency,
    /// A truncated hash of the reference and the two-phase flag. The other details are kept in
    /// full, so a collision cannot misstate who was paid or how much.
    pub fingerprint: [u8; 8],
}

impl From<&Transfer> for PaymentDetails {
    #[inline]
    fn from(transfer: &Transfer) -> Self {
        let reference = transfer.reference.as_bytes();
        let prefix = [transfer.is_two_phase.into(), reference.len() as u8];
        let digest = hash_short_input("dimora/details/1", &[&prefix, reference]);
        Self {
            payee: transfer.payee,
            amount: transfer.amount,
            currency: transfer.currency,
            fingerprint: std::array::from_fn(|index| digest.0[index]),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransferRecord {
    pub status: TransferStatus,
    pub details: PaymentDetails,
    /// The block in which the transfer reached `status`.
    pub height: Height,
    /// The last ledger time at which the record counts. It never decreases.
    pub retain_until: Timestamp,
}

impl BorshSerialize for TransferRecord {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.status.serialize(writer)?;
        write_varint(&self.details.payee.0.into(), writer)?;
        write_varint(&self.details.amount.0, writer)?;
        (self.details.currency, self.details.fingerprint).serialize(writer)?;
        write_varint(&self.height, writer)?;
        write_varint(&self.retain_until.0, writer)
    }
}

impl BorshDeserialize for TransferRecord {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self {
            status: TransferStatus::deserialize_reader(reader)?,
            details: PaymentDetails {
                payee: BankId(read_varint(reader)?),
                amount: Amount(read_varint(reader)?),
                currency: Currency::deserialize_reader(reader)?,
                fingerprint: BorshDeserialize::deserialize_reader(reader)?,
            },
            height: read_varint(reader)?,
            retain_until: Timestamp(read_varint(reader)?),
        })
    }
}
