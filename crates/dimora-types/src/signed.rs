//! A message with the signature of the node that wrote it.

use std::io;
use std::ops::Deref;
use std::sync::OnceLock;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize};

use crate::batch_verifier::BatchVerifier;
use crate::committee::Committee;
use crate::hash::{Digest, hash_value};
use crate::ids::NodeId;
use crate::keys::{PublicKey, SecretKey, Signature, compute_signing_digest};

/// A message that nodes sign.
pub trait Signable: BorshSerialize {
    /// The domain tag, unique to the type and its format version.
    const DOMAIN: &'static str;

    fn compute_digest(&self) -> Digest {
        hash_value(Self::DOMAIN, self)
    }
}

/// An immutable message, its claimed signer and the signature. Decoding does not check the
/// signature: [`Signed::verify`] does.
#[derive(Clone, Debug, BorshSerialize, Serialize)]
pub struct Signed<T> {
    signer: NodeId,
    content: T,
    signature: Signature,
    #[borsh(skip)]
    #[serde(skip)]
    digest: Digest,
    /// The key and the cluster id under which the signature is known to be valid.
    #[borsh(skip)]
    #[serde(skip)]
    verified_under: OnceLock<(PublicKey, Digest)>,
}

impl<T: Signable> Signed<T> {
    pub fn sign(content: T, signer: NodeId, key: &SecretKey, era_id: &Digest) -> Self {
        let digest = content.compute_digest();
        let signature = key.sign(&compute_signing_digest(era_id, &digest));
        let verified_under = OnceLock::from((key.public_key(), *era_id));
        Self {
            signer,
            content,
            signature,
            digest,
            verified_under,
        }
    }

    pub fn from_parts(signer: NodeId, content: T, signature: Signature) -> Self {
        let digest = content.compute_digest();
        Self {
            signer,
            content,
            signature,
            digest,
            verified_under: OnceLock::new(),
        }
    }
}

impl<T> Signed<T> {
    /// Returns true if the signer is in `committee` and the signature is valid. Success is cached.
    pub fn verify(&self, committee: &Committee) -> bool {
        let era_id = *committee.era_id();
        let mut keys = committee.get_accepted_keys(self.signer);
        if keys
            .clone()
            .any(|key| self.verified_under.get() == Some(&(*key, era_id)))
        {
            return true;
        }
        let message = compute_signing_digest(&era_id, &self.digest);
        let Some(key) = keys.find(|key| key.verify(&message, &self.signature)) else {
            return false;
        };
        self.verified_under.get_or_init(|| (*key, era_id));
        true
    }

    /// Like [`Signed::verify`], but a retiring key does not count.
    pub fn verify_under_current_key(&self, committee: &Committee) -> bool {
        let compute_message = || compute_signing_digest(committee.era_id(), &self.digest);
        let key = committee.get_key(self.signer);
        key.filter(|key| !committee.is_revoked(key))
            .is_some_and(|key| {
                self.verified_under.get() == Some(&(*key, *committee.era_id()))
                    || key.verify(&compute_message(), &self.signature)
            })
    }

    /// Returns true if this authentic message needs a key that has been replaced and is not yet revoked.
    pub fn is_under_retiring_key(&self, committee: &Committee) -> bool {
        committee.has_retiring_key(self.signer) && !self.verify_under_current_key(committee)
    }

    /// Checks `messages` in one batch under their signers' current keys. If all are valid, then
    /// [`Signed::verify`] finds them cached; otherwise it checks each alone.
    pub fn verify_together<'a>(messages: impl Iterator<Item = &'a Self>, committee: &Committee)
    where
        T: 'a,
    {
        let unverified: Vec<_> = messages
            .filter(|message| message.verified_under.get().is_none())
            .filter_map(|message| Some((message, committee.get_key(message.signer)?)))
            .collect();
        let mut verifier = BatchVerifier::default();
        for (message, key) in &unverified {
            verifier.add(
                key,
                &compute_signing_digest(committee.era_id(), &message.digest),
                &message.signature,
            );
        }
        if verifier.verify() {
            for (message, key) in unverified {
                message
                    .verified_under
                    .get_or_init(|| (*key, *committee.era_id()));
            }
        }
    }

    pub fn signer(&self) -> NodeId {
        self.signer
    }

    pub fn content(&self) -> &T {
        &self.content
    }

    pub fn signature(&self) -> &Signature {
        &self.signature
    }

    /// The digest of the content, which does not depend on the signer.
    pub fn digest(&self) -> Digest {
        self.digest
    }
}

impl<T> Deref for Signed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.content
    }
}

impl<T> PartialEq for Signed<T> {
    fn eq(&self, other: &Self) -> bool {
        (self.signer, self.digest, self.signature) == (other.signer, other.digest, other.signature)
    }
}

impl<T> Eq for Signed<T> {}

impl<T: Signable + BorshDeserialize> BorshDeserialize for Signed<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (signer, content, signature) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::from_parts(signer, content, signature))
    }
}

impl<'de, T: Signable + Deserialize<'de>> Deserialize<'de> for Signed<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Parts<T> {
            signer: NodeId,
            content: T,
            signature: Signature,
        }
        let Parts {
            signer,
            content,
            signature,
        } = Parts::deserialize(deserializer)?;
        Ok(Self::from_parts(signer, content, signature))
    }
}

/// Returns true if `signers` names at least `minimum_count` nodes and none of them twice.
pub fn has_distinct_signers(signers: impl Iterator<Item = NodeId>, minimum_count: usize) -> bool {
    let mut seen = std::collections::BTreeSet::new();
    signers.into_iter().all(|signer| seen.insert(signer)) && seen.len() >= minimum_count
}
