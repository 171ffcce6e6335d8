//! The options of a bank's commands that send or read customer details.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use dimora_client::Client;
use dimora_gateway::session::{BankSession, DEFAULT_INSTANT_TIMEOUT};
use dimora_types::BankId;

use crate::files::get_parent_directory;
use crate::options::parse_duration;

#[derive(Args)]
pub struct SecretOptions {
    /// The bank's secret for customer details [default: details-ID.secret beside the key file]
    #[arg(
        long,
        value_name = "FILE",
        env = "DIMORA_DETAILS_SECRET",
        display_order = 96
    )]
    details_secret: Option<PathBuf>,
}

#[derive(Args)]
pub struct PaymentOptions {
    #[command(flatten)]
    secret: SecretOptions,
    /// The scheme's time from the acceptance of an instant payment to its deadline [default: 10s]
    #[arg(long, value_name = "DURATION", env = "DIMORA_INSTANT_TIMEOUT", value_parser = parse_duration, display_order = 97)]
    instant_timeout: Option<Duration>,
}

/// The name does not depend on the key file's, so it outlives a change of the signing key.
pub fn get_default_secret_path(key_path: &Path, bank: BankId) -> PathBuf {
    get_parent_directory(key_path).join(format!("details-{bank}.secret"))
}

impl SecretOptions {
    pub fn create_session(&self, client: Client, key_path: &Path) -> Result<BankSession> {
        let default_path = get_default_secret_path(key_path, client.bank()?);
        let path = self.details_secret.clone().unwrap_or(default_path);
        Ok(BankSession::new(client, path, DEFAULT_INSTANT_TIMEOUT))
    }
}

impl PaymentOptions {
    pub fn create_session(&self, client: Client, key_path: &Path) -> Result<BankSession> {
        let mut session = self.secret.create_session(client, key_path)?;
        session.instant_timeout = self.instant_timeout.unwrap_or(session.instant_timeout);
        Ok(session)
    }
}
