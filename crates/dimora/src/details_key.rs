//! `dimora account details-key`: sets up or changes the key to which payers encrypt details.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use clap::Args;
use dimora_client::{ClientError, DetailsKeyring};
use dimora_types::DetailsKey;
use serde_json::json;

use crate::files::read_key_file;
use crate::options::ClientOptions;
use crate::output::{Output, print_diagnostic};

/// Set up, check or change the key that customer details are encrypted to
///
/// Without an option, it registers the bank's first key if the ledger has none, and checks that the
/// secret file has the current one. Back that file up.
#[derive(Args)]
#[command(after_help = "Example:
  dimora account details-key --cluster demo/cluster.toml --key demo/banks/bank-1.key")]
pub struct Command {
    /// Only add the next key to the secret file, so that it can be copied before --rotate
    #[arg(long, group = "change")]
    prepare: bool,
    /// Register the next key; the earlier ones stay in the file, to read earlier payments
    #[arg(long, group = "change")]
    rotate: bool,
    /// Go on although the file lacks the current key, whose payments then stay unreadable
    #[arg(long, requires = "change")]
    force: bool,
    /// Rebuild a lost secret file from the signing key that the bank had when it was created
    #[arg(long, value_name = "FILE", group = "change", conflicts_with = "force")]
    recover_from: Option<PathBuf>,
    #[command(flatten)]
    client: ClientOptions,
}

impl Command {
    pub async fn run(self, output: Output) -> Result<()> {
        let (client, _) = self.client.create_bank_client().await?;
        let keyring = self.client.create_keyring(client)?;
        let mut is_earlier_rotation = false;
        let key = if self.prepare {
            keyring.prepare_next_key(self.force).await?
        } else if self.rotate {
            let key;
            (key, is_earlier_rotation) = keyring.rotate_key(self.force).await?;
            key
        } else if let Some(key_path) = &self.recover_from {
            recover_secret_file(&keyring, key_path).await?
        } else {
            let key = keyring.set_up_key().await?;
            keyring.confirm_rotation(key);
            key
        };
        if is_earlier_rotation {
            print_diagnostic(format_args!(
                "An earlier --rotate has registered key {}, so no new key was created. Run --rotate again for one.",
                key.number
            ));
        }
        let number = key.number;
        let path = keyring.secret_path().display().to_string();
        let report = json!({ "number": number, "is_current": !self.prepare, "secret_file": path });
        let state = if self.prepare { "prepared" } else { "current" };
        let text = format!(
            "Details key {number} is {state}. Back up {path}, and copy it to each machine of the bank."
        );
        output.print(&report, text)
    }
}

/// Writes the secret file of `keyring`, if the key in `key_path` derives the bank's current details key.
async fn recover_secret_file(keyring: &DetailsKeyring, key_path: &Path) -> Result<DetailsKey> {
    let (client, secret_path) = (keyring.client(), keyring.secret_path());
    let earlier_key = read_key_file(key_path)?;
    let keyring = DetailsKeyring::new(client.clone(), secret_path.into(), Some(&earlier_key));
    // A retired key may have been stolen, so no key that it derives is registered.
    ensure!(
        keyring.get_keys(&[client.bank()?]).await?[0].is_some(),
        "the bank has no details key to recover; run this command without --recover-from"
    );
    match keyring.set_up_key().await {
        Err(ClientError::DetailsKeyMissing { number, .. }) if secret_path.exists() => bail!(
            "{} exists, and lacks the bank's details key {number}; rename it, and repeat this command",
            secret_path.display()
        ),
        Err(ClientError::DetailsKeyMissing { number, .. }) => bail!(
            "the bank's details key {number} does not derive from {}; only the first details key \
             derives from a signing key, which is the one that the bank had then",
            key_path.display()
        ),
        result => Ok(result?),
    }
}
