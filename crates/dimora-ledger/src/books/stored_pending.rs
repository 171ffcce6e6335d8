//! A pending transfer, and the form in which the ledger holds it.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{
    BankId, Digest, Hasher, ItemTag, RuleVersion, Timestamp, Transfer, TransferId, TransferKey,
    TransferPosition, read_if_flagged, write_if_present,
};

use crate::prefetch::prefetch_lines;
use crate::timeline::SegmentId;

const ENCODED: &str = "`StoredPending::new` has encoded the transfer";

/// A two-phase transfer whose amount is reserved, unless it awaits its release.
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
    /// Absent if the transfer was reserved before rule version 4, whose encodings lack it.
    pub record: Option<RecordSummary>,
}

/// What the end of a reservation needs of its record, which may be on disk by then.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RecordSummary {
    pub retain_until: Timestamp,
    /// That of the record's fingerprint.
    pub tag: Option<ItemTag>,
}

/// A byte that is 1 without a tag and 2 with one, `retain_until` and the tag. It is zeros for no summary.
const SUMMARY_BYTES: usize = 1 + size_of::<Timestamp>() + size_of::<ItemTag>();

impl RecordSummary {
    fn append_encoding(summary: Option<Self>, buffer: &mut Vec<u8>) {
        let end = buffer.len() + SUMMARY_BYTES;
        if let Some(Self { retain_until, tag }) = summary {
            ((1 + u8::from(tag.is_some()), retain_until).serialize(buffer))
                .and_then(|()| write_if_present(tag.as_ref(), buffer))
                .expect("writing to a Vec cannot fail");
        }
        buffer.resize(end, 0);
    }

    pub fn read(reader: &mut &[u8]) -> io::Result<Option<Self>> {
        let (form, retain_until, tag): (u8, Timestamp, [u8; 8]) =
            BorshDeserialize::deserialize(reader)?;
        let tag = match (form, tag) {
            (0, [0, 0, 0, 0, 0, 0, 0, 0]) if retain_until.0 == 0 => return Ok(None),
            (1, [0, 0, 0, 0, 0, 0, 0, 0]) => None,
            (2, bytes) => Some(ItemTag::try_from_slice(&bytes)?),
            _ => {
                let message = format!("a pending transfer has an invalid summary of form {form}");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        };
        Ok(Some(Self { retain_until, tag }))
    }
}

/// The encoding of the payer, the [`PendingTransfer`], its segment and its summary. It takes about 110 bytes, a
/// third of the decoded form, and the hash and the snapshots read it as it is.
#[derive(Clone, Debug)]
pub(crate) struct StoredPending(Arc<[u8]>);

impl StoredPending {
    /// `buffer` only saves an allocation.
    pub fn new(payer: BankId, pending: &PendingTransfer, buffer: &mut Vec<u8>) -> Self {
        buffer.clear();
        ((payer, pending, pending.segment).serialize(buffer))
            .expect("writing to a Vec cannot fail");
        RecordSummary::append_encoding(pending.record, buffer);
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

    #[inline]
    pub fn prefetch_bytes(&self) {
        prefetch_lines::<3, _>(&self.0);
    }

    pub fn decode(&self) -> PendingTransfer {
        let reader = &mut &self.0[size_of::<BankId>()..];
        let transfer = Transfer::take_trusted(reader).expect(ENCODED);
        let mut pending = PendingTransfer::read_rest(transfer, reader).expect(ENCODED);
        pending.segment = SegmentId::deserialize(reader).expect(ENCODED);
        pending.record = RecordSummary::read(reader).expect(ENCODED);
        pending
    }

    /// Returns what a snapshot of `version` holds.
    pub fn get_encoding(&self, version: RuleVersion) -> &[u8] {
        let summary_offset = self.0.len() - SUMMARY_BYTES;
        let segment_offset = summary_offset - size_of::<SegmentId>();
        match version {
            RuleVersion::V1 => &self.0[size_of::<BankId>()..segment_offset],
            RuleVersion::V2 => &self.0[..segment_offset],
            RuleVersion::V3 => &self.0[..summary_offset],
            RuleVersion::V4 | RuleVersion::V5 => &self.0,
        }
    }

    /// It covers all but the payer. A transfer that an earlier rule version could hold has the digest
    /// that it had then.
    pub fn compute_digest(&self) -> Digest {
        let content = &self.0[size_of::<BankId>()..];
        let (domain, content) = match content.strip_suffix(&[0; SUMMARY_BYTES]) {
            None => ("dimora/pending/4", content),
            Some(content) => match content.strip_suffix(&[0; size_of::<SegmentId>()]) {
                None => ("dimora/pending/2", content),
                Some(content) => ("dimora/pending/1", content),
            },
        };
        Hasher::new(domain).add_bytes(content).finish()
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
            record: None,
        })
    }
}
