//! Collects the elements of a transaction that reach the payee as its customer details.

use dimora_types::MAX_DETAILS_BYTES;

use crate::details::{CustomerDetails, Element, Group};
use crate::import::error::{Problem, name_field};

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

/// It quotes the original, whose payer chose its length. The receiver has the original, so this
/// element is left out if the details cannot hold it.
const QUOTATION_NAME: &str = "OrgnlTxRef";

/// A message or an original group may state these once for all of its transactions.
const INHERITED_NAMES: [&str; 7] = [
    "Case",
    "RslvdCase",
    "GrpCxlId",
    "OrgnlGrpCxlId",
    "RtrRsnInf",
    "CxlRsnInf",
    "CxlStsRsnInf",
];

#[derive(Default)]
pub struct DetailsCollector {
    /// The children so far of the transaction and of each open element below it.
    groups: Vec<Group>,
    /// A lower bound of the JSON's length, which bounds memory.
    byte_count: usize,
    /// The same for `OrgnlTxRef`.
    quotation_byte_count: usize,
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
        let is_quotation = name == Some(QUOTATION_NAME);
        if is_quotation && self.quotation_byte_count > MAX_DETAILS_BYTES {
            self.groups.truncate(1);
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
            match is_quotation {
                true => self.quotation_byte_count += text.len(),
                false => self.byte_count += text.len(),
            }
        }
        element.add_to_group(&mut self.groups[depth - 1], name);
    }

    /// The payee tells a pacs.009 from a pacs.008 by an agent as the debtor or the creditor, so
    /// this adds a placeholder if both are empty.
    pub fn mark_transfer_between_banks(&mut self) {
        let is_party = |name: &String| name == "Dbtr" || name == "Cdtr";
        if !self
            .groups
            .first()
            .is_some_and(|it| it.keys().any(is_party))
        {
            self.add_element("Dbtr/FinInstnId/Othr/Id", Some("NOTPROVIDED"), None);
            for path in ["Dbtr/FinInstnId/Othr", "Dbtr/FinInstnId", "Dbtr"] {
                self.add_element(path, None, None);
            }
        }
    }

    /// Returns details whose only element is `name`, with these details as its children.
    pub fn into_child(self, name: &str) -> Self {
        let children = self.groups.first().cloned().unwrap_or_default();
        let mut root = Group::new();
        Element::Group(children).add_to_group(&mut root, name);
        Self {
            groups: vec![root],
            ..self
        }
    }

    /// Adds the elements that an enclosing block states for its transactions. Its reasons follow
    /// the transaction's own, and any other element must agree with the transaction's.
    pub fn inherit_elements(&mut self, block: &Self) -> Result<(), Problem> {
        if block.byte_count > MAX_DETAILS_BYTES {
            return Err(Problem::DetailsTooLarge);
        }
        self.groups.resize_with(1, Group::new);
        let root = &mut self.groups[0];
        for name in INHERITED_NAMES {
            let element = block.groups.first().and_then(|group| group.get(name));
            let own_element = root.get(name).cloned();
            for item in element.into_iter().flat_map(Element::list_occurrences) {
                match &own_element {
                    Some(own) if own.list_occurrences().contains(item) => {}
                    Some(_) if !name.ends_with("RsnInf") => {
                        let reason = "the message has two different ones for this transaction";
                        return name_field(name, Err(Problem::RefusedElement(reason)));
                    }
                    _ => item.clone().add_to_group(root, name),
                }
            }
        }
        Ok(())
    }

    /// Returns the canonical JSON, or `None` if the transaction has nothing but settlement elements.
    pub fn into_json(self) -> Result<Option<String>, Problem> {
        let root = self.groups.into_iter().next().filter(|it| !it.is_empty());
        let format_json = |root| CustomerDetails::from_group(root).to_json();
        let json = root.map(|mut root| {
            if root.contains_key(QUOTATION_NAME) {
                let json = format_json(root.clone());
                if json.len() <= MAX_DETAILS_BYTES {
                    return json;
                }
                root.remove(QUOTATION_NAME);
            }
            format_json(root)
        });
        if self.byte_count.max(json.as_ref().map_or(0, String::len)) > MAX_DETAILS_BYTES {
            return Err(Problem::DetailsTooLarge);
        }
        Ok(json)
    }
}
