//! Answers the reads of the outcome stream.

use std::ops::Range;
use std::sync::Arc;

use dimora_storage::{BlockRecord, Reader, SenderCache};
use dimora_types::{
    BlockRange, CONTENT_PAGE_BYTES, Height, LedgerAnswer, MAX_SUMMARY_COUNT, Refusal, StreamQuery,
    count_range_blocks,
};
use parking_lot::Mutex;

use super::disk_queries::{DiskReader, DiskResult};
use super::member::Member;

/// The state of one connection's queries.
pub struct StreamQueries {
    disk: DiskReader,
    /// The content of a block that takes several pages, until its last page is read.
    large_content: Mutex<Option<(BlockRange, Vec<u8>)>>,
    senders: Arc<Mutex<SenderCache>>,
}

impl StreamQueries {
    pub fn new(disk: DiskReader) -> Self {
        Self {
            disk,
            large_content: Mutex::default(),
            senders: Arc::default(),
        }
    }

    /// `final_height` is the last block that the node has executed and that agreement covers (T1).
    pub async fn answer_query(
        &self,
        member: &Member,
        query: StreamQuery,
        final_height: Height,
    ) -> Result<LedgerAnswer, Refusal> {
        match query {
            StreamQuery::Height => Ok(LedgerAnswer::Height(final_height)),
            StreamQuery::Summaries(range) => {
                let heights = check_range(range, final_height)?;
                let read = move |reader: &Reader| read_records(reader, heights);
                let records = self.disk.read(member, read).await?;
                let summaries = records.iter().map(|record| record.summary);
                Ok(LedgerAnswer::Summaries(summaries.collect()))
            }
            StreamQuery::Content { range, page_index } => {
                let heights = check_range(range, final_height)?;
                let cached = (self.large_content.lock()).take_if(|(other, _)| *other == range);
                let content = match cached {
                    Some((_, content)) => content,
                    None => {
                        let senders = self.senders.clone();
                        let read = move |reader: &Reader| {
                            read_content(reader, heights, &mut senders.lock())
                        };
                        self.disk.read(member, read).await?
                    }
                };
                let mut pages = content.chunks(CONTENT_PAGE_BYTES);
                let page = pages.nth(page_index as usize).unwrap_or_default().to_vec();
                if page.len() == CONTENT_PAGE_BYTES {
                    *self.large_content.lock() = Some((range, content));
                }
                Ok(LedgerAnswer::ContentPage(page))
            }
        }
    }
}

fn check_range(range: BlockRange, final_height: Height) -> Result<Range<Height>, Refusal> {
    let BlockRange {
        first_height,
        block_count,
    } = range;
    if first_height == 0 || !(1..=MAX_SUMMARY_COUNT).contains(&(block_count as usize)) {
        return Err(Refusal::Malformed(format!(
            "first_height {first_height} must be positive, and block_count {block_count} from 1 to \
             {MAX_SUMMARY_COUNT}"
        )));
    }
    let end_height = first_height.saturating_add(block_count.into());
    let is_final = end_height - 1 <= final_height;
    is_final
        .then_some(first_height..end_height)
        .ok_or(Refusal::NotReady)
}

fn read_records(reader: &Reader, heights: Range<Height>) -> DiskResult<Vec<Arc<BlockRecord>>> {
    if reader.is_block_pruned(heights.start) {
        return Ok(Err(Refusal::Pruned));
    }
    let records = reader.read_outcomes(heights.clone())?;
    Ok(records.ok_or_else(|| {
        if heights.clone().any(|height| reader.is_block_pruned(height)) {
            Refusal::Pruned
        } else if reader.has_lost_outcomes(heights) {
            Refusal::Lost
        } else {
            Refusal::NotReady
        }
    }))
}

fn read_content(
    reader: &Reader,
    heights: Range<Height>,
    senders: &mut SenderCache,
) -> DiskResult<Vec<u8>> {
    let records = match read_records(reader, heights)? {
        Ok(records) => records,
        Err(refusal) => return Ok(Err(refusal)),
    };
    let summaries: Vec<_> = records.iter().map(|record| record.summary).collect();
    let max_count = count_range_blocks(&summaries);
    if records.len() > max_count {
        return Ok(Err(Refusal::Malformed(format!(
            "block_count is {}, and the limit for these blocks is {max_count}",
            records.len()
        ))));
    }
    let mut content = Vec::new();
    for record in records.iter().filter(|it| it.summary.max_content_bytes > 0) {
        if !reader.append_block_content(record, senders, &mut content)? {
            return Ok(Err(Refusal::NotReady));
        }
    }
    Ok(Ok(content))
}
