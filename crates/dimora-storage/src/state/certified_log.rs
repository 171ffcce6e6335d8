//! The certificates that select among the results of a block of rule version 4.

use std::sync::Arc;

use dimora_ledger::CertifiedChain;
use dimora_types::{Block, BlockHeader, ClusterFile, Height};

use crate::error::{Result, StorageError};
use crate::log::LogReader;

/// How far after a block its next certificate may be. A crash loses fewer.
pub(crate) const MAX_UNCERTIFIED_BLOCK_COUNT: Height = 4096;

pub(crate) struct CertifiedLog {
    /// A restore sets it to the log of its source.
    pub log: Arc<LogReader>,
    /// That of the admitted certificate of a block that `log` lacks.
    pub fetched_header: Option<BlockHeader>,
    cluster: ClusterFile,
}

impl CertifiedLog {
    pub fn new(log: Arc<LogReader>, cluster: &ClusterFile) -> Self {
        Self {
            log,
            fetched_header: None,
            cluster: cluster.clone(),
        }
    }

    pub fn read_header(&self, height: Height) -> Result<Option<BlockHeader>> {
        if let Some(header) = self.log.get_supplied_header(height) {
            return Ok(Some(header));
        }
        // A revoked key may sign, since execution confirms the header.
        let committee = self.cluster.committee().with_all_keys();
        let certificate = self.log.read_certificate(height)?;
        Ok((certificate.filter(|it| it.verify(&committee).is_ok())).map(|it| it.header))
    }
}

impl CertifiedChain<StorageError> for CertifiedLog {
    fn find_certified_header(&mut self, height: Height) -> Result<Option<BlockHeader>> {
        if let Some(header) = self.fetched_header.filter(|it| it.height == height) {
            return Ok(Some(header));
        }
        let last_height = (self.log.get_last_height()).min(height + MAX_UNCERTIFIED_BLOCK_COUNT);
        for later_height in height..=last_height {
            if later_height > height {
                match self.log.read_block(later_height) {
                    Err(error) if error.is_damage() => break,
                    result => drop(result?),
                }
            }
            if let Some(header) = self.read_header(later_height)? {
                return Ok(Some(header));
            }
        }
        Ok(None)
    }

    fn read_block(&mut self, height: Height) -> Result<Block> {
        self.log.read_block(height)
    }
}
