//! Keeps a text id in the note of its transfer, since the derived UUID cannot be reversed.

use dimora_client::NoteCipher;
use dimora_types::{AccountEntry, Direction, PayerNote, TransferId};

use crate::import::derive_text_id;
use crate::unicode::convert_to_nfc;

/// Returns `None` if `id_text` is a UUID, or too long for a note.
pub(crate) fn build_id_note(id_text: &str) -> Option<PayerNote> {
    let id_text = id_text.trim();
    if id_text.parse::<TransferId>().is_ok() {
        return None;
    }
    // All spellings of an id share a keystream, so they must give the same note.
    PayerNote::new(convert_to_nfc(id_text).as_bytes())
}

pub(crate) fn has_own_note(entry: &AccountEntry) -> bool {
    entry.direction == Direction::Debit && entry.extras.note.is_some()
}

/// Returns the text from which the id of `entry` derives, if its note holds it.
pub(crate) fn read_text_id(cipher: &NoteCipher, entry: &AccountEntry) -> Option<String> {
    let note = entry.extras.note.filter(|_| has_own_note(entry))?;
    let note = cipher.apply_keystream(entry.id, note);
    let text = str::from_utf8(note.as_bytes()).ok()?;
    (derive_text_id(text) == entry.id).then(|| text.to_owned())
}
