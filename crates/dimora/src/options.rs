//! The options that several commands share, and the client that they describe.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use dimora_client::{Client, ClientConfig, ClusterContext, DetailsKeyring};
use dimora_types::{Bank, BankId, ClusterFile, Digest, Submitter};

use crate::cluster::follow_cluster_file;
pub use crate::duration::parse_duration;
use crate::files::read_cluster_file;
use crate::output::print_diagnostic;
use crate::pkcs11::SigningKey;

#[derive(Args)]
pub struct ClusterOptions {
    /// The cluster file
    #[arg(long, value_name = "FILE", env = "DIMORA_CLUSTER", display_order = 90)]
    pub cluster: PathBuf,
    /// Trust the file's updates without receipts if they have this digest, which must come from the
    /// operators over a second channel
    #[arg(
        long,
        value_name = "DIGEST",
        env = "DIMORA_ACCEPT_UPDATES",
        display_order = 95
    )]
    accept_updates: Option<Digest>,
}

/// The steps that make a cluster file's updates without receipts count.
pub const UNPROVEN_ADVICE: &str = "run `dimora cluster update` while the nodes run, or else compare \
    the digest that `dimora cluster show` prints for them with the operators', and pass it as \
    `--accept-updates DIGEST`";

impl ClusterOptions {
    pub fn read(&self) -> Result<ClusterFile> {
        let cluster = read_cluster_file(&self.cluster)?;
        let Some(digest) = &self.accept_updates else {
            return Ok(cluster);
        };
        (cluster.accept_updates(digest))
            .with_context(|| format!("cannot accept {}", self.cluster.display()))
    }

    /// Reads the file for a command that cannot fetch its updates.
    pub fn load(&self) -> Result<ClusterFile> {
        let cluster = self.read()?;
        if let Some(first) = cluster.unproven_updates().first() {
            print_diagnostic(format_args!(
                "warning: the updates of {} from command {} on have no receipts and do not count; \
                 {UNPROVEN_ADVICE}",
                self.cluster.display(),
                first.command.sequence
            ));
        }
        Ok(cluster)
    }

    /// Reads the file for a client, which adds the nodes' updates to it.
    pub fn create_context(&self) -> Result<Arc<ClusterContext>> {
        Ok(follow_cluster_file(self.read()?, &self.cluster))
    }
}

/// The options of a command that signs requests.
#[derive(Args)]
pub struct ClientOptions {
    #[command(flatten)]
    pub cluster: ClusterOptions,
    /// The secret key file, or a .pkcs11 file that locates the key in a token
    #[arg(long, value_name = "FILE", env = "DIMORA_KEY", display_order = 91)]
    pub key: PathBuf,
    /// The longest wait for an answer
    #[arg(
        long,
        value_name = "DURATION",
        default_value = "10s",
        display_order = 92
    )]
    #[arg(value_parser = parse_duration)]
    pub timeout: Duration,
    /// Try this region's nodes first
    #[arg(long, env = "DIMORA_REGION", display_order = 93)]
    pub region: Option<String>,
    /// The bank's id, if its key was registered after the cluster file was written
    #[arg(long, value_name = "ID", env = "DIMORA_BANK_ID", display_order = 94)]
    pub bank_id: Option<u32>,
    /// The bank's secret for customer details [default: details-ID.secret beside the key file]
    #[arg(
        long,
        value_name = "FILE",
        env = "DIMORA_DETAILS_SECRET",
        display_order = 96
    )]
    pub details_secret: Option<PathBuf>,
    #[arg(skip)]
    pub secret_key: OnceLock<SigningKey>,
}

#[derive(Args)]
pub struct InstantOptions {
    /// The time from the acceptance of an instant payment to its expiry
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_duration)]
    pub instant_timeout: Duration,
}

/// The name has the bank's id and not the key's name, so that a new signing key finds the same file.
pub fn get_default_secret_path(key_path: &Path, bank: BankId) -> PathBuf {
    key_path.with_file_name(format!("details-{}.secret", bank.0))
}

impl ClientOptions {
    pub fn create_client(&self) -> Result<Client> {
        self.create_client_in(self.cluster.create_context()?)
    }

    /// Fetches the updates of `context` first, since they can change the key's role.
    pub async fn create_current_client(&self, context: Arc<ClusterContext>) -> Result<Client> {
        let config = ClientConfig {
            timeout: self.timeout,
            ..ClientConfig::default()
        };
        Client::new_observer(context.clone(), config)
            .update_cluster()
            .await?;
        self.create_client_in(context)
    }

    fn create_client_in(&self, context: Arc<ClusterContext>) -> Result<Client> {
        let (cluster, key) = (context.cluster(), self.read_key()?.clone());
        if let Some(region) = &self.region {
            let is_known = cluster.nodes().iter().any(|node| node.region == *region);
            ensure!(
                is_known,
                "no node of the cluster file is in region {region:?}"
            );
        }
        let config = ClientConfig {
            submitter: self.bank_id.map(|id| Submitter::Bank(BankId(id))),
            region: self.region.clone(),
            timeout: self.timeout,
            ..ClientConfig::default()
        };
        let client = Client::new(context, key, config).map(|it| it.with_overload_retries(true));
        client.with_context(|| {
            format!(
                "unknown key {} (for a new key, run `dimora cluster update`)",
                self.key.display()
            )
        })
    }

    /// Returns a client whose key belongs to a bank, and that bank.
    ///
    /// It first asks all nodes for updates, so that the command starts with a current file and with
    /// connections to nodes that answer.
    pub async fn create_bank_client(&self) -> Result<(Client, BankId)> {
        let (client, bank) = self.start_bank_client().await?;
        client.check_comparison()?;
        Ok((client, bank))
    }

    /// `client` must have the key of a bank.
    pub fn create_keyring(&self, client: Client) -> Result<DetailsKeyring> {
        let default_path = get_default_secret_path(&self.key, client.bank()?);
        let secret_path = self.details_secret.clone().unwrap_or(default_path);
        Ok(DetailsKeyring::new(
            client,
            secret_path,
            self.read_key()?.get_secret(),
        ))
    }

    /// The file is read once, since it may be a pipe.
    fn read_key(&self) -> Result<&SigningKey> {
        if let Some(key) = self.secret_key.get() {
            return Ok(key);
        }
        let key = SigningKey::read_with_timeout(&self.key, self.timeout)?;
        Ok(self.secret_key.get_or_init(|| key))
    }

    /// Like [`Self::create_bank_client`], but the caller applies [`Client::check_comparison`].
    pub async fn start_bank_client(&self) -> Result<(Client, BankId)> {
        let client = self.create_client()?;
        let bank = client
            .bank()
            .with_context(|| format!("wrong key {}", self.key.display()))?;
        // The command itself reports an outage, and the client asks again after its first receipt.
        let _ = client.update_cluster().await;
        Ok((client, bank))
    }
}

/// Finds a bank in the cluster file or in the ledger.
pub async fn resolve_bank(client: &Client, alias: &str) -> Result<Bank> {
    let lookup = client.find_bank(alias).await;
    lookup
        .with_context(|| {
            format!("bank {alias:?} is not in the cluster file, and the lookup failed")
        })?
        .with_context(|| format!("unknown bank {alias:?}: no member has that name, BIC or id"))
}

/// [`ClientOptions`] for a command whose `--dry-run` flag needs no cluster. `None` in a dry run.
pub struct DryRunClientOptions(pub Option<ClientOptions>);

impl Args for DryRunClientOptions {
    fn augment_args(command: clap::Command) -> clap::Command {
        let relax =
            |argument: clap::Arg| argument.required(false).required_unless_present("dry_run");
        let dry_run =
            clap::arg!(dry_run: --"dry-run" "Check and print the input, without a cluster");
        ClientOptions::augment_args(command)
            .arg(dry_run)
            .mut_arg("cluster", relax)
            .mut_arg("key", relax)
    }

    fn augment_args_for_update(command: clap::Command) -> clap::Command {
        Self::augment_args(command)
    }
}

impl clap::FromArgMatches for DryRunClientOptions {
    fn from_arg_matches(matches: &clap::ArgMatches) -> Result<Self, clap::Error> {
        let options =
            (!matches.get_flag("dry_run")).then(|| ClientOptions::from_arg_matches(matches));
        options.transpose().map(Self)
    }

    fn update_from_arg_matches(&mut self, matches: &clap::ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|options| *self = options)
    }
}
