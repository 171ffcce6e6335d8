//! Collects the few values that matter from one `GrpHdr` or `CdtTrfTxInf` element.

use std::io::BufRead;

use super::error::{ImportError, Problem};
use super::xml_events::{XmlEvent, XmlEventReader};

const MAX_FIELD_BYTES: usize = 1024;

/// Paths are relative to the enclosing element.
const SINGLE_PATHS: [&str; 9] = [
    "MsgId",
    "NbOfTxs",
    "CtrlSum",
    "TtlIntrBkSttlmAmt",
    "IntrBkSttlmAmt",
    "PmtId/InstrId",
    "PmtId/EndToEndId",
    "PmtId/TxId",
    "PmtId/UETR",
];
/// Repetitions are joined with a space. The order is the order of preference.
pub const REFERENCE_PATHS: [&str; 2] = ["RmtInf/Ustrd", "RmtInf/Strd/CdtrRefInf/Ref"];
const AGENT_NAMES: [&str; 3] = ["InstdAgt", "CdtrAgt", "Cdtr"];
/// Relative to an agent, in order of preference. `BIC` is the name in versions before 03.
const AGENT_ID_PATHS: [&str; 5] = [
    "/FinInstnId/BICFI",
    "/FinInstnId/BIC",
    "/FinInstnId/ClrSysMmbId/MmbId",
    "/FinInstnId/Othr/Id",
    "/FinInstnId/Nm",
];

pub struct Field {
    path: String,
    pub text: String,
    /// The `Ccy` attribute.
    pub currency: Option<String>,
}

#[derive(Default)]
pub struct Fields(Vec<Field>);

impl Fields {
    pub fn get_field(&self, path: &str) -> Option<&Field> {
        self.0.iter().find(|field| field.path == path)
    }

    /// Returns the empty string if the element is absent.
    pub fn get_text(&self, path: &str) -> &str {
        self.get_field(path).map_or("", |field| &field.text)
    }

    /// Returns `None` if the agent is absent, and the empty string if it has no usable identifier.
    pub fn get_agent_id(&self, agent: &str) -> Option<&str> {
        self.get_field(agent)?;
        let mut ids = AGENT_ID_PATHS
            .iter()
            .map(|path| self.get_text(&format!("{agent}{path}")));
        Some(ids.find(|id| !id.is_empty()).unwrap_or_default())
    }

    fn add_element(
        &mut self,
        path: &str,
        text: Option<&str>,
        currency: Option<String>,
    ) -> Result<(), Problem> {
        let is_agent_id = |agent| {
            path.strip_prefix(agent)
                .is_some_and(|p| AGENT_ID_PATHS.contains(&p))
        };
        let is_repeatable = REFERENCE_PATHS.contains(&path);
        let text = if AGENT_NAMES.contains(&path) {
            ""
        } else if is_repeatable
            || SINGLE_PATHS.contains(&path)
            || AGENT_NAMES.iter().any(is_agent_id)
        {
            text.ok_or(Problem::ChildElements)?.trim()
        } else {
            return Ok(());
        };
        if self.get_text(path).len() + text.len() > MAX_FIELD_BYTES {
            return Err(Problem::TextTooLong {
                max_bytes: MAX_FIELD_BYTES,
            });
        }
        match self.0.iter_mut().find(|field| field.path == path) {
            Some(field) if is_repeatable => {
                field.text = format!("{} {text}", field.text).trim().into()
            }
            Some(_) => return Err(Problem::UnexpectedElement),
            None => self.0.push(Field {
                path: path.to_owned(),
                text: text.to_owned(),
                currency,
            }),
        }
        Ok(())
    }
}

/// Reads from just after an element's start tag through its end tag.
pub fn read_fields(reader: &mut XmlEventReader<impl BufRead>) -> Result<Fields, ImportError> {
    let prefix_length = reader.get_path().len() + 1;
    let mut fields = Fields::default();
    while let Some(event) = reader.read_event()? {
        let XmlEvent::End { text, currency } = event else {
            continue;
        };
        let Some(path) = reader.get_path().get(prefix_length..) else {
            break;
        };
        let result = fields.add_element(path, text.as_deref(), currency);
        result.map_err(|problem| problem.at(reader.get_location()))?;
    }
    Ok(fields)
}
