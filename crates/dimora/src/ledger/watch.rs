//! `dimora ledger watch`: every outcome once and in order, as JSON lines.

use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, bail, ensure};
use clap::Args;
use dimora_client::{Client, ClientConfig, ClientError, DecidedBlock, StreamPosition};
use dimora_types::{AdminError, DecidedOutcome, Directory, Height, Refusal};
use futures::{StreamExt as _, TryStreamExt as _};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::watch_lines::{LineCursor, append_lines};
use crate::exit::ExitStatus;
use crate::options::{ClusterOptions, parse_duration};
use crate::output::{print_diagnostic, print_text};
use crate::pkcs11::SigningKey;

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The groups of blocks that are formatted at once, each on a thread.
const CONCURRENT_GROUP_COUNT: usize = 4;

#[derive(Args)]
pub struct WatchOptions {
    /// Continue after the line with this cursor [default: start at block 1]
    #[arg(long)]
    cursor: Option<LineCursor>,
    /// Start at this block
    #[arg(long, value_name = "HEIGHT", conflicts_with = "cursor")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    from_height: Option<Height>,
    /// Exit after this block
    #[arg(long, value_name = "HEIGHT")]
    to_height: Option<Height>,
    #[command(flatten)]
    cluster: ClusterOptions,
    /// An auditor's or an operator's secret key file
    #[arg(long, value_name = "FILE", env = "DIMORA_KEY")]
    key: PathBuf,
    /// The longest wait for an answer
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_duration)]
    timeout: Duration,
}

struct Watcher {
    client: Client,
    cursor: Option<LineCursor>,
    position: StreamPosition,
    last_height: Height,
}

impl WatchOptions {
    /// Fails if the nodes are unavailable at the start, and outlasts any later outage.
    pub async fn print_outcomes(self) -> Result<()> {
        let first_height = self.cursor.map(|it| it.height).or(self.from_height);
        let (next_height, last_height) = (
            first_height.unwrap_or(1),
            self.to_height.unwrap_or(Height::MAX),
        );
        ensure!(
            next_height <= last_height,
            "--to-height {last_height} is before the first block, {next_height}"
        );
        let config = ClientConfig {
            timeout: self.timeout,
            ..ClientConfig::default()
        };
        let key = SigningKey::read_with_timeout(&self.key, self.timeout)?;
        let mut watcher = Watcher {
            client: Client::new_auditor(self.cluster.create_context()?, key, config),
            cursor: self.cursor,
            position: StreamPosition::at_height(next_height),
            last_height,
        };
        let Err(error) = watcher.follow_ledger().await else {
            return Ok(());
        };
        let advice = match error.downcast_ref() {
            Some(ClientError::Refused(Refusal::UnknownKey | Refusal::NotAuthorized)) => format!(
                "{} is not the current key of an auditor or an operator",
                self.key.display()
            ),
            Some(ClientError::Refused(Refusal::Pruned)) => format!(
                "the nodes have pruned block {}; pass a later --from-height",
                watcher.position.height()
            ),
            _ => return Err(error),
        };
        Err(error.context(advice))
    }
}

impl Watcher {
    async fn follow_ledger(&mut self) -> Result<()> {
        self.client.update_cluster().await?;
        self.check_cursor_height().await?;
        loop {
            match self.print_blocks().await {
                Err(error) if error.downcast_ref().is_some_and(ClientError::is_retryable) => {
                    let height = self.position.height();
                    print_diagnostic(format_args!("warning: waiting for block {height}: {error}"));
                    sleep(RETRY_DELAY).await;
                }
                result => return result,
            }
        }
    }

    /// f+1 nodes had the block of a genuine cursor, so the others reach it soon.
    async fn check_cursor_height(&self) -> Result<()> {
        let deadline = Instant::now() + self.client.timeout();
        loop {
            let height = self.client.fetch_stream_height().await?;
            let Some(cursor) = self.cursor.filter(|cursor| cursor.height > height) else {
                return Ok(());
            };
            if Instant::now() >= deadline {
                return Err(ExitStatus::Unknown.into_error(format!(
                    "cursor {cursor} is past block {height}, the last that f+1 nodes have: they lag, \
                     the ledger was rolled back, or the cursor is from another ledger"
                )));
            }
            sleep(RETRY_DELAY).await;
        }
    }

    async fn print_blocks(&mut self) -> Result<()> {
        let (client, cursor) = (self.client.clone(), self.cursor);
        let mut directory = client.cluster().directory().clone();
        let format_group = |blocks: Result<Vec<DecidedBlock>, ClientError>| {
            let blocks = blocks.map_err(anyhow::Error::from).and_then(|blocks| {
                register_new_banks(&mut directory, &blocks)?;
                Ok((blocks, directory.clone()))
            });
            async move {
                let (blocks, directory) = blocks?;
                spawn_blocking(move || format_blocks(&blocks, cursor, &directory)).await?
            }
        };
        let groups = client.stream_outcomes(self.position, self.last_height);
        let mut texts = pin!(groups.map(format_group).buffered(CONCURRENT_GROUP_COUNT));
        while let Some((text, next_position)) = texts.try_next().await? {
            // A slow reader of standard output must not stop this thread, which serves the connections.
            spawn_blocking(move || print_text(text)).await??;
            self.position = next_position;
        }
        Ok(())
    }
}

/// The cluster file gets a registration only some time after its block.
fn register_new_banks(directory: &mut Arc<Directory>, blocks: &[DecidedBlock]) -> Result<()> {
    for outcome in blocks.iter().flat_map(|block| &block.outcomes) {
        let DecidedOutcome::Command { action, error, .. } = outcome else {
            continue;
        };
        if (error.as_deref()).is_some_and(|it| *it != AdminError::PartlyRepeatedBatch) {
            continue;
        }
        for bank in action.list_new_banks() {
            if bank.id == directory.next_bank_id() {
                (Arc::make_mut(directory).register_bank(bank.clone()))
                    .context("the cluster file contradicts the ledger")?;
            }
        }
    }
    Ok(())
}

/// Returns the lines after `cursor`, and the position after the last block.
fn format_blocks(
    blocks: &[DecidedBlock],
    cursor: Option<LineCursor>,
    directory: &Directory,
) -> Result<(String, StreamPosition)> {
    let mut output = Vec::new();
    for block in blocks {
        let cursor = cursor.filter(|cursor| cursor.height == block.summary.height);
        if let Some(cursor) = cursor
            && cursor.chain_tag != u64::from_be_bytes(block.summary.chain_tag)
        {
            bail!(
                "the ledger has another block {} than cursor {cursor} names: it was rolled back, or \
                 the cursor is from another ledger; continue from the last line that both have",
                cursor.height
            );
        }
        let first_index = cursor.map_or(0, |cursor| cursor.index.saturating_add(1));
        append_lines(block, first_index, directory, &mut output)?;
    }
    let last_block = blocks.last().expect("a group has at least one block");
    Ok((String::from_utf8(output)?, last_block.next_position))
}
