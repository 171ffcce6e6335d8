//! Dates a transfer by its input, so that a repeat after the id window does not pay again.
//!
//! The ledger remembers an id for one id window after its creation time, and executes no transfer
//! that is older. So a creation time that is the same in every attempt makes each repeat safe.
//! A transfer without one is flagged as undated, and the ledger never forgets its id.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{Day, Timestamp, TransferId};
use jiff::civil::Time;
use jiff::tz::Offset;
use uuid::{Uuid, Variant, Version};

use super::date_text::parse_date;
use super::error::Problem;
use crate::time::MAX_CLOCK_LEAD;

const DAY: Duration = Duration::from_hours(24);
/// How far local time can be ahead of UTC.
pub(super) const MAX_ZONE_LEAD: Duration = Duration::from_hours(14);
/// The generator of an id may have the wrong day, month or year. A later time is random bits.
const MAX_UUID_TIME_LEAD: Duration = Duration::from_hours(367 * 24);
/// The start of 2022, in which the layout of version 7 was first published.
const MIN_GENERATION_TIME: Timestamp = Timestamp(1_640_995_200_000);

/// How an id is written, which decides how likely its bits are a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum IdForm {
    Hyphenated,
    /// 32 hexadecimal digits. One in 64 hashes of that length has the bits of version 7.
    Compact,
}

impl IdForm {
    pub fn from_text(id_text: &str) -> Self {
        match id_text.contains('-') {
            true => Self::Hyphenated,
            false => Self::Compact,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DateKind {
    /// When the order was written. Without an offset, it may be in any time zone.
    Creation,
    /// When the order is to settle. Without an offset, it is in UTC.
    Settlement,
}

/// What the dates of an input are compared with.
#[derive(Clone, Copy, Debug)]
pub struct Present {
    pub time: Timestamp,
    /// The ledger's open business day, if it has been read.
    pub open_day: Option<Day>,
}

impl Present {
    /// Returns a time of the last date on which a payment may be due now.
    pub(super) fn get_due_time(self) -> Timestamp {
        (self.open_day).map_or(self.time, |day| day.start_time().max(self.time))
    }
}

/// From the earliest instant that a date can stand for to its end, which is in UTC if it has no
/// offset. A later end would let a repeat in a short id window pay again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TimeRange {
    pub start: Timestamp,
    pub end: Timestamp,
}

impl TimeRange {
    /// Refuses a date that is after `now`, unless it is a settlement date whose business day has opened.
    pub(super) fn parse(text: &str, kind: DateKind, now: Present) -> Result<Self, Problem> {
        let parsed = parse_date(text)?;
        let datetime = parsed.date.to_datetime(parsed.time.unwrap_or_default());
        let instant = parsed.offset.unwrap_or(Offset::UTC).to_timestamp(datetime);
        let instant = instant.map_err(|_| Problem::InvalidDate(text.to_owned()))?;
        let mut start = Timestamp(instant.as_millisecond().try_into().unwrap_or_default());
        let end = parsed.time.map_or(start.saturating_add(DAY), |_| start);
        if kind == DateKind::Creation && parsed.offset.is_none() {
            start = start.saturating_sub(MAX_ZONE_LEAD);
        }
        let is_open_day = || {
            let day_start = Offset::UTC
                .to_timestamp(datetime)
                .map(|it| it.as_millisecond());
            let is_begun = |ms| u64::try_from(ms).is_ok_and(|ms| ms <= now.get_due_time().0);
            now.open_day.is_some()
                && datetime.time() == Time::midnight()
                && day_start.is_ok_and(is_begun)
        };
        match kind {
            DateKind::Creation if start > now.time.saturating_add(MAX_CLOCK_LEAD) => {
                Err(Problem::FutureCreation(text.to_owned()))
            }
            DateKind::Settlement if start > now.time && !is_open_day() => {
                Err(Problem::FutureSettlement(text.to_owned()))
            }
            _ => Ok(Self { start, end }),
        }
    }

    /// Returns the latest instant that a creation time can stand for. No zone is further behind UTC
    /// than another is ahead.
    pub(super) fn get_latest_instant(self) -> Timestamp {
        match self.start == self.end {
            true => self.end,
            false => self.end.saturating_add(MAX_ZONE_LEAD),
        }
    }

    /// Returns the range that contains the earliest of the dates.
    pub(super) fn find_earliest(ranges: impl IntoIterator<Item = Option<Self>>) -> Option<Self> {
        ranges.into_iter().flatten().reduce(|first, second| Self {
            start: first.start.min(second.start),
            end: first.end.min(second.end),
        })
    }

    /// Returns the start. If `id_window` is so short that the start of a current date could be
    /// outside it, returns the end, which may be in the future.
    pub fn choose_time(self, id_window: Duration) -> Timestamp {
        if self.end.duration_since(self.start) <= id_window / 2 {
            self.start
        } else {
            self.end
        }
    }
}

/// Returns a random version 7 id. It carries `now`, so a repeat of it needs no other date.
pub fn generate_dated_id(now: Timestamp) -> TransferId {
    let builder = uuid::Builder::from_unix_timestamp_millis(now.0, &rand::random());
    builder.into_uuid().into()
}

/// Returns the `created_at` of a transfer: the earlier of `stated_time` and the time in a version 7
/// `id`, or `None` if it is undated. An id's time from before version 7 existed is that of no
/// attempt, so it only keeps an undated transfer from being paid.
pub fn find_creation_time(
    id: TransferId,
    id_form: IdForm,
    stated_time: Option<Timestamp>,
    now: Timestamp,
) -> Option<Timestamp> {
    let id_time = get_id_time(id, id_form, now)
        .filter(|time| *time >= MIN_GENERATION_TIME || stated_time.is_none());
    stated_time.into_iter().chain(id_time).min()
}

pub(super) fn get_id_time(id: TransferId, id_form: IdForm, now: Timestamp) -> Option<Timestamp> {
    let uuid = Uuid::from_bytes(id.0);
    let is_version_7 =
        uuid.get_version() == Some(Version::SortRand) && uuid.get_variant() == Variant::RFC4122;
    // The first 48 bits are milliseconds since 1970.
    let time = Timestamp(uuid.as_u64_pair().0 >> 16);
    let plausible_times = match id_form {
        IdForm::Hyphenated => Timestamp(0)..=now.saturating_add(MAX_UUID_TIME_LEAD),
        IdForm::Compact => MIN_GENERATION_TIME..=now.saturating_add(DAY),
    };
    (is_version_7 && plausible_times.contains(&time)).then_some(time)
}
