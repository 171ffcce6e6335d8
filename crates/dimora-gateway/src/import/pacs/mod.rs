//! Finds the ISO 20022 messages in XML and reads their transactions.
//!
//! Elements are matched by local name below the message's root, so any version, namespace prefix
//! and envelope works. A file may hold several messages; one of another type fails the import. A
//! business application header applies to every message up to the next header.

mod application_header;
mod control_totals;
mod customers;
mod details;
mod envelope;
mod exception;
mod exception_blocks;
mod fields;
mod message;
mod original;
mod parties;
mod schema;
mod statuses;
mod xml_events;

use std::io::BufRead;

use self::application_header::ApplicationHeader;
use self::envelope::Envelope;
use self::exception::ExceptionMessage;
use self::exception_blocks::ExceptionReader;
use self::fields::read_fields;
use self::message::Message;
pub use self::schema::InputKind;
use self::schema::{Block, UNKNOWN_ELEMENT, find_message_type};
use self::xml_events::{XmlEvent, XmlEventReader};
use super::error::{ImportError, Location, Problem, name_field};
use super::options::ImportOptions;
use super::transaction::{ExceptionKind, Transaction};
use crate::import::dates::Present;

const MESSAGE_ROOTS: [(&str, &str, Block); 3] = [
    ("FIToFICstmrCdtTrf", "pacs.008", Block::Pacs008Transaction),
    ("FICdtTrf", "pacs.009", Block::Pacs009Transaction),
    // The root of pacs.009 up to version 03.
    ("FinInstnCdtTrf", "pacs.009", Block::Pacs009Transaction),
];

struct PacsReader<'a, R, F> {
    events: XmlEventReader<R>,
    accept: F,
    input_kind: InputKind,
    now: Present,
    header: ApplicationHeader,
    /// Where `header` is, until a message follows it.
    unused_header: Option<Location>,
    envelope: Envelope<'a>,
    transaction_count: u64,
}

pub fn read_pacs(
    input: impl BufRead,
    options: &ImportOptions,
    input_kind: InputKind,
    now: Present,
    accept: impl FnMut(Transaction) -> Result<(), ImportError>,
) -> Result<(), ImportError> {
    let mut reader = PacsReader {
        events: XmlEventReader::new(input),
        accept,
        input_kind,
        now,
        header: ApplicationHeader::default(),
        unused_header: None,
        envelope: Envelope::new(options, input_kind, now),
        transaction_count: 0,
    };
    while let Some(event) = reader.events.read_event()? {
        reader.handle_envelope_event(event)?;
    }
    if reader.transaction_count == 0 {
        return Err(input_kind
            .refuse_message("none".to_owned())
            .at(Location::File));
    }
    (reader.envelope.check_party_use())
        .and_then(|()| reader.envelope.check_message_count())
        .map_err(|problem| problem.at(Location::File))?;
    reader.check_header_use()
}

impl<R, F> PacsReader<'_, R, F>
where
    R: BufRead,
    F: FnMut(Transaction) -> Result<(), ImportError>,
{
    fn handle_envelope_event(&mut self, event: XmlEvent) -> Result<(), ImportError> {
        let (parent, name) = self.events.get_path().rsplit_once('/').unwrap_or_default();
        let locate = |problem: Problem| problem.at(self.events.get_location());
        if let XmlEvent::End { text, .. } = event {
            return (self.envelope.close_element(name, text.as_deref())).map_err(locate);
        }
        let message_name = self.events.get_message_name();
        let namespace_type = find_message_type(self.events.get_namespace());
        let root = MESSAGE_ROOTS.iter().find(|it| it.0 == name);
        let exception_kind =
            ExceptionKind::from_root_name(name).filter(|_| self.input_kind == InputKind::Message);
        let root_type =
            (root.map(|root| root.1)).or(exception_kind.map(ExceptionKind::message_type));
        let is_other_type = |it: &str| {
            !self.input_kind.is_readable_type(it)
                || root_type.is_some_and(|root_type| !it.starts_with("head") && it != root_type)
        };
        if namespace_type.is_some_and(is_other_type)
            || matches!(name, "GrpHdr" | "CdtTrfTxInf" | "SplmtryData")
            || (parent.ends_with("/Document") && message_name.is_some() && namespace_type.is_none())
        {
            let found = message_name.or(namespace_type);
            let found = found.unwrap_or(self.events.get_path()).to_owned();
            return Err(locate(self.input_kind.refuse_message(found)));
        }
        if let Some(kind) = exception_kind {
            self.envelope.start_message(parent).map_err(locate)?;
            return self.read_exception_message(kind);
        }
        (self
            .envelope
            .open_element(name, self.events.get_attributes()))
        .map_err(locate)?;
        let is_in_header_namespace = message_name.is_some_and(|it| it.starts_with("head.001."));
        if let Some(&(_, message_type, block)) = root {
            self.envelope.close_element(name, None).map_err(locate)?;
            self.envelope.start_message(parent).map_err(locate)?;
            self.read_message(message_type, block)
        } else if name == "AppHdr" || (is_in_header_namespace && name != "Document") {
            self.envelope.close_element(name, None).map_err(locate)?;
            self.read_application_header()
        } else {
            Ok(())
        }
    }

    fn read_application_header(&mut self) -> Result<(), ImportError> {
        self.check_header_use()?;
        let location = self.events.get_location();
        let fields = read_fields(&mut self.events, Block::ApplicationHeader, self.input_kind)?;
        let header = ApplicationHeader::new(fields, self.input_kind, self.now);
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
        let type_check = self.header.check_message_type(message_type);
        type_check.map_err(|problem| problem.at(events.get_location()))?;
        let mut message = None;
        while let Some(XmlEvent::Start) = events.read_event()? {
            match (&events.get_path()[root_length..], &mut message) {
                ("/GrpHdr", None) => {
                    let name =
                        (events.get_message_name()).filter(|it| it.starts_with(message_type));
                    let name = name.unwrap_or(message_type).to_owned();
                    let location = events.get_location();
                    let fields = read_fields(events, Block::GroupHeader, self.input_kind)?;
                    let result = Message::new(name, &self.header, fields, self.now);
                    message = Some(result.map_err(|problem| problem.at(location))?);
                }
                ("/CdtTrfTxInf", Some(message)) => {
                    self.transaction_count += 1;
                    let fields = read_fields(events, block, self.input_kind)?;
                    let mut transaction = message.add_transaction(fields, self.transaction_count);
                    if let Transaction::Payment(payment) = &mut transaction {
                        (payment.checks)
                            .extend(self.envelope.list_checks(&payment.instruction.payee));
                    }
                    (self.accept)(transaction)?;
                }
                ("/GrpHdr" | "/CdtTrfTxInf", _) => {
                    return Err(Problem::UnexpectedElement.at(events.get_location()));
                }
                _ => return Err(Problem::RefusedElement(UNKNOWN_ELEMENT).at(events.get_location())),
            }
        }
        name_field("GrpHdr", message.ok_or(Problem::Missing))
            .map_err(|problem| problem.at(events.get_location()))?
            .check_control_totals()
    }

    /// Like [`Self::read_message`], for a message about earlier payments.
    fn read_exception_message(&mut self, kind: ExceptionKind) -> Result<(), ImportError> {
        let events = &mut self.events;
        self.unused_header = None;
        let type_check = self.header.check_message_type(kind.message_type());
        type_check.map_err(|problem| problem.at(events.get_location()))?;
        let name = (events.get_message_name().unwrap_or(kind.message_type())).to_owned();
        let reader = ExceptionReader {
            message: ExceptionMessage::new(kind, name, &self.header, self.now),
            accept: &mut self.accept,
            transaction_count: &mut self.transaction_count,
        };
        reader.read_blocks(events)
    }
}
