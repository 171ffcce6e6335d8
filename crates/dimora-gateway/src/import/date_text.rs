//! Parses a date as XML, a program or a spreadsheet writes it, if it has one possible value.

use jiff::civil::{Date, Time};
use jiff::fmt::temporal::Pieces;
use jiff::tz::Offset;

use super::error::Problem;

/// Formats with the year first or a named month, and the dotted one, which is always day first.
const UNAMBIGUOUS_FORMATS: [&str; 9] = [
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
    let mut dates = (UNAMBIGUOUS_FORMATS.iter().chain(&AMBIGUOUS_FORMATS))
        .filter_map(|format| Date::strptime(format, date_text).ok())
        .filter(|date| date.year() >= MIN_YEAR);
    let date = dates.next()?;
    dates.all(|other| other == date).then_some(ParsedDate {
        date,
        time,
        offset: None,
    })
}
