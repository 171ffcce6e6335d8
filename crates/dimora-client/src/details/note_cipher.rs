//! Encrypts a payer's note, so that neither a node nor the payee reads it.

use aws_lc_rs::hmac;
use dimora_types::{MAX_PAYER_NOTE_BYTES, PayerNote, TransferId};

use super::key_exchange::Seed;

const CONTEXT: &[u8] = b"dimora/payer-note/1";
const _: () = assert!(MAX_PAYER_NOTE_BYTES <= aws_lc_rs::digest::SHA512_OUTPUT_LEN);

/// A stream cipher whose keystream depends on the transfer's id, so one id must always get one note.
/// It has no tag: the reader must recognise a note that was encrypted under another secret.
pub struct NoteCipher(hmac::Key);

impl NoteCipher {
    pub(super) fn new(content_secret: &Seed) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA512, content_secret))
    }

    /// Encrypts a plain `note`, or decrypts an encrypted one.
    pub fn apply_keystream(&self, id: TransferId, mut note: PayerNote) -> PayerNote {
        let keystream = hmac::sign(&self.0, &[CONTEXT, &id.0].concat());
        for (byte, key_byte) in note.as_bytes_mut().iter_mut().zip(keystream.as_ref()) {
            *byte ^= key_byte;
        }
        note
    }
}
