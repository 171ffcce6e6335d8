//! Collects the elements of a transaction that reach the payee as its customer details.

use dimora_types::MAX_DETAILS_BYTES;

use crate::details::{CustomerDetails, Element, Group, InvalidDetails};

/// These say how the transaction settles, and may differ when it is sent again.
const SETTLEMENT_NAMES: [&str; 14] = [
    "UETR",
    "ClrSysRef",
    "PmtTpInf",
    "IntrBkSttlmAmt",
    "RtrdIntrBkSttlmAmt",
    "IntrBkSttlmDt",
    "SttlmPrty",
    "AccptncDtTm",
    "PoolgAdjstmntDt",
    "InstgAgt",
    "InstdAgt",
    "PmtSgntr",
    "OrgnlUETR",
    "OrgnlClrSysRef",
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
    pub fn add_element(
        &mut self,
        path: &str,
        text: Option<&str>,
        currency: Option<&str>,
    ) -> Result<(), InvalidDetails> {
        let name = path
            .strip_prefix("PmtId/")
            .unwrap_or(path)
            .split('/')
            .next();
        if name.is_some_and(|name| SETTLEMENT_NAMES.contains(&name)) {
            return Ok(());
        }
        let depth = path.split('/').count();
        self.groups.resize_with(depth + 1, Group::new);
        let children = self.groups.pop().unwrap_or_default();
        let element = match (text.map(str::trim), currency) {
            (None, _) => Element::Group(children),
            (Some(text), None) => Element::Text(text.to_owned()),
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
        if let Element::Text(text) = &element
            && !text.is_empty()
        {
            self.byte_count += text.len();
        }
        if self.byte_count > MAX_DETAILS_BYTES {
            return Err(InvalidDetails::TooLarge);
        }
        element.add_to_group(&mut self.groups[depth - 1], name);
        Ok(())
    }

    /// Returns `None` if the transaction has nothing but settlement elements.
    pub fn finish(self) -> Result<Option<CustomerDetails>, InvalidDetails> {
        let root = self
            .groups
            .into_iter()
            .next()
            .filter(|root| !root.is_empty());
        root.map(CustomerDetails::from_group).transpose()
    }
}
