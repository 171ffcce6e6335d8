//! The rows of all banks, from the nodes' outcome stream. The accounts' entries would take a query per
//! account before the first row, and a binary search per account for a start time.

use std::ops::Range;
use std::pin::pin;

use anyhow::Result;
use dimora_client::{Client, ClientError, DecidedBlock, StreamPosition};
use dimora_types::{DecidedOutcome, Height};
use futures::StreamExt as _;

use super::source::tolerate_pruning;
use super::transfer_row::TransferRow;
use super::transfers::Search;
use crate::output::print_diagnostic;

impl Search {
    /// Returns the blocks from the start of the period on, or `None` if the stream may lack the first.
    pub(super) async fn find_streamed_heights(
        &self,
        client: &Client,
    ) -> Result<Option<Range<Height>>> {
        match self.skip_earlier_blocks(client).await {
            // The nodes may still derive the outcomes from before an upgrade or a snapshot, or have lost them.
            Err(error) if error.is_retryable() || error.is_pruned() => {
                print_diagnostic(format_args!(
                    "note: reading each account, because the outcome stream is unavailable: {error}"
                ));
                Ok(None)
            }
            result => Ok(result?),
        }
    }

    /// A binary search that takes a pruned block as earlier than the period. Returns `None` if the
    /// period may include such a block.
    async fn skip_earlier_blocks(
        &self,
        client: &Client,
    ) -> Result<Option<Range<Height>>, ClientError> {
        let fetch_summary =
            async |height| tolerate_pruning(client.fetch_block_summary(height).await);
        let heights = (self.period).list_heights(self.source.extract.certificate().header.height);
        if !heights.is_empty() && !self.period.has_start_time() {
            return Ok(fetch_summary(heights.start).await?.map(|_| heights));
        }
        let mut candidates = heights.clone();
        let mut is_last_pruned = false;
        while !candidates.is_empty() {
            let middle = candidates.start.midpoint(candidates.end - 1);
            match fetch_summary(middle).await? {
                Some(summary) if !self.period.is_before(middle, summary.time) => {
                    candidates.end = middle;
                }
                summary => {
                    candidates.start = middle + 1;
                    is_last_pruned = summary.is_none();
                }
            }
        }
        Ok((!is_last_pruned).then_some(candidates.start..heights.end))
    }

    /// Passes the selected rows of the blocks of `heights` to `accept_row`, until that returns false.
    pub(super) async fn read_streamed_rows(
        &self,
        client: &Client,
        heights: Range<Height>,
        mut accept_row: impl FnMut(TransferRow) -> Result<bool>,
    ) -> Result<()> {
        let mut position = StreamPosition::at_height(heights.start);
        while position.height() < heights.end {
            let first_height = position.height();
            let mut groups = pin!(client.stream_outcomes(position, heights.end - 1));
            while let Some(blocks) = groups.next().await {
                let blocks = match blocks {
                    // The queries in flight time out while a slow reader blocks standard output.
                    Err(error) if error.is_retryable() && position.height() > first_height => break,
                    blocks => blocks?,
                };
                for block in blocks {
                    if !self.accept_block_rows(&block, &mut accept_row)? {
                        return Ok(());
                    }
                    position = block.next_position;
                }
            }
        }
        Ok(())
    }

    /// Returns false if `block` is past the period, or if `accept_row` does.
    fn accept_block_rows(
        &self,
        block: &DecidedBlock,
        mut accept_row: impl FnMut(TransferRow) -> Result<bool>,
    ) -> Result<bool> {
        let (summary, directory) = (&block.summary, self.source.extract.directory());
        if self.period.is_after(summary.height, summary.time) {
            return Ok(false);
        }
        for outcome in &block.outcomes {
            if let DecidedOutcome::Transfer(transfer) = outcome
                && self.id.is_none_or(|id| id == transfer.key.id)
                && let Some(row) = TransferRow::from_outcome(summary, transfer, directory)
                && !accept_row(row)?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
