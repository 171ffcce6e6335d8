//! The part of the state that the operators read, with the digests of the rest.
//!
//! An extract yields the state hash, so one block certificate proves all of it, whoever supplied it.
//! Its first byte is a tag:
//!
//! | tag | what follows |
//! |---|---|
//! | 0 | a snapshot. The hash of rule versions 1 to 3 has no separate parts |
//! | 1 | the [`StateParts`], and the books |
//! | 2 | the [`StateParts`], a day, and the positions of its close. It discloses no later balance |

mod certified;

use dimora_types::{Day, Height, RuleVersion, TransferKey, TransferRecord, encode};

pub use self::certified::{CertifiedExtract, CommandSummary, ExtractError, read_extract_height};
use crate::close_records::derive_close_key;
use crate::ledger::Ledger;
use crate::state_hash::StateParts;

const TAG_SNAPSHOT: u8 = 0;
const TAG_ACCOUNTS: u8 = 1;
const TAG_CLOSE: u8 = 2;

/// An extract that may still lack records of the permanent log. They never change, so the caller can
/// read them in slices between later blocks.
pub struct ExtractBuilder {
    header: StateParts,
    tag: u8,
    /// What follows the header and the day, as far as it has been read.
    body: Vec<u8>,
    /// The closed day, and the final length of `body`.
    close: Option<(Day, usize)>,
}

impl Ledger {
    /// Starts an extract with the close of `day` if that has one, and otherwise with the current accounts.
    pub fn start_extract(&self, day: Option<Day>) -> ExtractBuilder {
        let header = self.get_state_parts(self.sealer.lock_value().part_digests);
        let close = day.and_then(|day| Some((day, header.calendar.closes.get(&day)?)));
        let close = close.map(|(day, close)| (day, close.byte_count as usize));
        let mut body = Vec::new();
        let tag = if self.version < RuleVersion::V4 {
            body = self.encode_snapshot();
            TAG_SNAPSHOT
        } else if close.is_none() {
            body = self.sealer.lock_value().encode_books(self.version);
            TAG_ACCOUNTS
        } else {
            TAG_CLOSE
        };
        ExtractBuilder {
            header,
            tag,
            body,
            close,
        }
    }
}

impl ExtractBuilder {
    /// The block whose certificate proves the extract.
    pub fn height(&self) -> Height {
        self.header.height
    }

    /// Returns the key of the next permanent record to add, or `None` once the extract is complete.
    pub fn find_missing_key(&self) -> Option<TransferKey> {
        let (day, byte_count) = self.close?;
        (self.body.len() < byte_count).then(|| derive_close_key(day, self.body.len()))
    }

    /// Takes the record under [`Self::find_missing_key`].
    pub fn add_record(&mut self, record: &TransferRecord) {
        (self.body).extend_from_slice(record.details.fingerprint.as_bytes());
    }

    pub fn into_bytes(mut self) -> Vec<u8> {
        let mut bytes = vec![self.tag];
        if self.tag != TAG_SNAPSHOT {
            bytes.extend(encode(&self.header));
        }
        if let Some((day, byte_count)) = self.close {
            bytes.extend(encode(&day));
            self.body.truncate(byte_count);
        }
        bytes.append(&mut self.body);
        bytes
    }
}
