//! Finds the aliases of a new bank that a reader or a payer could take for another bank's.
//!
//! The result is a ledger rule, so it must be the same in every release. The Unicode tables come
//! from crates whose versions are pinned, none from the standard library, and a test compares their
//! effect on every character with a fixed digest.

use std::collections::BTreeMap;

use caseless::Caseless as _;
use unicode_normalization::UnicodeNormalization as _;
use unicode_security::skeleton;

use crate::admin_error::AdminError;
use crate::bank::{Bank, Label, is_bic};
use crate::ids::BankId;

/// A form in which two aliases are compared.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Form {
    /// Equal for texts that differ in case or normalisation.
    Folded(String),
    /// Equal for texts whose letters look alike, as a Cyrillic and a Latin capital B.
    Visual(String),
    /// The first 8 characters of a text that has the syntax of a BIC.
    Party(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Field {
    Name,
    Bic,
    MemberId,
}

#[derive(Clone, Debug)]
struct Owner {
    bank: BankId,
    field: Field,
    alias: Label,
}

#[derive(Clone, Debug, Default)]
pub struct AliasIndex {
    owners: BTreeMap<Form, Vec<Owner>>,
    bank_count: usize,
}

impl AliasIndex {
    /// Checks `bank` against `registered`, which must extend that of the previous call.
    pub fn check_bank(&mut self, registered: &[Bank], bank: &Bank) -> Result<(), AdminError> {
        for (form, owner) in registered.iter().skip(self.bank_count).flat_map(list_forms) {
            self.owners.entry(form).or_default().push(owner);
        }
        self.bank_count = registered.len();
        for (form, new) in list_forms(bank) {
            let mut owners = self.owners.get(&form).into_iter().flatten();
            if let Some(existing) = owners.find(|existing| is_conflict(&form, &new, existing)) {
                return Err(AdminError::ConfusableAlias {
                    alias: new.alias,
                    existing: existing.alias.clone(),
                    bank: existing.bank,
                });
            }
        }
        Ok(())
    }
}

fn is_conflict(form: &Form, first: &Owner, second: &Owner) -> bool {
    // A scheme assigns these codes, so `AB01` and `ABO1` can be two real banks.
    let is_code = |owner: &Owner| owner.field != Field::Name && owner.alias.as_str().is_ascii();
    match form {
        Form::Folded(_) | Form::Visual(_) => !(is_code(first) && is_code(second)),
        // A branch may register under its own BIC. No other field may capture a branch's payments.
        Form::Party(_) => (first.field == Field::Bic) != (second.field == Field::Bic),
    }
}

fn list_forms(bank: &Bank) -> impl Iterator<Item = (Form, Owner)> {
    let fields = [
        (Field::Name, Some(&bank.name)),
        (Field::Bic, bank.bic.as_ref()),
        (Field::MemberId, bank.member_id.as_ref()),
    ];
    let aliases = fields
        .into_iter()
        .filter_map(|(field, alias)| Some((field, alias?)));
    aliases.flat_map(move |(field, alias)| {
        compute_forms(alias.as_str()).map(move |form| {
            (
                form,
                Owner {
                    bank: bank.id,
                    field,
                    alias: alias.clone(),
                },
            )
        })
    })
}

fn compute_forms(alias: &str) -> impl Iterator<Item = Form> + use<> {
    let fold = |text: &str| -> String { text.chars().default_case_fold().nfkd().collect() };
    let simplify = |text: &str| -> String { skeleton(text).filter(|&c| !is_blank(c)).collect() };
    let text: String = alias.nfkd().filter(|&c| !is_blank(c)).collect();
    // A skeleton has `l` for a capital `I`, so a small `i` must follow it.
    let visual = simplify(&fold(&simplify(&text))).replace('i', "l");
    let capitals = alias.to_ascii_uppercase();
    let party = is_bic(&capitals).then(|| Form::Party(capitals[..8].to_owned()));
    [Form::Folded(simplify(&fold(&text))), Form::Visual(visual)]
        .into_iter()
        .chain(party)
}

/// Returns true for what remains of a space after NFKD, for the blank Braille pattern, and for
/// Unicode's default ignorable code points, which have no glyph.
pub fn is_blank(character: char) -> bool {
    matches!(character,
        ' ' | '\u{ad}' | '\u{34f}' | '\u{61c}' | '\u{115f}'..='\u{1160}' | '\u{1680}'
        | '\u{17b4}'..='\u{17b5}' | '\u{180b}'..='\u{180f}' | '\u{200b}'..='\u{200f}'
        | '\u{2028}'..='\u{202e}' | '\u{2060}'..='\u{206f}' | '\u{2800}' | '\u{3164}'
        | '\u{fe00}'..='\u{fe0f}' | '\u{feff}' | '\u{ffa0}' | '\u{fff0}'..='\u{fff8}'
        | '\u{1bca0}'..='\u{1bca3}' | '\u{1d173}'..='\u{1d17a}' | '\u{e0000}'..='\u{e0fff}')
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hash::Hasher;

    /// If a library update changes this digest, the update needs a new rule version.
    #[test]
    fn the_forms_of_every_character_are_frozen() {
        let mut hasher = Hasher::new("test");
        for character in char::MIN..=char::MAX {
            // The combining mark also pins each character's canonical order.
            for form in compute_forms(&format!("a\u{301}{character}")) {
                let (Form::Folded(text) | Form::Visual(text) | Form::Party(text)) = form;
                hasher.add(&text);
            }
        }
        assert_eq!(
            hasher.finish().to_string(),
            "202331f9a6f9f923857ad772dbb9c366115bbfd42b1812337685d0c41480ec98"
        );
    }
}
