//! The short form of a request with one plain transfer, from which its signed bytes are rebuilt.
//!
//! ```text
//! packed = head | nonce [8]? | id [16] | currency [3]? | payee | amount | creation time | reference
//! ```
//!
//! Numbers are varints, and the time is a zigzag difference from the batch's. The reference takes the
//! remaining bytes. If it is in the SEPA character set, every 9 characters are one little-endian number
//! of 7 bytes in base 74, and the last number has no high zero byte. Otherwise it is UTF-8.

use borsh::BorshDeserialize;
use dimora_types::varint::{decode_zigzag, encode_zigzag, push_varints, read_varint};
use dimora_types::{
    Amount, BankId, Currency, Operation, Reference, RequestNonce, SignedRequest, Timestamp,
    Transfer, TransferId, UnsignedRequest, decode,
};

/// No operation's tag has this bit.
const FLAG_PACKED: u8 = 0x80;
const FLAG_NONCE: u8 = 0x40;
const FLAG_TWO_PHASE: u8 = 0x20;
const FLAG_UTF8: u8 = 0x10;
/// An index into `CURRENCY_CODES`. With all bits set, the code follows.
const CURRENCY_MASK: u8 = 0x0f;

const CURRENCY_CODES: [&[u8; 3]; CURRENCY_MASK as usize] = [
    b"EUR", b"USD", b"GBP", b"CHF", b"JPY", b"CNY", b"CAD", b"AUD", b"SEK", b"NOK", b"DKK", b"PLN",
    b"INR", b"BRL", b"SGD",
];

/// A character's digit is its index plus one.
const CHARACTERS: &[u8] =
    b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz /-?:().,'+";
const BASE: u64 = CHARACTERS.len() as u64 + 1;
const GROUP_CHARACTER_COUNT: usize = 9;
const GROUP_BYTES: usize = 7;

/// By byte, and zero outside the character set.
const DIGITS: [u8; 256] = {
    let (mut digits, mut index) = ([0; 256], 0);
    while index < CHARACTERS.len() {
        digits[CHARACTERS[index] as usize] = index as u8 + 1;
        index += 1;
    }
    digits
};

pub(super) fn is_packed(operation: &[u8]) -> bool {
    (operation.first()).is_some_and(|head| head & FLAG_PACKED != 0)
}

/// Returns `None` if `request` has no short form.
pub(super) fn pack_request(request: &SignedRequest, batch_time: Timestamp) -> Option<Vec<u8>> {
    if request.transfer_count() != 1 {
        return None;
    }
    let Transfer {
        id,
        payee,
        amount,
        currency,
        created_at,
        reference,
        is_two_phase,
        expires_at: None,
        is_linked: false,
        details: None,
        return_of: None,
    } = request.transfers().next()?
    else {
        return None;
    };
    let (nonce, code, text) = (request.nonce(), currency.to_bytes(), reference.as_bytes());
    let currency_index = CURRENCY_CODES.iter().position(|it| **it == code);
    let is_utf8 = text.iter().any(|byte| DIGITS[usize::from(*byte)] == 0);
    let mut bytes = Vec::with_capacity(64 + text.len());
    bytes.push(
        FLAG_PACKED
            | (FLAG_NONCE * u8::from(nonce.is_some()))
            | (FLAG_TWO_PHASE * u8::from(is_two_phase))
            | (FLAG_UTF8 * u8::from(is_utf8))
            | currency_index.map_or(CURRENCY_MASK, |index| index as u8),
    );
    bytes.extend(nonce.iter().flatten());
    bytes.extend(id.0);
    if currency_index.is_none() {
        bytes.extend(code);
    }
    let time_difference = encode_zigzag(created_at.0, batch_time.0);
    push_varints([payee.0.into(), amount.0, time_difference], &mut bytes);
    match is_utf8 {
        true => bytes.extend(text),
        false => pack_text(text, &mut bytes),
    }
    Some(bytes)
}

/// `sender` is the encoded public key and submitter. Returns `None` if an input is malformed.
pub(super) fn unpack_request(
    sender: &[u8],
    mut packed: &[u8],
    batch_time: Timestamp,
) -> Option<UnsignedRequest> {
    let reader = &mut packed;
    let head = *reader.split_off_first()?;
    let nonce = (head & FLAG_NONCE != 0).then(|| RequestNonce::deserialize(reader));
    let id = TransferId::deserialize(reader).ok()?;
    let currency: Currency = match CURRENCY_CODES.get(usize::from(head & CURRENCY_MASK)) {
        Some(code) => decode(*code).ok()?,
        None => Currency::deserialize(reader).ok()?,
    };
    let payee = BankId(read_varint(reader).ok()?);
    let amount = Amount(read_varint(reader).ok()?);
    let created_at = Timestamp(decode_zigzag(read_varint(reader).ok()?, batch_time.0));
    let text = match head & FLAG_UTF8 {
        0 => unpack_text(reader)?,
        _ => reader.to_vec(),
    };
    let operation = Operation::Transfers(vec![Transfer {
        reference: Reference::new(str::from_utf8(&text).ok()?).ok()?,
        is_two_phase: head & FLAG_TWO_PHASE != 0,
        ..Transfer::new(id, payee, amount, currency, created_at)
    }]);
    let (public_key, submitter) = decode(sender).ok()?;
    match nonce.transpose().ok()? {
        Some(nonce) => UnsignedRequest::with_nonce(submitter, public_key, nonce, &operation).ok(),
        None => UnsignedRequest::new(submitter, public_key, &operation).ok(),
    }
}

fn pack_text(text: &[u8], bytes: &mut Vec<u8>) {
    for group in text.chunks(GROUP_CHARACTER_COUNT) {
        let digits = group.iter().map(|byte| DIGITS[usize::from(*byte)]);
        let number = digits.rfold(0, |number, digit| number * BASE + u64::from(digit));
        // Nine characters exceed 2^48, so only the last group can be short.
        bytes.extend(&number.to_le_bytes()[..=number.ilog2() as usize / 8]);
    }
}

fn unpack_text(bytes: &[u8]) -> Option<Vec<u8>> {
    let mut text = Vec::with_capacity(bytes.len() * 2);
    for group in bytes.chunks(GROUP_BYTES) {
        let mut number = (group.iter()).rfold(0, |number, byte| number << 8 | u64::from(*byte));
        while number > 0 {
            text.push(CHARACTERS[(number % BASE).checked_sub(1)? as usize]);
            number /= BASE;
        }
    }
    Some(text)
}

#[cfg(test)]
mod tests {
    use dimora_types::{PublicKey, Signature, Submitter};
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const TIME: Timestamp = Timestamp(1_800_000_000_000);

    fn build_request(nonce: Option<RequestNonce>, transfers: Vec<Transfer>) -> SignedRequest {
        let (submitter, key) = (Submitter::Bank(BankId(300)), PublicKey([7; 32]));
        let operation = Operation::Transfers(transfers);
        let request = match nonce {
            Some(nonce) => UnsignedRequest::with_nonce(submitter, key, nonce, &operation),
            None => UnsignedRequest::new(submitter, key, &operation),
        };
        request.unwrap().with_signature(Signature([0; 64]))
    }

    fn build_transfer(text: &str) -> Transfer {
        Transfer {
            reference: Reference::new(text).unwrap(),
            ..Transfer::new(5.into(), BankId(2), Amount(1000), Currency::EUR, TIME)
        }
    }

    #[test]
    fn a_packed_request_has_the_same_bytes_again_and_no_damage_panics() {
        let rng = &mut SmallRng::seed_from_u64(1);
        let sepa_characters = Vec::from_iter(CHARACTERS.iter().copied().map(char::from));
        let alphabets = [&sepa_characters[..], &['0'], &['+'], &['a', 'é', '_']];
        for length in (0..=140).cycle().take(5000) {
            let draw_number = |rng: &mut SmallRng| rng.random::<u64>() >> rng.random_range(0..64);
            let alphabet = alphabets.choose(rng).unwrap();
            let text = String::from_iter((0..length).map(|_| alphabet.choose(rng).unwrap()));
            let transfer = Transfer {
                id: TransferId(rng.random()),
                payee: BankId(draw_number(rng) as u32),
                amount: Amount(draw_number(rng)),
                currency: ["EUR", "SGD", "MXN"].choose(rng).unwrap().parse().unwrap(),
                created_at: Timestamp(draw_number(rng)),
                is_two_phase: rng.random(),
                ..build_transfer(&text)
            };
            let request = build_request(rng.random_bool(0.5).then(|| rng.random()), vec![transfer]);
            let (sender, operation) = request.split_body();
            let batch_time = Timestamp(draw_number(rng));
            let mut packed = pack_request(&request, batch_time).unwrap();
            assert!(is_packed(&packed) && !is_packed(operation));
            let unpacked = unpack_request(sender, &packed, batch_time).unwrap();
            assert!(unpacked.with_signature(request.signature()) == request);

            *packed.last_mut().unwrap() = rng.random();
            packed.truncate(rng.random_range(0..2 * packed.len()));
            unpack_request(sender, &packed, batch_time);
        }
    }

    /// Otherwise a bank could have every node store a request that it cannot read back.
    #[test]
    fn every_accepted_encoding_is_the_one_that_unpacking_rebuilds() {
        let request = build_request(Some([1; 8]), vec![build_transfer("rent")]);
        let body = <[_; 2]>::from(request.split_body()).concat();
        for (index, value) in (0..body.len()).flat_map(|it| (0..=u8::MAX).map(move |x| (it, x))) {
            for replaced_range in [index..index, index..index + 1] {
                let mut changed = body.clone();
                changed.splice(replaced_range, [value]);
                if let Ok(changed) = SignedRequest::from_parts(changed.into(), request.signature())
                    && let Some(packed) = pack_request(&changed, TIME)
                {
                    let unpacked = unpack_request(changed.split_body().0, &packed, TIME).unwrap();
                    assert!(unpacked.with_signature(request.signature()) == changed);
                }
            }
        }
    }

    #[test]
    fn a_typical_request_loses_19_bytes_and_any_other_kind_stays_whole() {
        let transfer = build_transfer("Invoice 2027/0142, order A-77310");
        let request = build_request(Some([1; 8]), vec![transfer.clone()]);
        let packed = pack_request(&request, TIME).unwrap();
        assert_eq!(request.split_body().1.len() - packed.len(), 19);
        let expiring = Transfer {
            expires_at: Some(TIME),
            ..transfer.clone()
        };
        for transfers in [vec![expiring], vec![transfer; 2]] {
            assert_eq!(pack_request(&build_request(None, transfers), TIME), None);
        }
    }
}
