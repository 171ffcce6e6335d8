//! Turns the transactions of one pacs message into instructions, and checks them
//! against the control totals of its group header.

use dimora_types::{
    Amount, Currency, MAX_REFERENCE_CHARACTERS, Reference, ReferenceError, Timestamp, TransferId,
};
use unicode_normalization::UnicodeNormalization as _;

use super::application_header::ApplicationHeader;
use super::fields::{Field, Fields};
use super::parties::Blocks;
use super::returns::read_return;
use super::schema::INSTANT_INSTRUMENT;
use crate::details::CustomerDetails;
use crate::import::agents::AgentCheck;
use crate::import::dates::{DateKind, TimeRange};
use crate::import::error::{ImportError, Location, Problem, name_field};
use crate::import::instruction::{Instruction, OriginalIds, normalize_reference};
use crate::import::number::normalize_xml_number;

/// In order of preference.
const REFERENCE_PATHS: [&str; 2] = ["RmtInf/Ustrd", "RmtInf/Strd/CdtrRefInf/Ref"];
/// `CtrlSum` adds amounts of any currency, and no ISO 4217 currency has more decimals than this.
const SUM_DECIMAL_COUNT: u32 = 4;

pub struct Message<'a> {
    name: String,
    application_header: &'a ApplicationHeader,
    header: Fields,
    /// The `OrgnlGrpInf` of a pacs.004.
    pub original_group: Fields,
    /// From both headers.
    dates: Option<TimeRange>,
    now: Timestamp,
    transaction_count: u64,
    /// In units of 10^-`SUM_DECIMAL_COUNT`.
    sum: u128,
    currencies: Vec<Currency>,
}

impl<'a> Message<'a> {
    pub fn new(
        name: String,
        application_header: &'a ApplicationHeader,
        header: Fields,
        now: Timestamp,
    ) -> Result<Self, Problem> {
        if header.get_text("MsgId").is_empty() {
            return name_field("MsgId", Err(Problem::Missing));
        }
        let dates = TimeRange::find_earliest([
            application_header.dates,
            header.parse_date("CreDtTm", DateKind::Creation, now)?,
            header.parse_date("IntrBkSttlmDt", DateKind::Settlement, now)?,
        ]);
        Ok(Self {
            name,
            application_header,
            header,
            original_group: Fields::default(),
            dates,
            now,
            transaction_count: 0,
            sum: 0,
            currencies: Vec::new(),
        })
    }

    pub fn add_transaction(
        &mut self,
        fields: &Fields,
        position: u64,
    ) -> Result<(Instruction, Vec<AgentCheck>), Problem> {
        let is_return = self.name.starts_with("pacs.004");
        let amount_path = if is_return {
            "RtrdIntrBkSttlmAmt"
        } else {
            "IntrBkSttlmAmt"
        };
        let amount = fields.get_field(amount_path).ok_or(Problem::Missing);
        let (amount, currency) = name_field(amount_path, amount.and_then(parse_amount))?;
        self.transaction_count += 1;
        self.sum += u128::from(amount.0) * 10u128.pow(SUM_DECIMAL_COUNT - currency.decimal_count());
        if !self.currencies.contains(&currency) {
            self.currencies.push(currency);
        }

        let return_of = is_return
            .then(|| read_return(fields, &self.original_group))
            .transpose()?;
        let (id, original) = match return_of {
            Some(return_of) => self.identify_return(fields, return_of.original_id)?,
            None => self.identify_payment(fields)?,
        };
        let reference = read_reference(fields, &original)?;
        let blocks = Blocks {
            application_header: &self.application_header.fields,
            group_header: &self.header,
            transaction: fields,
        };
        let (payee, checks) = blocks.find_parties()?;
        let date = fields.parse_date("IntrBkSttlmDt", DateKind::Settlement, self.now)?;
        let instruction = Instruction {
            position,
            id,
            payee,
            amount,
            currency,
            reference,
            dates: TimeRange::find_earliest([self.dates, date]),
            original,
            details: fields.details.as_ref().map(CustomerDetails::to_bytes),
            accepted_at: if is_return {
                None
            } else {
                self.read_acceptance_time(fields)?
            },
            return_of,
        };
        Ok((instruction, checks))
    }

    fn identify_payment(&self, fields: &Fields) -> Result<(TransferId, OriginalIds), Problem> {
        let uetr = fields.get_text("PmtId/UETR");
        let original = OriginalIds {
            message_name: self.name.clone(),
            message_id: self.header.get_text("MsgId").to_owned(),
            instruction_id: fields.get_text("PmtId/InstrId").to_owned(),
            end_to_end_id: fields.get_text("PmtId/EndToEndId").to_owned(),
            transaction_id: fields.get_text("PmtId/TxId").to_owned(),
            has_uetr: !uetr.is_empty(),
        };
        let id = if original.has_uetr {
            name_field(
                "PmtId/UETR",
                uetr.parse().map_err(|_| Problem::InvalidUuid(uetr.into())),
            )?
        } else if self.application_header.is_possible_duplicate {
            return Err(Problem::UnidentifiedDuplicate);
        } else {
            original.check_normalization()?;
            original.derive_id(self.transaction_count)
        };
        Ok((id, original))
    }

    fn identify_return(
        &self,
        fields: &Fields,
        original_id: TransferId,
    ) -> Result<(TransferId, OriginalIds), Problem> {
        let original = OriginalIds {
            message_name: self.name.clone(),
            message_id: self.header.get_text("MsgId").to_owned(),
            end_to_end_id: fields.get_text("OrgnlEndToEndId").to_owned(),
            transaction_id: fields.get_text("RtrId").to_owned(),
            ..OriginalIds::default()
        };
        // Nothing else distinguishes a second partial return from a resend under a new `MsgId`.
        if matches!(original.transaction_id.as_str(), "" | "NOTPROVIDED") {
            return name_field("RtrId", Err(Problem::Missing));
        }
        original.check_normalization()?;
        Ok((original.derive_return_id(original_id), original))
    }

    /// Returns `None` unless the transaction or a header marks an instant payment.
    fn read_acceptance_time(&self, fields: &Fields) -> Result<Option<Timestamp>, Problem> {
        let is_marked = |fields: &Fields| {
            let codes =
                ["/Cd", "/Prtry"].map(|name| fields.get_child_text("PmtTpInf/LclInstrm", name));
            codes.contains(&INSTANT_INSTRUMENT)
        };
        if !(self.application_header.is_instant || is_marked(&self.header) || is_marked(fields)) {
            return Ok(None);
        }
        for (fields, path) in [(fields, "AccptncDtTm"), (&self.header, "CreDtTm")] {
            match fields.parse_date(path, DateKind::Creation, self.now)? {
                Some(range) if range.start == range.end => return Ok(Some(range.start)),
                Some(_) => return name_field(path, Err(Problem::MissingOffset)),
                None => {}
            }
        }
        name_field("AccptncDtTm", Err(Problem::Missing))
    }

    pub fn check_control_totals(&self) -> Result<(), ImportError> {
        let scale = 10u128.pow(SUM_DECIMAL_COUNT);
        let width = SUM_DECIMAL_COUNT as usize;
        let sum = format!("{}.{:0width$}", self.sum / scale, self.sum % scale);
        let totals = [
            ("NbOfTxs", &self.transaction_count.to_string()),
            ("CtrlSum", &sum),
            ("TtlIntrBkSttlmAmt", &sum),
            ("TtlRtrdIntrBkSttlmAmt", &sum),
        ];
        let result = totals.into_iter().try_for_each(|(path, actual)| {
            let declared = self.header.get_field(path);
            name_field(
                path,
                declared.map_or(Ok(()), |field| self.check_total(field, actual)),
            )
        });
        result
            .map_err(|problem| problem.at(Location::Message(self.header.get_text("MsgId").into())))
    }

    fn check_total(&self, declared: &Field, actual: &str) -> Result<(), Problem> {
        let actual = parse_number(actual)?;
        if parse_number(&declared.text)? != actual {
            return Err(Problem::ControlTotal {
                declared: declared.text.clone(),
                actual,
            });
        }
        if let Some(code) = &declared.currency
            && let Some(other) = self
                .currencies
                .iter()
                .find(|other| other.as_str() != code.trim())
        {
            let (declared, actual) = (format!("currency {code:?}"), other.to_string());
            return Err(Problem::ControlTotal { declared, actual });
        }
        Ok(())
    }
}

/// Several lines are cut to the length of a reference, since the details have all of them.
fn read_reference(fields: &Fields, original: &OriginalIds) -> Result<Reference, Problem> {
    let texts = REFERENCE_PATHS.map(|path| (path, fields.get_text(path)));
    let end_to_end_id =
        (original.has_end_to_end_id()).then_some(("EndToEndId", original.end_to_end_id.as_str()));
    let mut texts = texts.into_iter().chain(end_to_end_id);
    let (path, text) = texts.find(|(_, text)| !text.is_empty()).unwrap_or_default();
    let result = match normalize_reference(text) {
        Err(ReferenceError::TooLong(_)) if fields.is_joined(path) => {
            let start: String = text.nfc().take(MAX_REFERENCE_CHARACTERS).collect();
            normalize_reference(&start)
        }
        result => result,
    };
    name_field(path, result)
}

fn parse_number(text: &str) -> Result<String, Problem> {
    normalize_xml_number(text).map_err(|cause| Problem::Number {
        text: text.to_owned(),
        cause,
    })
}

fn parse_amount(field: &Field) -> Result<(Amount, Currency), Problem> {
    let code = name_field("Ccy", field.currency.as_ref().ok_or(Problem::Missing))?;
    let currency = code.trim().parse()?;
    Ok((
        Amount::parse_positive(&parse_number(&field.text)?, currency)?,
        currency,
    ))
}
