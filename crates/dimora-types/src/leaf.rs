//! Decoding of recursive enums without recursion.

use std::io::{self, Read as _};

use borsh::BorshDeserialize;

use crate::varint::build_decode_error;

/// A value of a recursive enum, other than its variant `TAG`. Decoding refuses that variant before
/// it recurses, so no input can overflow the stack.
pub(crate) struct Leaf<T, const TAG: u8>(pub(crate) T);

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
