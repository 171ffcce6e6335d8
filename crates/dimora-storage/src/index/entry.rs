//! An index entry: key (20 bytes), value length (varint), value.

use dimora_types::varint::{read_varint, write_varint};
use siphasher::sip::SipHasher13;

pub(crate) type Key = [u8; 20];

#[derive(Clone, Copy)]
pub(super) struct Entry<'a> {
    pub key: &'a Key,
    pub value: &'a [u8],
    /// The whole encoding.
    pub bytes: &'a [u8],
}

impl<'a> Entry<'a> {
    pub fn encode(key: &Key, value: &[u8], buffer: &mut Vec<u8>) {
        buffer.extend_from_slice(key);
        write_varint(&(value.len() as u64), buffer).expect("writing to a Vec cannot fail");
        buffer.extend_from_slice(value);
    }

    /// Returns the entry at the start of `bytes`.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (key, mut rest) = bytes.split_first_chunk()?;
        let length = match rest.split_first()? {
            (&length @ ..0x80, value) => {
                rest = value;
                length.into()
            }
            _ => read_varint(&mut rest).ok()?,
        };
        let (value, rest) = rest.split_at_checked(length)?;
        Some(Self {
            key,
            value,
            bytes: &bytes[..bytes.len() - rest.len()],
        })
    }
}

/// A hash under the node's secret, so that a bank cannot choose ids that fill one bucket.
#[derive(Clone, Copy)]
pub(crate) struct KeyHasher(SipHasher13);

impl KeyHasher {
    pub fn new(secret: u128) -> Self {
        Self(SipHasher13::new_with_key(&secret.to_le_bytes()))
    }

    #[inline]
    pub fn hash_key(&self, key: &Key) -> u64 {
        self.0.hash(key)
    }
}
