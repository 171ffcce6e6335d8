//! The three output formats, and the options that select rows by time.

use std::ops::Range;

use anyhow::{Context as _, Result, ensure};
use clap::{Args, ValueEnum};
use dimora_gateway::export::append_row;
use dimora_gateway::time::parse_time;
use dimora_ledger::Calendar;
use dimora_types::{Day, Height, Timestamp};
use serde::Serialize;

use crate::output::{Output, format_time, print_line, print_text};

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Format {
    Text,
    Json,
    Csv,
}

#[derive(Args)]
pub struct FormatOptions {
    /// The output format [default: text]
    #[arg(long)]
    format: Option<Format>,
}

impl FormatOptions {
    pub fn select_format(&self, output: Output) -> Result<Format> {
        if !output.is_json {
            return Ok(self.format.unwrap_or(Format::Text));
        }
        ensure!(
            self.format.is_none_or(|format| format == Format::Json),
            "--json and --format exclude each other"
        );
        Ok(Format::Json)
    }
}

#[derive(Args)]
pub struct PeriodOptions {
    /// Only this business day, from the previous cut-off to its own
    #[arg(long, visible_alias = "date", value_name = "DATE", value_parser = parse_day)]
    #[arg(conflicts_with_all = ["from", "to"])]
    day: Option<Day>,
    /// Start at this date (UTC) or RFC 3339 time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    from: Option<Timestamp>,
    /// End before this date (UTC) or RFC 3339 time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    to: Option<Timestamp>,
}

impl PeriodOptions {
    /// Returns `None` if no option limits the period.
    pub fn compute_period(&self, calendar: Option<&Calendar>) -> Result<Option<Range<Timestamp>>> {
        if let Some(day) = self.day {
            return Ok(Some(
                calendar.unwrap_or(&Calendar::default()).compute_period(day),
            ));
        }
        let period = self.from.unwrap_or_default()..self.to.unwrap_or(Timestamp(u64::MAX));
        ensure!(
            !period.is_empty(),
            "--to must be after --from; for one day, pass --day"
        );
        Ok(self.from.or(self.to).map(|_| period))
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

pub fn format_csv_row(cells: &[impl AsRef<str>]) -> String {
    let mut line = String::new();
    append_row(
        &mut line,
        &cells.iter().map(AsRef::as_ref).collect::<Vec<_>>(),
    );
    line
}

/// An element of a list that can be longer than memory.
pub trait ListItem: Serialize {
    /// The list's field in the JSON object.
    const LIST_NAME: &'static str;
    const CSV_HEADER: &'static str;

    /// Both return whole lines.
    fn format_text(&self) -> String;
    fn format_csv(&self) -> String;
}

/// Prints nothing before the first item, so an early error leaves no partial document.
pub struct ListPrinter {
    format: Format,
    /// The block up to which the list is complete.
    height: Height,
    item_count: u64,
}

impl ListPrinter {
    pub fn new(format: Format, height: Height) -> Self {
        Self {
            format,
            height,
            item_count: 0,
        }
    }

    pub fn item_count(&self) -> u64 {
        self.item_count
    }

    pub fn print_item<T: ListItem>(&mut self, item: &T) -> Result<()> {
        match (self.item_count, self.format) {
            (0, _) => self.print_header::<T>()?,
            (_, Format::Json) => print_text(",")?,
            _ => {}
        }
        self.item_count += 1;
        print_text(match self.format {
            Format::Text => item.format_text(),
            Format::Json => serde_json::to_string(item)?,
            Format::Csv => item.format_csv(),
        })
    }

    pub fn finish_list<T: ListItem>(self) -> Result<()> {
        if self.item_count == 0 {
            self.print_header::<T>()?;
        }
        match self.format {
            Format::Text => print_line(format_args!(
                "{} {} up to block {}",
                self.item_count,
                T::LIST_NAME,
                self.height
            )),
            Format::Json => print_line("]}"),
            Format::Csv => Ok(()),
        }
    }

    fn print_header<T: ListItem>(&self) -> Result<()> {
        match self.format {
            Format::Text => Ok(()),
            Format::Json => print_text(format_args!(
                "{{\"height\":{},\"{}\":[",
                self.height,
                T::LIST_NAME
            )),
            Format::Csv => print_line(T::CSV_HEADER),
        }
    }
}
