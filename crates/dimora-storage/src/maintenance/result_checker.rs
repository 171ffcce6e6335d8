//! Holds back the headers and the outcomes of a second execution until a known header confirms them.
//!
//! A block of rule version 4 can have a certified result that no replay finds. Every later state hash differs
//! then, so one equal header confirms all blocks up to its own.

use dimora_types::{BlockHeader, Height};

use crate::error::Result;
use crate::executor::ResultQueue;
use crate::reader::Reader;
use crate::state::{CertifiedLog, MAX_UNCERTIFIED_BLOCK_COUNT};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Agreement {
    /// The last known header is equal.
    #[default]
    Consistent,
    /// A certificate differs that no execution has confirmed. Revoked keys may have signed it.
    Disputed,
    /// The result of this block is wrong.
    Diverged(Height),
}

#[derive(Default)]
pub(super) struct ResultChecker {
    pub queue: ResultQueue,
    pub agreement: Agreement,
    checked_height: Height,
}

impl ResultChecker {
    /// Moves the confirmed results from the queue to the stores of `reader`. If `is_final`, it also moves those
    /// that nothing contradicts.
    pub fn check_results(
        &mut self,
        reader: &Reader,
        log: &CertifiedLog,
        is_final: bool,
    ) -> Result<()> {
        let headers: Vec<_> = self.queue.lock().iter().map(|(it, _)| *it).collect();
        let Some(last_header) = headers.last().filter(|_| !self.has_diverged()) else {
            return Ok(());
        };
        let checked_height = std::mem::replace(&mut self.checked_height, last_header.height);
        for header in (headers.iter().rev()).take_while(|it| it.height > checked_height) {
            let certified = log.read_header(header.height)?;
            if let Some(certified) = certified.filter(|it| it.chain_hash == header.chain_hash) {
                match certified == *header {
                    true => self.release_results(reader, header.height),
                    false => {
                        self.agreement = Agreement::Disputed;
                        self.compare_with_own_header(reader, header)?;
                    }
                }
                break;
            }
        }
        let queued_count = self.queue.lock().len() as Height;
        let is_full = queued_count > MAX_UNCERTIFIED_BLOCK_COUNT;
        if queued_count == 0 || self.has_diverged() || !is_final && !is_full {
            return Ok(());
        }
        self.compare_with_own_header(reader, last_header)?;
        match self.agreement {
            Agreement::Consistent => self.release_results(reader, last_header.height),
            Agreement::Disputed if is_full => {
                self.agreement = Agreement::Diverged(last_header.height)
            }
            _ => {}
        }
        Ok(())
    }

    fn has_diverged(&self) -> bool {
        matches!(self.agreement, Agreement::Diverged(_))
    }

    fn compare_with_own_header(&mut self, reader: &Reader, header: &BlockHeader) -> Result<()> {
        match reader.find_header(header.height)? {
            Some(own_header) if own_header == *header => {
                self.release_results(reader, header.height)
            }
            Some(_) => self.agreement = Agreement::Diverged(header.height),
            None => {}
        }
        Ok(())
    }

    fn release_results(&mut self, reader: &Reader, last_height: Height) {
        self.agreement = Agreement::Consistent;
        let mut queue = self.queue.lock();
        let count = queue.partition_point(|(header, _)| header.height <= last_height);
        for (header, record) in queue.drain(..count) {
            reader.headers.insert(header);
            reader.outcomes.insert_record(record);
        }
    }
}
