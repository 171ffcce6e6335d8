//! Compares both batch verifiers with the single check. Without AVX-512 IFMA, the library's portable
//! code runs instead of its vector code.

use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};
use curve25519_dalek::scalar::Scalar;
use dimora_types::{SecretKey, hash_value};
use sha2::{Digest as _, Sha512};

use super::*;

/// The order of the base point, in little-endian bytes.
const GROUP_ORDER: [u8; 32] = [
    0xed, 0xd3, 0xf5, 0x5c, 0x1a, 0x63, 0x12, 0x58, 0xd6, 0x9c, 0xf7, 0xa2, 0xde, 0xf9, 0xde, 0x14,
    0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0x10,
];

fn create_message(index: usize, first_byte: u8) -> Digest {
    let mut message = hash_value("test", &(index as u64));
    message.0[0] = first_byte;
    message
}

/// Three keys sign in turn.
fn create_valid_checks(count: usize, first_byte: u8) -> Vec<SignatureCheck> {
    let secrets = [1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
    let create_check = |index: usize| {
        let secret = &secrets[index % secrets.len()];
        let message = create_message(index, first_byte);
        SignatureCheck {
            key: secret.public_key(),
            message,
            signature: secret.sign(&message),
        }
    };
    (0..count).map(create_check).collect()
}

fn create_check(key: [u8; 32], r_bytes: [u8; 32], s_bytes: [u8; 32]) -> SignatureCheck {
    SignatureCheck {
        key: PublicKey(key),
        message: create_message(0, 0),
        signature: Signature([r_bytes, s_bytes].concat().try_into().unwrap()),
    }
}

/// Returns the single verdict on `check`, after asserting that both backends give the same one with
/// `check` at `index` among the valid `neighbors`.
fn compare_verdicts(check: SignatureCheck, neighbors: &[SignatureCheck], index: usize) -> bool {
    let expected = check.key.verify(&check.message, &check.signature);
    let mut checks = neighbors.to_vec();
    checks.insert(index % (checks.len() + 1), check);
    for uses_simd in [false, true] {
        let actual = verify_with_backend(checks.iter().copied(), uses_simd);
        assert_eq!(
            actual, expected,
            "uses_simd {uses_simd}, key {}, signature {}",
            check.key, check.signature
        );
    }
    expected
}

#[test]
fn every_flipped_bit_is_refused() {
    let neighbors = create_valid_checks(10, 0);
    assert!(compare_verdicts(neighbors[0], &neighbors, 0));
    for bit in 0..1024 {
        let mut check = neighbors[0];
        let mut bytes = (check.key.0.iter_mut())
            .chain(&mut check.signature.0)
            .chain(&mut check.message.0);
        *bytes.nth(bit / 8).unwrap() ^= 1 << (bit % 8);
        assert!(!compare_verdicts(check, &neighbors, bit));
    }
}

/// These are the 196 cases of ZIP-215.
#[test]
fn small_order_points_are_accepted_in_every_encoding() {
    let mut encodings = EIGHT_TORSION.map(|point| point.compress().0).to_vec();
    // y = p and y = p + 1 encode y = 0 and y = 1. With y = 1 and y = p - 1, the sign bit is that of x = 0.
    for (low_byte, middle_byte, high_byte) in [
        (0xed, 0xff, 0x7f),
        (0xed, 0xff, 0xff),
        (0xee, 0xff, 0x7f),
        (0xee, 0xff, 0xff),
        (0xec, 0xff, 0xff),
        (0x01, 0x00, 0x80),
    ] {
        let mut bytes = [middle_byte; 32];
        bytes[0] = low_byte;
        bytes[31] = high_byte;
        encodings.push(bytes);
    }
    let neighbors = create_valid_checks(10, 0);
    for key in &encodings {
        for (index, r_bytes) in encodings.iter().enumerate() {
            assert!(compare_verdicts(
                create_check(*key, *r_bytes, [0; 32]),
                &neighbors,
                index
            ));
            assert!(!compare_verdicts(
                create_check(*key, *r_bytes, Scalar::ONE.to_bytes()),
                &neighbors,
                index
            ));
        }
    }
}

#[test]
fn other_non_canonical_points_are_refused() {
    let neighbors = create_valid_checks(10, 0);
    let identity = EIGHT_TORSION[0].compress().0;
    for low_byte in 0xef..=0xff {
        for high_byte in [0x7f, 0xff] {
            let mut bytes = [0xff; 32];
            bytes[0] = low_byte;
            bytes[31] = high_byte;
            for (key, r_bytes) in [(bytes, identity), (identity, bytes)] {
                let check = create_check(key, r_bytes, [0; 32]);
                assert!(!compare_verdicts(check, &neighbors, low_byte.into()));
            }
        }
    }
}

#[test]
fn torsion_in_the_key_or_in_r_is_accepted() {
    let neighbors = create_valid_checks(10, 0);
    let secret = Scalar::from(7_u8);
    let nonce = Scalar::from(11_u8);
    for key_torsion in EIGHT_TORSION {
        for (index, r_torsion) in EIGHT_TORSION.iter().enumerate() {
            let key = (secret * ED25519_BASEPOINT_POINT + key_torsion)
                .compress()
                .0;
            let r_bytes = (nonce * ED25519_BASEPOINT_POINT + r_torsion).compress().0;
            let hash = Sha512::digest([r_bytes, key, create_message(0, 0).0].concat());
            let s = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
            assert!(compare_verdicts(
                create_check(key, r_bytes, s.to_bytes()),
                &neighbors,
                index
            ));
        }
    }
}

#[test]
fn s_is_accepted_only_below_the_group_order() {
    let neighbors = create_valid_checks(10, 0);
    let identity = EIGHT_TORSION[0].compress().0;
    let negated_base = (-ED25519_BASEPOINT_POINT).compress().0;
    let largest = create_check(identity, negated_base, (-Scalar::ONE).to_bytes());
    assert!(compare_verdicts(largest, &neighbors, 0));
    // It is congruent to 0, which is valid here.
    assert!(!compare_verdicts(
        create_check(identity, identity, GROUP_ORDER),
        &neighbors,
        0
    ));
}

#[test]
fn errors_that_cancel_are_refused() {
    let mut checks = create_valid_checks(12, 0);
    for (index, error) in [(0, Scalar::ONE), (3, -Scalar::ONE)] {
        let s_bytes = checks[index].signature.0.last_chunk_mut().unwrap();
        *s_bytes = (Scalar::from_canonical_bytes(*s_bytes).unwrap() + error).to_bytes();
    }
    assert!(!verify_with_backend(checks.into_iter(), true));
}

/// The library changes its algorithm with the size, and pads the last vector.
#[test]
fn one_wrong_signature_is_found_in_rounds_of_any_size_and_mix() {
    let simd_checks = create_valid_checks(1100, 0);
    let scalar_checks = create_valid_checks(3, 1);
    for simd_count in (0..=17).chain([63, 64, 65, 200, 513, 1100]) {
        let neighbors = [&simd_checks[..simd_count], &scalar_checks[..simd_count % 4]].concat();
        for valid in [simd_checks[0], scalar_checks[0]] {
            assert!(compare_verdicts(valid, &neighbors, 0));
            let wrong = SignatureCheck {
                message: create_message(usize::MAX, valid.message.0[0]),
                ..valid
            };
            for index in [0, neighbors.len() / 2, neighbors.len()] {
                assert!(!compare_verdicts(wrong, &neighbors, index));
            }
        }
    }
}
