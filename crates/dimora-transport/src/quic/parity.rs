//! Forward error correction below QUIC: a parity datagram restores any one lost datagram of its group.
//!
//! A retransmission takes over a round trip, and delays every later batch of its stream. Parity covers
//! encrypted datagrams, so a forged one can only yield a datagram that QUIC discards.
//!
//! ```text
//! parity = member_count u8, the last 2 bytes of each member, XOR of all (length u16, member)
//! ```
//!
//! The first byte of a QUIC packet has bit 6 set, so it exceeds any `member_count`.

use std::collections::VecDeque;

use bytes::BytesMut;

/// The largest QUIC datagram. Its parity has 19 bytes more, and passes an MTU of 1,467 over IPv6.
pub(super) const MAX_MEMBER_BYTES: usize = 1400;
const MAX_MEMBER_COUNT: usize = 8;
const HISTORY_DATAGRAM_COUNT: usize = 4 * MAX_MEMBER_COUNT;

/// It is part of the authentication tag, and so is random.
type MemberId = [u8; 2];
const LENGTH_BYTES: usize = size_of::<u16>();

pub(super) fn is_parity(datagram: &[u8]) -> bool {
    (datagram.first()).is_some_and(|count| usize::from(*count) <= MAX_MEMBER_COUNT)
}

/// Returns `None` if `datagram` cannot be a member of a group.
fn get_member_id(datagram: &[u8]) -> Option<MemberId> {
    (datagram.last_chunk().copied()).filter(|_| datagram.len() <= MAX_MEMBER_BYTES)
}

fn add_to_sum(sum: &mut Vec<u8>, member: &[u8]) {
    sum.resize(sum.len().max(LENGTH_BYTES + member.len()), 0);
    let (length_sum, content_sum) = sum.split_at_mut(LENGTH_BYTES);
    let length = (member.len() as u16).to_le_bytes();
    for (target, source) in [(length_sum, &length[..]), (content_sum, member)] {
        (target.iter_mut().zip(source)).for_each(|(target, source)| *target ^= source);
    }
}

#[derive(Default)]
pub(super) struct ParityEncoder {
    member_ids: Vec<MemberId>,
    sum: Vec<u8>,
}

impl ParityEncoder {
    /// Returns the parity of the group if `datagram` has filled it.
    pub fn add_datagram(&mut self, datagram: &[u8]) -> Option<Vec<u8>> {
        self.member_ids.push(get_member_id(datagram)?);
        add_to_sum(&mut self.sum, datagram);
        (self.member_ids.len() == MAX_MEMBER_COUNT).then(|| self.finish_group())?
    }

    /// Returns the parity of the datagrams that none has covered yet, if there are any.
    pub fn finish_group(&mut self) -> Option<Vec<u8>> {
        let member_count = Some(self.member_ids.len() as u8).filter(|count| *count > 0)?;
        let parity = [&[member_count], self.member_ids.as_flattened(), &self.sum].concat();
        self.member_ids.clear();
        self.sum.clear();
        Some(parity)
    }
}

#[derive(Default)]
pub(super) struct ParityDecoder {
    /// The newest is first.
    history: VecDeque<Vec<u8>>,
}

impl ParityDecoder {
    pub fn record_datagram(&mut self, datagram: &[u8]) {
        if get_member_id(datagram).is_none() {
            return;
        }
        let is_full = self.history.len() == HISTORY_DATAGRAM_COUNT;
        let mut buffer = self.history.pop_back_if(|_| is_full).unwrap_or_default();
        datagram.clone_into(&mut buffer);
        self.history.push_front(buffer);
    }

    /// Returns the missing member of the group of `parity`, if exactly one is missing.
    pub fn restore_datagram(&self, parity: &[u8]) -> Option<BytesMut> {
        let (member_count, rest) = parity.split_first()?;
        let (ids, sum) =
            rest.split_at_checked(usize::from(*member_count) * size_of::<MemberId>())?;
        let find_member = |id| self.history.iter().find(|member| member.ends_with(id));
        let members: Vec<_> = (ids.chunks(size_of::<MemberId>()))
            .filter_map(find_member)
            .collect();
        if members.len() + 1 != usize::from(*member_count) {
            return None;
        }
        let mut sum = sum.to_vec();
        (members.into_iter()).for_each(|member| add_to_sum(&mut sum, member));
        let (length, content) = sum.split_first_chunk()?;
        let datagram = content.get(..usize::from(u16::from_le_bytes(*length)))?;
        Some(datagram.into())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn create_datagram(rng: &mut StdRng, length: usize) -> Vec<u8> {
        (0..length).map(|_| rng.random()).collect()
    }

    #[test]
    fn parity_restores_a_member_only_if_it_is_the_one_that_is_missing() {
        let (mut rng, mut encoder) = (StdRng::seed_from_u64(1), ParityEncoder::default());
        for member_count in 1..=MAX_MEMBER_COUNT {
            let lengths = [1200, 40, MAX_MEMBER_BYTES, 700].repeat(2);
            let members: Vec<_> = (lengths[..member_count].iter())
                .map(|length| create_datagram(&mut rng, *length))
                .collect();
            let parity = members.iter().find_map(|it| encoder.add_datagram(it));
            let parity = parity.or_else(|| encoder.finish_group()).unwrap();
            assert!(is_parity(&parity) && encoder.finish_group().is_none());
            for lost_mask in 0u32..1 << member_count {
                let mut decoder = ParityDecoder::default();
                for index in (0..member_count).filter(|index| lost_mask & 1 << index == 0) {
                    decoder.record_datagram(&members[index]);
                }
                let expected = (lost_mask.count_ones() == 1)
                    .then(|| &members[lost_mask.trailing_zeros() as usize][..]);
                assert_eq!(decoder.restore_datagram(&parity).as_deref(), expected);
            }
        }
    }

    #[test]
    fn forged_datagrams_neither_panic_nor_grow_the_history() {
        let (mut rng, mut decoder) = (StdRng::seed_from_u64(2), ParityDecoder::default());
        for length in (0..40).chain([MAX_MEMBER_BYTES + 1]).cycle().take(4000) {
            let mut datagram = create_datagram(&mut rng, length);
            datagram.iter_mut().for_each(|byte| *byte %= 3);
            decoder.restore_datagram(&datagram);
            decoder.record_datagram(&datagram);
        }
        assert_eq!(decoder.history.len(), HISTORY_DATAGRAM_COUNT);
        assert!(decoder.history.iter().all(|it| it.len() < 40));
    }
}
