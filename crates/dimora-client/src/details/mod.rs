//! Customer details, which only a transfer's payer and payee can read.
//!
//! ```no_run
//! # use dimora_client::{Client, DetailsKeyring, Payment};
//! # async fn run(client: Client, transfer: dimora_types::Transfer) -> Result<(), Box<dyn std::error::Error>> {
//! let keyring = DetailsKeyring::new(client.clone(), "details-1.secret".into(), None);
//! let details = Some(br#"{"Cdtr":{"Nm":"Harbour Estates"}}"#[..].into());
//! keyring.send_payments(vec![Payment { transfer, details }]).await?;
//!
//! let credit = client.watch_credits(Default::default()).read_credit().await?;
//! println!("{:?}", keyring.read_details(&[credit.entry]).await?[0]);
//! # Ok(()) }
//! ```

mod cipher;
mod key_exchange;
mod keyring;
mod note_cipher;
mod payment;
mod reader;
mod rotation_marker;
mod secret;

pub use self::cipher::DetailsContent;
pub use self::keyring::DetailsKeyring;
pub use self::note_cipher::NoteCipher;
pub use self::payment::Payment;
pub use self::reader::UnreadableDetails;
