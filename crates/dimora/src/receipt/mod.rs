//! `dimora receipt renew`, and the description of what a receipt proves.

mod description;

use std::collections::{HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result};
use clap::{Args, Subcommand};
use dimora_client::{Client, ClientConfig, needs_renewal};
use dimora_types::{BlockCertificate, Digest, ReceiptFile, Signable as _};
use futures::{StreamExt as _, stream};
use serde_json::json;
use tokio::sync::OnceCell;

pub use self::description::describe_receipt;
use crate::exit::{CommandResult, ExitStatus};
use crate::files::{OutputFile, read_text_file};
use crate::options::{ClusterOptions, parse_duration};
use crate::output::{Output, print_diagnostic};
use crate::pkcs11::SigningKey;

pub const RENEW_EXAMPLE: &str = "Example:\n  dimora receipt renew receipts/ --cluster cluster.toml";

/// A node queues 16 disk queries per connection.
const CONCURRENT_FILE_COUNT: usize = 16;

#[derive(Subcommand)]
pub enum Command {
    /// Have the nodes sign again the receipts that need a replaced node key
    #[command(after_help = RENEW_EXAMPLE)]
    Renew(RenewOptions),
}

#[derive(Args)]
pub struct RenewOptions {
    /// Receipt files, or directories whose .json and .json.N files are receipts; they are changed in place
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
    #[command(flatten)]
    cluster: ClusterOptions,
    /// A member's secret key file; without it the rate is shared with all unregistered keys
    #[arg(long, value_name = "FILE", env = "DIMORA_KEY")]
    key: Option<PathBuf>,
    /// The longest wait for one block's signatures
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_duration)]
    timeout: Duration,
}

/// The renewed certificates by their header's digest, so that each block is asked for once.
type CertificateCache = std::sync::Mutex<HashMap<Digest, Arc<OnceCell<Arc<BlockCertificate>>>>>;

impl Command {
    pub async fn run(self, output: Output) -> CommandResult {
        let Self::Renew(options) = self;
        let (mut files, mut directories) = (Vec::new(), HashSet::new());
        for path in &options.paths {
            list_files(path, &mut files, &mut directories)
                .with_context(|| format!("cannot list {}", path.display()))?;
        }
        let client = options.create_client()?;
        client.update_cluster().await?;

        let cache = CertificateCache::default();
        let renew = async |path| (path, renew_file(path, &client, &cache).await);
        let renewals = files.iter().map(PathBuf::as_path).map(renew);
        let mut results = stream::iter(renewals).buffered(CONCURRENT_FILE_COUNT);
        let (mut renewed_count, mut unchanged_count) = (0, 0);
        let (mut failures, mut status) = (Vec::new(), ExitStatus::Success);
        while let Some((path, result)) = results.next().await {
            match result {
                Ok(true) => renewed_count += 1,
                Ok(false) => unchanged_count += 1,
                Err(error) => {
                    print_diagnostic(format_args!("error: {}: {error:#}", path.display()));
                    failures.push(json!({ "file": path.display().to_string(), "error": format!("{error:#}") }));
                    // No later failure hides a receipt that is invalid.
                    if status != ExitStatus::Rejected {
                        status = ExitStatus::from_error(&error);
                    }
                }
            }
        }
        let failed_count = failures.len();
        output.print(
            &json!({ "renewed_count": renewed_count, "unchanged_count": unchanged_count, "failures": failures }),
            format_args!("{renewed_count} renewed, {unchanged_count} need no renewal, {failed_count} failed"),
        )?;
        Ok(status)
    }
}

impl RenewOptions {
    fn create_client(&self) -> Result<Client> {
        let context = self.cluster.create_context()?;
        let config = ClientConfig {
            timeout: self.timeout,
            ..ClientConfig::default()
        };
        Ok(match &self.key {
            Some(path) => Client::new(
                context,
                SigningKey::read_with_timeout(path, self.timeout)?,
                config,
            )?,
            None => Client::new_observer(context, config),
        })
    }
}

/// Adds `path`, or the receipt files in it and in its subdirectories. It follows symbolic links,
/// and skips the `directories` that it has listed.
fn list_files(
    path: &Path,
    files: &mut Vec<PathBuf>,
    directories: &mut HashSet<PathBuf>,
) -> std::io::Result<()> {
    if !path.is_dir() {
        files.push(path.to_owned());
        return Ok(());
    }
    if !directories.insert(path.canonicalize()?) {
        return Ok(());
    }
    for entry in fs::read_dir(path)? {
        let path = entry?.path();
        if has_receipt_name(&path) || path.is_dir() {
            list_files(&path, files, directories)?;
        }
    }
    Ok(())
}

/// Accepts `NAME.json`, and `NAME.json.1` and so on, as which `--receipt` keeps earlier receipts.
fn has_receipt_name(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let unnumbered = name
        .trim_end_matches(|it: char| it.is_ascii_digit())
        .strip_suffix('.');
    unnumbered.unwrap_or(&name).ends_with(".json")
}

/// Returns false if the receipt needs no key that is revoked or retiring.
async fn renew_file(path: &Path, client: &Client, cache: &CertificateCache) -> Result<bool> {
    let text = read_text_file(path, "receipt")?;
    let mut file: ReceiptFile = serde_json::from_str(&text).context("it is not a receipt")?;
    let cluster = client.cluster();
    match file.verify(&cluster) {
        Ok(_) if !needs_renewal(&file.certificate, cluster.committee()) => return Ok(false),
        Err(error) if !error.is_revoked_key() => return Err(ExitStatus::Rejected.into_error(error)),
        _ => {}
    }
    let digest = file.certificate.header.compute_digest();
    let cell = (cache.lock().expect("no holder panics").entry(digest))
        .or_default()
        .clone();
    let renew = async || {
        client
            .renew_certificate(&file.certificate)
            .await
            .map(Arc::new)
    };
    file.certificate = cell.get_or_try_init(renew).await?.clone();
    let content = serde_json::to_string_pretty(&file)? + "\n";
    OutputFile::create_replacement(&path.canonicalize()?)?.commit(content.as_bytes())?;
    Ok(true)
}
