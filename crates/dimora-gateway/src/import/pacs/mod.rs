//! Finds the pacs.008, pacs.009 and pacs.004 messages in an XML file and reads their transactions.
//!
//! Elements are matched by local name below the message's root, so any version and namespace prefix
//! works. A file may hold several messages; one of another type fails the import. A
//! business application header applies to every message up to the next header.

mod application_header;
mod details;
mod envelope;
mod fields;
mod message;
mod parties;
mod returns;
mod schema;
mod xml_events;

use std::io::BufRead;

use dimora_types::Timestamp;

use self::application_header::ApplicationHeader;
use self::envelope::Envelope;
use self::fields::{is_standard_attribute, read_fields};
use self::message::Message;
use self::returns::check_clearing_reference;
use self::schema::{Block, UNKNOWN_ELEMENT};
use self::xml_events::{XmlEvent, XmlEventReader};
use super::ImportOptions;
use super::agents::AgentCheck;
use super::error::{ImportError, Location, Problem, name_field};
use super::instruction::Instruction;

const MESSAGE_ROOTS: [(&str, &str, Block); 4] = [
    ("PmtRtr", "pacs.004", Block::Pacs004Transaction),
    ("FIToFICstmrCdtTrf", "pacs.008", Block::Pacs008Transaction),
    ("FICdtTrf", "pacs.009", Block::Pacs009Transaction),
    // The root of pacs.009 up to version 03.
    ("FinInstnCdtTrf", "pacs.009", Block::Pacs009Transaction),
];

struct PacsReader<'a, R, F> {
    options: &'a ImportOptions,
    events: XmlEventReader<R>,
    accept: F,
    now: Timestamp,
    header: ApplicationHeader,
    /// Where `header` is, until a message follows it.
    unused_header: Option<Location>,
    envelope: Envelope,
    transaction_count: u64,
}

pub fn read_pacs(
    input: impl BufRead,
    options: &ImportOptions,
    now: Timestamp,
    accept: impl FnMut(Instruction, Vec<AgentCheck>) -> Result<(), ImportError>,
) -> Result<(), ImportError> {
    let mut reader = PacsReader {
        events: XmlEventReader::new(input),
        accept,
        now,
        header: ApplicationHeader::default(),
        unused_header: None,
        options,
        envelope: Envelope::default(),
        transaction_count: 0,
    };
    while let Some(event) = reader.events.read_event()? {
        reader.handle_envelope_event(event)?;
    }
    if reader.transaction_count == 0 {
        return Err(Problem::UnsupportedMessage("none".to_owned()).at(Location::File));
    }
    (reader.envelope.check_party_use()).map_err(|problem| problem.at(Location::File))?;
    reader.check_header_use()
}

impl<R, F> PacsReader<'_, R, F>
where
    R: BufRead,
    F: FnMut(Instruction, Vec<AgentCheck>) -> Result<(), ImportError>,
{
    fn handle_envelope_event(&mut self, event: XmlEvent) -> Result<(), ImportError> {
        let (parent, name) = self.events.get_path().rsplit_once('/').unwrap_or_default();
        let (path, location) = (self.events.get_path(), self.events.get_location());
        if let XmlEvent::End { text, .. } = event {
            let result = self.envelope.add_value(path, text.as_deref(), self.options);
            return result.map_err(|problem| problem.at(location));
        }
        let attributes = self.events.get_attributes().iter();
        for (name, value) in attributes.filter(|(name, _)| !is_standard_attribute(name)) {
            (self.envelope)
                .add_value(&format!("{path}/{name}"), Some(value), self.options)
                .map_err(|problem| problem.at(location.clone()))?;
        }
        let message_name = self.events.get_message_name();
        let is_in_header_namespace = message_name.is_some_and(|it| it.starts_with("head.001."));
        if let Some(&(_, message_type, block)) = MESSAGE_ROOTS.iter().find(|it| it.0 == name) {
            self.read_message(message_type, block)
        } else if name == "AppHdr" || (is_in_header_namespace && name != "Document") {
            self.read_application_header()
        } else if matches!(name, "GrpHdr" | "CdtTrfTxInf" | "SplmtryData")
            || (parent.ends_with("/Document")
                && message_name.is_some_and(is_other_business_message))
        {
            let found = message_name.unwrap_or(self.events.get_path()).to_owned();
            Err(Problem::UnsupportedMessage(found).at(self.events.get_location()))
        } else {
            Ok(())
        }
    }

    fn read_application_header(&mut self) -> Result<(), ImportError> {
        self.check_header_use()?;
        let location = self.events.get_location();
        let fields = read_fields(&mut self.events, Block::ApplicationHeader)?;
        let header = ApplicationHeader::new(fields, self.now);
        self.header = header.map_err(|problem| problem.at(location.clone()))?;
        self.unused_header = Some(location);
        Ok(())
    }

    /// A header that follows its message would otherwise be dropped.
    fn check_header_use(&mut self) -> Result<(), ImportError> {
        let problem = Problem::RefusedElement("no message follows this header");
        (self.unused_header.take()).map_or(Ok(()), |location| Err(problem.at(location)))
    }

    /// Reads from just after the start tag of a message's root through its end tag.
    fn read_message(&mut self, message_type: &str, block: Block) -> Result<(), ImportError> {
        let events = &mut self.events;
        let root_length = events.get_path().len();
        self.unused_header = None;
        if let Some(name) = events.get_message_name()
            && !name.starts_with(message_type)
            && !name.starts_with("head.")
        {
            return Err(Problem::UnsupportedMessage(name.to_owned()).at(events.get_location()));
        }
        let type_check = self.header.check_message_type(message_type);
        type_check.map_err(|problem| problem.at(events.get_location()))?;
        self.envelope.start_message();
        let is_return = block == Block::Pacs004Transaction;
        let transaction_path = if is_return { "/TxInf" } else { "/CdtTrfTxInf" };
        let mut message: Option<Message<'_>> = None;
        while let Some(XmlEvent::Start) = events.read_event()? {
            match (&events.get_path()[root_length..], &mut message) {
                ("/GrpHdr", None) => {
                    let name =
                        (events.get_message_name()).filter(|it| it.starts_with(message_type));
                    let name = name.unwrap_or(message_type).to_owned();
                    let location = events.get_location();
                    let fields = read_fields(events, Block::GroupHeader)?;
                    let result = Message::new(name, &self.header, fields, self.now);
                    message = Some(result.map_err(|problem| problem.at(location))?);
                }
                ("/OrgnlGrpInf", Some(message))
                    if is_return && message.original_group.get_text("OrgnlMsgId").is_empty() =>
                {
                    message.original_group = read_fields(events, Block::OriginalGroup)?;
                }
                (path, Some(message)) if path == transaction_path => {
                    self.transaction_count += 1;
                    let position = self.transaction_count;
                    let locate = |problem: Problem| problem.at(Location::Transaction(position));
                    let fields = read_fields(events, block)?;
                    let (instruction, mut checks) =
                        message.add_transaction(&fields, position).map_err(locate)?;
                    let cluster = self.options.cluster.as_deref();
                    check_clearing_reference(&fields, &instruction, cluster).map_err(locate)?;
                    checks.extend(self.envelope.list_checks(&instruction.payee));
                    (self.accept)(instruction, checks)?;
                }
                ("/GrpHdr" | "/OrgnlGrpInf" | "/CdtTrfTxInf", _) => {
                    return Err(Problem::UnexpectedElement.at(events.get_location()));
                }
                _ => return Err(Problem::RefusedElement(UNKNOWN_ELEMENT).at(events.get_location())),
            }
        }
        name_field("GrpHdr", message.ok_or(Problem::Missing))
            .map_err(|problem| problem.at(events.get_location()))?
            .check_control_totals()
    }
}

fn is_other_business_message(message_name: &str) -> bool {
    !["head.", "pacs.008.", "pacs.009.", "pacs.004."]
        .iter()
        .any(|prefix| message_name.starts_with(prefix))
}
