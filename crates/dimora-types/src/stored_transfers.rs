//! Random access to the transfers of a stored request, without copying or hashing the request.

use std::ops::Range;

use borsh::BorshDeserialize;

use crate::ids::BankId;
use crate::keys::PublicKey;
use crate::operation::{Submitter, TAG_CALL_NONCE, TAG_NONCE, TAG_TRANSFERS, read_item_count};
use crate::request::RequestNonce;
use crate::transfer::Transfer;
use crate::transfer_view::TransferView;

/// It trusts the checksum of the caller, and validates only the transfers that it returns.
pub struct StoredTransfers {
    buffer: Vec<u8>,
    /// `None` unless the request holds transfers of a bank.
    payer: Option<BankId>,
    transfer_count: usize,
    /// The offset in `buffer` of each transfer that has been located so far. It is never empty.
    offsets: Vec<usize>,
}

impl StoredTransfers {
    /// `sender`, and `content_range` of `buffer`, are the parts of [`crate::SignedRequest::split_body`].
    /// Returns `None` if they are malformed.
    pub fn new(sender: &[u8], mut buffer: Vec<u8>, content_range: Range<usize>) -> Option<Self> {
        let (_, submitter) = <(PublicKey, Submitter)>::try_from_slice(sender).ok()?;
        buffer.truncate(content_range.end);
        let mut reader = buffer.get(content_range)?;
        if matches!(reader.first(), Some(&(TAG_NONCE | TAG_CALL_NONCE))) {
            <(u8, RequestNonce)>::deserialize(&mut reader).ok()?;
        }
        let transfer_count = match *reader.split_off_first()? {
            TAG_TRANSFERS => read_item_count(&mut reader).ok()?,
            _ => 0,
        };
        Some(Self {
            payer: submitter.as_bank(),
            transfer_count,
            offsets: vec![buffer.len() - reader.len()],
            buffer,
        })
    }

    /// Returns the payer and the transfer at `index`, if the request has a valid one there.
    pub fn get_transfer(&mut self, index: usize) -> Option<(BankId, Transfer)> {
        let payer = self.payer.filter(|_| index < self.transfer_count)?;
        while self.offsets.len() <= index {
            let mut reader = &self.buffer[*self.offsets.last()?..];
            TransferView::parse(&mut reader)?;
            self.offsets.push(self.buffer.len() - reader.len());
        }
        let view = TransferView::parse(&mut &self.buffer[self.offsets[index]..]);
        Some((payer, view.filter(TransferView::is_valid)?.to_transfer()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Amount, Currency, Digest, Operation, SealedDetails, SecretKey, SignedRequest, Timestamp,
    };

    #[test]
    fn transfers_are_found_in_any_order_and_never_beyond_the_content() {
        let build_transfer = |number: u8| Transfer {
            details: (number == 1)
                .then(|| SealedDetails::from_random_bytes(300, |bytes| bytes.fill(3)).into()),
            reference: "x".repeat(number.into()).parse().unwrap(),
            ..Transfer::new(
                u128::from(number).into(),
                BankId(2),
                Amount(5),
                Currency::EUR,
                Timestamp(1),
            )
        };
        let operation = Operation::Transfers((0..4).map(build_transfer).collect());
        let (key, payer) = (SecretKey::from_seed([1; 32]), BankId(7));
        let (era_id, submitter) = (Digest::default(), Submitter::Bank(payer));
        for request in [
            SignedRequest::sign(&era_id, submitter, &key, &operation),
            SignedRequest::sign_with_nonce(
                &era_id,
                submitter,
                &key,
                Default::default(),
                &operation,
            ),
        ] {
            let request = request.unwrap();
            let (sender, content) = request.split_body();
            let buffer = [&[9; 5], content, content].concat();
            let open = |length| StoredTransfers::new(sender, buffer.clone(), 5..5 + length);
            let mut transfers = open(content.len()).unwrap();
            for index in [2, 0, 3, 1] {
                let expected = Some((payer, build_transfer(index)));
                assert_eq!(transfers.get_transfer(index.into()), expected);
            }
            assert_eq!(transfers.get_transfer(4), None);
            for length in 0..content.len() {
                assert_eq!(open(length).and_then(|mut it| it.get_transfer(3)), None);
            }
        }
    }
}
