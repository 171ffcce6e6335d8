//! Where the `ledger` commands read: the running nodes, or a data directory or a backup.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, bail, ensure};
use clap::Args;
use dimora_client::{Client, ClientError, NodeFailure, StreamPosition};
use dimora_ledger::{CertifiedExtract, CommandSummary, read_extract_height};
use dimora_storage::{CopyScope, HistoryPage, LedgerCopy, VerifyError, VerifyOptions};
use dimora_types::{
    AccountEntry, AdminError, BankId, ClusterFile, Day, DecidedOutcome, Digest, Direction, Height,
    HistoryRange, Outcome, Query, Refusal, SEARCHED_PAYER_COUNT, SignedCommand, Submitter,
    TimeFalls, Timestamp, TransferId, TransferKey, TransferRecord,
};
use futures::{StreamExt as _, TryStreamExt as _, stream};

use crate::options::{ClientOptions, ClusterOptions, parse_duration};
use crate::output::print_diagnostic;
use crate::scratch::ScratchDirectory;
use crate::verify_ledger::{build_failure, create_progress_bar, open_source};

/// The queries in flight, which stay below a node's limit for one connection.
pub const CONCURRENT_QUERY_COUNT: usize = 8;

/// A running node can write a checkpoint shortly before the certificate that covers it.
const CERTIFICATE_TIMEOUT: Duration = Duration::from_secs(5);
const CERTIFICATE_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Args)]
pub struct SourceOptions {
    #[command(flatten)]
    cluster: ClusterOptions,
    /// An operator's secret key file, to read from the running nodes
    #[arg(
        long,
        value_name = "FILE",
        env = "DIMORA_KEY",
        required_unless_present = "data"
    )]
    key: Option<PathBuf>,
    /// Read this data directory or backup instead. Its node may be running
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// That node's archive directory
    #[arg(long, value_name = "DIR", requires = "data")]
    archive: Option<PathBuf>,
    /// Where to keep the temporary indexes of --data, about 100 bytes per transfer
    #[arg(long, value_name = "DIR", requires = "data")]
    scratch_dir: Option<PathBuf>,
    /// The longest wait for an answer
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_duration)]
    timeout: Duration,
}

pub struct LedgerSource {
    pub cluster: ClusterFile,
    pub extract: CertifiedExtract,
    pub time_falls: TimeFalls,
    /// The digest and the error of each early command, if the source is a directory.
    early_commands: BTreeMap<u64, (Digest, Option<AdminError>)>,
    backend: Backend,
    _scratch: Option<ScratchDirectory>,
}

/// The entries of a range that are read. A credit costs a random read of its payer's request, while an
/// account's debits mostly share requests.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EntryScope {
    All,
    Debits,
}

enum Backend {
    Nodes(Client),
    Directory(Box<LedgerCopy>),
}

impl SourceOptions {
    /// The extract has the close of `day` if there is one, and otherwise the current accounts.
    pub async fn open_source(self, day: Option<Day>, scope: CopyScope<'_>) -> Result<LedgerSource> {
        if let Some(path) = &self.data {
            return self.open_directory(path, day, scope);
        }
        let options = ClientOptions {
            details_secret: None,
            secret_key: Default::default(),
            cluster: self.cluster,
            key: self.key.context("pass --key or --data")?,
            timeout: self.timeout,
            region: None,
            bank_id: None,
        };
        let client = options
            .create_current_client(options.cluster.create_context()?)
            .await?;
        ensure!(
            matches!(client.submitter(), Some(Submitter::Operator(_))),
            "{} is not the key of an operator; a bank reads its own accounts with `dimora account`",
            options.key.display()
        );
        // An ordered read comes first, so the extract reflects every transfer that had a receipt (P2).
        let read = client.read(Query::TimeFalls, |outcome| match outcome {
            Outcome::TimeFalls(falls) => Some(falls.clone()),
            _ => None,
        });
        let time_falls = read.await?;
        Ok(LedgerSource {
            extract: fetch_extract(&client, day, time_falls.height()).await?,
            time_falls: time_falls.value,
            cluster: ClusterFile::clone(&client.cluster()),
            early_commands: BTreeMap::new(),
            backend: Backend::Nodes(client),
            _scratch: None,
        })
    }

    fn open_directory(
        &self,
        path: &Path,
        day: Option<Day>,
        scope: CopyScope,
    ) -> Result<LedgerSource> {
        dimora_node::raise_open_file_limit();
        let cluster = self.cluster.load()?;
        let scratch = ScratchDirectory::create(self.scratch_dir.as_deref())?;
        let options = VerifyOptions {
            archive: self.archive.as_deref().map(open_source).transpose()?,
            scratch_directory: Some(scratch.path().to_owned()),
            ..VerifyOptions::default()
        };
        let progress = create_progress_bar("blocks executed")?;
        let disk = open_source(path)?;
        let deadline = Instant::now() + CERTIFICATE_TIMEOUT;
        let result = loop {
            match LedgerCopy::open(disk.clone(), &cluster, &options, scope, |_| progress.inc(1)) {
                Err(VerifyError::UncertifiedCheckpoint(_)) if Instant::now() < deadline => {
                    std::thread::sleep(CERTIFICATE_POLL_INTERVAL);
                }
                result => break result,
            }
        };
        progress.finish_and_clear();
        let mut copy = result.map_err(|error| build_failure("read", path, &error))?;
        if copy.uncertified_block_count > 0 {
            print_diagnostic(format_args!(
                "note: {} blocks after block {} are left out, because {} has no certificate of \
                 them under the keys that the cluster file proves",
                copy.uncertified_block_count,
                copy.certificate.header.height,
                path.display()
            ));
        }
        let certificate = copy.certificate.as_ref().clone();
        let executor = copy.executor();
        let mut builder = executor.ledger().start_extract(day);
        executor.fill_extract(&mut builder, || false)?;
        Ok(LedgerSource {
            extract: CertifiedExtract::verify(builder.into_bytes(), certificate, &cluster)?,
            time_falls: executor.ledger().time_falls(),
            early_commands: executor.ledger().list_early_commands(),
            cluster,
            backend: Backend::Directory(copy.into()),
            _scratch: Some(scratch),
        })
    }
}

async fn fetch_extract(
    client: &Client,
    day: Option<Day>,
    min_height: Height,
) -> Result<CertifiedExtract> {
    let verify_extract = async |bytes: Vec<u8>| {
        let height = read_extract_height(&bytes)?;
        let certificate = client.wait_for_certificate(height).await?;
        let extract = CertifiedExtract::verify(bytes, certificate, &client.cluster())?;
        ensure!(
            height >= min_height && extract.is_for_day(day),
            "its extract is stale or of another day"
        );
        Ok(extract)
    };
    let verify = async |bytes| {
        (verify_extract(bytes).await).map_err(|error| NodeFailure::Misbehaving(error.to_string()))
    };
    Ok(client.fetch_extract(day, min_height, verify).await?)
}

impl LedgerSource {
    pub fn find_bank(&self, alias: &str) -> Result<BankId> {
        let bank = self
            .extract
            .directory()
            .find_bank(alias)
            .map(|bank| bank.id);
        bank.with_context(|| format!("unknown bank {alias:?}: no member has that name, BIC or id"))
    }

    /// Returns `None` if the source is a directory.
    pub fn get_client(&self) -> Option<&Client> {
        match &self.backend {
            Backend::Nodes(client) => Some(client),
            Backend::Directory(_) => None,
        }
    }

    /// Returns `None` if some of the entries are pruned or damaged.
    pub async fn read_entries(
        &self,
        range: HistoryRange,
        scope: EntryScope,
    ) -> Result<Option<Vec<AccountEntry>>> {
        let direction = (scope == EntryScope::Debits).then_some(Direction::Debit);
        match &self.backend {
            Backend::Nodes(client) => match scope {
                EntryScope::All => Ok(client.fetch_account_entries(range).await?),
                EntryScope::Debits => Ok(tolerate_pruning(client.fetch_debits(range).await)?),
            },
            Backend::Directory(copy) => {
                match (copy.reader).read_selected_history(&range, direction, |_| false)? {
                    HistoryPage::Entries(entries) => Ok(Some(entries)),
                    HistoryPage::Unavailable => Ok(None),
                    HistoryPage::NotReady => {
                        bail!("the history of bank {} is incomplete", range.bank)
                    }
                }
            }
        }
    }

    /// Returns `None` if the block is pruned or damaged.
    pub async fn read_command(
        &self,
        height: Height,
        digest: Digest,
    ) -> Result<Option<SignedCommand>> {
        match &self.backend {
            Backend::Nodes(client) => Ok(tolerate_pruning(
                client.fetch_command(height, digest).await,
            )?),
            Backend::Directory(copy) => Ok(copy.reader.read_command(height, &digest)?),
        }
    }

    /// Sets the digest and the error of an early command, unless its block is pruned.
    pub async fn complete_early_command(&self, summary: &mut CommandSummary) -> Result<()> {
        let found = match (&self.backend, summary.height) {
            (Backend::Directory(_), _) => self.early_commands.get(&summary.sequence).cloned(),
            (Backend::Nodes(client), Some(height)) => {
                let groups = client.stream_outcomes(StreamPosition::at_height(height), height);
                let blocks: Option<Vec<_>> = tolerate_pruning(groups.try_concat().await)?;
                let mut outcomes = blocks.into_iter().flatten().flat_map(|it| it.outcomes);
                outcomes.find_map(|outcome| match outcome {
                    DecidedOutcome::Command {
                        sequence,
                        digest,
                        error,
                        ..
                    } if sequence == summary.sequence => Some((digest, error.map(|it| *it))),
                    _ => None,
                })
            }
            (Backend::Nodes(_), None) => None,
        };
        if let Some(found) = found {
            (summary.digest, summary.error) = found;
        }
        Ok(())
    }

    /// Returns `None` if there is no valid certificate of the block.
    pub async fn read_block_time(&self, height: Height) -> Result<Option<Timestamp>> {
        let header = match &self.backend {
            Backend::Nodes(client) => {
                tolerate_pruning(client.fetch_certificate(height).await)?.map(|it| it.header)
            }
            Backend::Directory(copy) => (copy.reader.read_certificate(height)?)
                .filter(|it| it.verify(self.cluster.committee()).is_ok())
                .map(|it| it.header),
        };
        Ok(header.filter(|it| it.height == height).map(|it| it.time))
    }

    /// Returns each payer that has used `id` in the id window, with its record.
    pub async fn find_records(&mut self, id: TransferId) -> Result<Vec<(BankId, TransferRecord)>> {
        let banks = 1..self.extract.directory().next_bank_id().0;
        match &mut self.backend {
            Backend::Directory(copy) => Ok(copy.executor().find_records(id, banks)?),
            Backend::Nodes(client) => {
                let height = self.extract.certificate().header.height;
                let mut slices = stream::iter(banks.step_by(SEARCHED_PAYER_COUNT as usize))
                    .map(|first_payer| client.find_payers(id, BankId(first_payer), height))
                    .buffered(CONCURRENT_QUERY_COUNT);
                let mut payers = Vec::new();
                while let Some(slice) = slices.try_next().await? {
                    payers.extend(slice);
                }
                let mut records = Vec::new();
                for payer in payers {
                    let record = client.get_transfer(TransferKey { payer, id }).await?.value;
                    records.extend(record.map(|record| (payer, record)));
                }
                Ok(records)
            }
        }
    }
}

pub fn tolerate_pruning<T>(result: Result<T, ClientError>) -> Result<Option<T>, ClientError> {
    match result {
        Err(ClientError::Refused(Refusal::Pruned | Refusal::Lost)) => Ok(None),
        result => result.map(Some),
    }
}
