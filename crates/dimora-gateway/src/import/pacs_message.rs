//! Turns the transactions of one pacs.008 or pacs.009 message into instructions, and checks them
//! against the control totals of its group header.

use dimora_types::{Amount, Currency, Label};

use super::error::{ImportError, Location, Problem, name_field};
use super::instruction::{Instruction, OriginalIds, normalize_reference};
use super::number::normalize_xml_number;
use super::pacs_fields::{Field, Fields, REFERENCE_PATHS};

/// `CtrlSum` adds amounts of any currency, and no ISO 4217 currency has more decimals than this.
const SUM_DECIMAL_COUNT: u32 = 4;

pub struct Message {
    name: String,
    header: Fields,
    transaction_count: u64,
    /// In units of 10^-`SUM_DECIMAL_COUNT`.
    sum: u128,
    currencies: Vec<Currency>,
}

impl Message {
    pub fn new(name: String, header: Fields) -> Result<Self, Problem> {
        if header.get_text("MsgId").is_empty() {
            return name_field("MsgId", Err(Problem::Missing));
        }
        Ok(Self {
            name,
            header,
            transaction_count: 0,
            sum: 0,
            currencies: Vec::new(),
        })
    }

    pub fn add_transaction(
        &mut self,
        fields: &Fields,
        position: u64,
    ) -> Result<Instruction, Problem> {
        let amount = fields.get_field("IntrBkSttlmAmt").ok_or(Problem::Missing);
        let (amount, currency) = name_field("IntrBkSttlmAmt", amount.and_then(parse_amount))?;
        self.transaction_count += 1;
        self.sum += u128::from(amount.0) * 10u128.pow(SUM_DECIMAL_COUNT - currency.decimal_count());
        if !self.currencies.contains(&currency) {
            self.currencies.push(currency);
        }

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
        } else {
            original.derive_id(self.transaction_count)
        };
        let (path, reference) = REFERENCE_PATHS
            .into_iter()
            .chain(original.has_end_to_end_id().then_some("PmtId/EndToEndId"))
            .map(|path| (path, fields.get_text(path)))
            .find(|(_, text)| !text.is_empty())
            .unwrap_or_default();
        let reference = name_field(path, normalize_reference(reference))?;
        let payee = self.find_payee(fields)?;
        Ok(Instruction {
            position,
            id,
            payee,
            amount,
            currency,
            reference,
            original,
        })
    }

    /// The first agent that is present decides: skipping one that cannot be identified would pay
    /// a different bank than the message instructs.
    fn find_payee(&self, fields: &Fields) -> Result<Label, Problem> {
        let is_creditor_a_bank = self.name.starts_with("pacs.009");
        let agents = [
            ("InstdAgt", fields.get_agent_id("InstdAgt")),
            ("GrpHdr/InstdAgt", self.header.get_agent_id("InstdAgt")),
            ("CdtrAgt", fields.get_agent_id("CdtrAgt")),
            (
                "Cdtr",
                fields.get_agent_id("Cdtr").filter(|_| is_creditor_a_bank),
            ),
        ];
        match agents
            .into_iter()
            .find_map(|(agent, id)| Some((agent, id?)))
        {
            None => name_field("InstdAgt or CdtrAgt", Err(Problem::Missing)),
            Some((agent, "")) => name_field(
                agent,
                name_field("BIC, member id or name", Err(Problem::Missing)),
            ),
            Some((agent, id)) => name_field(agent, id.parse()),
        }
    }

    pub fn check_control_totals(&self) -> Result<(), ImportError> {
        let scale = 10u128.pow(SUM_DECIMAL_COUNT);
        let width = SUM_DECIMAL_COUNT as usize;
        let sum = format!("{}.{:0width$}", self.sum / scale, self.sum % scale);
        let totals = [
            ("NbOfTxs", &self.transaction_count.to_string()),
            ("CtrlSum", &sum),
            ("TtlIntrBkSttlmAmt", &sum),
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
