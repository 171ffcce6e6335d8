//! Names pages of the ledger's two logs of records, which are the same on every correct node.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::decode_list;

/// The limit on the pages of one response, which is 1 MiB.
pub const MAX_FETCHED_PAGE_COUNT: u16 = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum IdLogKind {
    /// The id log, whose records expire with the id window.
    Window,
    /// The permanent log, which holds markers, guards and pins.
    Permanent,
}

impl IdLogKind {
    pub const ALL: [Self; 2] = [Self::Window, Self::Permanent];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PageRange {
    pub log: IdLogKind,
    /// The first page of the generation that holds the range.
    pub generation_start: u64,
    pub first_page_number: u64,
    pub page_count: u16,
}

/// The pages of a [`PageRange`] in order. One that the sender lacks is empty or beyond the end. Only the
/// digest of their whole generation proves them.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PageList(
    #[borsh(deserialize_with = "decode_list::<{ MAX_FETCHED_PAGE_COUNT as usize }, _>")]
    pub  Vec<Vec<u8>>,
);

impl PageRange {
    /// Returns at most [`MAX_FETCHED_PAGE_COUNT`] numbers, whatever a peer has sent.
    pub fn list_numbers(&self) -> Range<u64> {
        let page_count = self.page_count.min(MAX_FETCHED_PAGE_COUNT);
        self.first_page_number..self.first_page_number.saturating_add(page_count.into())
    }
}
