//! `dimora gateway`: serves the bank's HTTP API until SIGTERM or SIGINT.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, ensure};
use clap::Args;
use dimora_client::{ClientError, DetailsKeyring};
use dimora_gateway::http::{
    AccessLog, ServerOptions, Token, Tokens, bind_listener, load_tls_acceptor, serve,
};
use dimora_node::{LogFormat, raise_open_file_limit, start_logging};
use serde_json::json;
use tokio::sync::oneshot;

use crate::exit::{CommandResult, ExitStatus};
use crate::options::{ClientOptions, InstantOptions};
use crate::output::{Output, print_diagnostic};
use crate::signals::wait_for_termination;

/// A block answers hundreds of requests at once, and the threads share that burst of responses.
const MAX_DEFAULT_THREAD_COUNT: usize = 8;
/// During an outage the gateway starts after this time, and registers its details key later.
const KEY_SET_UP_TIMEOUT: Duration = Duration::from_secs(2);
const KEY_RETRY_DELAY: Duration = Duration::from_secs(1);
/// An idle gateway learns of a resumption only from this periodic read of its details key.
const KEY_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Serve a bank's HTTP API, with its key
#[derive(Args)]
#[command(after_help = "Example:
  dimora gateway --cluster demo/cluster.toml --key demo/banks/bank-1.key
  curl --noproxy '*' -H @<(sed 's/^/Authorization: Bearer /' demo/banks/bank-1.token) \\
    http://127.0.0.1:8420/v1/accounts")]
pub struct Command {
    /// The address to listen on; port 0 selects a free port
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:8420")]
    listen: SocketAddr,
    /// Allow an address other than loopback without TLS
    #[arg(long)]
    allow_remote: bool,
    /// The bearer token, created if missing [default: the key file with the extension .token]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// A second bearer token, created if missing, which can only read
    #[arg(long, value_name = "FILE")]
    read_token_file: Option<PathBuf>,
    /// Serve HTTPS with this PEM certificate chain
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The PEM private key of --tls-cert
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// Append one JSON line per request, without payment data
    #[arg(long, value_name = "FILE")]
    access_log: Option<PathBuf>,
    /// The number of worker threads [default: one per core, up to 8]
    #[arg(long, value_name = "COUNT")]
    threads: Option<NonZeroUsize>,
    #[command(flatten)]
    instant: InstantOptions,
    #[command(flatten)]
    client: ClientOptions,
}

impl Command {
    pub async fn run(self, output: Output) -> CommandResult {
        ensure!(
            self.listen.ip().is_loopback() || self.allow_remote || self.tls_cert.is_some(),
            "{} is not a loopback address, so the token would cross the network unencrypted; \
             pass --tls-cert and --tls-key, or --allow-remote behind a TLS proxy",
            self.listen
        );
        let _log_guard = start_logging(LogFormat::Text);
        // Each unanswered transfer holds a connection.
        raise_open_file_limit();
        let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let thread_count = self
            .threads
            .map_or(core_count.min(MAX_DEFAULT_THREAD_COUNT), NonZeroUsize::get);
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(thread_count).enable_all().build()?;
        let result = runtime.spawn(self.run_server(output)).await;
        runtime.shutdown_background();
        result?
    }

    async fn run_server(self, output: Output) -> CommandResult {
        let tls_paths = self.tls_cert.as_deref().zip(self.tls_key.as_deref());
        let tls = (tls_paths.map(|(chain, key)| load_tls_acceptor(chain, key))).transpose()?;
        let open_log = |path: &Path| {
            AccessLog::open(path)
                .with_context(|| format!("cannot open the access log {}", path.display()))
        };
        let (access_log, _access_log_guard) = (self.access_log.as_deref().map(open_log))
            .transpose()?
            .unzip();
        let (client, _) = self.client.start_bank_client().await?;
        // The gateway's callers hear of an overload at once.
        let client = client.with_overload_retries(false);
        // A server has no deadline for its start, and must not resolve banks in a forked file.
        while let Err(error) = client.check_comparison() {
            print_diagnostic(format_args!("warning: {error}"));
            let _ = client.update_cluster().await;
        }
        let keyring = self.client.create_keyring(client)?;
        let (result_sender, first_result) = oneshot::channel();
        tokio::spawn(maintain_details_key(keyring.clone(), result_sender));
        let _ = tokio::time::timeout(KEY_SET_UP_TIMEOUT, first_result).await;
        let token_file = self
            .token_file
            .unwrap_or(self.client.key.with_extension("token"));
        let tokens = Tokens {
            full: Token::load_or_create(&token_file)?,
            read_only: (self.read_token_file.as_deref().map(Token::load_or_create)).transpose()?,
        };
        ensure!(
            tokens.read_only.as_ref() != Some(&tokens.full),
            "--read-token-file has the same token as {}",
            token_file.display()
        );
        let listener = bind_listener(self.listen)
            .with_context(|| format!("cannot listen on {}", self.listen))?;
        let scheme = if tls.is_some() { "https" } else { "http" };
        let url = format!("{scheme}://{}", listener.local_addr()?);
        let token_file = token_file.display().to_string();
        output.print(
            &json!({ "url": url, "token_file": token_file }),
            format_args!("Listening on {url}\nToken: {token_file}\nAPI: {url}/openapi.json"),
        )?;
        let shutdown = async {
            if let Err(error) = wait_for_termination().await {
                print_diagnostic(format_args!("error: cannot handle signals: {error}"));
            }
        };
        let options = ServerOptions {
            tokens,
            tls,
            access_log,
            instant_timeout: self.instant.instant_timeout,
        };
        serve(listener, keyring, options, shutdown).await;
        Ok(ExitStatus::Success)
    }
}

/// Keeps a key of the bank in the ledger, which rejects customer payments to a bank without one. A
/// resumption can roll that key back. A failure does not stop the gateway, since transfers without details
/// need no key. `result_sender` is dropped once the ledger has a key for the first time.
async fn maintain_details_key(keyring: DetailsKeyring, result_sender: oneshot::Sender<()>) {
    let mut result_sender = Some(result_sender);
    let mut reported_reason = None;
    loop {
        let era_id = keyring.client().get_era_id();
        let result = keyring.verify_key().await;
        match &result {
            Ok(()) => reported_reason = None,
            Err(error) if error.is_retryable() || reported_reason == Some(error.reason()) => {}
            Err(error) => {
                reported_reason = Some(error.reason());
                print_diagnostic(format_args!(
                    "warning: the gateway can neither send nor read customer details: {error}"
                ));
            }
        }
        let mut delay = KEY_RETRY_DELAY;
        if matches!(result, Ok(()) | Err(ClientError::DetailsKeyMissing { .. })) {
            drop(result_sender.take());
            delay = KEY_CHECK_INTERVAL;
        }
        let _ = tokio::time::timeout(delay, keyring.client().wait_for_new_era(era_id)).await;
    }
}
