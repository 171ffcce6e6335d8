//! Turns the transactions of one pacs.008 or pacs.009 message into instructions, and checks them
//! against the control totals of its group header.

use std::collections::HashSet;

use dimora_types::{Money, Reference, Timestamp, TransferId};
use jiff::civil::Date;

use super::application_header::ApplicationHeader;
use super::control_totals::ControlTotals;
use super::customers::join_customer_values;
use super::fields::Fields;
use super::parties::Blocks;
use crate::import::dates::{DateKind, IdForm, Present, TimeRange};
use crate::import::error::{ImportError, Location, Problem, name_field};
use crate::import::instruction::{
    Instruction, OriginalIds, compute_repeat_digest, normalize_reference,
};
use crate::import::text_id::check_identifier;
use crate::import::transaction::{InvalidPayment, Payment, Transaction};
use crate::import::unset_id::check_assigned;

/// In order of preference.
const REFERENCE_PATHS: [&str; 2] = ["RmtInf/Ustrd", "RmtInf/Strd/CdtrRefInf/Ref"];

pub struct Message<'a> {
    name: String,
    application_header: &'a ApplicationHeader,
    header: Fields,
    /// From both headers.
    dates: Option<TimeRange>,
    /// From the group header.
    settlement_day: Option<Date>,
    /// From the group header, or else from the application header.
    creation_day: Option<Date>,
    now: Present,
    totals: ControlTotals,
    /// The ids of the first transactions whose `InstrId` or `TxId` is only `NOTPROVIDED`.
    placeholder_ids: HashSet<TransferId>,
}

impl<'a> Message<'a> {
    pub fn new(
        name: String,
        application_header: &'a ApplicationHeader,
        header: Fields,
        now: Present,
    ) -> Result<Self, Problem> {
        if header.get_text("MsgId").is_empty() {
            return name_field("MsgId", Err(Problem::Missing));
        }
        let creation_time = header.parse_date("CreDtTm", DateKind::Creation, now)?;
        let is_instant = header.is_instant || application_header.is_instant;
        let settlement_date = header.parse_settlement_date(&header, is_instant, now)?;
        let dates =
            TimeRange::find_earliest([application_header.dates, creation_time, settlement_date]);
        Ok(Self {
            name,
            application_header,
            settlement_day: header.parse_day("IntrBkSttlmDt"),
            creation_day: (header.parse_day("CreDtTm"))
                .or_else(|| application_header.fields.parse_day("CreDt")),
            header,
            dates,
            now,
            totals: ControlTotals::default(),
            placeholder_ids: HashSet::new(),
        })
    }

    /// Returns a payment, or its problem with what identifies it.
    pub fn add_transaction(&mut self, mut fields: Fields, position: u64) -> Transaction {
        let amount = self.totals.add_amount(&fields, "IntrBkSttlmAmt");
        let uetr = fields.get_text("PmtId/UETR");
        let original = OriginalIds {
            message_name: self.name.clone(),
            message_id: self.header.get_text("MsgId").to_owned(),
            instruction_id: fields.get_text("PmtId/InstrId").to_owned(),
            end_to_end_id: fields.get_text("PmtId/EndToEndId").to_owned(),
            transaction_id: fields.get_text("PmtId/TxId").to_owned(),
            has_uetr: !uetr.is_empty(),
            content: String::new(),
        };
        let id = self.choose_id(uetr, &original);
        let valid_id =
            (id.as_ref().ok().copied()).filter(|_| !self.is_possible_duplicate(&original));
        let payment = match fields.problem.take() {
            Some(error) => Err(error),
            None => (amount.and_then(|money| Ok((money, id?))))
                .and_then(|(money, id)| self.build_payment(fields, position, id, money, &original))
                .map_err(|problem| problem.at(Location::Transaction(position))),
        };
        match payment {
            Ok(payment) => Transaction::Payment(payment),
            Err(error) => Transaction::Invalid(InvalidPayment {
                id: valid_id,
                original,
                dates: self.dates,
                error,
            }),
        }
    }

    fn build_payment(
        &self,
        mut fields: Fields,
        position: u64,
        id: TransferId,
        Money { amount, currency }: Money,
        original: &OriginalIds,
    ) -> Result<Payment, Problem> {
        let mut details = fields.take_details(&self.header);
        if original.get_message_type() == "pacs.009" {
            details.mark_transfer_between_banks();
        }
        let (fields, mut original) = (&fields, original.clone());
        let (path, reference) = REFERENCE_PATHS
            .into_iter()
            .chain(original.has_end_to_end_id().then_some("PmtId/EndToEndId"))
            .map(|path| (path, fields.get_text(path)))
            .find(|(_, text)| !text.is_empty())
            .unwrap_or_default();
        // Lines that fill the reference leave no room for a space between them.
        let unspaced_text = fields
            .get_field(path)
            .and_then(|it| it.unspaced_text.as_deref());
        let reference = normalize_reference(reference)
            .or_else(|error| unspaced_text.map_or(Err(error), normalize_reference));
        let reference = name_field(path, reference)?;
        let blocks = Blocks {
            application_header: &self.application_header.fields,
            group_header: &self.header,
            transaction: fields,
        };
        let (payee, checks) = blocks.find_parties()?;
        let is_instant =
            fields.is_instant || self.header.is_instant || self.application_header.is_instant;
        let date = fields.parse_settlement_date(&self.header, is_instant, self.now)?;
        let settlement_day = fields.parse_day("IntrBkSttlmDt").or(self.settlement_day);
        original.content = self.describe_content(&original, settlement_day, fields, &reference);
        let customers = join_customer_values(fields.iter_customer_values());
        let instruction = Instruction {
            position,
            id,
            id_form: IdForm::from_text(fields.get_text("PmtId/UETR")),
            payee,
            amount,
            currency,
            reference,
            dates: TimeRange::find_earliest([self.dates, date]),
            customer_digest: Some(compute_repeat_digest(id, &customers, settlement_day)),
            details: details.into_json()?,
            original,
        };
        Ok(Payment {
            is_possible_duplicate: self.is_possible_duplicate(&instruction.original),
            has_settlement_date: settlement_day.is_some(),
            instruction,
            checks,
            accepted_at: (is_instant.then(|| self.read_acceptance_time(fields))).transpose()?,
        })
    }

    fn is_possible_duplicate(&self, original: &OriginalIds) -> bool {
        self.application_header.is_possible_duplicate && !original.has_uetr
    }

    fn read_acceptance_time(&self, transaction: &Fields) -> Result<Timestamp, Problem> {
        let (fields, path) = match transaction.get_text("AccptncDtTm") {
            "" => (&self.header, "CreDtTm"),
            _ => (transaction, "AccptncDtTm"),
        };
        let range = fields.parse_date(path, DateKind::Creation, self.now)?;
        let instant = range.filter(|range| range.start == range.end);
        name_field(
            path,
            instant
                .map(|it| it.start)
                .ok_or(Problem::ImpreciseAcceptance),
        )
    }

    fn choose_id(&mut self, uetr: &str, original: &OriginalIds) -> Result<TransferId, Problem> {
        if original.has_uetr {
            let id = check_assigned(uetr)
                .and_then(|()| uetr.parse().map_err(|_| Problem::InvalidUuid(uetr.into())));
            return name_field("PmtId/UETR", id);
        }
        let identifiers = [
            ("MsgId", &original.message_id),
            ("PmtId/InstrId", &original.instruction_id),
            ("PmtId/EndToEndId", &original.end_to_end_id),
            ("PmtId/TxId", &original.transaction_id),
        ];
        for (path, text) in identifiers {
            name_field(path, check_identifier(text))?;
        }
        if original.list_identifiers() == [""; 3] {
            name_field("MsgId", check_assigned(&original.message_id))?;
        }
        // The first keeps the id that it has as the only one of its kind.
        let first_id = original.derive_id(self.totals.transaction_count, false);
        Ok(
            match original.has_only_placeholders() && !self.placeholder_ids.insert(first_id) {
                true => original.derive_id(self.totals.transaction_count, true),
                false => first_id,
            },
        )
    }

    /// Returns [`OriginalIds::content`].
    fn describe_content(
        &self,
        original: &OriginalIds,
        settlement_day: Option<Date>,
        fields: &Fields,
        reference: &Reference,
    ) -> String {
        // A standing order repeats its identifiers on another day.
        let day = settlement_day.or(self.creation_day);
        let day = day.map(|day| day.to_string()).unwrap_or_default();
        let is_anonymous = original.list_identifiers() == [""; 3];
        let reference = if is_anonymous { reference.as_str() } else { "" };
        // The guards compare `EndToEndId` by its value.
        let values = fields.iter_customer_values();
        let customers = join_customer_values(values.filter(|(party, _)| *party != "EndToEndId"));
        [original.get_message_type(), &day, reference, &customers].join("\0")
    }

    pub fn check_control_totals(&self) -> Result<(), ImportError> {
        (self.totals).check_block(&self.header, self.header.get_text("MsgId"))
    }
}
