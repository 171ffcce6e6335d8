//! Finds the pacs.008 and pacs.009 messages in an XML file and reads their transactions.
//!
//! Elements are matched by local name below the message's root, so any version, namespace prefix
//! and envelope works. A file may hold several messages; one of another type fails the import.

use std::io::BufRead;

use super::error::{ImportError, Location, Problem};
use super::instruction::Instruction;
use super::pacs_fields::read_fields;
use super::pacs_message::Message;
use super::xml_events::{XmlEvent, XmlEventReader};

const MESSAGE_ROOTS: [(&str, &str); 3] = [
    ("FIToFICstmrCdtTrf", "pacs.008"),
    ("FICdtTrf", "pacs.009"),
    // The root of pacs.009 up to version 03.
    ("FinInstnCdtTrf", "pacs.009"),
];

pub fn read_pacs(
    input: impl BufRead,
    mut accept: impl FnMut(Instruction) -> Result<(), ImportError>,
) -> Result<(), ImportError> {
    let mut reader = XmlEventReader::new(input);
    let mut transaction_count = 0;
    while let Some(event) = reader.read_event()? {
        let XmlEvent::Start = event else { continue };
        let (parent, name) = reader.get_path().rsplit_once('/').unwrap_or_default();
        if let Some((_, message_type)) = MESSAGE_ROOTS.iter().find(|(root, _)| *root == name) {
            read_message(
                &mut reader,
                message_type,
                &mut transaction_count,
                &mut accept,
            )?;
        } else if matches!(name, "GrpHdr" | "CdtTrfTxInf")
            || (parent.ends_with("/Document")
                && reader
                    .get_message_name()
                    .is_some_and(is_other_business_message))
        {
            let found = reader
                .get_message_name()
                .unwrap_or(reader.get_path())
                .to_owned();
            return Err(Problem::UnsupportedMessage(found).at(reader.get_location()));
        }
    }
    if transaction_count == 0 {
        return Err(Problem::UnsupportedMessage("none".to_owned()).at(Location::File));
    }
    Ok(())
}

fn is_other_business_message(message_name: &str) -> bool {
    !["head.", "pacs.008.", "pacs.009."]
        .iter()
        .any(|prefix| message_name.starts_with(prefix))
}

/// Reads from just after the start tag of a message's root through its end tag.
fn read_message(
    reader: &mut XmlEventReader<impl BufRead>,
    message_type: &str,
    transaction_count: &mut u64,
    accept: &mut impl FnMut(Instruction) -> Result<(), ImportError>,
) -> Result<(), ImportError> {
    let root_length = reader.get_path().len();
    let mut message = None;
    while let Some(event) = reader.read_event()? {
        match (event, &reader.get_path()[root_length..], &mut message) {
            (XmlEvent::End { .. }, "", _) => break,
            (XmlEvent::Start, "/GrpHdr", None) => {
                let name = reader
                    .get_message_name()
                    .filter(|name| name.starts_with(message_type));
                let name = name.unwrap_or(message_type).to_owned();
                let location = reader.get_location();
                let header = Message::new(name, read_fields(reader)?);
                message = Some(header.map_err(|problem| problem.at(location))?);
            }
            (XmlEvent::Start, "/CdtTrfTxInf", Some(message)) => {
                *transaction_count += 1;
                let location = Location::Transaction(*transaction_count);
                let instruction =
                    message.add_transaction(&read_fields(reader)?, *transaction_count);
                accept(instruction.map_err(|problem| problem.at(location))?)?;
            }
            (XmlEvent::Start, "/GrpHdr" | "/CdtTrfTxInf", _) => {
                return Err(Problem::UnexpectedElement.at(reader.get_location()));
            }
            _ => {}
        }
    }
    let missing_header = Problem::Field {
        field: "GrpHdr",
        cause: Box::new(Problem::Missing),
    };
    message
        .ok_or_else(|| missing_header.at(reader.get_location()))?
        .check_control_totals()
}
