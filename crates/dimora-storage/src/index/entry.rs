//! An index entry: key (20 bytes), value length (varint), value.

use std::hash::Hasher;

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
pub(crate) struct KeyHasher {
    secret: u128,
}

impl KeyHasher {
    pub fn new(secret: u128) -> Self {
        Self { secret }
    }

    /// SipHash-1-3. Written in words, its lengths are constants and the key stays in registers.
    #[inline(always)]
    pub fn hash_key(&self, key: &Key) -> u64 {
        let mut hasher = SipHasher13::new_with_keys(self.secret as u64, (self.secret >> 64) as u64);
        let (words, tail) = key.as_chunks();
        (words.iter()).for_each(|word| hasher.write_u64(u64::from_ne_bytes(*word)));
        hasher.write_u32(u32::from_ne_bytes(std::array::from_fn(|index| tail[index])));
        hasher.finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_hash_of_a_key_is_that_of_its_bytes_as_in_stored_runs() {
        let (secret, key): (u128, Key) = (u128::MAX / 7, std::array::from_fn(|it| it as u8 * 11));
        let expected = SipHasher13::new_with_key(&secret.to_le_bytes()).hash(&key);
        assert_eq!(KeyHasher::new(secret).hash_key(&key), expected);
    }
}
