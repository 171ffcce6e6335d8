//! Collects the elements of a transaction that reach the payee as its customer details.

use dimora_types::MAX_DETAILS_BYTES;

use crate::details::{CustomerDetails, Element, Group};
use crate::import::error::Problem;

/// These say how the transaction settles or which one it concerns, and may differ when it is sent again.
const SETTLEMENT_NAMES: [&str; 17] = [
    "OrgnlGrpInf",
    "OrgnlUETR",
    "OrgnlClrSysRef",
    "RtrdIntrBkSttlmAmt",
    "Assgnr",
    "Assgne",
    "UETR",
    "ClrSysRef",
    "PmtTpInf",
    "IntrBkSttlmAmt",
    "IntrBkSttlmDt",
    "SttlmPrty",
    "AccptncDtTm",
    "PoolgAdjstmntDt",
    "InstgAgt",
    "InstdAgt",
    "PmtSgntr",
];

#[derive(Default)]
pub struct DetailsCollector {
    /// The children so far of the transaction and of each open element below it.
    groups: Vec<Group>,
    /// A lower bound of the JSON's length, which bounds memory.
    byte_count: usize,
}

impl DetailsCollector {
    /// Takes the end of the element at `path`, below the transaction.
    pub fn add_element(&mut self, path: &str, text: Option<&str>, currency: Option<&str>) {
        let name = path
            .strip_prefix("PmtId/")
            .unwrap_or(path)
            .split('/')
            .next();
        if self.byte_count > MAX_DETAILS_BYTES
            || name.is_some_and(|name| SETTLEMENT_NAMES.contains(&name))
        {
            return;
        }
        let depth = path.split('/').count();
        self.groups.resize_with(depth + 1, Group::new);
        let children = self.groups.pop().unwrap_or_default();
        let element = match (text.map(str::trim), currency) {
            (None, _) => Element::Group(children),
            (Some(text), None) => Element::from_text(text),
            (Some(amount), Some(currency)) => {
                Element::Text(format!("{amount} {}", currency.trim()))
            }
        };
        let name = match path.rsplit('/').next().unwrap_or_default() {
            // The names in older versions.
            "BIC" => "BICFI",
            "BICOrBEI" => "AnyBIC",
            name => name,
        };
        if let Element::Text(text) = &element {
            self.byte_count += text.len();
        }
        element.add_to_group(&mut self.groups[depth - 1], name);
    }

    /// Returns the canonical JSON, or `None` if the transaction has nothing but settlement elements.
    pub fn into_json(self) -> Result<Option<String>, Problem> {
        let root = self.groups.into_iter().next().filter(|it| !it.is_empty());
        let json = root.map(|root| CustomerDetails::from_group(root).to_json());
        if self.byte_count.max(json.as_ref().map_or(0, String::len)) > MAX_DETAILS_BYTES {
            return Err(Problem::DetailsTooLarge);
        }
        Ok(json)
    }
}
