//! Encrypts customer details. `docs/customer-payments.md` defines the format.
//!
//! The content key is a keyed hash of the payment and its content, so every attempt has the same
//! body and hash, and nobody without the payer's secret can test a guess. A key encrypts only one
//! plaintext, so the nonce is constant. That holds for the key of a seal too, which derives from the hash.
//! The hash covers the content key, so both parties read the same text.

use aws_lc_rs::{aead, hmac};
use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{
    Amount, BankId, Currency, DETAILS_PADDING_BYTES, DetailsKey, Digest, Hasher, Reference,
    SEAL_BYTES, SealedDetails, TransferId, encode,
};

use super::key_exchange::{EncapsulatedKey, KeyExchanges, Seed, SharedSecret};

/// What is encrypted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DetailsContent {
    /// The transfer's reference, which the nodes then do not see.
    pub reference: Reference,
    /// The gateway and the command line write canonical JSON. The payer can write anything.
    pub details: Vec<u8>,
}

/// The associated data. A third bank that copies the ciphertext into its own transfer gains nothing.
#[derive(Clone, Copy, BorshSerialize)]
pub(super) struct PaymentContext {
    pub cluster_id: Digest,
    pub payer: BankId,
    pub payee: BankId,
    pub id: TransferId,
    pub amount: Amount,
    pub currency: Currency,
}

/// The index of a party's seal.
#[derive(Clone, Copy)]
pub(super) enum Recipient {
    Payee = 0,
    Payer = 1,
}

pub(super) fn seal_details(
    exchanges: &KeyExchanges,
    content_secret: &Seed,
    context: &PaymentContext,
    content: &DetailsContent,
    payee_key: Option<DetailsKey>,
    payer_key: DetailsKey,
) -> SealedDetails {
    let (context, mut body) = (encode(context), encode(content));
    let hmac_key = hmac::Key::new(hmac::HMAC_SHA256, content_secret);
    let content_key = hmac::sign(&hmac_key, &[context.as_slice(), &body].concat());
    let content_key = content_key.as_ref();
    body.resize(body.len().next_multiple_of(DETAILS_PADDING_BYTES), 0);
    let (cipher, nonce) = create_cipher(content_key).expect("SHA-256 gives a key of 32 bytes");
    (cipher.seal_in_place_append_tag(nonce, aead::Aad::from(&context), &mut body))
        .expect("the body is short");
    let hash = hash_body(content_key, &body);
    // A payee whose key is invalid reads nothing, and must not stop the payer's other transfers.
    let seal_to = |key: Option<DetailsKey>| {
        let Some((encapsulated_key, secret)) =
            key.and_then(|it| exchanges.encapsulate(&it.public_key))
        else {
            return vec![0; SEAL_BYTES];
        };
        let (cipher, nonce) = create_seal_cipher(&secret, &hash);
        let mut sealed_key = content_key.to_vec();
        (cipher.seal_in_place_append_tag(nonce, aead::Aad::from(&context), &mut sealed_key))
            .expect("the key is short");
        [encapsulated_key.as_slice(), &sealed_key].concat()
    };
    SealedDetails {
        hash,
        payee_key_number: payee_key.map_or(0, |key| key.number),
        payer_key_number: payer_key.number,
        ciphertext: [seal_to(payee_key), seal_to(Some(payer_key)), body]
            .concat()
            .into(),
    }
}

/// Returns `None` unless `ciphertext` is the content that `hash` covers, sealed to the key of `seed`.
pub(super) fn open_details(
    exchanges: &KeyExchanges,
    seed: &Seed,
    recipient: Recipient,
    context: &PaymentContext,
    hash: &Digest,
    ciphertext: &[u8],
) -> Option<DetailsContent> {
    let context = encode(context);
    let (seals, body) = ciphertext.split_at_checked(2 * SEAL_BYTES)?;
    let seal = &seals[recipient as usize * SEAL_BYTES..][..SEAL_BYTES];
    let (encapsulated_key, sealed_key): (&EncapsulatedKey, _) = seal.split_first_chunk()?;
    let (cipher, nonce) = create_seal_cipher(&exchanges.decapsulate(seed, encapsulated_key)?, hash);
    let mut sealed_key = sealed_key.to_vec();
    let content_key = cipher.open_in_place(nonce, aead::Aad::from(&context), &mut sealed_key);
    let content_key = content_key
        .ok()
        .filter(|key| hash_body(key, body) == *hash)?;
    let (cipher, nonce) = create_cipher(content_key)?;
    let mut body = body.to_vec();
    let plaintext = cipher.open_in_place(nonce, aead::Aad::from(&context), &mut body);
    DetailsContent::deserialize(&mut &*plaintext.ok()?).ok()
}

fn create_seal_cipher(secret: &SharedSecret, hash: &Digest) -> (aead::LessSafeKey, aead::Nonce) {
    let key = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret), &hash.0);
    create_cipher(key.as_ref()).expect("SHA-256 gives a key of 32 bytes")
}

fn create_cipher(content_key: &[u8]) -> Option<(aead::LessSafeKey, aead::Nonce)> {
    let key = aead::UnboundKey::new(&aead::CHACHA20_POLY1305, content_key).ok()?;
    let nonce = aead::Nonce::assume_unique_for_key([0; aead::NONCE_LEN]);
    Some((aead::LessSafeKey::new(key), nonce))
}

fn hash_body(content_key: &[u8], body: &[u8]) -> Digest {
    Hasher::new("dimora/details-body/1")
        .add_bytes(content_key)
        .add_bytes(body)
        .finish()
}

#[cfg(test)]
mod tests {
    use dimora_types::{
        MAX_CLIENT_MESSAGE_BYTES, MAX_DETAILS_BYTES, MAX_PAGE_DETAILS_COUNT, decode,
    };

    use super::*;
    use crate::details::key_exchange::derive_public_key;

    const PAYER_SEED: Seed = [1; 32];
    const PAYEE_SEED: Seed = [2; 32];
    const CONTEXT: PaymentContext = PaymentContext {
        cluster_id: Digest([9; 32]),
        payer: BankId(1),
        payee: BankId(2),
        id: TransferId([7; 16]),
        amount: Amount(100),
        currency: Currency::EUR,
    };

    fn build_content(length: usize) -> DetailsContent {
        DetailsContent {
            reference: Reference::EMPTY,
            details: vec![b'x'; length],
        }
    }

    fn seal_content(secret: u8, content: &DetailsContent) -> SealedDetails {
        let [payee_key, payer_key] = [PAYEE_SEED, PAYER_SEED].map(|seed| DetailsKey {
            number: 1,
            public_key: derive_public_key(&seed),
        });
        seal_details(
            &KeyExchanges::default(),
            &[secret; 32],
            &CONTEXT,
            content,
            Some(payee_key),
            payer_key,
        )
    }

    #[test]
    fn only_the_two_parties_open_the_details_and_only_for_their_payment() {
        let content = build_content(500);
        let sealed = seal_content(0, &content);
        let open = |seed, recipient, context: &_| {
            open_details(
                &KeyExchanges::default(),
                &seed,
                recipient,
                context,
                &sealed.hash,
                &sealed.ciphertext,
            )
        };
        assert_eq!(
            open(PAYEE_SEED, Recipient::Payee, &CONTEXT).as_ref(),
            Some(&content)
        );
        assert_eq!(open(PAYER_SEED, Recipient::Payer, &CONTEXT), Some(content));
        assert_eq!(open([3; 32], Recipient::Payee, &CONTEXT), None);
        let other_context = PaymentContext {
            payer: BankId(3),
            ..CONTEXT
        };
        assert_eq!(open(PAYEE_SEED, Recipient::Payee, &other_context), None);
    }

    #[test]
    fn hash_depends_on_the_content_and_the_secret_but_not_on_the_seals() {
        let [first, resend] = [0, 0].map(|secret| seal_content(secret, &build_content(10)));
        assert_eq!(first.hash, resend.hash);
        assert_ne!(first.ciphertext, resend.ciphertext);
        assert_ne!(seal_content(0, &build_content(11)).hash, first.hash);
        assert_ne!(seal_content(1, &build_content(10)).hash, first.hash);
        // A stored payment must stay the same payment after an upgrade.
        assert_eq!(
            first.hash.to_string(),
            "ea5f4c89104cb653e08a984d049070f53e7ad0236325a2524e6637430528f86b"
        );
    }

    #[test]
    fn seals_of_one_exchange_have_distinct_keys_and_open_only_for_their_recipient() {
        let (sender, reader) = (KeyExchanges::default(), KeyExchanges::default());
        let key = DetailsKey {
            number: 1,
            public_key: derive_public_key(&PAYEE_SEED),
        };
        // The context is the same, as when a payer reuses an id.
        let [(first_seal, first_key), (second_seal, second_key)] = [10, 11].map(|length| {
            let content = build_content(length);
            let sealed = seal_details(&sender, &[0; 32], &CONTEXT, &content, Some(key), key);
            let open = |seed| {
                open_details(
                    &reader,
                    seed,
                    Recipient::Payee,
                    &CONTEXT,
                    &sealed.hash,
                    &sealed.ciphertext,
                )
            };
            assert_eq!(open(&PAYEE_SEED).as_ref(), Some(&content));
            assert_eq!(open(&PAYER_SEED), None);
            let hmac_key = hmac::Key::new(hmac::HMAC_SHA256, &[0; 32]);
            (
                sealed.ciphertext,
                hmac::sign(&hmac_key, &encode(&(CONTEXT, content))),
            )
        });
        assert_eq!(first_seal[..32], second_seal[..32]);
        let extract_keystream = |seal: &[u8], content_key: &[u8]| -> Vec<u8> {
            (seal[32..].iter().zip(content_key))
                .map(|(left, right)| left ^ right)
                .collect()
        };
        assert_ne!(
            extract_keystream(&first_seal, first_key.as_ref()),
            extract_keystream(&second_seal, second_key.as_ref())
        );
    }

    #[test]
    fn other_body_or_truncated_ciphertext_is_not_opened() {
        let [first, second] = [10, 11].map(|length| seal_content(0, &build_content(length)));
        let open = |ciphertext| {
            open_details(
                &KeyExchanges::default(),
                &PAYEE_SEED,
                Recipient::Payee,
                &CONTEXT,
                &first.hash,
                ciphertext,
            )
        };
        assert_eq!(open(&second.ciphertext), None);
        assert!(
            (0..first.ciphertext.len()).all(|length| open(&first.ciphertext[..length]).is_none())
        );
    }

    #[test]
    fn largest_content_fits_a_transfer_and_random_load_has_the_real_size() {
        let content = DetailsContent {
            reference: "\u{10000}".repeat(140).parse().unwrap(),
            ..build_content(MAX_DETAILS_BYTES)
        };
        let sealed = seal_content(0, &content);
        assert_eq!(decode::<SealedDetails>(&encode(&sealed)).unwrap(), sealed);
        assert!((encode(&sealed).len() + 10) * MAX_PAGE_DETAILS_COUNT < MAX_CLIENT_MESSAGE_BYTES);
        let load = SealedDetails::from_random_bytes(500, |_| {});
        assert_eq!(
            load.ciphertext.len(),
            seal_content(0, &build_content(500)).ciphertext.len()
        );
    }

    #[test]
    fn invalid_payee_key_does_not_fail_the_payer() {
        let [invalid_key, payer_key] =
            [[0; 32], derive_public_key(&PAYER_SEED)].map(|public_key| DetailsKey {
                number: 1,
                public_key,
            });
        let sealed = seal_details(
            &KeyExchanges::default(),
            &[0; 32],
            &CONTEXT,
            &build_content(1),
            Some(invalid_key),
            payer_key,
        );
        let opened = open_details(
            &KeyExchanges::default(),
            &PAYER_SEED,
            Recipient::Payer,
            &CONTEXT,
            &sealed.hash,
            &sealed.ciphertext,
        );
        assert_eq!(opened, Some(build_content(1)));
    }
}
