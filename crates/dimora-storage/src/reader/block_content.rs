//! The content of a block for the outcome stream, copied from the log without decoding or hashing a request.

use dimora_types::{append_content_header, append_request_content};

use super::Reader;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::log::SenderCache;
use crate::outcomes::BlockRecord;

impl Reader {
    /// Appends the content of the block of `record` to `output`. Returns false, with a part of the content
    /// appended, if the block is not durable yet, pruned or damaged.
    pub fn append_block_content(
        &self,
        record: &BlockRecord,
        senders: &mut SenderCache,
        output: &mut Vec<u8>,
    ) -> Result<bool> {
        let height = record.summary.height;
        let result = self.log.find_block(height).and_then(|block| {
            let request_count: u64 = (block.record.batches.iter().map(|it| it.request_count)).sum();
            append_content_header(&record.results, request_count as u32, output);
            block.visit_request_bodies(senders, |lane, sender, operation| {
                append_request_content(lane, sender, operation, output);
            })
        });
        if let Err(StorageError::MissingBlock(_)) = result {
            return Ok(false);
        }
        let result = result.inspect_err(|error| self.log.report_read_error(height, error));
        Ok(tolerate_damage(result)?.is_some())
    }
}
