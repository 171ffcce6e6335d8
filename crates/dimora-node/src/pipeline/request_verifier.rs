//! Checks many banks' signatures at once, with the fastest verifier that the processor supports.
//!
//! With AVX-512, Commonware's verifier is about three times faster than [`BatchVerifier`]. It reads a
//! message's first byte as the length of a namespace, so it gets only messages that start with zero.
//! Both follow ZIP-215, so a verdict does not depend on the processor. See `journal/signature-cost.md`.

use commonware_codec::{Copying, DecodeExt as _};
use commonware_cryptography::{BatchEntry, BatchVerifier as _};
use commonware_cryptography_curve25519::signing::{self, VerifyingKey};
use commonware_parallel::Sequential;
use dimora_types::{BatchVerifier, Digest, PublicKey, Signature};

type Entry = (PublicKey, Digest, Signature);

/// A batch has a fixed cost of about this many single checks.
const MIN_BATCH_SIGNATURE_COUNT: usize = 7;

#[derive(Default)]
pub struct RequestVerifier {
    zero_prefixed: Vec<Entry>,
    others: BatchVerifier,
}

impl RequestVerifier {
    pub fn add(&mut self, key: &PublicKey, message: &Digest, signature: &Signature) {
        if message.0[0] == 0 && has_avx512_ifma() {
            self.zero_prefixed.push((*key, *message, *signature));
        } else {
            self.others.add(key, message, signature);
        }
    }

    /// Returns true if every added signature is valid.
    pub fn verify(self) -> bool {
        verify_zero_prefixed(&self.zero_prefixed) && self.others.verify()
    }
}

fn verify_zero_prefixed(entries: &[Entry]) -> bool {
    let decode = |(key, _, signature): &Entry| {
        let key = VerifyingKey::decode(Copying(&key.0)).ok()?;
        Some((key, signing::Signature::decode(Copying(&signature.0)).ok()?))
    };
    let Some(decoded) = entries.iter().map(decode).collect::<Option<Vec<_>>>() else {
        return false;
    };
    if entries.len() < MIN_BATCH_SIGNATURE_COUNT {
        return (decoded.iter().zip(entries)).all(|((key, signature), (_, message, _))| {
            key.verify(&[], &message.0[1..], signature)
        });
    }
    VerifyingKey::verify_batch(
        &mut rand::rng(),
        &decoded,
        |index, (public_key, signature)| BatchEntry {
            namespace: &[],
            message: &entries[index].1.0[1..],
            public_key,
            signature,
        },
        &Sequential,
    )
}

/// Without these instructions, Commonware's verifier is the slower one.
fn has_avx512_ifma() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512vl") && is_x86_feature_detected!("avx512ifma");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

/// Names the code that checks banks' signatures on this processor.
pub fn get_signature_backend() -> &'static str {
    if has_avx512_ifma() {
        "commonware-avx512"
    } else {
        "curve25519-dalek"
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use curve25519_dalek::scalar::Scalar;
    use dimora_types::SecretKey;

    use super::*;

    /// One message for each library.
    const MESSAGES: [Digest; 2] = [Digest([7; 32]), Digest([7; 32]).with_zero_prefix()];

    /// Returns the single verdict, after checking that a batch with valid neighbours agrees.
    fn compare_verdicts(message: &Digest, key: PublicKey, signature: Signature) -> bool {
        let neighbor = SecretKey::from_seed([1; 32]);
        let mut verifier = RequestVerifier::default();
        let neighbor_signature = neighbor.sign(message);
        for _ in 0..MIN_BATCH_SIGNATURE_COUNT {
            verifier.add(&neighbor.public_key(), message, &neighbor_signature);
        }
        verifier.add(&key, message, &signature);
        let is_valid = key.verify(message, &signature);
        assert_eq!(
            verifier.verify(),
            is_valid,
            "key {key}, signature {signature}"
        );
        let mut verifier = RequestVerifier::default();
        verifier.add(&key, message, &signature);
        assert_eq!(verifier.verify(), is_valid, "batch of one, key {key}");
        is_valid
    }

    fn build_signature(r_bytes: [u8; 32], s_bytes: [u8; 32]) -> Signature {
        Signature([r_bytes, s_bytes].concat().try_into().unwrap())
    }

    #[test]
    fn every_flipped_bit_is_refused() {
        for message in &MESSAGES {
            let secret = SecretKey::from_seed([1; 32]);
            assert!(compare_verdicts(
                message,
                secret.public_key(),
                secret.sign(message)
            ));
            for bit in 0..768 {
                let (mut key, mut signature) = (secret.public_key(), secret.sign(message));
                *key.0
                    .iter_mut()
                    .chain(&mut signature.0)
                    .nth(bit / 8)
                    .unwrap() ^= 1 << (bit % 8);
                assert!(!compare_verdicts(message, key, signature));
            }
        }
    }

    #[test]
    fn small_order_and_non_canonical_points_agree_with_single_checks() {
        for message in &MESSAGES {
            let mut encodings = EIGHT_TORSION.map(|point| point.compress().0).to_vec();
            // y = p and y = p + 1 are non-canonical encodings of y = 0 and y = 1.
            for (low_byte, high_byte) in [(0xed, 0x7f), (0xed, 0xff), (0xee, 0x7f), (0xee, 0xff)] {
                let mut bytes = [0xff; 32];
                (bytes[0], bytes[31]) = (low_byte, high_byte);
                encodings.push(bytes);
            }
            for key in &encodings {
                for r_bytes in &encodings {
                    assert!(compare_verdicts(
                        message,
                        PublicKey(*key),
                        build_signature(*r_bytes, [0; 32])
                    ));
                }
            }
        }
    }

    #[test]
    fn negative_zero_and_unreduced_scalars_agree_with_single_checks() {
        let mut group_order = (-Scalar::ONE).to_bytes();
        group_order[0] += 1;
        for message in &MESSAGES {
            // Both points have x = 0, so a set sign bit is non-canonical.
            for point in [EIGHT_TORSION[0], EIGHT_TORSION[4]] {
                let mut bytes = point.compress().0;
                bytes[31] |= 0x80;
                for (s_bytes, expected) in [([0; 32], true), (group_order, false)] {
                    let signature = build_signature(bytes, s_bytes);
                    assert_eq!(
                        compare_verdicts(message, PublicKey(bytes), signature),
                        expected
                    );
                }
            }
        }
    }

    #[test]
    fn errors_that_cancel_are_refused() {
        for message in &MESSAGES {
            let secret = SecretKey::from_seed([1; 32]);
            let signature = secret.sign(message).0;
            let halves = signature.as_chunks::<32>().0;
            let s = Scalar::from_canonical_bytes(halves[1]).unwrap();
            let mut verifier = RequestVerifier::default();
            for forged in [s + Scalar::ONE, s - Scalar::ONE].repeat(MIN_BATCH_SIGNATURE_COUNT) {
                verifier.add(
                    &secret.public_key(),
                    message,
                    &build_signature(halves[0], forged.to_bytes()),
                );
            }
            assert!(!verifier.verify());
        }
    }
}
