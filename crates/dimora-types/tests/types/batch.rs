use std::sync::Arc;

use dimora_types::*;

/// The encoded public key and submitter of a bank with a small id.
const SENDER_BYTES: usize = 33;

fn sign_read(bank: u8, nonce: u8) -> Arc<SignedRequest> {
    let operation = Operation::Query {
        nonce: [nonce; 16],
        query: Query::Accounts,
    };
    let submitter = Submitter::Bank(BankId(bank.into()));
    let key = SecretKey::from_seed([bank; 32]);
    Arc::new(SignedRequest::sign(&Digest::default(), submitter, &key, &operation).unwrap())
}

fn create_batch(requests: &[Arc<SignedRequest>]) -> Batch {
    Batch::new(NodeId(1), Tip::GENESIS, Timestamp(5), requests.to_vec())
}

/// Encodes one request of a list. The sender is included if `sender_number` is 0.
fn encode_entry(sender_number: u8, request: &SignedRequest) -> Vec<u8> {
    let (sender, content) = request.split_body();
    let sender = if sender_number == 0 { sender } else { &[] };
    let length = [content.len() as u8];
    [
        &[sender_number],
        sender,
        &length,
        content,
        &request.signature().0,
    ]
    .concat()
}

fn decode_entries(entries: &[Vec<u8>]) -> Result<RequestList, String> {
    decode(&encode(&entries.concat())).map_err(|error| error.to_string())
}

#[test]
fn decoded_batch_has_the_same_requests_and_digest() {
    let requests = [(1, 0), (2, 1), (1, 2), (3, 3), (2, 4)].map(|it| sign_read(it.0, it.1));
    let batch = create_batch(&requests);
    let decoded: Batch = decode(&encode(&batch)).unwrap();
    assert_eq!(decoded.compute_digest(), batch.compute_digest());
    assert_eq!(decoded.requests().len(), requests.len());
    assert!(decoded.verify_requests(&Digest::default()));
    for (request, expected) in decoded.requests().iter().zip(&requests) {
        assert_eq!(request.digest(), expected.digest());
        assert_eq!(encode(request), encode(expected));
        assert_eq!(encode(&request.to_shared()), encode(expected));
    }
}

#[test]
fn key_of_a_bank_travels_once_per_batch() {
    let measure_batch = |banks: [u8; 3]| {
        let requests = banks.map(|bank| sign_read(bank, 0));
        encode(&create_batch(&requests)).len()
    };
    assert_eq!(sign_read(1, 0).split_body().0.len(), SENDER_BYTES);
    assert_eq!(
        measure_batch([1, 2, 3]) - measure_batch([1, 1, 1]),
        2 * SENDER_BYTES
    );
}

#[test]
fn list_has_one_encoding_and_refuses_a_sender_that_it_lacks() {
    let (first, second) = (sign_read(1, 0), sign_read(1, 1));
    let decode_second =
        |number| decode_entries(&[encode_entry(0, &first), encode_entry(number, &second)]);
    assert_eq!(decode_second(1).unwrap().as_slice()[1], *second);
    assert!(decode_second(0).unwrap_err().contains("a sender twice"));
    assert!(decode_second(2).unwrap_err().contains("sender 2 has not"));
}

#[test]
fn list_refuses_a_truncated_request_and_too_many_requests() {
    let request = sign_read(1, 0);
    let entry = encode_entry(0, &request);
    for length in 1..entry.len() {
        assert!(decode_entries(&[entry[..length].to_vec()]).is_err());
    }
    let mut entries = vec![encode_entry(1, &request); MAX_BATCH_REQUEST_COUNT];
    entries[0] = entry;
    assert!(decode_entries(&entries).is_ok());
    entries.push(encode_entry(1, &request));
    assert!(decode_entries(&entries).unwrap_err().contains("over 1024"));
}
