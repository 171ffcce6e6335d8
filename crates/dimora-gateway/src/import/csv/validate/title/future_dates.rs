//! Finds a date in a title that is in the future in every reading.

use std::ops::Range;
use std::sync::LazyLock;

use jiff::civil::Date;
use jiff::fmt::strtime;
use regex::{Captures, Regex};

use crate::import::date_text::{convert_to_date, find_earliest_date};
use crate::import::dates::{DateKind, Present, TimeRange};
use crate::import::error::Problem;
use crate::import::units::is_currency_word;
use crate::import::words::{is_listed, split_words};

const DATE_LABEL_WORDS: &str = "date datum value valuta execution execute settlement due on";
/// A later number is a postcode or a batch number.
const MAX_YEAR: i16 = 2999;
/// After a word that is not known to be a month, so is a year that is further ahead than this.
const MAX_YEAR_LEAD: i16 = 10;

/// The orders of a day, a month and a year with words among them, as in `15th of February 2028`,
/// `Feb 15, 2028`, `2028-Feb-15` and `2028年2月15日`.
static WORDED_DATES: LazyLock<[Regex; 4]> = LazyLock::new(|| {
    [
        r"(?-u:\b)(?<day>[0-9]{1,2})(?:\p{L}{1,2} )?[ ./-]*(?:\p{L}{2} )?(?<month>\p{L}{3,})[ .,/-]*(?:\p{L}{2,3} )?(?<year>[0-9]{4}|[0-9]{2})(?-u:\b)",
        r"(?<month>\p{L}{3,})[ ./-]*(?<day>[0-9]{1,2})\p{L}{0,2}[ ,/-]+(?<year>[0-9]{4}|[0-9]{2})(?-u:\b)",
        r"(?-u:\b)(?<year>[0-9]{4})[ ./-]*(?<month>\p{L}{3,})[ ./-]*(?<day>[0-9]{1,2})(?-u:\b)",
        r"(?-u:\b)(?<year>[0-9]{4}) ?\p{Lo} ?(?<month>[0-9]{1,2}) ?\p{Lo} ?(?<day>[0-9]{1,2})(?-u:\b)",
    ]
    .map(|pattern| Regex::new(pattern).expect("the pattern is valid"))
});
/// A word that may be a date in one of the formats of a date column.
static NUMERIC_DATE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"[^ :=;|()\[\]]*[0-9][^ :=;|()\[\]]*").expect("the pattern is valid")
});

struct TitleDate {
    range: Range<usize>,
    is_future: bool,
}

/// `title` is the text of a whole row.
pub fn has_future_date(title: &str, now: Present) -> bool {
    let title = title.replace(['\'', '’', '"'], " ");
    let title = title.split_whitespace().collect::<Vec<_>>().join(" ");
    let mut dates = list_numeric_dates(&title, now);
    dates.extend(list_worded_dates(
        &title,
        convert_to_date(now.get_due_time()),
    ));
    dates.sort_by_key(|date| date.range.start);
    // The end of an accounting period that has begun is no execution date.
    let is_period =
        (split_words(&title).iter()).any(|word| word.starts_with("period") || word == "zeitraum");
    let period_end = dates.windows(2).find(|pair| {
        let connector = title
            .get(pair[0].range.end..pair[1].range.start)
            .map(str::trim);
        let is_connector = |text: &str| {
            text == "bis"
                || ((1..=2).contains(&text.chars().count())
                    && !text.contains([',', ';'])
                    && !has_date_label(text))
        };
        is_period && !pair[0].is_future && connector.is_some_and(is_connector)
    });
    let exempt_end = period_end.map(|pair| pair[1].range.end);
    (dates.iter()).any(|date| date.is_future && Some(date.range.end) != exempt_end)
}

/// Returns true if `cell` has a word that labels a date.
fn has_date_label(cell: &str) -> bool {
    (split_words(cell).iter()).any(|word| is_listed(DATE_LABEL_WORDS, word))
}

fn list_numeric_dates(title: &str, now: Present) -> Vec<TitleDate> {
    let today = convert_to_date(now.get_due_time());
    let has_date_label = has_date_label(title);
    let read_date = |word: regex::Match<'_>| {
        let text = word.as_str().trim_end_matches([',', '.']);
        // A bare number is more often a batch number than a date.
        text.contains(['-', '.', '/']).then_some(())?;
        let is_future = match TimeRange::parse(text, DateKind::Settlement, now) {
            Ok(_) => false,
            Err(Problem::FutureSettlement(_)) => true,
            Err(_) => find_earliest_date(text, today, has_date_label)? > today,
        };
        let range = word.start()..word.start() + text.len();
        Some(TitleDate { range, is_future })
    };
    NUMERIC_DATE
        .find_iter(title)
        .filter_map(read_date)
        .collect()
}

fn list_worded_dates(title: &str, today: Date) -> Vec<TitleDate> {
    let mut dates = Vec::new();
    for pattern in WORDED_DATES.iter() {
        let mut offset = 0;
        while let Some(parts) = pattern.captures_at(title, offset) {
            let range = parts.get_match().range();
            // A match that is no date may overlap one, as in `3 runs 15 Feb 2028`.
            offset = parts.get(1).map_or(range.end, |first| first.end());
            dates.extend(
                read_worded_date(title, &parts, today).map(|date| TitleDate {
                    range,
                    is_future: date > today,
                }),
            );
        }
    }
    dates
}

/// Returns the earliest date that `parts` can mean.
fn read_worded_date(title: &str, parts: &Captures<'_>, today: Date) -> Option<Date> {
    let found = parts.get_match();
    let is_digit = |it: char| it.is_ascii_digit();
    let before = title[..found.start()].strip_suffix(['.', ',', ':', '/', '-']);
    let after = &title[found.end()..];
    let is_inside_number = (found.as_str().starts_with(is_digit)
        && before.is_some_and(|it| it.ends_with(is_digit)))
        || after
            .strip_prefix(['.', ',', ':'])
            .is_some_and(|it| it.starts_with(is_digit));
    let month_text = &parts["month"];
    let day: i8 = parts["day"].parse().ok()?;
    let mut year: i16 = parts["year"].parse().ok()?;
    if parts["year"].len() == 2 {
        // A count has the form of a two-digit year, so that needs an English month.
        let is_day = after
            .trim_start_matches([',', ' '])
            .bytes()
            .take(4)
            .filter(u8::is_ascii_digit)
            .count()
            == 4;
        let is_english = ["%b", "%B"]
            .iter()
            .any(|it| strtime::parse(it, month_text).is_ok());
        year += 2000;
        if is_day || !is_english || year > today.year() + 1 || found.as_str().contains(',') {
            return None;
        }
    }
    let is_between_numbers = parts.name("day")?.end() < parts.name("year")?.start()
        && found.as_str().starts_with(is_digit);
    let month = match find_month(month_text) {
        _ if is_inside_number || year > MAX_YEAR => return None,
        Some(month) => month,
        // Any word between a day and a year may be a month, and January is the earliest.
        None if is_between_numbers
            && year <= today.year() + MAX_YEAR_LEAD
            && !found.as_str().contains(',')
            && !is_currency_word(month_text) =>
        {
            1
        }
        None => return None,
    };
    Date::new(year, month, day).ok()
}

/// Reads a number, or a word that starts like an English month, as most European names do.
fn find_month(text: &str) -> Option<i8> {
    text.parse().ok().or_else(|| {
        let word = split_words(text).concat();
        strtime::parse("%b", word.get(..3)?).ok()?.month()
    })
}
