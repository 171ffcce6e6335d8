//! Durations as text. No accepted or printed unit can mean both minutes and months.

use std::time::Duration;

use anyhow::{Result, ensure};

const MAX_DURATION: Duration = Duration::from_hours(366 * 24);
/// Months and years are absent, because their length varies.
const PRINTED_UNITS: [(&str, Duration); 5] = [
    ("day", Duration::from_hours(24)),
    ("hour", Duration::from_hours(1)),
    ("minute", Duration::from_mins(1)),
    ("second", Duration::from_secs(1)),
    ("ms", Duration::from_millis(1)),
];

/// Parses a timeout or an expiry, such as `500ms` or `5m`. These are short, so `m` means minutes.
pub fn parse_duration(text: &str) -> Result<Duration> {
    check_unit_is_absent(text, "M")?;
    let duration = humantime::parse_duration(text)?;
    ensure!(
        !duration.is_zero() && duration <= MAX_DURATION,
        "it must be over 0 and at most a year"
    );
    Ok(duration)
}

/// Parses how long data is kept, such as `7days`. That can be months, so `m` is refused too.
pub fn parse_retention_period(text: &str) -> Result<Duration> {
    check_unit_is_absent(text, "m")?;
    parse_duration(text)
}

fn check_unit_is_absent(text: &str, unit: &str) -> Result<()> {
    let mut units = text.split(|it: char| !it.is_alphabetic());
    ensure!(
        units.all(|other| other != unit),
        "the unit `{unit}` can mean minutes or months; write `min` or `months`"
    );
    Ok(())
}

/// Returns text such as `90 days` or `1 hour 30 minutes`, which the parsers accept.
pub fn format_duration(duration: Duration) -> String {
    let mut remaining_ms = duration.as_millis();
    let mut parts = Vec::new();
    for (name, unit) in PRINTED_UNITS {
        let count = remaining_ms / unit.as_millis();
        remaining_ms %= unit.as_millis();
        let plural = if count == 1 || name == "ms" { "" } else { "s" };
        if count > 0 {
            parts.push(format!("{count} {name}{plural}"));
        }
    }
    if parts.is_empty() {
        return "0 seconds".to_owned();
    }
    parts.join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unit_that_can_mean_minutes_or_months_is_refused() {
        assert_eq!(parse_duration("5m").unwrap(), Duration::from_mins(5));
        let errors = [
            parse_duration("5M"),
            parse_duration("1h 5 M"),
            parse_retention_period("3m"),
            parse_retention_period("3M"),
            parse_retention_period("1.5 m"),
        ];
        for error in errors.map(Result::unwrap_err) {
            assert!(error.to_string().contains("minutes or months"), "{error}");
        }
    }

    #[test]
    fn printed_duration_names_its_units_and_parses_to_the_same_value() {
        for (text, expected) in [
            ("90days", "90 days"),
            ("3min", "3 minutes"),
            ("90min", "1 hour 30 minutes"),
            ("1500ms", "1 second 500 ms"),
            ("3months", "91 days 7 hours 40 minutes 48 seconds"),
        ] {
            let duration = parse_retention_period(text).unwrap();
            assert_eq!(format_duration(duration), expected);
            assert_eq!(parse_retention_period(expected).unwrap(), duration);
        }
    }
}
