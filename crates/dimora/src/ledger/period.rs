//! The options that select blocks by business day or by time.

use std::ops::Range;

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use dimora_gateway::time::{parse_period_bound, parse_time};
use dimora_types::{CutOff, Day, Height, TimeFalls, Timestamp};

use super::source::LedgerSource;
use crate::output::format_time;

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

    /// `source` must have been opened for `self.day`.
    pub fn compute_period(&self, source: &LedgerSource) -> Period {
        let mut period = Period {
            heights: 0..Height::MAX,
            times: self.from.unwrap_or(ALL_TIMES.start)..self.to.unwrap_or(ALL_TIMES.end),
            time_falls: source.time_falls.clone(),
            is_extract_day: false,
        };
        let Some(day) = self.day else { return period };
        let calendar = source.extract.calendar();
        if let Some(heights) = calendar.and_then(|calendar| calendar.find_heights(day)) {
            period.heights = heights;
            period.is_extract_day = true;
        } else {
            // Blocks from before rule version 4 belong to no business day, and count by their date in UTC.
            let cut_off = CutOff::default();
            period.times = day.start_time()..cut_off.compute_end_time(day);
            period.heights.end = calendar.map_or(Height::MAX, |it| it.find_first_height());
        }
        period
    }
}

impl Period {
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

pub fn parse_day(text: &str) -> Result<Day> {
    let day = parse_time(text).ok().map(Day::from_time);
    day.filter(|day| format_day(*day) == text)
        .context("expected a date such as 2027-01-31")
}

pub fn format_day(day: Day) -> String {
    format_time(day.start_time())[.."YYYY-MM-DD".len()].to_owned()
}
