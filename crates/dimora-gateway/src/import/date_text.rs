//! Parses a date as XML, a program or a spreadsheet writes it, if it has one possible value.

use dimora_types::Timestamp;
use jiff::SignedDuration;
use jiff::civil::{Date, Time};
use jiff::fmt::temporal::Pieces;
use jiff::tz::Offset;

use super::error::Problem;

/// Formats with the year first or a named month, and the dotted one, which is always day first.
const UNAMBIGUOUS_FORMATS: [&str; 10] = [
    "%Y-%m-%d",
    "%Y/%m/%d",
    "%Y.%m.%d",
    "%d.%m.%Y",
    "%d-%b-%Y",
    "%d %b %Y",
    "%d %B %Y",
    "%b %d, %Y",
    "%B %d, %Y",
    "%Y-%m-%d%:z",
];
const AMBIGUOUS_FORMATS: [&str; 4] = ["%d/%m/%Y", "%m/%d/%Y", "%d-%m-%Y", "%m-%d-%Y"];
const SHORT_YEAR_FORMATS: [&str; 3] = ["%d/%m/%y", "%m/%d/%y", "%d.%m.%y"];
/// These also match a sort code.
const LABELLED_SHORT_YEAR_FORMATS: [&str; 2] = ["%d-%m-%y", "%m-%d-%y"];
const YEAR_FIRST_FORMATS: [&str; 2] = ["%y/%m/%d", "%y.%m.%d"];
/// Up to this age, a date such as `26/12/28` may be that of the export, with its year first.
const MAX_EXPORT_AGE: SignedDuration = SignedDuration::from_hours(31 * 24);
const TIME_FORMATS: [&str; 4] = ["%H:%M:%S", "%H:%M", "%I:%M:%S %p", "%I:%M %p"];
/// An earlier year has two digits, or was cut.
const MIN_YEAR: i16 = 1970;

pub struct ParsedDate {
    pub date: Date,
    pub time: Option<Time>,
    pub offset: Option<Offset>,
}

pub fn parse_date(text: &str) -> Result<ParsedDate, Problem> {
    let invalid = || Problem::InvalidDate(text.to_owned());
    // `xs:date` may end in Z.
    let iso_text = text.strip_suffix('Z').filter(|it| !it.contains(':'));
    // Many programs put a space before the offset, as in `12:34:56 +0000` or `12:34:56 UTC`.
    let joined_text = text
        .rsplit_once(' ')
        .filter(|it| it.0.contains(':'))
        .and_then(|(start, zone)| match zone {
            "UTC" | "GMT" | "Z" => Some(format!("{start}Z")),
            _ => zone
                .starts_with(['+', '-'])
                .then(|| format!("{start}{zone}")),
        });
    let parsed = match Pieces::parse(joined_text.as_deref().or(iso_text).unwrap_or(text)) {
        // A zone's name without an offset would be read as UTC.
        Ok(pieces) if pieces.time_zone_annotation().is_some() && pieces.offset().is_none() => {
            return Err(invalid());
        }
        Ok(pieces) => ParsedDate {
            date: pieces.date(),
            time: pieces.time(),
            offset: pieces.to_numeric_offset(),
        },
        Err(_) => parse_local_date(text).ok_or_else(invalid)?,
    };
    let is_valid = parsed.date.year() >= MIN_YEAR;
    is_valid.then_some(parsed).ok_or_else(invalid)
}

fn parse_local_date(text: &str) -> Option<ParsedDate> {
    let time_start = text.find(':').and_then(|colon| text[..colon].rfind(' '));
    let (date_text, time) = match time_start {
        Some(index) => {
            let parse_time = |format: &&str| Time::strptime(format, &text[index + 1..]).ok();
            let time = TIME_FORMATS.iter().find_map(parse_time)?;
            (&text[..index], Some(time))
        }
        None => (text, None),
    };
    let mut dates = list_local_dates(date_text);
    let date = dates.next()?;
    dates.all(|other| other == date).then_some(ParsedDate {
        date,
        time,
        offset: None,
    })
}

fn list_local_dates(text: &str) -> impl Iterator<Item = Date> {
    (UNAMBIGUOUS_FORMATS.iter().chain(&AMBIGUOUS_FORMATS))
        .filter_map(move |format| Date::strptime(format, text).ok())
        .filter(|date| date.year() >= MIN_YEAR)
}

/// Returns the earliest date that `text` can mean, with either order of day and month. A two-digit
/// year counts up to the year after `today`, because a version or a sort code has the same form.
/// `has_date_label` is true if the row of `text` has a word such as `date`.
pub fn find_earliest_date(text: &str, today: Date, has_date_label: bool) -> Option<Date> {
    let parse = |format| Date::strptime(format, text).ok();
    let year_first = parse("%y-%m-%d").filter(|date| date.year() >= today.year() - 1);
    let labelled_dates = (LABELLED_SHORT_YEAR_FORMATS.into_iter().filter_map(parse))
        .chain(year_first)
        .filter(|_| has_date_label);
    let export_dates = (YEAR_FIRST_FORMATS.into_iter().filter_map(parse)).filter(|date| {
        !has_date_label && *date <= today && today.duration_since(*date) <= MAX_EXPORT_AGE
    });
    let short_year_dates = (SHORT_YEAR_FORMATS.into_iter().filter_map(parse))
        .chain(labelled_dates)
        .chain(export_dates)
        .filter(|date| date.year() <= today.year() + 1);
    list_local_dates(text).chain(short_year_dates).min()
}

/// Returns the date of `time` in UTC.
pub fn convert_to_date(time: Timestamp) -> Date {
    let millis = time.0.try_into().unwrap_or(i64::MAX);
    let instant = jiff::Timestamp::from_millisecond(millis).unwrap_or(jiff::Timestamp::MAX);
    Offset::UTC.to_datetime(instant).date()
}

/// Recognises the English name of a month, or its abbreviation.
pub(super) fn is_month_name(word: &str) -> bool {
    word.eq_ignore_ascii_case("sept")
        || jiff::fmt::strtime::parse("%b", word).is_ok()
        || jiff::fmt::strtime::parse("%B", word).is_ok()
}

#[cfg(test)]
mod tests {
    use jiff::civil::date;

    use super::*;

    #[test]
    fn year_is_first_only_in_a_recent_date_without_a_label() {
        for (text, has_date_label, expected) in [
            ("26/12/28", false, date(2026, 12, 28)),
            ("26.12.28", false, date(2026, 12, 28)),
            ("26/12/28", true, date(2028, 12, 26)),
            ("26/02/27", false, date(2027, 2, 26)),
        ] {
            let actual = find_earliest_date(text, date(2027, 1, 9), has_date_label);
            assert_eq!(actual, Some(expected), "{text}");
        }
    }
}
