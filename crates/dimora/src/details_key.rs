//! `dimora account details-key`: sets up or changes the key to which payers encrypt details.

use anyhow::Result;
use clap::Args;
use serde_json::json;

use crate::options::ClientOptions;
use crate::output::Output;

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
    #[command(flatten)]
    client: ClientOptions,
}

impl Command {
    pub async fn run(self, output: Output) -> Result<()> {
        let (client, _) = self.client.create_bank_client().await?;
        let keyring = self.client.create_keyring(client)?;
        let key = if self.prepare {
            keyring.prepare_next_key(self.force).await?
        } else if self.rotate {
            keyring.rotate_key(self.force).await?
        } else {
            keyring.set_up_key().await?
        };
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
