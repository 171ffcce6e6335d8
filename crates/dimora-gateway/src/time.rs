//! Times as text: RFC 3339, and UTC on output.

use std::time::Duration;

use dimora_types::{Day, Timestamp};
use jiff::fmt::temporal::Pieces;
use jiff::{RoundMode, TimestampRound, Unit};

/// The ledger executes no transfer whose creation time is further ahead.
pub(crate) const MAX_CLOCK_LEAD: Duration = Duration::from_mins(5);

#[derive(Debug, thiserror::Error)]
#[error(
    "{0:?} is not a date such as 2027-01-31 or a time such as 2027-01-31T17:00:00Z, from 1970 on"
)]
pub struct InvalidTime(String);

/// Returns a time such as `2027-01-31T17:00:00.000Z`, saturating at the year 9999.
pub fn format_time(time: Timestamp) -> String {
    let time = i64::try_from(time.0)
        .ok()
        .and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
    format!("{:.3}", time.unwrap_or(jiff::Timestamp::MAX))
}

/// Returns a date such as `2027-01-31`.
pub(crate) fn format_day(day: Day) -> String {
    format_time(day.start_time())[.."2027-01-31".len()].to_owned()
}

/// Parses a time with an offset, or a date, which means its start in UTC.
pub fn parse_time(text: &str) -> Result<Timestamp, InvalidTime> {
    parse_rounded_time(text, RoundMode::Floor)
}

/// Parses the start or the end of a period. Ledger time has whole milliseconds, so rounding up
/// keeps every entry on its side of the bound.
pub fn parse_period_bound(text: &str) -> Result<Timestamp, InvalidTime> {
    parse_rounded_time(text, RoundMode::Ceil)
}

fn parse_rounded_time(text: &str, mode: RoundMode) -> Result<Timestamp, InvalidTime> {
    let rounding = TimestampRound::new().smallest(Unit::Millisecond).mode(mode);
    let parse_instant = |text: &str| {
        let time = text
            .parse()
            .and_then(|time: jiff::Timestamp| time.round(rounding));
        (time.ok()).or_else(|| is_in_last_year(text).then_some(jiff::Timestamp::MAX))
    };
    let time = parse_instant(text).or_else(|| parse_instant(&format!("{text}T00:00:00Z")));
    let time_ms = time.and_then(|time| u64::try_from(time.as_millisecond()).ok());
    time_ms
        .map(Timestamp)
        .ok_or_else(|| InvalidTime(text.to_owned()))
}

/// `9999-12-31T23:59:59Z` commonly stands for "never", and is a day past `jiff::Timestamp::MAX`.
fn is_in_last_year(text: &str) -> bool {
    Pieces::parse(text)
        .is_ok_and(|pieces| pieces.date().year() == 9999 && pieces.offset().is_some())
}
