//! A pending transfer, and the form in which the ledger holds it.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{
    BankId, Digest, Hasher, RuleVersion, Timestamp, Transfer, TransferId, TransferKey,
    TransferPosition, read_if_flagged, write_if_present,
};

use crate::timeline::SegmentId;

const ENCODED: &str = "`StoredPending::new` has encoded the transfer";

/// A two-phase transfer whose amount is reserved.
#[derive(Clone, Debug)]
pub(crate) struct PendingTransfer {
    /// Its details have no ciphertext, which stays in the log.
    pub transfer: Transfer,
    /// It and `expires_at` are ledger times of `segment`, without that segment's correction.
    pub reserved_at: Timestamp,
    pub expires_at: Timestamp,
    /// Present exactly if the transfer has details.
    pub position: Option<TransferPosition>,
    /// It is 0 before rule version 3, whose encodings lack it.
    pub segment: SegmentId,
}

/// The encoding of the payer, the [`PendingTransfer`] and its segment. It takes about 110 bytes, a
/// third of the decoded form, and the hash and the snapshots read it as it is.
#[derive(Clone, Debug)]
pub(crate) struct StoredPending(Arc<[u8]>);

impl StoredPending {
    /// `buffer` only saves an allocation.
    pub fn new(payer: BankId, pending: &PendingTransfer, buffer: &mut Vec<u8>) -> Self {
        buffer.clear();
        ((payer, pending, pending.segment).serialize(buffer))
            .expect("writing to a Vec cannot fail");
        Self(buffer[..].into())
    }

    /// The transfer's encoding starts with its id.
    #[inline]
    pub fn get_key(&self) -> TransferKey {
        let (payer, rest) = self.0.split_first_chunk().expect(ENCODED);
        TransferKey {
            payer: BankId(u32::from_le_bytes(*payer)),
            id: TransferId(*rest.first_chunk().expect(ENCODED)),
        }
    }

    pub fn decode(&self) -> PendingTransfer {
        let reader = &mut &self.0[size_of::<BankId>()..];
        let transfer = Transfer::take_trusted(reader).expect(ENCODED);
        let mut pending = PendingTransfer::read_rest(transfer, reader).expect(ENCODED);
        pending.segment = SegmentId::deserialize(reader).expect(ENCODED);
        pending
    }

    /// Returns what a snapshot of `version` holds.
    pub fn get_encoding(&self, version: RuleVersion) -> &[u8] {
        let segment_offset = self.0.len() - size_of::<SegmentId>();
        match version {
            RuleVersion::V1 => &self.0[size_of::<BankId>()..segment_offset],
            RuleVersion::V2 => &self.0[..segment_offset],
            RuleVersion::V3 | RuleVersion::V4 => &self.0,
        }
    }

    /// It covers the segment unless that is 0, and not the payer.
    pub fn compute_digest(&self) -> Digest {
        let content = &self.0[size_of::<BankId>()..];
        match content.strip_suffix(&[0; size_of::<SegmentId>()]) {
            Some(content) => Hasher::new("dimora/pending/1").add_bytes(content).finish(),
            None => Hasher::new("dimora/pending/2").add_bytes(content).finish(),
        }
    }
}

impl BorshSerialize for PendingTransfer {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.transfer, self.reserved_at, self.expires_at).serialize(writer)?;
        write_if_present(self.position.as_ref(), writer)
    }
}

impl BorshDeserialize for PendingTransfer {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::read_rest(Transfer::deserialize_reader(reader)?, reader)
    }
}

impl PendingTransfer {
    /// Reads the fields that follow `transfer`.
    #[inline(always)]
    fn read_rest(transfer: Transfer, reader: &mut impl io::Read) -> io::Result<Self> {
        let (reserved_at, expires_at) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            position: read_if_flagged(transfer.details.is_some().into(), reader)?,
            transfer,
            reserved_at,
            expires_at,
            segment: Default::default(),
        })
    }
}
