//! The secrets that a payer shares with each recipient of its details.
//!
//! An X25519 exchange costs twenty times the rest of a seal. So a payer makes one per recipient key
//! and process, and a reader remembers the result. The payer is public, so that links nothing new.
//! See `journal/customer-details-speed.md`.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Mutex, PoisonError};

use hpke::aead::ExportOnlyAead;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256 as X25519;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable as _};

const HPKE_INFO: &[u8] = b"dimora/details-seal/1";
/// A full cache is cleared. A hostile payer that fills one only makes its reader exchange again.
const MAX_CACHED_COUNT: usize = 1 << 15;

pub(super) type Seed = [u8; 32];
pub(super) type EncapsulatedKey = [u8; 32];
pub(super) type SharedSecret = [u8; 32];

pub(super) fn derive_public_key(seed: &Seed) -> [u8; 32] {
    X25519::derive_keypair(seed).1.to_bytes().into()
}

type Cache<Key, Value> = Mutex<HashMap<Key, Option<Value>>>;

#[derive(Default)]
pub(super) struct KeyExchanges {
    /// By the recipient's public key.
    sent: Cache<[u8; 32], (EncapsulatedKey, SharedSecret)>,
    received: Cache<(Seed, EncapsulatedKey), SharedSecret>,
}

impl KeyExchanges {
    /// Returns `None` if `public_key` is invalid.
    pub fn encapsulate(&self, public_key: &[u8; 32]) -> Option<(EncapsulatedKey, SharedSecret)> {
        get_or_compute(&self.sent, *public_key, || {
            let recipient = Deserializable::from_bytes(public_key).ok()?;
            let sender = hpke::setup_sender::<ExportOnlyAead, HkdfSha256, X25519>(
                &OpModeS::Base,
                &recipient,
                HPKE_INFO,
            );
            let (encapsulated_key, context) = sender.ok()?;
            let mut secret = SharedSecret::default();
            context.export(&[], &mut secret).ok()?;
            Some((encapsulated_key.to_bytes().into(), secret))
        })
    }

    /// `seed` is that of the recipient's key. Returns `None` if `encapsulated_key` is invalid.
    pub fn decapsulate(
        &self,
        seed: &Seed,
        encapsulated_key: &EncapsulatedKey,
    ) -> Option<SharedSecret> {
        get_or_compute(&self.received, (*seed, *encapsulated_key), || {
            let context = hpke::setup_receiver::<ExportOnlyAead, HkdfSha256, X25519>(
                &OpModeR::Base,
                &X25519::derive_keypair(seed).0,
                &Deserializable::from_bytes(encapsulated_key).ok()?,
                HPKE_INFO,
            );
            let mut secret = SharedSecret::default();
            context.ok()?.export(&[], &mut secret).ok()?;
            Some(secret)
        })
    }
}

/// `compute` runs without the lock.
fn get_or_compute<Key: Eq + Hash, Value: Copy>(
    cache: &Cache<Key, Value>,
    key: Key,
    compute: impl FnOnce() -> Option<Value>,
) -> Option<Value> {
    let lock_cache = || cache.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(value) = lock_cache().get(&key) {
        return *value;
    }
    let value = compute();
    let mut cache = lock_cache();
    if cache.len() >= MAX_CACHED_COUNT {
        cache.clear();
    }
    *cache.entry(key).or_insert(value)
}
