//! Turns an instruction into the transfer that the bank signs.

use std::borrow::Borrow;
use std::collections::HashMap;
use std::io;
use std::time::Duration;

use dimora_types::{BankId, Label, RepeatChecks, Timestamp, Transfer};
use encoding_rs::{Encoding, UTF_8};

use super::dates::{TimeRange, find_creation_time, get_id_time};
use super::instruction::Instruction;
use super::options::ImportOptions;
use super::payment_file::{FileFormat, PaymentFile};
use crate::guards::{GuardClashes, Guards, IdSource, derive_id_guards, derive_transaction_guards};
use crate::id_note::build_id_note;
use crate::redating::AmendableTransfer;

pub(super) struct TransferBuilder {
    format: FileFormat,
    encoding: &'static Encoding,
    options: ImportOptions,
    pub payees: HashMap<Label, BankId>,
    default_time: Timestamp,
    id_window: Duration,
    clashes: GuardClashes,
}

impl TransferBuilder {
    /// Reads all of `file`, so it blocks. `default_time` is the creation time of an undated transfer.
    pub fn new(
        file: &mut PaymentFile,
        payees: HashMap<Label, BankId>,
        default_time: Timestamp,
        id_window: Duration,
    ) -> io::Result<Self> {
        let mut builder = Self {
            format: file.format(),
            encoding: file.encoding,
            options: file.options.clone(),
            payees,
            ..Self::for_message(UTF_8, default_time, id_window)
        };
        builder.find_clashes(file.read_instructions()?)?;
        Ok(builder)
    }

    /// The caller adds the payees, and calls [`Self::find_clashes`].
    pub fn for_message(
        encoding: &'static Encoding,
        default_time: Timestamp,
        id_window: Duration,
    ) -> Self {
        Self {
            format: FileFormat::Iso20022,
            encoding,
            options: ImportOptions::default(),
            payees: HashMap::new(),
            default_time,
            id_window,
            clashes: GuardClashes::default(),
        }
    }

    /// Keeps the guards of `instructions`, which are all of the input, from conflicting with each other.
    pub fn find_clashes(
        &mut self,
        instructions: impl Iterator<Item = io::Result<impl Borrow<Instruction>>>,
    ) -> io::Result<()> {
        let get_guards =
            |item: &Instruction| self.derive_guards(&self.build_plain_transfer(item), item);
        let guards = instructions.map(|item| Ok(get_guards(item?.borrow())));
        self.clashes = GuardClashes::find(guards)?;
        Ok(())
    }

    fn build_plain_transfer(&self, item: &Instruction) -> Transfer {
        let created_at = self.find_date(item).unwrap_or(self.default_time);
        let payee = self.payees[&item.payee];
        Transfer {
            reference: item.reference.clone(),
            ..Transfer::new(item.id, payee, item.amount, item.currency, created_at)
        }
    }

    /// Dates a transfer that has no instruction by the `dates` of its message.
    pub fn date_transfer(
        &self,
        mut transfer: Transfer,
        dates: Option<TimeRange>,
    ) -> AmendableTransfer {
        transfer.created_at = dates.map_or(self.default_time, |it| it.choose_time(self.id_window));
        transfer.repeat_checks.is_undated = dates.is_none();
        let mut transfer = AmendableTransfer::new(transfer, "");
        transfer.is_due = true;
        transfer
    }

    pub fn build_transfer(&self, item: &Instruction) -> AmendableTransfer {
        let mut transfer = self.build_plain_transfer(item);
        let created_at = transfer.created_at;
        let mut guards = self.derive_guards(&transfer, item);
        self.clashes.resolve_guards(&mut guards);
        transfer.repeat_checks = RepeatChecks {
            is_undated: self.find_date(item).is_none(),
            guards,
            customer_digest: item.customer_digest,
        };
        // A date of the file has begun, whereas an option or an id can be in the future.
        let id_time = get_id_time(item.id, item.id_form, created_at);
        let mut transfer = AmendableTransfer::new(transfer, item.payee.as_str());
        transfer.is_due = ![self.options.created_at, id_time].contains(&Some(created_at));
        transfer.details = (item.details.as_ref()).map(|json| json.as_bytes().into());
        // The details of an ISO 20022 transaction hold its identifiers.
        if self.format == FileFormat::Csv {
            transfer.is_digest_optional = true;
            transfer.note = build_id_note(&item.original.instruction_id);
        }
        transfer
    }

    /// It depends on no clock, so that a repeat after the id window pays nothing.
    fn find_date(&self, item: &Instruction) -> Option<Timestamp> {
        if self.options.allow_old_file {
            return self.options.created_at;
        }
        let file_time = (item.dates).map(|it| it.choose_time(self.id_window));
        let stated_time = file_time.into_iter().chain(self.options.created_at).min();
        find_creation_time(item.id, item.id_form, stated_time, self.default_time)
    }

    fn derive_guards(&self, transfer: &Transfer, item: &Instruction) -> Guards {
        let original = &item.original;
        match self.format {
            FileFormat::Csv => derive_id_guards(
                transfer,
                &original.instruction_id,
                IdSource::Sheet(self.encoding),
            ),
            FileFormat::Iso20022 if original.has_uetr => [None; 2],
            FileFormat::Iso20022 => {
                // Another encoding changes only such an id. A converted file keeps the text of others.
                let encoding = if original.has_non_ascii_id() {
                    self.encoding
                } else {
                    UTF_8
                };
                derive_transaction_guards(
                    transfer,
                    original.list_identifiers(),
                    &original.content,
                    encoding,
                )
            }
        }
    }
}
