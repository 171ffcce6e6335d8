//! The three output formats.

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use dimora_gateway::export::append_row;
use dimora_types::Height;
use serde::Serialize;

use crate::output::{Output, print_text};

/// The text that is collected before one write to standard output.
const OUTPUT_CHUNK_BYTES: usize = 64 << 10;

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

/// Prints in chunks, so an early error leaves no partial document.
pub struct ListPrinter {
    format: Format,
    /// The block up to which the list is complete.
    height: Height,
    item_count: u64,
    chunk: String,
}

impl ListPrinter {
    pub fn new<T: ListItem>(format: Format, height: Height) -> Self {
        let header = match format {
            Format::Text => String::new(),
            Format::Json => format!("{{\"height\":{height},\"{}\":[", T::LIST_NAME),
            Format::Csv => format!("{}\n", T::CSV_HEADER),
        };
        Self {
            format,
            height,
            item_count: 0,
            chunk: header,
        }
    }

    pub fn item_count(&self) -> u64 {
        self.item_count
    }

    pub fn print_item(&mut self, item: &impl ListItem) -> Result<()> {
        if self.format == Format::Json && self.item_count > 0 {
            self.chunk.push(',');
        }
        self.item_count += 1;
        self.chunk += &match self.format {
            Format::Text => item.format_text(),
            Format::Json => serde_json::to_string(item)?,
            Format::Csv => item.format_csv(),
        };
        if self.chunk.len() >= OUTPUT_CHUNK_BYTES {
            print_text(&self.chunk)?;
            self.chunk.clear();
        }
        Ok(())
    }

    pub fn finish_list<T: ListItem>(self) -> Result<()> {
        let footer = match self.format {
            Format::Text => format!(
                "{} {} up to block {}\n",
                self.item_count,
                T::LIST_NAME,
                self.height
            ),
            Format::Json => "]}\n".to_owned(),
            Format::Csv => String::new(),
        };
        print_text(self.chunk + &footer)
    }
}
