//! Payment files: CSV, and ISO 20022 pacs.008 and pacs.009.
//!
//! [`PaymentFile::read`] checks a whole file before any of it can be sent.

mod csv;
mod csv_header;
mod csv_rows;
mod csv_table;
mod dates;
mod error;
mod instruction;
mod number;
mod options;
mod pacs;
mod pacs_fields;
mod pacs_message;
mod payment_file;
mod submission;
mod xml_events;

pub use csv_table::{TableRow, read_table};
pub use dates::choose_creation_time;
pub use error::{ImportError, Location, Problem};
pub use instruction::{Instruction, OriginalIds, derive_text_id, normalize_reference};
pub use number::{DecimalSeparator, NumberError};
pub use options::{Encoding, ImportOptions};
pub use payment_file::{FileFormat, MAX_FILE_TRANSFER_COUNT, PaymentFile};
pub use submission::{Submission, SubmissionError};
