//! Checks many Ed25519 signatures with one multiscalar multiplication.
//!
//! It evaluates the cofactored batch equation of ZIP-215 with random 128-bit coefficients z:
//! `8 (sum(z R) + sum(z k A) - sum(z s) B) = 0`. It accepts exactly the inputs on which
//! [`PublicKey::verify`] accepts every signature, except with probability 2^-128.
//!
//! Decompressing points is half of the work, and banks sign again and again, so each thread keeps
//! the keys that it has decompressed. That is the only reason not to use ed25519-zebra's verifier.

use std::cell::RefCell;
use std::collections::HashMap;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::scalar::Scalar;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use sha2::{Digest as _, Sha512};

use crate::hash::Digest;
use crate::keys::{PublicKey, Signature};

/// The cache is emptied at this size, which is about 6 MiB.
const MAX_CACHED_KEY_COUNT: usize = 28_000;

thread_local! {
    static KEY_POINTS: RefCell<HashMap<PublicKey, EdwardsPoint>> = RefCell::default();
}

fn decompress_key(key: &PublicKey) -> Option<EdwardsPoint> {
    KEY_POINTS.with_borrow_mut(|points| {
        if let Some(point) = points.get(key) {
            return Some(*point);
        }
        if points.len() == MAX_CACHED_KEY_COUNT {
            points.clear();
        }
        let point = CompressedEdwardsY(key.0).decompress()?;
        points.insert(*key, point);
        Some(point)
    })
}

#[derive(Default)]
pub struct BatchVerifier(Vec<(PublicKey, Digest, Signature)>);

impl BatchVerifier {
    pub fn add(&mut self, key: &PublicKey, message: &Digest, signature: &Signature) {
        self.0.push((*key, *message, *signature));
    }

    /// Returns true if every added signature is valid.
    pub fn verify(self) -> bool {
        self.0.is_empty()
            || self
                .evaluate()
                .is_some_and(|sum| sum.mul_by_cofactor().is_identity())
    }

    /// Returns `None` if a point or a scalar is malformed.
    fn evaluate(mut self) -> Option<EdwardsPoint> {
        // The signatures of one key share one term.
        self.0.sort_unstable_by_key(|(key, ..)| *key);
        let mut scalars = Vec::with_capacity(2 * self.0.len() + 1);
        let mut points = Vec::with_capacity(2 * self.0.len() + 1);
        let mut base_scalar = Scalar::ZERO;
        for items in self.0.chunk_by(|left, right| left.0 == right.0) {
            let mut key_scalar = Scalar::ZERO;
            for (key, message, signature) in items {
                let ([r_bytes, s_bytes], []) = signature.0.as_chunks::<32>() else {
                    return None;
                };
                let s = Scalar::from_canonical_bytes(*s_bytes).into_option()?;
                let hash = Sha512::new_with_prefix(r_bytes)
                    .chain_update(key.0)
                    .chain_update(message.0);
                let k = Scalar::from_bytes_mod_order_wide(&hash.finalize().into());
                let z = Scalar::from(rand::random::<u128>());
                base_scalar -= z * s;
                key_scalar += z * k;
                scalars.push(z);
                points.push(CompressedEdwardsY(*r_bytes).decompress()?);
            }
            scalars.push(key_scalar);
            points.push(decompress_key(&items[0].0)?);
        }
        scalars.push(base_scalar);
        points.push(ED25519_BASEPOINT_POINT);
        Some(EdwardsPoint::vartime_multiscalar_mul(&scalars, &points))
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;
    use crate::keys::SecretKey;

    const MESSAGE: Digest = Digest([7; 32]);

    /// Returns the single verdict, after checking that a batch with valid neighbours agrees.
    fn compare_verdicts(key: PublicKey, signature: Signature) -> bool {
        let neighbor = SecretKey::from_seed([1; 32]);
        let mut verifier = BatchVerifier::default();
        verifier.add(&neighbor.public_key(), &MESSAGE, &neighbor.sign(&MESSAGE));
        verifier.add(&key, &MESSAGE, &signature);
        let is_valid = key.verify(&MESSAGE, &signature);
        assert_eq!(
            verifier.verify(),
            is_valid,
            "key {key}, signature {signature}"
        );
        is_valid
    }

    fn build_signature(r_bytes: [u8; 32], s_bytes: [u8; 32]) -> Signature {
        Signature([r_bytes, s_bytes].concat().try_into().unwrap())
    }

    #[test]
    fn every_flipped_bit_is_refused() {
        let secret = SecretKey::from_seed([1; 32]);
        assert!(compare_verdicts(secret.public_key(), secret.sign(&MESSAGE)));
        for bit in 0..768 {
            let (mut key, mut signature) = (secret.public_key(), secret.sign(&MESSAGE));
            *key.0
                .iter_mut()
                .chain(&mut signature.0)
                .nth(bit / 8)
                .unwrap() ^= 1 << (bit % 8);
            assert!(!compare_verdicts(key, signature));
        }
    }

    #[test]
    fn small_order_and_non_canonical_points_agree_with_single_checks() {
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
                    PublicKey(*key),
                    build_signature(*r_bytes, [0; 32])
                ));
            }
        }
    }

    #[test]
    fn errors_that_cancel_are_refused() {
        let secret = SecretKey::from_seed([1; 32]);
        let signature = secret.sign(&MESSAGE).0;
        let halves = signature.as_chunks::<32>().0;
        let s = Scalar::from_canonical_bytes(halves[1]).unwrap();
        let mut verifier = BatchVerifier::default();
        for forged in [s + Scalar::ONE, s - Scalar::ONE] {
            verifier.add(
                &secret.public_key(),
                &MESSAGE,
                &build_signature(halves[0], forged.to_bytes()),
            );
        }
        assert!(!verifier.verify());
    }
}
