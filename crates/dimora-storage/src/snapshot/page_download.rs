//! Writes one generation from one peer to a scratch file, so that a wrong digest names the peer that has lied.

use std::time::Duration;

use dimora_ledger::{Generation, ID_PAGE_BYTES, hash_id_page};
use dimora_types::{Digest, IdLogKind, NodeId, PageList, PageRange};

use super::chunk_stream::ChunkStream;
use crate::directory::DataDirectory;
use crate::error::Result;
use crate::ids::{PageFile, PageFileId};
use crate::layout::{DOWNLOAD_NAMES, TEMPORARY_SUFFIX};

/// The file is synced after this many chunks, since much dirty data would delay the syncs of the log.
const SYNC_CHUNK_COUNT: u64 = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PagesResult {
    Ignored,
    Accepted,
    /// The peer lacks a page.
    Unavailable,
    /// The pages do not have the generation's digest.
    Refuted,
    /// The file is durable under the generation's name.
    Complete,
}

pub(super) struct PageDownload {
    directory: DataDirectory,
    file: PageFile,
    expected_digest: Digest,
    /// Of the pages so far.
    digest: Digest,
    stream: ChunkStream,
}

impl PageDownload {
    pub fn start(
        directory: &DataDirectory,
        peer: NodeId,
        (log, generation): &(IdLogKind, Generation),
        now: Duration,
    ) -> Result<Self> {
        let file = directory.create_file(&DOWNLOAD_NAMES.format_name(peer.0.into()))?;
        let file = PageFile::new(file, *log, generation);
        Ok(Self {
            directory: directory.clone(),
            expected_digest: generation.digest,
            digest: Digest::default(),
            stream: ChunkStream::new(file.count_chunks(), now),
            file,
        })
    }

    pub fn id(&self) -> PageFileId {
        self.file.id()
    }

    pub fn is_slow(&self) -> bool {
        self.stream.is_slow()
    }

    /// Returns true if the download is slow, and no chunk has arrived.
    pub fn is_silent(&self) -> bool {
        self.is_slow() && self.stream.next_index() == 0
    }

    /// Returns the ranges to request now.
    pub fn poll_ranges(&mut self, now: Duration) -> impl Iterator<Item = PageRange> {
        let indexes = self.stream.poll_indexes(now);
        indexes.map(|index| self.file.get_chunk(index))
    }

    /// The download has ended unless the result is `Ignored` or `Accepted`.
    pub fn record_pages(
        &mut self,
        range: &PageRange,
        pages: &PageList,
        now: Duration,
    ) -> Result<PagesResult> {
        if *range != self.file.get_chunk(self.stream.next_index()) {
            return Ok(PagesResult::Ignored);
        }
        let pages = &pages.0;
        if pages.len() != range.page_count.into()
            || pages.iter().any(|it| it.len() != ID_PAGE_BYTES)
        {
            return Ok(PagesResult::Unavailable);
        }
        (self.file).write_pages(range.first_page_number, &pages.concat())?;
        for page in pages {
            self.digest = hash_id_page(&self.digest, page);
        }
        self.stream.record_chunk(now);
        if !self.stream.is_complete() {
            if self.stream.next_index().is_multiple_of(SYNC_CHUNK_COUNT) {
                self.file.file.sync()?;
            }
            return Ok(PagesResult::Accepted);
        }
        if self.digest != self.expected_digest {
            return Ok(PagesResult::Refuted);
        }
        self.file.file.sync()?;
        let temporary_name = format!("{}{TEMPORARY_SUFFIX}", self.file.file.name);
        (self.directory).rename_file(&temporary_name, &self.id().format_name())?;
        Ok(PagesResult::Complete)
    }
}

impl Drop for PageDownload {
    fn drop(&mut self) {
        // If this fails, the peer's next download or the next attempt removes the file.
        let _ = self.directory.remove_temporary_file(&self.file.file.name);
    }
}
