//! Finds the certificate of a block, which may be in the segment after the block's.

use std::sync::Arc;

use dimora_types::{BlockCertificate, BlockHeader, Height};

use super::LogReader;
use crate::commit::has_group_commit;
use crate::error::{Result, tolerate_damage};
use crate::layout::SEGMENT_NAMES;
use crate::record::{RecordFile, RecordKind};

/// The core delivers fewer blocks ahead of their execution.
const MAX_SUPPLIED_HEADER_COUNT: usize = 4096;

impl LogReader {
    pub fn add_supplied_header(&self, header: BlockHeader) {
        let headers = &mut self.state.lock().supplied_headers;
        headers.insert(header.height, header);
        if headers.len() > MAX_SUPPLIED_HEADER_COUNT {
            headers.pop_first();
        }
    }

    pub fn get_supplied_header(&self, height: Height) -> Option<BlockHeader> {
        self.state.lock().supplied_headers.get(&height).copied()
    }

    pub fn add_unwritten_certificate(&self, certificate: Arc<BlockCertificate>) {
        self.state
            .lock()
            .unwritten_certificates
            .insert(certificate.header.height, certificate);
    }

    /// Looks in the block's segment and the next. A certificate that came later still is not
    /// found, and neither is a damaged one: a later certificate covers the block too.
    pub fn read_certificate(&self, height: Height) -> Result<Option<Arc<BlockCertificate>>> {
        if let Some(certificate) = self.state.lock().unwritten_certificates.get(&height) {
            return Ok(Some(certificate.clone()));
        }
        let Some((file, offset)) = self.locate_certificate(height)? else {
            return Ok(None);
        };
        tolerate_damage(file.read_value(offset, RecordKind::Certificate))
    }

    pub fn has_durable_certificate(&self, height: Height) -> Result<bool> {
        Ok(self.locate_certificate(height)?.is_some())
    }

    /// Returns the durable certificate of `height` if its segment shows that a group commit has written
    /// it, and so that this node's execution had given the same header.
    pub fn read_committed_certificate(
        &self,
        height: Height,
    ) -> Result<Option<Arc<BlockCertificate>>> {
        let Some((file, offset)) = self.locate_certificate(height)? else {
            return Ok(None);
        };
        let is_compacted = || {
            let first_height = SEGMENT_NAMES.parse_name(&file.name);
            let segment = first_height.and_then(|it| self.get_sealed_segment(it).ok());
            segment.is_some_and(|it| it.file.salt == file.salt && it.table.is_compacted())
        };
        if tolerate_damage(has_group_commit(&file))? != Some(true) && !is_compacted() {
            return Ok(None);
        }
        tolerate_damage(file.read_value(offset, RecordKind::Certificate))
    }

    fn locate_certificate(&self, height: Height) -> Result<Option<(RecordFile, u64)>> {
        let candidates = {
            let state = self.state.lock();
            let next = state.first_heights.range(height.saturating_add(1)..).next();
            [
                state.first_heights.range(..=height).next_back().copied(),
                next.copied(),
            ]
        };
        for first_height in candidates.into_iter().flatten() {
            let found = self.find_record(first_height, |table| table.certificates.get(&height));
            if let Some((file, Some(offset))) = tolerate_damage(found)? {
                return Ok(Some((file, offset)));
            }
        }
        Ok(None)
    }
}
