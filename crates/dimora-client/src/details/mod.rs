//! Customer details, which only a transfer's payer and payee can read.
//!
//! ```no_run
//! # use dimora_client::{Client, DetailsKeyring};
//! # async fn run(client: Client, transfer: dimora_types::Transfer) -> Result<(), Box<dyn std::error::Error>> {
//! let keyring = DetailsKeyring::new(client.clone(), "details-1.secret".into());
//! keyring.require_key(transfer.payee).await?;
//! let details = br#"{"Cdtr":{"Nm":"Harbour Estates"}}"#;
//! let payment = keyring.seal_payment(transfer, details.to_vec()).await?;
//! keyring.send_payments(vec![payment]).await?;
//!
//! let credit = client.watch_credits(Default::default()).read_credit().await?;
//! println!("{:?}", keyring.read_details(&[credit.entry]).await?[0]);
//! # Ok(()) }
//! ```

mod cipher;
mod keyring;
mod payment;
mod reader;
mod secret;

use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{BankId, MAX_DETAILS_BYTES, Reference};

pub use self::keyring::DetailsKeyring;
pub use self::payment::{Payment, has_undelivered_details};
use dimora_dispatch::ClientError;

/// What is encrypted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DetailsContent {
    /// The transfer's reference, which the nodes then do not see.
    pub reference: Reference,
    /// The gateway and the command line write canonical JSON. The payer can write anything.
    pub details: Vec<u8>,
}

/// Why an entry's details cannot be shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnreadableDetails {
    /// The payer has sent bytes that do not decrypt. Reject or return the payment.
    Invalid,
    /// They are sealed to a key that the secret file lacks, or the bank had no key yet.
    KeyMissing,
    /// The nodes have pruned them.
    Pruned,
}

impl UnreadableDetails {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Invalid => "details_unreadable",
            Self::KeyMissing => "details_key_missing",
            Self::Pruned => "details_pruned",
        }
    }
}

/// No transfer has been sent when one of these is returned.
#[derive(Debug, thiserror::Error)]
pub enum DetailsError {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error("cannot use the details secret {}: {cause}", path.display())]
    SecretFile {
        path: PathBuf,
        cause: std::io::Error,
    },
    #[error(
        "{} lacks the bank's details key {number}; copy that file from where the key was created, \
         or if it is lost, run `dimora account details-key --rotate --force`",
        path.display()
    )]
    SecretMismatch { path: PathBuf, number: u32 },
    #[error(
        "bank {0} has no details key, so it could not read the details; it gets one by starting \
         its gateway, or with `dimora account details-key`"
    )]
    PayeeHasNoKey(BankId),
    #[error("the details have {0} bytes, and the limit is {MAX_DETAILS_BYTES}")]
    TooLarge(usize),
}
