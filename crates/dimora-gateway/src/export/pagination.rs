//! Divides a camt.053 statement into messages.

use std::fmt;
use std::num::NonZeroU32;
use std::str::FromStr;

use dimora_types::Timestamp;

pub const DEFAULT_PAGE_SIZE: NonZeroU32 = NonZeroU32::new(50_000).unwrap();
/// `PgNb` has five digits.
pub(super) const MAX_PAGE_COUNT: u64 = 99_999;

#[derive(Clone, Copy)]
pub struct PageRequest {
    /// The number of sequence numbers that a page covers.
    pub size: NonZeroU32,
    /// `None` for the first page.
    pub cursor: Option<PageCursor>,
}

/// Names a later page. It fixes the statement's end, so that new entries change no page, and has
/// its start and page size, so that other parameters cannot skip or repeat entries.
#[derive(Clone, Copy, Debug)]
pub struct PageCursor {
    pub number: u64,
    pub(super) size: u64,
    pub(super) first_sequence: u64,
    pub(super) last_sequence: u64,
    pub(super) closing_time: Timestamp,
    /// A later era may use the same sequence numbers for other entries.
    pub(super) era: u64,
}

impl fmt::Display for PageCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}-{}-{}-{}-{}-{}",
            self.number,
            self.size,
            self.first_sequence,
            self.last_sequence,
            self.closing_time.0,
            self.era
        )
    }
}

impl FromStr for PageCursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers: Vec<_> = text.splitn(6, '-').map(str::parse).collect();
        let [
            Ok(number),
            Ok(size),
            Ok(first_sequence),
            Ok(last_sequence),
            Ok(time_ms),
            Ok(era),
        ] = numbers[..]
        else {
            return Err("expected the value from the `Link` header of the previous page");
        };
        Ok(Self {
            number,
            size,
            first_sequence,
            last_sequence,
            closing_time: Timestamp(time_ms),
            era,
        })
    }
}
