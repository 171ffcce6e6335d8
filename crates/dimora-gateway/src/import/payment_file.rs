//! A payment file that has been checked from its first byte to its last.
//!
//! The input is read once. Its instructions go to a private spool, so what is sent is what was
//! checked even if the input changes, and memory does not depend on the file's size.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, BufReader, BufWriter, Read};

use borsh::BorshSerialize;
use dimora_types::{MAX_BANK_COUNT, TransferId};
use encoding_rs::{Encoding, UTF_8};
use tempfile::SpooledTempFile;

use super::agents::Agents;
use super::csv::{find_header, read_csv};
use super::dates::{TimeRange, get_id_time};
use super::error::{ImportError, Location, Problem};
use super::id_variants::{Sample, SampleRows};
use super::instruction::Instruction;
use super::new_ids::check_new_ids;
use super::options::ImportOptions;
use super::pacs::{InputKind, read_pacs};
use super::transaction::Transaction;
use crate::spool::{KEYS_PER_PASS, MAX_MEMORY_SPOOL_BYTES, read_spool};

pub const MAX_FILE_TRANSFER_COUNT: u64 = 10_000_000;
/// Limits the distinct pairs of a bank identifier and the party that it must agree with.
const MAX_AGENT_CHECK_COUNT: u64 = 400_000;
const MAX_FILE_BYTES: u64 = 16 << 30;
/// The format and the CSV header are found within this many bytes.
const PREFIX_BYTES: u64 = 32 * 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileFormat {
    Csv,
    Iso20022,
}

impl FileFormat {
    fn detect(prefix: &[u8]) -> Result<Self, Problem> {
        match prefix.trim_ascii_start() {
            [] => Err(Problem::Empty),
            // The signatures of .xlsx and .ods, and of .xls.
            [b'P', b'K', 3, 4, ..] | [0xd0, 0xcf, 0x11, 0xe0, ..] => Err(Problem::Archive),
            [0, ..] | [_, 0, ..] => Err(Problem::NulByte),
            [b'<', ..] => Ok(Self::Iso20022),
            _ => Ok(Self::Csv),
        }
    }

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
    first_id: TransferId,
    has_undated_transfer: bool,
    has_all_dates: bool,
    pub(super) has_details: bool,
    /// The dates that end last, and the position of their first transfer.
    pub(super) latest_dates: Option<(TimeRange, u64)>,
    /// The error of the first transfer that only a repeat may be.
    new_id_error: Option<ImportError>,
    pub(super) samples: Vec<Sample>,
    ignored_columns: Vec<String>,
    pub(super) agents: Agents,
    pub(super) options: ImportOptions,
    pub(super) encoding: &'static Encoding,
    spool: SpooledTempFile,
}

impl PaymentFile {
    /// Reads and checks CSV, pacs.008 or pacs.009. The content determines the format.
    pub fn read(input: impl Read, options: &ImportOptions) -> Result<Self, ImportError> {
        let (input, decoding) = options.decode_input(input)?;
        let mut input = input.take(MAX_FILE_BYTES);
        let mut prefix = Vec::new();
        input.by_ref().take(PREFIX_BYTES).read_to_end(&mut prefix)?;
        let format = FileFormat::detect(&prefix).map_err(|problem| problem.at(Location::File))?;

        let mut spool = BufWriter::new(SpooledTempFile::new(MAX_MEMORY_SPOOL_BYTES));
        let mut id_spool = BufWriter::new(SpooledTempFile::new(MAX_MEMORY_SPOOL_BYTES));
        let mut agents = Agents::new();
        let mut transfer_count = 0;
        let mut first_id = None;
        let mut has_all_dates = true;
        let mut has_details = false;
        let mut new_id_error = None;
        let mut sample_rows = SampleRows::default();
        let encoding = options.encoding.and_then(|it| it.0);
        let mut latest_dates: Option<(TimeRange, u64)> = None;
        let (now, mut has_undated_transfer) = (options.read_present(), false);
        let mut accept = |instruction: Instruction, checks| {
            (decoding.check_id(&instruction.original))
                .map_err(|problem| problem.at(format.get_location(instruction.position)))?;
            transfer_count += 1;
            first_id.get_or_insert(instruction.id);
            if format == FileFormat::Csv {
                sample_rows.add_row(&instruction, encoding);
            }
            if instruction.dates.map(|it| it.end) > latest_dates.map(|it| it.0.end) {
                latest_dates = instruction.dates.map(|dates| (dates, instruction.position));
            }
            if new_id_error.is_none() {
                let problem = check_new_ids(format, &instruction.original, options).err();
                new_id_error = problem.map(|it| it.at(format.get_location(instruction.position)));
            }
            has_details |= instruction.details.is_some();
            has_all_dates &= instruction.dates.is_some();
            has_undated_transfer |= instruction.dates.is_none()
                && get_id_time(instruction.id, instruction.id_form, now.time).is_none();
            check_limit("transfers", transfer_count, MAX_FILE_TRANSFER_COUNT)?;
            instruction.serialize(&mut spool)?;
            (instruction.id, instruction.position).serialize(&mut id_spool)?;
            agents.add_transfer(instruction.payee, checks, instruction.position)?;
            check_limit(
                "distinct bank identifiers",
                agents.check_count() as u64,
                MAX_AGENT_CHECK_COUNT,
            )?;
            check_limit(
                "distinct payees",
                agents.payee_count() as u64,
                MAX_BANK_COUNT as u64,
            )
        };
        let text = BufReader::new(prefix.as_slice().chain(&mut input));
        let mut ignored_columns = Vec::new();
        let result = match format {
            FileFormat::Csv => {
                let header = find_header(&prefix, options)?;
                ignored_columns = header.list_ignored_columns();
                read_csv(text, &header, options, now, accept)
            }
            FileFormat::Iso20022 => read_pacs(text, options, InputKind::File, now, |it| match it {
                Transaction::Payment(payment) if payment.is_possible_duplicate => {
                    let location = Location::Transaction(payment.instruction.position);
                    Err(Problem::UnidentifiedDuplicate.at(location))
                }
                Transaction::Payment(payment) => accept(payment.instruction, payment.checks),
                Transaction::Invalid(invalid) => Err(invalid.error),
                Transaction::Exception(_) => unreachable!("a file has no readable exception"),
            }),
        };
        check_limit("bytes", MAX_FILE_BYTES - input.limit(), MAX_FILE_BYTES - 1)?;
        result?;
        let first_id = first_id.ok_or_else(|| Problem::Empty.at(Location::File))?;
        let spool = spool.into_inner().map_err(io::IntoInnerError::into_error)?;
        let mut id_spool = id_spool
            .into_inner()
            .map_err(io::IntoInnerError::into_error)?;
        let ids = read_spool::<(TransferId, u64)>(&mut id_spool, transfer_count)?;
        let samples = sample_rows.into_samples(encoding, ids.map(|entry| Ok(entry?.0)))?;
        let file = Self {
            format,
            transfer_count,
            first_id,
            has_undated_transfer,
            has_all_dates,
            has_details,
            latest_dates,
            new_id_error,
            samples,
            ignored_columns,
            agents,
            options: options.clone(),
            encoding: decoding.encoding.0.unwrap_or(UTF_8),
            spool,
        };
        file.check_unique_ids(id_spool)?;
        Ok(file)
    }

    pub fn format(&self) -> FileFormat {
        self.format
    }

    pub fn transfer_count(&self) -> u64 {
        self.transfer_count
    }

    pub fn first_id(&self) -> TransferId {
        self.first_id
    }

    /// Returns true if some transfer has neither a date nor a version 7 id.
    pub fn has_undated_transfer(&self) -> bool {
        self.has_undated_transfer
    }

    /// Returns true if the file states a date for every transfer. Whether an id dates its transfer
    /// can change with the current time.
    pub fn has_all_dates(&self) -> bool {
        self.has_all_dates
    }

    /// Returns an error that refuses the file, unless the ledger knows the id that it names.
    pub fn get_new_id_error(&self) -> Option<&ImportError> {
        self.new_id_error.as_ref()
    }

    /// The names of the CSV columns that have no effect.
    pub fn ignored_columns(&self) -> &[String] {
        &self.ignored_columns
    }

    /// Iterates over the instructions in file order.
    pub fn into_instructions(self) -> io::Result<impl Iterator<Item = io::Result<Instruction>>> {
        read_spool(self.spool, self.transfer_count)
    }

    /// Like [`Self::into_instructions`], for a pass that another one follows.
    pub(super) fn read_instructions(
        &mut self,
    ) -> io::Result<impl Iterator<Item = io::Result<Instruction>>> {
        read_spool(&mut self.spool, self.transfer_count)
    }

    /// Each pass over `id_spool`, which has each id and position, checks one hash partition of the
    /// ids. That bounds memory.
    fn check_unique_ids(&self, mut id_spool: SpooledTempFile) -> Result<(), ImportError> {
        let pass_count = self.transfer_count.div_ceil(KEYS_PER_PASS);
        let (format, hasher) = (self.format, RandomState::new());
        let mut positions = HashMap::new();
        for pass in 0..pass_count {
            positions.clear();
            for entry in read_spool(&mut id_spool, self.transfer_count)? {
                let (id, position): (TransferId, u64) = entry?;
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

fn check_limit(items: &'static str, count: u64, max_count: u64) -> Result<(), ImportError> {
    if count > max_count {
        return Err(Problem::TooMany { items, max_count }.at(Location::File));
    }
    Ok(())
}
