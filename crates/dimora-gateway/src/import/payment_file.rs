//! A payment file that has been checked from its first byte to its last.
//!
//! The input is read once. Its instructions go to a private spool, so what is sent is what was
//! checked even if the input changes, and memory does not depend on the file's size.

use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, BufReader, BufWriter, Read, Seek};

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{Currency, Label, MAX_BANK_COUNT};
use encoding_rs_io::DecodeReaderBytesBuilder;
use tempfile::SpooledTempFile;

use super::csv::read_csv;
use super::csv_header::find_header;
use super::error::{ImportError, Location, Problem};
use super::instruction::Instruction;
use super::number::DecimalSeparator;
use super::pacs::read_pacs;

pub const MAX_FILE_TRANSFER_COUNT: u64 = 10_000_000;
const MAX_FILE_BYTES: u64 = 16 << 30;
/// The format and the CSV header are found within this many bytes.
const PREFIX_BYTES: u64 = 32 * 1024;
/// A larger spool moves to an unnamed temporary file.
const MAX_MEMORY_SPOOL_BYTES: usize = 1 << 20;
/// The expected number of ids in memory during one pass of the duplicate check.
const IDS_PER_PASS: u64 = 400_000;

/// A character encoding. Its text is a WHATWG label, such as `windows-1252`.
#[derive(Clone, Copy, Debug)]
pub struct Encoding(
    /// `None` for UTF-8, so that an invalid byte is reported instead of replaced.
    Option<&'static encoding_rs::Encoding>,
);

impl std::str::FromStr for Encoding {
    type Err = String;

    fn from_str(label: &str) -> Result<Self, String> {
        let encoding = encoding_rs::Encoding::for_label_no_replacement(label.as_bytes());
        encoding
            .map(|encoding| Self((encoding != encoding_rs::UTF_8).then_some(encoding)))
            .ok_or_else(|| format!("{label:?} is not an encoding, such as windows-1252"))
    }
}

#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    /// The encoding of a file without a byte order mark. The default is UTF-8.
    pub encoding: Option<Encoding>,
    /// The decimal separator of CSV amounts. Without it, an ambiguous amount is refused.
    pub decimal_separator: Option<DecimalSeparator>,
    /// The currency of CSV rows that have none.
    pub currency: Option<Currency>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileFormat {
    Csv,
    Iso20022,
}

impl FileFormat {
    pub fn get_location(self, position: u64) -> Location {
        match self {
            Self::Csv => Location::Row(position),
            Self::Iso20022 => Location::Transaction(position),
        }
    }
}

pub struct PaymentFile {
    format: FileFormat,
    transfer_count: u64,
    /// Each distinct payee, with the position of its first use.
    payees: BTreeMap<Label, u64>,
    spool: SpooledTempFile,
}

impl PaymentFile {
    /// Reads and checks CSV, pacs.008 or pacs.009. The content determines the format.
    pub fn read(input: impl Read, options: &ImportOptions) -> Result<Self, ImportError> {
        let mut input = DecodeReaderBytesBuilder::new()
            .encoding(options.encoding.and_then(|encoding| encoding.0))
            .bom_override(true)
            .utf8_passthru(true)
            .strip_bom(true)
            .build(input)
            .take(MAX_FILE_BYTES);
        let mut prefix = Vec::new();
        input.by_ref().take(PREFIX_BYTES).read_to_end(&mut prefix)?;
        let format = match prefix.trim_ascii_start() {
            [] => return Err(Problem::Empty.at(Location::File)),
            [b'P', b'K', 3, 4, ..] => return Err(Problem::Archive.at(Location::File)),
            [b'<', ..] => FileFormat::Iso20022,
            _ => FileFormat::Csv,
        };

        let mut spool = BufWriter::new(SpooledTempFile::new(MAX_MEMORY_SPOOL_BYTES));
        let mut payees = BTreeMap::new();
        let mut transfer_count = 0;
        let accept = |instruction: Instruction| {
            transfer_count += 1;
            check_limit("transfers", transfer_count, MAX_FILE_TRANSFER_COUNT)?;
            instruction.serialize(&mut spool)?;
            payees
                .entry(instruction.payee)
                .or_insert(instruction.position);
            check_limit(
                "distinct payees",
                payees.len() as u64,
                MAX_BANK_COUNT as u64,
            )
        };
        let text = BufReader::new(prefix.as_slice().chain(&mut input));
        let result = match format {
            FileFormat::Csv => read_csv(text, &find_header(&prefix)?, options, accept),
            FileFormat::Iso20022 => read_pacs(text, accept),
        };
        check_limit("bytes", MAX_FILE_BYTES - input.limit(), MAX_FILE_BYTES - 1)?;
        result?;
        if transfer_count == 0 {
            return Err(Problem::Empty.at(Location::File));
        }
        let spool = spool.into_inner().map_err(io::IntoInnerError::into_error)?;
        let mut file = Self {
            format,
            transfer_count,
            payees,
            spool,
        };
        file.check_unique_ids(transfer_count.div_ceil(IDS_PER_PASS))?;
        Ok(file)
    }

    pub fn format(&self) -> FileFormat {
        self.format
    }

    pub fn transfer_count(&self) -> u64 {
        self.transfer_count
    }

    /// Returns each distinct payee with the location of its first use, in file order.
    pub fn list_payees(&self) -> Vec<(Label, Location)> {
        let mut payees: Vec<_> = self.payees.iter().collect();
        payees.sort_by_key(|(_, position)| **position);
        let locate = |(payee, position): (&Label, &u64)| {
            (payee.clone(), self.format.get_location(*position))
        };
        payees.into_iter().map(locate).collect()
    }

    /// Iterates over the instructions in file order.
    pub fn into_instructions(self) -> io::Result<impl Iterator<Item = io::Result<Instruction>>> {
        read_spool(self.spool, self.transfer_count)
    }

    /// Each pass over the spool checks one hash partition of the ids, which bounds memory.
    fn check_unique_ids(&mut self, pass_count: u64) -> Result<(), ImportError> {
        let (format, hasher) = (self.format, RandomState::new());
        let mut positions = HashMap::new();
        for pass in 0..pass_count {
            positions.clear();
            for instruction in read_spool(&mut self.spool, self.transfer_count)? {
                let Instruction { id, position, .. } = instruction?;
                if hasher.hash_one(id) % pass_count == pass
                    && let Some(first_position) = positions.insert(id, position)
                {
                    let first_use = format.get_location(first_position);
                    return Err(
                        Problem::DuplicateId { id, first_use }.at(format.get_location(position))
                    );
                }
            }
        }
        Ok(())
    }
}

fn read_spool(
    mut spool: impl Read + Seek,
    count: u64,
) -> io::Result<impl Iterator<Item = io::Result<Instruction>>> {
    spool.rewind()?;
    let mut reader = BufReader::new(spool);
    Ok((0..count).map(move |_| Instruction::deserialize_reader(&mut reader)))
}

fn check_limit(items: &'static str, count: u64, max_count: u64) -> Result<(), ImportError> {
    if count > max_count {
        return Err(Problem::TooMany { items, max_count }.at(Location::File));
    }
    Ok(())
}
