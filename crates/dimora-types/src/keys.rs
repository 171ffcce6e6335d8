//! Ed25519 keys and signatures.
//!
//! Verification follows ZIP-215, under which single and batch checks agree on every input.

use std::fmt;
use std::sync::Arc;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair as _};
use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use ed25519_zebra::VerificationKey;

use crate::encoding::implement_hex_text;
use crate::hash::{Digest, hash_short_input, hash_value};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PublicKey(pub [u8; 32]);
implement_hex_text!(PublicKey);

#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Signature(pub [u8; 64]);
implement_hex_text!(Signature);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    #[error("public key {0} is not a point on the Ed25519 curve")]
    NotOnCurve(PublicKey),
    #[error("public key {0} has small order, so anyone could sign with it")]
    SmallOrder(PublicKey),
    #[error("not a Dimora secret key: expected `{SECRET_KEY_PREFIX}` and 64 hexadecimal digits")]
    MalformedSecretKey,
}

impl PublicKey {
    /// Refuses a key that must never be registered for a node, a bank or an operator.
    pub fn validate(&self) -> Result<(), KeyError> {
        match CompressedEdwardsY(self.0).decompress() {
            None => Err(KeyError::NotOnCurve(*self)),
            Some(point) if point.is_small_order() => Err(KeyError::SmallOrder(*self)),
            Some(_) => Ok(()),
        }
    }

    pub fn verify(&self, message: &Digest, signature: &Signature) -> bool {
        VerificationKey::try_from(self.0)
            .and_then(|key| key.verify(&signature.0.into(), &message.0))
            .is_ok()
    }
}

const SECRET_KEY_PREFIX: &str = "dimora-secret-key-1:";

#[derive(Clone)]
pub struct SecretKey {
    seed: [u8; 32],
    key_pair: Arc<Ed25519KeyPair>,
    public_key: PublicKey,
}

impl SecretKey {
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        let key_pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("the seed has 32 bytes");
        let public_bytes = key_pair.public_key().as_ref().try_into();
        let public_key = PublicKey(public_bytes.expect("an Ed25519 public key has 32 bytes"));
        Self {
            seed,
            key_pair: Arc::new(key_pair),
            public_key,
        }
    }

    /// Parses the content of a key file.
    pub fn from_text(text: &str) -> Result<Self, KeyError> {
        text.trim()
            .strip_prefix(SECRET_KEY_PREFIX)
            .and_then(|digits| hex::FromHex::from_hex(digits).ok())
            .map(Self::from_seed)
            .ok_or(KeyError::MalformedSecretKey)
    }

    /// Returns the content of a key file.
    pub fn to_text(&self) -> String {
        format!("{SECRET_KEY_PREFIX}{}\n", hex::encode(self.seed))
    }

    pub fn public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Signs the result of [`compute_signing_digest`].
    pub fn sign(&self, message: &Digest) -> Signature {
        self.sign_bytes(&message.0)
    }

    /// Like [`Self::sign`], with another valid signature in each call.
    pub fn sign_with_random_nonce(&self, message: &Digest) -> Signature {
        let mut expanded_key = ExpandedSecretKey::from(&self.seed);
        // The prefix determines the nonce. It stays secret even if the random bytes are known.
        let inputs = [&expanded_key.hash_prefix, &rand::random::<[u8; 32]>()];
        expanded_key.hash_prefix = hash_value("dimora/signature-nonce/1", &inputs).0;
        let verifying_key = ed25519_dalek::VerifyingKey::from(&expanded_key);
        Signature(raw_sign::<sha2::Sha512>(&expanded_key, &message.0, &verifying_key).to_bytes())
    }

    /// Signs a message that carries its own domain separation, as a TLS 1.3 handshake does.
    pub fn sign_bytes(&self, message: &[u8]) -> Signature {
        let signature = self.key_pair.sign(message);
        Signature(
            signature
                .as_ref()
                .try_into()
                .expect("an Ed25519 signature has 64 bytes"),
        )
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SecretKey(for {:?})", self.public_key)
    }
}

/// Returns the 32 bytes that are signed: they bind the cluster and a domain-tagged content digest.
pub fn compute_signing_digest(era_id: &Digest, content: &Digest) -> Digest {
    hash_short_input("dimora/signature/1", &[&era_id.0, &content.0])
}
