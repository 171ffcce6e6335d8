//! The options that select blocks by business day or by time.

use std::ops::Range;

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use dimora_client::read_wall_clock;
use dimora_gateway::time::{parse_period_bound, parse_time};
use dimora_ledger::Calendar;
use dimora_types::{CutOff, Day, Height, TimeFalls, Timestamp};

use super::source::LedgerSource;
use crate::output::{format_time, print_diagnostic};

const ALL_TIMES: Range<Timestamp> = Timestamp(0)..Timestamp(u64::MAX);

#[derive(Args)]
pub struct PeriodOptions {
    /// Only this business day, from the previous cut-off to its own
    #[arg(long, visible_alias = "date", value_name = "DATE", value_parser = parse_day)]
    #[arg(conflicts_with_all = ["from", "to"])]
    pub day: Option<Day>,
    /// Start at this date (UTC) or RFC 3339 time
    #[arg(long, value_name = "TIME", value_parser = parse_period_bound)]
    from: Option<Timestamp>,
    /// End before this date (UTC) or RFC 3339 time
    #[arg(long, value_name = "TIME", value_parser = parse_period_bound)]
    to: Option<Timestamp>,
    /// List the rows so far of a day or period that the source has only in part
    #[arg(long)]
    allow_partial: bool,
}

/// Consecutive blocks: those that are in both ranges.
pub struct Period {
    heights: Range<Height>,
    times: Range<Timestamp>,
    time_falls: TimeFalls,
    /// True if the blocks are those of the business day that the extract's turnover covers.
    pub is_extract_day: bool,
}

impl PeriodOptions {
    pub fn check_order(&self) -> Result<()> {
        ensure!(
            self.from.zip(self.to).is_none_or(|(from, to)| from < to),
            "--to must be after --from; for one day, pass --day"
        );
        Ok(())
    }

    /// `source` must have been opened for `self.day`. Fails unless it has the whole period.
    pub async fn compute_period(&self, source: &LedgerSource) -> Result<Period> {
        let mut period = Period {
            heights: 0..Height::MAX,
            times: self.from.unwrap_or(ALL_TIMES.start)..self.to.unwrap_or(ALL_TIMES.end),
            time_falls: source.time_falls.clone(),
            is_extract_day: false,
        };
        if let Some(day) = self.day {
            period.select_day(day, source.extract.calendar())?;
            if !period.is_extract_day
                && let Some(time) = source.read_block_time(1).await?
            {
                ensure!(
                    !period.is_after(1, time),
                    "{} precedes the ledger, which starts at {}",
                    format_day(day),
                    format_time(time)
                );
            }
        }
        let last = &source.extract.certificate().header;
        if period.is_after(last.height, last.time) || period.heights.end <= last.height {
            return Ok(period);
        }
        let source_end = format!("block {} at {}", last.height, format_time(last.time));
        // The nodes have every block so far, and nobody expects the rows of a later time.
        let lacks_past = |to| source.get_client().is_none() && to <= read_wall_clock();
        if self.day.is_some() || self.to.is_some_and(lacks_past) {
            ensure!(
                self.allow_partial,
                "the source ends within the period, with {source_end}; pass --allow-partial for the rows so far"
            );
        }
        if self.day.is_some() || self.to.is_some() {
            print_diagnostic(format_args!("note: the period goes on after {source_end}"));
        }
        Ok(period)
    }
}

impl Period {
    /// Blocks from before rule version 4 belong to no business day, and count by their date in UTC.
    fn select_day(&mut self, day: Day, calendar: Option<&Calendar>) -> Result<()> {
        let first_day = calendar.and_then(|it| it.list_days().first().copied());
        let has_earlier_blocks = first_day.is_none_or(|first| first.first_height > 1);
        if let Some(heights) = calendar.and_then(|calendar| calendar.find_heights(day)) {
            if has_earlier_blocks && first_day.is_some_and(|first| first.day == day) {
                print_diagnostic(format_args!(
                    "note: the close of this day counts only the rows from block {} on, after the upgrade",
                    heights.start
                ));
                (self.heights.end, self.times.start) = (heights.end, day.start_time());
            } else {
                (self.heights, self.is_extract_day) = (heights, true);
            }
            return Ok(());
        }
        ensure!(
            has_earlier_blocks && first_day.is_none_or(|first| day < first.day),
            "{} is no business day of this source: {}",
            format_day(day),
            explain_missing_close(day, calendar)
        );
        self.times = day.start_time()..CutOff::default().compute_end_time(day);
        self.heights.end = first_day.map_or(Height::MAX, |first| first.first_height);
        Ok(())
    }

    /// Returns the blocks up to `last_height` that the bounds on heights admit.
    pub fn list_heights(&self, last_height: Height) -> Range<Height> {
        self.heights.start.max(1)..self.heights.end.min(last_height + 1)
    }

    pub fn has_start_time(&self) -> bool {
        self.times.start > ALL_TIMES.start
    }

    pub fn has_start(&self) -> bool {
        self.has_start_time() || self.heights.start > 0
    }

    pub fn has_end(&self) -> bool {
        self.times.end < ALL_TIMES.end || self.heights.end < Height::MAX
    }

    /// Returns true if block `height`, whose time is `time`, precedes the period.
    pub fn is_before(&self, height: Height, time: Timestamp) -> bool {
        height < self.heights.start || self.time_falls.correct_time(height, time) < self.times.start
    }

    pub fn is_after(&self, height: Height, time: Timestamp) -> bool {
        height >= self.heights.end || self.time_falls.correct_time(height, time) >= self.times.end
    }

    /// A block whose time is unknown, because it is pruned, passes the bounds on time.
    pub fn may_contain(&self, height: Height, time: Option<Timestamp>) -> bool {
        match time {
            Some(time) => !self.is_before(height, time) && !self.is_after(height, time),
            None => self.heights.contains(&height),
        }
    }
}

pub fn explain_missing_close(day: Day, calendar: Option<&Calendar>) -> String {
    let Some(calendar) = calendar else {
        return "this ledger is from before rule version 4, and has no business days".to_owned();
    };
    if day >= calendar.open_day {
        return format!(
            "the day {} is open until {}; omit --day for the figures so far",
            format_day(calendar.open_day),
            format_time(calendar.next_cut_off_time)
        );
    }
    match calendar.closes.range(..day).next_back() {
        Some((earlier_day, _)) => format!(
            "the ledger had no block on that day, and the previous close is that of {}",
            format_day(*earlier_day)
        ),
        None => {
            let first_day = calendar.closes.keys().next().unwrap_or(&calendar.open_day);
            format!("the first business day is {}", format_day(*first_day))
        }
    }
}

pub fn parse_day(text: &str) -> Result<Day> {
    let day = parse_time(text).ok().map(Day::from_time);
    day.filter(|day| format_day(*day) == text)
        .context("expected a date such as 2027-01-31")
}

pub fn format_day(day: Day) -> String {
    format_time(day.start_time())[.."YYYY-MM-DD".len()].to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_block_around_the_upgrade_is_in_the_list_of_one_date() {
        let calendar = Calendar {
            open_day: parse_day("2027-01-10").unwrap(),
            open_height: 3,
            ..Calendar::default()
        };
        let times = ["09T23", "10T09", "10T12"]
            .map(|it| parse_time(&format!("2027-01-{it}:00:00Z")).unwrap());
        let list_heights = |date| {
            let mut period = Period {
                heights: 0..Height::MAX,
                times: ALL_TIMES,
                time_falls: TimeFalls::default(),
                is_extract_day: false,
            };
            (period.select_day(parse_day(date).unwrap(), Some(&calendar))).ok()?;
            let heights = (1..)
                .zip(times)
                .filter(|(height, time)| period.may_contain(*height, Some(*time)));
            Some(Vec::from_iter(heights.map(|(height, _)| height)))
        };
        assert_eq!(
            ["2027-01-09", "2027-01-10", "2027-01-11"].map(list_heights),
            [Some(vec![1]), Some(vec![2, 3]), None]
        );
    }
}
