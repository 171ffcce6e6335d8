//! Walks the blocks of a message about earlier payments, and pairs each transaction with the
//! original message that it belongs to.
//!
//! Invariant: every block applies to at least one transaction, or the message is refused.

use std::io::BufRead;

use super::exception::ExceptionMessage;
use super::fields::{Fields, read_fields};
use super::schema::{Block, InputKind, UNKNOWN_ELEMENT};
use super::xml_events::{XmlEvent, XmlEventReader};
use crate::import::error::{ImportError, Location, Problem, name_field};
use crate::import::transaction::Transaction;

const MAX_ORIGINAL_GROUP_COUNT: usize = 64;

/// A block that names an original message outside the transactions.
struct OriginalGroup {
    fields: Fields,
    location: Location,
    is_used: bool,
}

/// The root, or one `Undrlyg` or `CxlDtls`. Each has its own original messages.
#[derive(Default)]
struct Section {
    groups: Vec<OriginalGroup>,
    has_transactions: bool,
}

impl Section {
    fn find_group(&mut self, transaction: &Fields) -> Result<Option<&Fields>, Problem> {
        self.has_transactions = true;
        let message_id = transaction.get_text("OrgnlGrpInf/OrgnlMsgId");
        if message_id.is_empty() && self.groups.len() > 1 {
            return name_field("OrgnlGrpInf", Err(Problem::Missing));
        }
        let group = (self.groups.iter_mut())
            .find(|it| message_id.is_empty() || it.fields.get_text("OrgnlMsgId") == message_id);
        Ok(group.map(|group| {
            group.is_used = true;
            &group.fields
        }))
    }
}

pub struct ExceptionReader<'a, F> {
    pub message: ExceptionMessage<'a>,
    pub accept: &'a mut F,
    /// The number of transactions in the input so far.
    pub transaction_count: &'a mut u64,
}

impl<F: FnMut(Transaction) -> Result<(), ImportError>> ExceptionReader<'_, F> {
    /// Reads from just after the start tag of the message's root through its end tag.
    pub fn read_blocks(
        mut self,
        events: &mut XmlEventReader<impl BufRead>,
    ) -> Result<(), ImportError> {
        let root_length = events.get_path().len();
        let first_count = *self.transaction_count;
        let mut section = Section::default();
        let mut header_names: Vec<String> = Vec::new();
        while let Some(event) = events.read_event()? {
            let path = &events.get_path()[root_length..];
            let location = events.get_location();
            let name = path
                .trim_start_matches("/Undrlyg")
                .trim_start_matches("/CxlDtls")
                .to_owned();
            if name.is_empty() {
                let is_root = path.is_empty();
                self.finish_section(std::mem::take(&mut section))?;
                match event {
                    XmlEvent::End { .. } if is_root => break,
                    _ => continue,
                }
            }
            let mut read_block = |block| read_fields(events, block, InputKind::Message);
            match name.as_str() {
                "/TxInf" | "/TxInfAndSts" => {
                    let fields = read_block(Block::ExceptionTransaction)?;
                    let group = section.find_group(&fields);
                    self.add_transaction(fields, group)?;
                }
                "/OrgnlGrpInf" | "/OrgnlGrpInfAndSts" | "/OrgnlGrpInfAndCxl" => {
                    if section.has_transactions {
                        return Err(Problem::UnexpectedElement.at(location));
                    }
                    if section.groups.len() == MAX_ORIGINAL_GROUP_COUNT {
                        let max_count = MAX_ORIGINAL_GROUP_COUNT as u64;
                        let items = "original messages outside the transactions";
                        return Err(Problem::TooMany { items, max_count }.at(location));
                    }
                    section.groups.push(OriginalGroup {
                        fields: read_block(Block::ExceptionHeader)?,
                        location,
                        is_used: false,
                    });
                }
                "/GrpHdr" | "/Assgnmt" | "/Sts" | "/CtrlData" | "/Case" | "/RslvdCase" => {
                    if *self.transaction_count > first_count || header_names.contains(&name) {
                        return Err(Problem::UnexpectedElement.at(location));
                    }
                    let fields = read_block(Block::ExceptionHeader)?;
                    let result = self.message.set_header_block(&name[1..], fields);
                    result.map_err(|problem| problem.at(location))?;
                    header_names.push(name);
                }
                _ => return Err(Problem::RefusedElement(UNKNOWN_ELEMENT).at(location)),
            }
        }
        if *self.transaction_count == first_count {
            return Err(Problem::UnidentifiedOriginal.at(Location::Exception(first_count + 1)));
        }
        self.message.check_control_totals()
    }

    fn finish_section(&mut self, section: Section) -> Result<(), ImportError> {
        for group in section.groups.into_iter().filter(|group| !group.is_used) {
            if section.has_transactions {
                let reason = "no transaction belongs to this original message";
                return Err(Problem::RefusedElement(reason).at(group.location));
            }
            // A delivered message has one payment, so its `MsgId` alone can stand for that.
            self.add_transaction(Fields::default(), Ok(Some(&group.fields)))?;
        }
        Ok(())
    }

    fn add_transaction(
        &mut self,
        fields: Fields,
        group: Result<Option<&Fields>, Problem>,
    ) -> Result<(), ImportError> {
        *self.transaction_count += 1;
        let position = *self.transaction_count;
        let no_group = Fields::default();
        let exception = group
            .and_then(|it| {
                (self.message).add_transaction(fields, it.unwrap_or(&no_group), position)
            })
            .map_err(|problem| problem.at(Location::Exception(position)))?;
        (self.accept)(Transaction::Exception(exception.into()))
    }
}
