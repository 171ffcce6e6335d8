//! The lost commands of a record that the banks must not read, such as fundings.
//!
//! Every bank receives the record, and every node and every replay must execute these commands from
//! the cluster file alone. So they are encrypted under a key that is derived from the ledger's state at
//! the base. See `journal/resumption.md`.
//!
//! Format: ChaCha20-Poly1305 of the Borsh list of commands, padded with zeros. The key depends on the
//! plaintext through `salt`, so no key encrypts two plaintexts, and the nonce is zero.

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::EncodedCommand;
use crate::admin::SignedCommand;
use crate::encoding::encode;
use crate::hash::{Digest, hash_value};

/// The plaintext is a multiple of this long, so that its length does not tell the kind of action.
const PADDING_BYTES: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SealedCommands {
    salt: Digest,
    /// Poly1305 does not commit to a key, so without this the signers could be shown other commands.
    key_digest: Digest,
    #[serde(with = "hex")]
    ciphertext: Vec<u8>,
}

/// Opens the [`SealedCommands`] of one record.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct SealingKey(Digest);

impl SealingKey {
    fn derive(state_secret: &Digest, salt: &Digest) -> Self {
        Self(hash_value("dimora/sealing-key/1", &(state_secret, salt)))
    }

    fn compute_digest(&self) -> Digest {
        hash_value("dimora/sealing-key-digest/1", self)
    }

    fn create_cipher(&self) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&CHACHA20_POLY1305, &self.0.0).expect("the key has 32 bytes");
        let nonce = Nonce::assume_unique_for_key([0; NONCE_LEN]);
        (LessSafeKey::new(key), nonce)
    }
}

impl SealedCommands {
    /// `state_secret` is that of the ledger at the base.
    pub fn seal(commands: &[SignedCommand], state_secret: &Digest) -> Self {
        let mut bytes = encode(&Vec::from_iter(commands.iter().map(EncodedCommand::from)));
        bytes.resize(bytes.len().next_multiple_of(PADDING_BYTES), 0);
        let salt = hash_value("dimora/sealing-salt/1", &(state_secret, &bytes));
        let key = SealingKey::derive(state_secret, &salt);
        let (cipher, nonce) = key.create_cipher();
        (cipher.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes))
            .expect("the commands are shorter than the cipher's limit of 256 GB");
        Self {
            salt,
            key_digest: key.compute_digest(),
            ciphertext: bytes,
        }
    }

    /// Returns `None` unless `state_secret` is the one under which the commands were sealed.
    pub fn derive_key(&self, state_secret: &Digest) -> Option<SealingKey> {
        Some(SealingKey::derive(state_secret, &self.salt))
            .filter(|key| key.compute_digest() == self.key_digest)
    }

    /// Returns `None` if `key` is another one, or if the content is malformed.
    pub(super) fn open(&self, key: &SealingKey) -> Option<Vec<SignedCommand>> {
        if key.compute_digest() != self.key_digest {
            return None;
        }
        let (cipher, nonce) = key.create_cipher();
        let mut bytes = self.ciphertext.clone();
        let mut plaintext: &[u8] = cipher.open_in_place(nonce, Aad::empty(), &mut bytes).ok()?;
        let commands = <Vec<EncodedCommand> as BorshDeserialize>::deserialize(&mut plaintext);
        commands.ok()?.iter().map(EncodedCommand::decode).collect()
    }
}
