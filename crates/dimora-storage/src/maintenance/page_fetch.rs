//! Assembles one generation in a scratch file, from this node's intact pages and the peers' others.

use std::ops::Range;

use dimora_ledger::ID_PAGE_BYTES;
use dimora_types::PageRange;

use super::repair_source::PageSource;
use crate::error::{Result, tolerate_damage};
use crate::ids::PageFile;
use crate::options::StoreOptions;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageRepair {
    /// The generation's digest has proved the pages.
    Complete,
    /// No peer has supplied one of the pages.
    Unavailable,
    /// A peer has supplied a wrong page.
    Refuted,
}

pub(super) struct PageFetch<'a> {
    pub target: &'a PageFile,
    /// `None` if the file is missing, or its header is damaged.
    pub own: Option<&'a PageFile>,
    pub source: &'a mut dyn PageSource,
    pub options: &'a StoreOptions,
}

impl PageFetch<'_> {
    pub fn fill_target(&mut self) -> Result<PageRepair> {
        let Some(own_page_count) = self.fetch_damaged_pages()? else {
            return Ok(PageRepair::Unavailable);
        };
        if own_page_count > 0 {
            self.copy_own_pages()?;
        }
        let mut is_proved = self.verify_target()?;
        // One of the node's own pages may be the wrong one, although its checksum is right.
        if !is_proved && own_page_count > 0 {
            for numbers in self.list_chunks() {
                self.fetch_range(numbers)?;
                self.target.file.sync()?;
            }
            is_proved = self.verify_target()?;
        }
        Ok(if is_proved {
            PageRepair::Complete
        } else {
            PageRepair::Refuted
        })
    }

    /// Returns the number of the other pages, or `None` if a page is unavailable. It precedes the copy of
    /// those, so that a failed attempt writes little.
    fn fetch_damaged_pages(&mut self) -> Result<Option<usize>> {
        let mut own_page_count = 0;
        for numbers in self.list_chunks() {
            let pages = self.read_own_pages(numbers.clone())?;
            for (run_numbers, run) in list_runs(numbers.start, &pages) {
                if !run[0].is_empty() {
                    own_page_count += run.len();
                } else if self.fetch_range(run_numbers)? < run.len() {
                    return Ok(None);
                }
            }
            // Much dirty data would delay the syncs of the log.
            self.target.file.sync()?;
        }
        Ok(Some(own_page_count))
    }

    fn copy_own_pages(&self) -> Result<()> {
        for numbers in self.list_chunks() {
            self.write_pages(numbers.start, &self.read_own_pages(numbers)?)?;
            self.target.file.sync()?;
        }
        Ok(())
    }

    /// Returns the number of pages that the source has supplied.
    fn fetch_range(&mut self, numbers: Range<u64>) -> Result<usize> {
        self.options.check_cancellation()?;
        let range = PageRange {
            log: self.target.id().log,
            generation_start: self.target.pages.start,
            first_page_number: numbers.start,
            page_count: (numbers.end - numbers.start) as u16,
        };
        let mut pages = self.source.fetch_pages(range).0;
        pages.truncate(range.page_count.into());
        self.write_pages(numbers.start, &pages)
    }

    /// Writes those of `pages` that have the size of a page, and returns their number.
    fn write_pages(&self, first_number: u64, pages: &[Vec<u8>]) -> Result<usize> {
        let mut page_count = 0;
        for (numbers, run) in list_runs(first_number, pages) {
            if run[0].len() == ID_PAGE_BYTES {
                self.target.write_pages(numbers.start, &run.concat())?;
                page_count += run.len();
            }
        }
        Ok(page_count)
    }

    fn read_own_pages(&self, numbers: Range<u64>) -> Result<Vec<Vec<u8>>> {
        self.options.check_cancellation()?;
        match self.own {
            Some(own) => own.read_intact_pages(numbers),
            None => Ok(numbers.map(|_| Vec::new()).collect()),
        }
    }

    fn verify_target(&self) -> Result<bool> {
        Ok(tolerate_damage(self.target.verify_digest())?.is_some())
    }

    /// Divides the generation into ranges that fit in one response.
    fn list_chunks(&self) -> impl Iterator<Item = Range<u64>> + use<> {
        let target = self.target.clone();
        (0..target.count_chunks()).map(move |index| target.get_chunk(index).list_numbers())
    }
}

/// Divides `pages` into runs of equal length, so that each run is either present or absent, with their numbers.
fn list_runs(
    first_number: u64,
    pages: &[Vec<u8>],
) -> impl Iterator<Item = (Range<u64>, &[Vec<u8>])> {
    let runs = pages.chunk_by(|left, right| left.len() == right.len());
    runs.scan(first_number, |next_number, run| {
        let start = *next_number;
        *next_number += run.len() as u64;
        Some((start..*next_number, run))
    })
}
