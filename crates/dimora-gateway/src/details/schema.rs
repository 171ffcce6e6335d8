//! The types that pacs.008.001.08 gives to customer details, which camt.053.001.08 shares. The root
//! also has the elements of a return, a recall and its answer.
//!
//! Each line of `schema.txt` is a type's name, its kind and its arguments. A child is
//! `NAME:TYPE[|TYPE][:OCCURRENCE]`, with `?` if it is optional, and `*` or `+` and any limit if it
//! may repeat.

use std::sync::LazyLock;

use dimora_types::Currency;
use foldhash::HashMap;
use regex::Regex;

use super::element::{Element, Group};

pub(super) const ROOT_TYPE: &str = "Details";
const DATE_PATTERN: &str = "[1-9][0-9]{3}-[0-9]{2}-[0-9]{2}";
const TIME_PATTERN: &str = r"T([01][0-9]|2[0-3])(:[0-5][0-9]){2}(\.[0-9]+)?";
const OFFSET_PATTERN: &str = "(Z|[+-]((0[0-9]|1[0-3]):[0-5][0-9]|14:00))?";

static TYPES: LazyLock<HashMap<&str, Type>> =
    LazyLock::new(|| include_str!("schema.txt").lines().map(parse_type).collect());

enum Type {
    Group {
        children: Vec<Child>,
        /// The index in `children` of each name.
        indexes: HashMap<&'static str, usize>,
        is_choice: bool,
    },
    Text {
        max_length: usize,
    },
    Pattern(Regex),
    /// The pattern starts with a date.
    Date(Regex),
    Decimal {
        digit_count: usize,
        decimal_count: usize,
    },
    Amount,
}

struct Child {
    name: &'static str,
    type_name: &'static str,
    agent_type_name: Option<&'static str>,
    is_required: bool,
    max_count: usize,
}

impl Child {
    /// Debtors and creditors are parties in pacs.008, and agents in pacs.009.
    fn select_type(&self, element: &Element) -> &'static str {
        (self.agent_type_name)
            .filter(|_| element.get_child("FinInstnId").is_some())
            .unwrap_or(self.type_name)
    }
}

impl Type {
    fn list_children(&self) -> &[Child] {
        match self {
            Self::Group { children, .. } => children,
            _ => &[],
        }
    }

    /// Returns the child `name` with its index.
    fn find_child(&self, name: &str) -> Option<(usize, &Child)> {
        match self {
            Self::Group {
                children, indexes, ..
            } => indexes.get(name).map(|it| (*it, &children[*it])),
            _ => None,
        }
    }
}

fn parse_type(line: &'static str) -> (&'static str, Type) {
    let words: Vec<_> = line.split(' ').collect();
    let compile =
        |pattern: &str| Regex::new(&format!("^({pattern})$")).expect("the table is valid");
    let parse_number = |index: usize| words[index].parse().expect("the table is valid");
    let definition = match words[1] {
        "text" => Type::Text {
            max_length: parse_number(2),
        },
        "pattern" => Type::Pattern(compile(words[2])),
        "date" => Type::Date(compile(&[DATE_PATTERN, OFFSET_PATTERN].concat())),
        "dateTime" => Type::Date(compile(
            &[DATE_PATTERN, TIME_PATTERN, OFFSET_PATTERN].concat(),
        )),
        "decimal" => Type::Decimal {
            digit_count: parse_number(2),
            decimal_count: parse_number(3),
        },
        "amount" => Type::Amount,
        kind => {
            let children: Vec<_> = words[2..].iter().copied().map(parse_child).collect();
            Type::Group {
                indexes: children.iter().map(|it| it.name).zip(0..).collect(),
                children,
                is_choice: kind == "choice",
            }
        }
    };
    (words[0], definition)
}

fn parse_child(text: &'static str) -> Child {
    let parts: Vec<_> = text.split(':').collect();
    let occurrence = parts.get(2).copied().unwrap_or_default();
    let limit = occurrence.strip_prefix(['*', '+']);
    let mut type_names = parts[1].split('|');
    Child {
        name: parts[0],
        type_name: type_names.next().unwrap_or_default(),
        agent_type_name: type_names.next(),
        is_required: !occurrence.starts_with(['?', '*']),
        max_count: limit.map_or(1, |limit| limit.parse().unwrap_or(usize::MAX)),
    }
}

/// The name, the value and the type of an element. An amount has the type `None`.
pub(crate) type TypedElement<'a> = (&'static str, &'a Element, Option<&'static str>);

/// Like [`list_child_elements`], for the root.
pub(crate) fn list_root_elements(root: &Group) -> Vec<TypedElement<'_>> {
    list_group_elements(root, ROOT_TYPE)
}

/// Returns each child of `element` that the type has, in the schema's order.
pub(crate) fn list_child_elements<'a>(
    element: &'a Element,
    type_name: Option<&str>,
) -> Vec<TypedElement<'a>> {
    match (element, type_name) {
        (Element::Group(group), Some(type_name)) => list_group_elements(group, type_name),
        _ => Vec::new(),
    }
}

fn list_group_elements<'a>(group: &'a Group, type_name: &str) -> Vec<TypedElement<'a>> {
    let definition = &TYPES[type_name];
    let mut items = Vec::with_capacity(group.len());
    for (name, element) in group {
        let Some((index, child)) = definition.find_child(name) else {
            continue;
        };
        for item in element.list_occurrences() {
            let type_name = child.select_type(item);
            let is_amount = matches!(TYPES[type_name], Type::Amount);
            items.push((index, (child.name, item, (!is_amount).then_some(type_name))));
        }
    }
    items.sort_by_key(|(index, _)| *index);
    items.into_iter().map(|(_, item)| item).collect()
}

/// Makes each element that may repeat a list.
pub(super) fn normalize_element(group: &mut Group, type_name: &str) {
    let definition = &TYPES[type_name];
    for (name, element) in group {
        let Some((_, child)) = definition.find_child(name) else {
            continue;
        };
        if child.max_count > 1 && !matches!(element, Element::List(_)) {
            let single = std::mem::replace(element, Element::List(Vec::new()));
            *element = Element::List(vec![single]);
        }
        let items = match element {
            Element::List(items) => items.as_mut_slice(),
            single => std::slice::from_mut(single),
        };
        for item in items {
            let type_name = child.select_type(item);
            if let Element::Group(group) = item {
                normalize_element(group, type_name);
            }
        }
    }
}

/// Returns `element` without its invalid parts, if the rest is valid.
fn select_valid_parts(element: &Element, type_name: &str) -> Option<Element> {
    match element {
        Element::Group(group) => select_valid_children(group, type_name).map(Element::Group),
        Element::Text(text) => is_valid_text(&TYPES[type_name], text).then(|| element.clone()),
        Element::List(_) => None,
    }
}

/// Like [`select_valid_parts`], for the children of an element.
pub(super) fn select_valid_children(group: &Group, type_name: &str) -> Option<Group> {
    let &Type::Group {
        ref children,
        is_choice,
        ..
    } = &TYPES[type_name]
    else {
        return None;
    };
    let mut valid = Group::new();
    for child in children {
        let items = group
            .get(child.name)
            .map_or(&[][..], Element::list_occurrences);
        for item in items.iter().take(child.max_count) {
            if let Some(item) = select_valid_parts(item, child.select_type(item)) {
                item.add_to_group(&mut valid, child.name);
            }
        }
        if child.is_required && !is_choice && !valid.contains_key(child.name) {
            return None;
        }
    }
    (!is_choice || valid.len() == 1).then_some(valid)
}

/// Returns the path of the first element in `group` that is invalid or missing.
pub(super) fn find_invalid_path(group: &Group, type_name: &str) -> Option<String> {
    let definition = &TYPES[type_name];
    let find_in_item = |child: &Child, item: &Element| match (item, &TYPES[child.select_type(item)])
    {
        (Element::Group(group), Type::Group { is_choice, .. })
            if !is_choice || group.len() == 1 =>
        {
            let path = find_invalid_path(group, child.select_type(item))?;
            Some(format!("{}.{path}", child.name))
        }
        (Element::Text(text), definition) if is_valid_text(definition, text) => None,
        _ => Some(child.name.to_owned()),
    };
    for (name, element) in group {
        let items = element.list_occurrences();
        let path = match definition.find_child(name) {
            // A reader of an element that cannot repeat does not look inside a list.
            Some((_, child)) if child.max_count == 1 => find_in_item(child, element),
            Some((_, child)) if (1..=child.max_count).contains(&items.len()) => {
                items.iter().find_map(|item| find_in_item(child, item))
            }
            _ => Some(name.clone()),
        };
        if path.is_some() {
            return path;
        }
    }
    let is_sequence = matches!(
        definition,
        Type::Group {
            is_choice: false,
            ..
        }
    );
    let is_missing =
        |child: &&Child| is_sequence && child.is_required && !group.contains_key(child.name);
    (definition.list_children().iter())
        .find(is_missing)
        .map(|it| it.name.to_owned())
}

fn is_valid_text(definition: &Type, text: &str) -> bool {
    let is_xml_character = |it: char| {
        matches!(it, '\n' | '\t') || !(it.is_control() || matches!(it, '\u{fffe}' | '\u{ffff}'))
    };
    match definition {
        Type::Group { .. } => false,
        Type::Text { max_length } => {
            (1..=*max_length).contains(&text.chars().count()) && text.chars().all(is_xml_character)
        }
        Type::Pattern(pattern) => pattern.is_match(text),
        Type::Date(pattern) => {
            pattern.is_match(text)
                && text[.."2027-01-31".len()]
                    .parse::<jiff::civil::Date>()
                    .is_ok()
        }
        Type::Decimal {
            digit_count,
            decimal_count,
        } => is_decimal(text, *digit_count, *decimal_count),
        Type::Amount => (text.split_once(' ')).is_some_and(|(number, code)| {
            is_decimal(number, 18, 5)
                && code.parse::<Currency>().is_ok()
                && code == code.to_uppercase()
        }),
    }
}

fn is_decimal(text: &str, digit_count: usize, decimal_count: usize) -> bool {
    let (integer, fraction) = text.split_once('.').unwrap_or((text, ""));
    !integer.is_empty()
        && integer
            .bytes()
            .chain(fraction.bytes())
            .all(|byte| byte.is_ascii_digit())
        && fraction.len() <= decimal_count
        && integer.len() + fraction.len() <= digit_count
}
