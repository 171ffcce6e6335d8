//! The `RmtInf` of a transfer, which has both that of its customer details and its reference.

use dimora_types::Reference;

use super::transaction_details::add_child;
use super::xml::XmlBuilder;
use crate::details::{Element, TypedElement, list_child_elements};
use crate::import::normalize_reference;

/// Adds `remittance`, and `reference` as its last `Ustrd` unless it has that text already.
pub fn add_remittance(
    xml: &mut XmlBuilder,
    remittance: Option<TypedElement<'_>>,
    reference: &Reference,
) {
    let Some((_, element, type_name)) = remittance else {
        return xml.add_text("RmtInf/Ustrd", reference.as_str());
    };
    let children = list_child_elements(element, type_name);
    let (lines, structures) = children.split_at(children.partition_point(|it| it.0 == "Ustrd"));
    let line_texts = lines.iter().filter_map(|line| line.1.get_text());
    let creditor_references = (structures.iter())
        .filter_map(|it| it.1.get_child("CdtrRefInf")?.get_child("Ref")?.get_text());
    let has_reference =
        is_source_of(reference, line_texts) || is_source_of(reference, creditor_references);
    xml.add_element("RmtInf", |xml| {
        lines.iter().for_each(|line| add_child(xml, *line));
        if !has_reference {
            xml.add_text("Ustrd", reference.as_str());
        }
        structures.iter().for_each(|it| add_child(xml, *it));
    });
}

/// Returns true if `reference` only repeats the `EndToEndId` in `payment_ids`.
pub fn is_end_to_end_id(reference: &Reference, payment_ids: Option<&Element>) -> bool {
    let text = payment_ids.and_then(|ids| ids.get_child("EndToEndId")?.get_text());
    is_source_of(reference, text.into_iter())
}

/// Returns true if `reference` is one of `texts`, or what an import makes of all of them.
fn is_source_of<'a>(reference: &Reference, texts: impl Iterator<Item = &'a str>) -> bool {
    let texts: Vec<_> = texts.collect();
    let is_joined =
        |separator| normalize_reference(&texts.join(separator)).as_ref() == Ok(reference);
    texts.contains(&reference.as_str()) || is_joined(" ") || is_joined("")
}
