//! Business days, and the time of day at which each one closes.
//!
//! The offset from UTC is fixed, because a time zone database would make the replicated state
//! depend on each node's installation.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::ids::Timestamp;
use crate::text::implement_text_serde;

const DAY_S: u32 = 24 * 60 * 60;
const DAY_MS: u64 = DAY_S as u64 * 1000;

/// A date, as the number of days since 1970-01-01.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Day(pub u64);

impl Day {
    /// Returns the date of `time` in UTC.
    pub fn from_time(time: Timestamp) -> Self {
        Self(time.0 / DAY_MS)
    }

    /// The start of the date in UTC.
    pub fn start_time(self) -> Timestamp {
        Timestamp(self.0.saturating_mul(DAY_MS))
    }
}

/// A local time of day. Its text is `18:00+01:00` or `17:00:30Z`. The default is `24:00Z`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CutOff {
    pub time_of_day_s: u32,
    pub utc_offset_s: i32,
}
implement_text_serde!(CutOff);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "cut-off {0:?} is not a time after 00:00 and up to 24:00 with an optional offset from UTC, \
     such as 17:00 or 18:00+01:00"
)]
pub struct InvalidCutOff(String);

impl Default for CutOff {
    fn default() -> Self {
        Self {
            time_of_day_s: DAY_S,
            utc_offset_s: 0,
        }
    }
}

impl CutOff {
    pub fn is_valid(self) -> bool {
        (1..=DAY_S).contains(&self.time_of_day_s) && self.utc_offset_s.unsigned_abs() < DAY_S
    }

    /// Returns the first ledger time that is no longer part of `day`.
    pub fn compute_end_time(self, day: Day) -> Timestamp {
        Timestamp(
            day.start_time()
                .0
                .saturating_add_signed(self.get_shift_ms()),
        )
    }

    /// Returns the first day that ends after `time`.
    pub fn find_day(self, time: Timestamp) -> Day {
        let shift_ms = DAY_MS as i64 - self.get_shift_ms();
        Day::from_time(Timestamp(time.0.saturating_add_signed(shift_ms)))
    }

    /// Returns the time from the start of a date in UTC to its cut-off.
    fn get_shift_ms(self) -> i64 {
        1000 * (i64::from(self.time_of_day_s) - i64::from(self.utc_offset_s))
    }
}

impl FromStr for CutOff {
    type Err = InvalidCutOff;

    fn from_str(text: &str) -> Result<Self, InvalidCutOff> {
        let (time, offset) = text.split_at(text.find(['Z', '+', '-']).unwrap_or(text.len()));
        let utc_offset_s = match offset.split_at_checked(1) {
            None | Some(("Z", "")) => Some(0),
            Some(("+", offset)) => parse_seconds(offset).map(u32::cast_signed),
            Some(("-", offset)) => parse_seconds(offset).map(|it| -it.cast_signed()),
            Some(_) => None,
        };
        (parse_seconds(time).zip(utc_offset_s))
            .map(|(time_of_day_s, utc_offset_s)| Self {
                time_of_day_s,
                utc_offset_s,
            })
            .filter(|cut_off| cut_off.is_valid())
            .ok_or_else(|| InvalidCutOff(text.to_owned()))
    }
}

impl fmt::Display for CutOff {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = format_seconds(self.time_of_day_s);
        let offset = format_seconds(self.utc_offset_s.unsigned_abs());
        match self.utc_offset_s {
            0 => write!(formatter, "{time}Z"),
            1.. => write!(formatter, "{time}+{offset}"),
            _ => write!(formatter, "{time}-{offset}"),
        }
    }
}

/// Parses `HH:MM` or `HH:MM:SS`.
fn parse_seconds(text: &str) -> Option<u32> {
    let parse_field = |field: &str| {
        let is_valid = field.len() == 2 && field.bytes().all(|byte| byte.is_ascii_digit());
        field.parse().ok().filter(|value| is_valid && *value < 60)
    };
    let fields: Vec<u32> = text.split(':').map(parse_field).collect::<Option<_>>()?;
    match fields[..] {
        [hours, minutes] => Some(3600 * hours + 60 * minutes),
        [hours, minutes, seconds] => Some(3600 * hours + 60 * minutes + seconds),
        _ => None,
    }
}

fn format_seconds(total: u32) -> String {
    let (hours, minutes) = (total / 3600, total / 60 % 60);
    match total % 60 {
        0 => format!("{hours:02}:{minutes:02}"),
        seconds => format!("{hours:02}:{minutes:02}:{seconds:02}"),
    }
}
