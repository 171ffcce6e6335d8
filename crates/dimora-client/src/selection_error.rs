//! The errors in a caller's choice of entries.

use std::time::{Duration, UNIX_EPOCH};

use dimora_types::{Currency, Timestamp};

/// The end of the year 9999.
const MAX_FORMATTED_TIME: Timestamp = Timestamp(253_402_300_799_999);

/// Why the bounds of a statement, or a cursor, select no range of this account.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SelectionError {
    #[error("`from` ({}) is later than `to` ({})", format_time(*from), format_time(*to))]
    ReversedPeriod { from: Timestamp, to: Timestamp },
    /// One of the two was pinned under wrong clocks, by a statement without the other.
    #[error(
        "earlier statements have pinned `from` after entry {from_sequence} and `to` after entry \
         {to_sequence}, under wrong clocks; keep `from`, choose a later `to`, and start no statement \
         at this `to`, since it would repeat entries"
    )]
    ReversedPins {
        from_sequence: u64,
        to_sequence: u64,
    },
    #[error(
        "`after` is {position}, or the cursor or `from` is there, and the selection ends at entry {last_sequence}"
    )]
    StartBeyondEnd { position: u64, last_sequence: u64 },
    #[error("`through` is {through}, and the account has {entry_count} entries")]
    ThroughBeyondEnd { through: u64, entry_count: u64 },
    #[error("`through` and `to` exclude each other")]
    ThroughWithTo,
    #[error(
        "the {currency} position of the cursor belongs to another cluster or bank, or was edited; \
         `start` reads this account from its first entry"
    )]
    ForeignCursor { currency: Currency },
}

fn format_time(time: Timestamp) -> String {
    let time = UNIX_EPOCH + Duration::from_millis(time.0.min(MAX_FORMATTED_TIME.0));
    humantime::format_rfc3339_millis(time).to_string()
}
