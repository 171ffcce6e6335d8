//! Restores the blocks that precede a gap from a snapshot.
//!
//! No state follows from them and no hash chain ties them to the later blocks. So each contiguous part counts up
//! to its own last certificate under unrevoked keys (T1).

use std::collections::BTreeSet;
use std::ops::Range;

use dimora_types::{ClusterFile, Height, admit_certificate};

use super::RestoreOptions;
use super::options::check_cancellation;
use crate::commit::Sequences;
use crate::directory::DataDirectory;
use crate::error::{Result, tolerate_damage};
use crate::log::{LogAppender, LogReader};
use crate::verify::{BlockGroups, VerifyError};

#[derive(Default)]
pub(super) struct EarlierBlocks {
    pub restored_count: u64,
    pub omitted_count: u64,
    /// The height after each restored part.
    pub gap_starts: BTreeSet<Height>,
}

/// `parts` are those of [`LogReader::split_at_gaps`]. A damaged one is omitted, since no peer may be able to repair it.
pub(super) fn restore_earlier_blocks(
    parts: &[(LogReader, Range<Height>)],
    target: &DataDirectory,
    cluster: &ClusterFile,
    options: &RestoreOptions<'_>,
) -> Result<EarlierBlocks, VerifyError> {
    let mut result = EarlierBlocks::default();
    for (log, gap) in parts {
        let first_height = log.get_first_height();
        let last_height = tolerate_damage(find_last_certified_height(log, gap.start, cluster))?;
        let end_height = last_height
            .flatten()
            .map_or(first_height, |height| height + 1);
        if end_height > first_height {
            copy_part(log, end_height - 1, target, cluster, options)?;
            result.gap_starts.insert(end_height);
        }
        result.restored_count += end_height - first_height;
        result.omitted_count += gap.start.saturating_sub(end_height);
    }
    Ok(result)
}

/// Checks every checksum of `log`, whose blocks precede `end_height`.
fn find_last_certified_height(
    log: &LogReader,
    end_height: Height,
    cluster: &ClusterFile,
) -> Result<Option<Height>> {
    for first_height in log.list_segments() {
        log.scan_segment(first_height)?.check_damage()?;
    }
    for height in (log.get_first_height()..end_height).rev() {
        let proposal = log.find_block(height)?.record.proposal;
        let certificate = log.read_certificate(height)?;
        if certificate
            .is_some_and(|it| admit_certificate(cluster.committee(), &proposal, it).is_some())
        {
            return Ok(Some(height));
        }
    }
    Ok(None)
}

fn copy_part(
    log: &LogReader,
    last_height: Height,
    target: &DataDirectory,
    cluster: &ClusterFile,
    options: &RestoreOptions<'_>,
) -> Result<(), VerifyError> {
    let first_heights = log.list_segments();
    let mut groups = BlockGroups::new(log, cluster, last_height, options.checks_every_block)?;
    let mut appender = LogAppender::create(target, groups.parent().cloned())?;
    while let Some(blocks) = groups.read_group()? {
        check_cancellation(&options.is_cancelled)?;
        for block in &blocks {
            if first_heights[1..].binary_search(&block.height()).is_ok() {
                appender.publish(target, Sequences::default())?;
                appender = appender.create_successor(target)?;
            }
            appender.add_compact_block(block)?;
            let stored = log.read_certificate(block.height())?;
            let admitted =
                stored.and_then(|it| admit_certificate(cluster.committee(), &block.proposal, it));
            admitted.inspect(|certificate| appender.add_certificate(certificate));
            appender.sync_large_commit()?;
        }
    }
    appender.publish(target, Sequences::default())?;
    Ok(())
}
