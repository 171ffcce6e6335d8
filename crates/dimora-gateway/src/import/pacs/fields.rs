//! Collects the obeyed values of one header or transaction, and refuses what its rules refuse.

use std::io::BufRead;

use jiff::civil::Date;

use super::details::DetailsCollector;
use super::schema::{Block, InputKind, Rule, find_customer_party, get_rule};
use super::xml_events::{XmlEvent, XmlEventReader};
use crate::import::date_text::parse_date;
use crate::import::dates::{DateKind, MAX_ZONE_LEAD, Present, TimeRange};
use crate::import::error::{ImportError, Problem, name_field};

const MAX_FIELD_BYTES: usize = 1024;
/// Bounds the memory of one transaction.
const MAX_CUSTOMER_VALUE_COUNT: usize = 128;
/// One more than the longest path that a rule names.
const MAX_RULE_DEPTH: usize = 7;

pub struct Field {
    /// Relative to the block.
    path: String,
    pub text: String,
    /// The repetitions of a joined value, without the spaces between them.
    pub unspaced_text: Option<String>,
    /// The `Ccy` attribute.
    pub currency: Option<String>,
}

#[derive(Default)]
pub struct Fields {
    fields: Vec<Field>,
    /// The values that identify the customers, each with its party's element.
    customer_values: Vec<(&'static str, String)>,
    /// It is empty for the headers of a payment.
    pub details: DetailsCollector,
    input_kind: InputKind,
    /// True if the local instrument is `INST`.
    pub is_instant: bool,
    /// The path of `CtgyPurp/Cd` or `CtgyPurp/Prtry` below `PmtTpInf`, and its text.
    pub category_purpose: Option<(String, String)>,
    /// The first problem in a payment of a message, which does not refuse its other payments.
    pub problem: Option<ImportError>,
}

impl Fields {
    pub fn get_field(&self, path: &str) -> Option<&Field> {
        self.fields.iter().find(|field| field.path == path)
    }

    /// Returns the empty string if the element is absent.
    pub fn get_text(&self, path: &str) -> &str {
        self.get_field(path).map_or("", |field| &field.text)
    }

    /// Returns the text of `child`, which starts with a slash, in the element `parent`.
    pub fn get_child_text(&self, parent: &str, child: &str) -> &str {
        let is_match = |field: &&Field| field.path.strip_prefix(parent) == Some(child);
        self.fields
            .iter()
            .find(is_match)
            .map_or("", |field| &field.text)
    }

    /// Removes and returns the details, with the `CtgyPurp` of this block or else of `header`.
    pub fn take_details(&mut self, header: &Self) -> DetailsCollector {
        let mut details = std::mem::take(&mut self.details);
        if let Some((path, text)) =
            (self.category_purpose.as_ref()).or(header.category_purpose.as_ref())
        {
            details.add_element(path, Some(text), None);
            details.add_element("CtgyPurp", None, None);
        }
        details
    }

    pub fn iter_customer_values(&self) -> impl Iterator<Item = (&str, &str)> {
        (self.customer_values.iter()).map(|(party, text)| (*party, text.as_str()))
    }

    pub fn parse_date(
        &self,
        path: &str,
        kind: DateKind,
        now: Present,
    ) -> Result<Option<TimeRange>, Problem> {
        match self.get_text(path) {
            "" => Ok(None),
            text => name_field(path, TimeRange::parse(text, kind, now)).map(Some),
        }
    }

    /// East of UTC a day begins early. So the sender's date can be tomorrow in UTC, if its payment is
    /// instant, or if the `CreDtTm` of `group_header` has that day and a UTC offset.
    pub fn parse_settlement_date(
        &self,
        group_header: &Self,
        is_instant: bool,
        now: Present,
    ) -> Result<Option<TimeRange>, Problem> {
        const PATH: &str = "IntrBkSttlmDt";
        let result = self.parse_date(PATH, DateKind::Settlement, now);
        let is_creation_day = || {
            parse_date(group_header.get_text("CreDtTm"))
                .is_ok_and(|it| it.offset.is_some() && Some(it.date) == self.parse_day(PATH))
        };
        if result.is_err() && (is_instant || is_creation_day()) {
            return self.parse_date(
                PATH,
                DateKind::Settlement,
                Present {
                    time: now.time.saturating_add(MAX_ZONE_LEAD),
                    ..now
                },
            );
        }
        result
    }

    /// Returns the day of a date or a time as it is written, whatever its UTC offset.
    pub fn parse_day(&self, path: &str) -> Option<Date> {
        parse_date(self.get_text(path)).ok().map(|it| it.date)
    }

    /// `text` is `None` if the element has children.
    fn add_element(
        &mut self,
        block: Block,
        path: &str,
        text: Option<&str>,
        currency: Option<String>,
    ) -> Result<(), Problem> {
        if let (Some(party), Some(text)) = (find_customer_party(path), text.map(str::trim))
            && !text.is_empty()
            && self.customer_values.len() < MAX_CUSTOMER_VALUE_COUNT
        {
            self.customer_values.push((party, text.to_owned()));
        }
        if !matches!(block, Block::ApplicationHeader | Block::GroupHeader) {
            self.details.add_element(path, text, currency.as_deref());
        }
        if let (Some(path @ ("CtgyPurp/Cd" | "CtgyPurp/Prtry")), Some(text)) =
            (path.strip_prefix("PmtTpInf/"), text)
        {
            self.category_purpose = Some((path.to_owned(), text.to_owned()));
        }
        if self.input_kind == InputKind::Message
            && path.starts_with("PmtTpInf/LclInstrm/")
            && text.map(str::trim) == Some("INST")
        {
            self.is_instant = true;
            return Ok(());
        }
        let rule = get_path_rule(block, path);
        let text = match (&rule, text.map(str::trim)) {
            (Rule::Harmless, _) | (Rule::Container, None | Some("")) => return Ok(()),
            (Rule::Refused(reason), _) => return Err(Problem::RefusedElement(reason)),
            (Rule::Agent, None | Some("")) => "",
            (Rule::Container | Rule::Agent, Some(_)) => return Err(Problem::UnexpectedText),
            (_, None) => return Err(Problem::ChildElements),
            (Rule::Code(codes, _), Some(code)) if codes.contains(&code) => return Ok(()),
            (Rule::Code(_, reason), Some(code)) => {
                let code = code.to_owned();
                return Err(Problem::RefusedCode { code, reason });
            }
            (Rule::Value | Rule::JoinedValue, Some(text)) => text,
        };
        if self.get_text(path).len() + text.len() > MAX_FIELD_BYTES {
            return Err(Problem::TextTooLong {
                max_bytes: MAX_FIELD_BYTES,
            });
        }
        match self.fields.iter_mut().find(|field| field.path == path) {
            Some(field) if matches!(rule, Rule::JoinedValue) => {
                field.text = format!("{} {text}", field.text).trim().into();
                field.unspaced_text = Some(field.unspaced_text.take().unwrap_or_default() + text);
            }
            Some(_) => return Err(Problem::UnexpectedElement),
            None => self.fields.push(Field {
                path: path.to_owned(),
                text: text.to_owned(),
                unspaced_text: matches!(rule, Rule::JoinedValue).then(|| text.to_owned()),
                currency,
            }),
        }
        Ok(())
    }
}

fn get_path_rule(block: Block, path: &str) -> Rule {
    let mut names = [""; MAX_RULE_DEPTH];
    let slots = names.iter_mut().zip(path.split('/'));
    let depth = slots.map(|(slot, name)| *slot = name).count();
    get_rule(block, &names[..depth])
}

/// Refuses an extension of the standard: an element outside `namespace`, or an unknown attribute.
fn check_start_tag(
    reader: &XmlEventReader<impl BufRead>,
    namespace: &str,
) -> Result<(), ImportError> {
    // An XML signature refers to an element by its `Id`.
    let is_harmless = |name: &str| {
        name == "Id" || name.starts_with("xml") || name.starts_with("xsi:") || name.ends_with(":Id")
    };
    let reason = if ![namespace, ""].contains(&reader.get_namespace()) {
        "it is in another namespace than its message"
    } else if !(reader.get_attributes().iter()).all(|(name, _)| is_harmless(name)) {
        "it has an attribute that is not in the standard, and could change the payment"
    } else {
        return Ok(());
    };
    Err(Problem::RefusedElement(reason).at(reader.get_location()))
}

/// Reads from just after the start tag of `block` through its end tag.
pub fn read_fields(
    reader: &mut XmlEventReader<impl BufRead>,
    block: Block,
    input_kind: InputKind,
) -> Result<Fields, ImportError> {
    let prefix_length = reader.get_path().len() + 1;
    let namespace = reader.get_namespace().to_owned();
    check_start_tag(reader, &namespace)?;
    let mut fields = Fields {
        input_kind,
        ..Fields::default()
    };
    while let Some(event) = reader.read_event()? {
        let XmlEvent::End { text, currency } = event else {
            let path = &reader.get_path()[prefix_length..];
            if path.ends_with("/GrpHdr") || path.ends_with("/Document") {
                let problem = Problem::RefusedElement("it is a message inside another one");
                return Err(problem.at(reader.get_location()));
            }
            // An envelope may define `AppHdr` itself, with the standard's elements inside.
            let is_header_element = block == Block::ApplicationHeader
                && (reader.get_message_name()).is_some_and(|it| it.starts_with("head.001."));
            let namespace = if is_header_element {
                reader.get_namespace()
            } else {
                &namespace
            };
            if let Err(error) = check_start_tag(reader, namespace)
                && !matches!(get_path_rule(block, path), Rule::Harmless)
            {
                return Err(error);
            }
            continue;
        };
        let Some(path) = reader.get_path().get(prefix_length..) else {
            break;
        };
        let result = fields.add_element(block, path, text.as_deref(), currency);
        match result.map_err(|problem| problem.at(reader.get_location())) {
            Err(error) if input_kind == InputKind::Message && block.is_payment() => {
                fields.problem.get_or_insert(error);
            }
            result => result?,
        }
    }
    Ok(fields)
}

#[cfg(test)]
mod tests {
    use crate::import::ImportOptions;
    use crate::import::pacs::{InputKind, read_pacs};
    use crate::import::transaction::Transaction;
    use crate::time::parse_time;

    /// Reads a payment at 00:30 on 11 January in Paris.
    fn is_payable(creation_time: &str, settlement_date: &str, payment_type: &str) -> bool {
        let xml = format!(
            "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08'><FIToFICstmrCdtTrf>\
             <GrpHdr><MsgId>M1</MsgId><CreDtTm>{creation_time}</CreDtTm></GrpHdr><CdtTrfTxInf>\
             <PmtId><EndToEndId>E1</EndToEndId></PmtId>{payment_type}\
             <IntrBkSttlmAmt Ccy='EUR'>1</IntrBkSttlmAmt><IntrBkSttlmDt>{settlement_date}</IntrBkSttlmDt>\
             <CdtrAgt><FinInstnId><BICFI>DIMOZZ02</BICFI></FinInstnId></CdtrAgt>\
             </CdtTrfTxInf></FIToFICstmrCdtTrf></Document>"
        );
        let now = super::Present {
            time: parse_time("2027-01-10T23:30:00Z").unwrap(),
            open_day: None,
        };
        let mut is_payable = false;
        let accept = |transaction| {
            is_payable = matches!(transaction, Transaction::Payment(_));
            Ok(())
        };
        let options = ImportOptions::default();
        read_pacs(xml.as_bytes(), &options, InputKind::Message, now, accept).unwrap();
        is_payable
    }

    #[test]
    fn settlement_date_may_be_today_in_the_zone_of_the_sender() {
        let instant = "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>";
        for (creation_time, settlement_date, payment_type, expected) in [
            ("2027-01-11T00:30:00+01:00", "2027-01-11", "", true),
            ("2027-01-11T00:30:00+01:00", "2027-01-12", "", false),
            ("2027-01-11T00:30:00", "2027-01-11", "", false),
            ("2027-01-10T23:30:00Z", "2027-01-11", "", false),
            ("2027-01-10T23:30:00Z", "2027-01-11", instant, true),
            ("2027-01-10T23:30:00Z", "2027-01-12", instant, false),
        ] {
            let actual = is_payable(creation_time, settlement_date, payment_type);
            assert_eq!(
                actual, expected,
                "{creation_time} {settlement_date} {payment_type}"
            );
        }
    }
}
