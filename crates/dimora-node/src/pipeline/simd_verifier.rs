//! Checks eight signatures at a time with AVX-512 IFMA, at a third to a half of the scalar cost.
//!
//! Invariant: it accepts exactly what [`PublicKey::verify`] accepts (ZIP-215), except with
//! probability 2^-128, so nodes with different processors agree.
//!
//! The library verifies only messages that start with the length of a namespace. So it gets the signing
//! digests whose first byte is 0, as that of every request with the nonce tag 7 is, and
//! [`BatchVerifier`] gets the others.

use commonware_codec::{Copying, DecodeExt as _};
use commonware_cryptography::{BatchEntry, BatchVerifier as _};
use commonware_cryptography_curve25519::signing::{self, VerifyingKey};
use commonware_parallel::Sequential;
use dimora_types::{BatchVerifier, Digest, PublicKey, Signature};

/// Fewer signatures cost less in [`BatchVerifier`].
const MIN_SIMD_SIGNATURE_COUNT: usize = 8;

#[derive(Clone, Copy)]
pub struct SignatureCheck {
    pub key: PublicKey,
    pub message: Digest,
    pub signature: Signature,
}

/// Returns true if every signature is valid.
pub fn verify_signatures(checks: impl Iterator<Item = SignatureCheck>) -> bool {
    verify_with_backend(checks, has_ifma())
}

/// Returns the number of signatures beyond which the cost of each falls little. Such a round takes about 8 ms.
pub fn get_full_round_size() -> usize {
    if has_ifma() { 4096 } else { 1024 }
}

/// Without these features the library's portable code is slower than [`BatchVerifier`].
#[cfg(target_arch = "x86_64")]
fn has_ifma() -> bool {
    is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("avx512ifma")
}

#[cfg(not(target_arch = "x86_64"))]
fn has_ifma() -> bool {
    false
}

fn verify_with_backend(checks: impl Iterator<Item = SignatureCheck>, uses_simd: bool) -> bool {
    let mut verifier = BatchVerifier::default();
    let mut add_scalar_check =
        |it: SignatureCheck| verifier.add(&it.key, &it.message, &it.signature);
    let mut simd_checks = Vec::new();
    checks.for_each(|check| match uses_simd && check.message.0[0] == 0 {
        true => simd_checks.push(check),
        false => add_scalar_check(check),
    });
    if simd_checks.len() < MIN_SIMD_SIGNATURE_COUNT {
        simd_checks.drain(..).for_each(add_scalar_check);
    }
    verifier.verify() && (simd_checks.is_empty() || verify_with_simd(&simd_checks))
}

/// Each message must start with 0, which the library reads as the length of an empty namespace.
fn verify_with_simd(checks: &[SignatureCheck]) -> bool {
    // The library's keys are large, so the list is allocated once.
    let mut entries = Vec::with_capacity(checks.len());
    for check in checks {
        let key = VerifyingKey::decode(Copying(&check.key.0));
        let signature = signing::Signature::decode(Copying(&check.signature.0));
        let (Ok(key), Ok(signature)) = (key, signature) else {
            return false;
        };
        entries.push((key, signature, check.message));
    }
    VerifyingKey::verify_batch(
        &mut rand::rng(),
        &entries,
        |_, (public_key, signature, message)| BatchEntry {
            namespace: &[],
            message: &message.0[1..],
            public_key,
            signature,
        },
        &Sequential,
    )
}

#[cfg(test)]
mod tests;
