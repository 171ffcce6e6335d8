//! Payment files in CSV, pacs.008 or pacs.009, and single ISO 20022 messages.
//!
//! [`PaymentFile::read`] checks a whole file before any of it can be sent. Whatever could change
//! the amount, currency, payer, payee, time or kind of a payment is obeyed or refused.

mod agent_check;
mod agents;
mod csv;
mod date_text;
mod dates;
mod error;
mod exception_bank;
mod exception_check;
mod id_variants;
mod identifier_check;
pub(crate) mod instruction;
mod message;
mod new_ids;
mod number;
mod options;
mod pacs;
mod payee_variants;
mod payment_file;
mod stated_original;
mod submission;
mod text_id;
mod transaction;
mod transfer_builder;
mod units;
mod unset_id;
pub(crate) mod words;
mod written_id;

pub use csv::{Table, TableLayout, TableRow, read_table};
pub use dates::{IdForm, TimeRange, find_creation_time, generate_dated_id};
pub use error::{ImportError, Location, Problem};
pub use instruction::{Instruction, OriginalIds, derive_text_id, normalize_reference};
pub use message::{Action, IsoMessage, PlannedTransaction, Rejection};
pub use new_ids::{check_new_text_id, is_convertible};
pub use number::{DecimalSeparator, NumberError};
pub use options::{Encoding, ImportOptions};
pub use payee_variants::find_padded_alias;
pub use payment_file::{FileFormat, MAX_FILE_TRANSFER_COUNT, PaymentFile};
pub(crate) use stated_original::OriginalPayment;
pub use submission::{Submission, SubmissionError};
pub use text_id::parse_text_id;
pub use written_id::WrittenId;
