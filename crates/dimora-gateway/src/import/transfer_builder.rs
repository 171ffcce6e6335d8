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
use crate::banks::HeadOffices;
use crate::guards::{
    GuardClashes, Guards, IdSource, UETR_VALUE, derive_id_guards, derive_transaction_guards,
};
use crate::id_note::build_id_note;
use crate::identity::derive_stable_guards;
use crate::redating::AmendableTransfer;

pub(super) struct TransferBuilder {
    pub format: FileFormat,
    encoding: &'static Encoding,
    options: ImportOptions,
    pub payees: HashMap<Label, BankId>,
    pub head_offices: HeadOffices,
    default_time: Timestamp,
    id_window: Duration,
    clashes: GuardClashes,
    branch_clashes: GuardClashes,
}

impl TransferBuilder {
    /// Reads all of `file`, so it blocks. `default_time` is the creation time of an undated transfer.
    pub fn new(
        file: &mut PaymentFile,
        payees: HashMap<Label, BankId>,
        head_offices: HeadOffices,
        default_time: Timestamp,
        id_window: Duration,
    ) -> io::Result<Self> {
        let mut builder = Self {
            format: file.format(),
            encoding: file.encoding,
            options: file.options.clone(),
            payees,
            head_offices,
            ..Self::for_message(UTF_8, default_time, id_window)
        };
        builder.find_clashes(file.read_instructions()?)?;
        builder.find_branch_clashes(file.read_instructions()?)?;
        Ok(builder)
    }

    /// The caller adds the payees and their head offices, and finds both kinds of clashes.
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
            head_offices: HeadOffices::new(),
            branch_clashes: GuardClashes::default(),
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
        // Release 0.3.0 numbered only the transactions without a UETR.
        let get_row = |item: &Instruction| {
            let (guards, _) = self.derive_guards(&self.build_plain_transfer(item), item);
            (guards, item.original.has_uetr)
        };
        let rows = instructions.map(|item| Ok(get_row(item?.borrow())));
        self.clashes = GuardClashes::find_with_deferred(rows)?;
        Ok(())
    }

    /// Like [`Self::find_clashes`], for the [branch guards](crate::identity).
    pub fn find_branch_clashes(
        &mut self,
        instructions: impl Iterator<Item = io::Result<impl Borrow<Instruction>>>,
    ) -> io::Result<()> {
        if self.head_offices.is_empty() {
            return Ok(());
        }
        let get_row = |item: &Instruction| {
            let (_, guards) = self.derive_guards(&self.build_plain_transfer(item), item);
            (guards, item.original.has_uetr)
        };
        let rows = instructions.map(|item| Ok(get_row(item?.borrow())));
        self.branch_clashes = GuardClashes::find_with_deferred(rows)?;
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
        let mut transfer = AmendableTransfer::new(transfer, "", None);
        transfer.is_due = true;
        transfer
    }

    pub fn build_transfer(&self, item: &Instruction) -> AmendableTransfer {
        let mut transfer = self.build_plain_transfer(item);
        let created_at = transfer.created_at;
        let head_office = self.head_offices.get(&transfer.payee).copied();
        let (mut guards, mut branch_guards) = self.derive_guards(&transfer, item);
        self.clashes.resolve_guards(&mut guards);
        self.branch_clashes.resolve_guards(&mut branch_guards);
        if item.original.has_uetr {
            for guard in guards.iter_mut().chain(&mut branch_guards).flatten() {
                guard.value = UETR_VALUE;
            }
        }
        transfer.repeat_checks = RepeatChecks {
            is_undated: self.find_date(item).is_none(),
            guards,
            extra_guards: branch_guards,
            customer_digest: item.customer_digest,
        };
        // A date of the file has begun, whereas an option or an id can be in the future.
        let id_time = get_id_time(item.id, item.id_form, created_at);
        let mut transfer = AmendableTransfer::new(transfer, item.payee.as_str(), head_office);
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

    /// Returns the guards and the branch guards, whose values still tell two UETRs apart.
    fn derive_guards(&self, transfer: &Transfer, item: &Instruction) -> (Guards, Guards) {
        let head_office = self.head_offices.get(&transfer.payee).copied();
        derive_stable_guards(transfer, head_office, |it| {
            self.derive_payee_guards(it, item)
        })
    }

    fn derive_payee_guards(&self, transfer: &Transfer, item: &Instruction) -> Guards {
        let original = &item.original;
        match self.format {
            FileFormat::Csv => derive_id_guards(
                transfer,
                &original.instruction_id,
                IdSource::Sheet(self.encoding),
            ),
            FileFormat::Iso20022 => {
                // Another encoding changes only such an id. A converted file keeps the text of others.
                let encoding = if original.is_ascii() {
                    UTF_8
                } else {
                    self.encoding
                };
                let [value_guard, form_guard] = derive_transaction_guards(
                    transfer,
                    original.list_identifiers(),
                    &original.content,
                    encoding,
                );
                [value_guard, form_guard.filter(|_| !original.has_uetr)]
            }
        }
    }
}
