//! The `TxDtls` of a camt.053 entry: its references, parties, agents and remittance information.

use dimora_types::{AccountEntry, BankId, Direction, EntryKind, Reference, TransferId, hash_value};

use super::remittance::{add_remittance, is_end_to_end_id};
use super::xml::{XmlBuilder, format_compact_digest, format_compact_id};
use crate::details::{
    CustomerDetails, Element, Group, TypedElement, list_child_elements, list_root_elements,
};
use crate::resolved_entry::ResolvedEntry;

/// A longer text id continues in a second `Prtry`.
const MAX_PROPRIETARY_REFERENCE_LENGTH: usize = 35;

/// In the order of the schema.
const PARTY_NAMES: [&str; 7] = [
    "InitgPty",
    "Dbtr",
    "DbtrAcct",
    "UltmtDbtr",
    "Cdtr",
    "CdtrAcct",
    "UltmtCdtr",
];
const AGENT_NAMES: [&str; 5] = [
    "DbtrAgt",
    "CdtrAgt",
    "IntrmyAgt1",
    "IntrmyAgt2",
    "IntrmyAgt3",
];

/// camt.053 has no element for some details, and a payer's may violate its schema, so `SplmtryData`
/// has all of them. A cover payment gets a second `TxDtls`, with the customer payment that it covers.
pub fn add_entry_details(xml: &mut XmlBuilder, resolved: &ResolvedEntry) {
    let details = resolved.details.as_ref().and_then(|it| it.as_ref().ok());
    let root = details.map(CustomerDetails::select_valid_elements);
    let children = list_root_elements(root.as_deref().unwrap_or(const { &Group::new() }));
    xml.add_element("TxDtls", |xml| {
        add_transaction(xml, resolved, &children, &resolved.entry.reference);
        if let Some(details) = details {
            xml.add_supplementary_json(&details.to_json());
        }
    });
    if let Some((name, element, type_name)) =
        children.iter().find(|it| it.0 == "UndrlygCstmrCdtTrf")
    {
        xml.add_element("TxDtls", |xml| {
            let children = list_child_elements(element, *type_name);
            add_transaction(xml, resolved, &children, &Reference::EMPTY);
            xml.add_text("AddtlTxInf", name);
        });
    }
}

fn add_transaction(
    xml: &mut XmlBuilder,
    resolved: &ResolvedEntry,
    children: &[TypedElement<'_>],
    reference: &Reference,
) {
    let entry = &resolved.entry;
    let find_child = |name: &&str| children.iter().find(|child| child.0 == *name).copied();
    let payment_ids = find_child(&"PmtId").map(|it| it.1);

    xml.add_element("Refs", |xml| add_references(xml, resolved, payment_ids));
    if let Some((_, amount, type_name)) = find_child(&"InstdAmt") {
        xml.add_element("AmtDtls/InstdAmt", |xml| {
            add_child(xml, ("Amt", amount, type_name))
        });
    }
    let parties: Vec<_> = PARTY_NAMES.iter().filter_map(find_child).collect();
    if !parties.is_empty() {
        xml.add_element("RltdPties", |xml| {
            parties.into_iter().for_each(|party| add_party(xml, party))
        });
    }
    if let Some(bank) = &resolved.counterparty {
        xml.add_element("RltdAgts", |xml| {
            match entry.direction {
                Direction::Debit => xml.add_agent("InstdAgt", bank),
                Direction::Credit => xml.add_agent("InstgAgt", bank),
            }
            (AGENT_NAMES.iter().filter_map(find_child)).for_each(|agent| add_child(xml, agent));
        });
    }
    for name in ["Purp", "RltdRmtInf"] {
        (children.iter().filter(|it| it.0 == name)).for_each(|child| add_child(xml, *child));
    }
    match find_child(&"RmtInf") {
        Some(child) if is_end_to_end_id(reference, payment_ids) => add_child(xml, child),
        remittance => add_remittance(xml, remittance, reference),
    }
    if let Some(tax) = find_child(&"Tax") {
        add_child(xml, tax);
    }
    if let Some(return_of) = entry.extras.return_of {
        xml.add_element("RtrInf", |xml| {
            xml.add_text("Rsn/Cd", return_of.reason.as_str());
            xml.add_text("AddtlInf", &return_of.original_id.to_string());
        });
    }
    if let Some(Err(error)) = &resolved.details {
        xml.add_text("AddtlTxInf", error.as_str());
    }
}

fn add_references(xml: &mut XmlBuilder, resolved: &ResolvedEntry, payment_ids: Option<&Element>) {
    let entry = &resolved.entry;
    let add_payment_id = |xml: &mut XmlBuilder, name| {
        if let Some(Element::Text(text)) = payment_ids.and_then(|ids| ids.get_child(name)) {
            xml.add_text(name, text);
        }
    };
    add_payment_id(xml, "InstrId");
    add_payment_id(xml, "EndToEndId");
    xml.add_uetr("UETR", entry.id);
    add_payment_id(xml, "TxId");
    xml.add_text("ClrSysRef", &derive_clearing_reference(entry));
    xml.add_element("Prtry", |xml| {
        xml.add_text("Tp", "TransferId");
        xml.add_text("Ref", &format_compact_id(entry.id));
    });
    let characters: Vec<_> = resolved.text_id.iter().flat_map(|it| it.chars()).collect();
    for part in characters.chunks(MAX_PROPRIETARY_REFERENCE_LENGTH) {
        xml.add_element("Prtry", |xml| {
            xml.add_text("Tp", "TextId");
            xml.add_text("Ref", &String::from_iter(part));
        });
    }
    if let Some(error) = resolved.get_text_id_error() {
        xml.add_element("Prtry", |xml| {
            xml.add_text("Tp", "TextIdError");
            xml.add_text("Ref", error);
        });
    }
}

/// An id is unique only among one payer's transfers. The owner's own transfers keep it, as in
/// pacs.002, and every other entry gets a hash of its id and its origin.
pub fn derive_clearing_reference(entry: &AccountEntry) -> String {
    if (entry.kind, entry.direction) == (EntryKind::Transfer, Direction::Debit) {
        return format_compact_id(entry.id);
    }
    derive_credit_reference(entry.counterparty, entry.id)
}

pub fn derive_credit_reference(origin: Option<BankId>, id: TransferId) -> String {
    let key = (origin, id);
    format_compact_digest(hash_value("dimora/clearing-reference/1", &key))
}

/// In camt.053 a party is a choice between a customer and an agent.
fn add_party(xml: &mut XmlBuilder, (name, element, type_name): TypedElement<'_>) {
    if name.ends_with("Acct") {
        return add_child(xml, (name, element, type_name));
    }
    let choice = element.get_child("FinInstnId").map_or("Pty", |_| "Agt");
    xml.add_element(name, |xml| add_child(xml, (choice, element, type_name)));
}

pub fn add_child(xml: &mut XmlBuilder, (name, element, type_name): TypedElement<'_>) {
    match (element, type_name) {
        (Element::Text(text), None) => {
            let (amount, currency) = text.split_once(' ').unwrap_or_default();
            xml.add_amount(name, amount, currency);
        }
        (Element::Text(text), Some(_)) => xml.add_text(name, text),
        _ => xml.add_element(name, |xml| {
            for child in list_child_elements(element, type_name) {
                add_child(xml, child);
            }
        }),
    }
}
