use dimora_types::*;

use crate::example::*;

fn build_largest_transfer_with_two_guards() -> Transfer {
    Transfer {
        payee: BankId(u32::MAX),
        amount: Amount(u64::MAX),
        created_at: Timestamp(u64::MAX),
        expires_at: Some(Timestamp(u64::MAX)),
        reference: Reference::new(&"é".repeat(70)).unwrap(),
        repeat_checks: RepeatChecks {
            is_undated: true,
            guards: [Some(Guard::new("key", "value", GuardMode::AnyOutcome)); 2],
            extra_guards: [None; 2],
            customer_digest: Some(7),
        },
        ..build_transfer()
    }
}

#[test]
#[should_panic(expected = "the most transfers with four guards exceed MAX_REQUEST_BYTES")]
fn the_most_transfers_with_four_guards_fit_a_request() {
    let mut largest = build_largest_transfer_with_two_guards();
    largest.repeat_checks.extra_guards = largest.repeat_checks.guards;
    sign_transfers(vec![largest.clone()]).unwrap();
    let request = sign_transfers(vec![largest; MAX_REQUEST_TRANSFER_COUNT]);
    let byte_count = request.map(|it| it.encoded_len());
    assert!(
        byte_count.as_ref().is_ok_and(|it| *it <= MAX_REQUEST_BYTES),
        "the most transfers with four guards exceed MAX_REQUEST_BYTES: {byte_count:?}"
    );
}

#[test]
fn the_largest_request_fits_its_limit_a_batch_and_a_frame() {
    let largest = build_largest_transfer_with_two_guards();
    for count in [1, 127, 128, MAX_REQUEST_TRANSFER_COUNT] {
        let transfers = vec![largest.clone(); count];
        let request = sign_transfers(transfers.clone()).unwrap();
        let bytes = encode(&request);
        assert_eq!(bytes.len(), request.encoded_len());
        assert!(
            bytes.len()
                <= MAX_REQUEST_BYTES
                    .min(MAX_BATCH_BYTES)
                    .min(MAX_CLIENT_MESSAGE_BYTES)
        );
        let decoded: SignedRequest = decode(&bytes).unwrap();
        assert_eq!(decoded.transfers().collect::<Vec<_>>(), transfers);
        assert!(
            decoded
                .transfer_ids()
                .eq(transfers.iter().map(|transfer| transfer.id))
        );
        assert_eq!(decoded.decode_operation(), Operation::Transfers(transfers));
        assert_eq!(decoded.banks().count(), count + 1);
    }
}

#[test]
fn an_invalid_operation_cannot_be_signed() {
    let cases = [
        (Vec::new(), "1 to 8192 transfers, and this one has 0"),
        (
            vec![build_transfer(); 8193],
            "1 to 8192 transfers, and this one has 8193",
        ),
        (
            vec![Transfer {
                is_linked: true,
                ..build_transfer()
            }],
            "the last transfer is linked",
        ),
    ];
    for (transfers, expected) in cases {
        let message = sign_transfers(transfers).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn the_signature_covers_every_bit_and_the_cluster() {
    let cluster_id = compute_cluster_id();
    let request = sign_transfers(vec![build_transfer()]).unwrap();
    assert!(request.verify_signature(&cluster_id));
    assert!(!request.verify_signature(&Digest::default()));
    let bytes = encode(&request);
    for bit in 0..bytes.len() * 8 {
        let mut altered = bytes.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        let is_accepted =
            decode::<SignedRequest>(&altered).is_ok_and(|each| each.verify_signature(&cluster_id));
        assert!(!is_accepted, "bit {bit}");
        assert!(decode::<SignedRequest>(&bytes[..bit / 8]).is_err());
    }
}

#[test]
fn a_reference_is_bounded_and_printable() {
    assert_eq!(
        Reference::new(&"x".repeat(141)),
        Err(ReferenceError::TooLong(141))
    );
    for character in ['\0', '\n', '\u{1b}', '\u{7f}', '\u{9b}', '\u{ffff}'] {
        let expected = Err(ReferenceError::ControlCharacter(character));
        assert_eq!(Reference::new(&format!("a{character}")), expected);
    }
    assert!(decode::<Reference>(&[1, 0xff]).is_err());
}

#[test]
fn a_varint_has_one_encoding() {
    for value in [0, 1, 127, 128, 16_383, 16_384, u64::MAX >> 1, u64::MAX] {
        let mut bytes = Vec::new();
        write_varint(&value, &mut bytes).unwrap();
        assert_eq!(bytes.len(), get_varint_len(value));
        assert_eq!(read_varint::<u64>(&mut &bytes[..]).unwrap(), value);
    }
    let overflow = [[0xff; 9].as_slice(), &[2]].concat();
    for mut bytes in [&[0x80, 0x00][..], &[0x80], &[0x80; 11], &overflow] {
        assert!(read_varint::<u64>(&mut bytes).is_err());
    }
    assert!(read_varint::<u8>(&mut &[0x80, 0x02][..]).is_err());
}

#[test]
fn a_reference_holds_140_characters_in_any_script() {
    for character in ["x", "é", "請", "𠮷"] {
        let reference = Reference::new(&character.repeat(140)).unwrap();
        assert_eq!(decode::<Reference>(&encode(&reference)).unwrap(), reference);
        let too_long = Reference::new(&character.repeat(141));
        assert_eq!(too_long, Err(ReferenceError::TooLong(141)));
    }
    let padded_length = [255, 1, 0, b'x'];
    assert!(decode::<Reference>(&padded_length).is_err());
}

#[test]
fn a_list_of_long_references_is_split_at_the_request_limit() {
    let transfer = Transfer {
        reference: Reference::new(&"請".repeat(140)).unwrap(),
        ..Transfer::new(1.into(), BankId(2), Amount(1), Currency::EUR, Timestamp(1))
    };
    let transfers = vec![transfer; MAX_REQUEST_TRANSFER_COUNT];
    let (submitter, key) = (Submitter::Bank(BankId(u32::MAX)), PublicKey([1; 32]));
    let is_valid = |count: usize| {
        let operation = Operation::Transfers(transfers[..count].to_vec());
        UnsignedRequest::with_nonce(submitter, key, [0; 8], &operation).is_ok()
    };
    let count = count_fitting_transfers(&transfers);
    assert!(is_valid(count) && !is_valid(count + 1));
}

#[test]
fn a_nonce_changes_the_digest_and_not_the_operation() {
    let transfer = Transfer::new(1.into(), BankId(2), Amount(1), Currency::EUR, Timestamp(1));
    let operation = Operation::Transfers(vec![transfer.clone()]);
    let (submitter, key) = (Submitter::Bank(BankId(1)), SecretKey::from_seed([1; 32]));
    let [first, second] = [1, 2].map(|byte| {
        SignedRequest::sign_with_nonce(&Digest::default(), submitter, &key, [byte; 8], &operation)
            .unwrap()
    });
    assert_ne!(first.digest(), second.digest());
    assert_eq!(first.decode_operation(), operation);
    assert_eq!(first.transfers().collect::<Vec<_>>(), [transfer]);
    let (sender, rest) = first.split_body();
    assert_eq!(sender, second.split_body().0);
    let joined = SignedRequest::from_parts([sender, rest].concat().into(), first.signature());
    assert_eq!(joined.unwrap(), first);
}

#[test]
fn only_a_request_with_the_tag_7_signs_a_digest_that_starts_with_0() {
    let cluster_id = Digest::default();
    let key = SecretKey::from_seed([1; 32]);
    let sender = encode(&(key.public_key(), Submitter::Bank(BankId(1))));
    let operation = encode(&Operation::Transfers(vec![build_transfer()]));
    for (nonce, is_zeroed) in [(&[][..], false), (&[5; 9], false), (&[7; 9], true)] {
        let body = [&sender, nonce, &operation].concat();
        let content = Hasher::new("dimora/request/1").add_bytes(&body).finish();
        let whole = compute_signing_digest(&cluster_id, &content);
        let mut zeroed = whole;
        zeroed.0[0] = 0;
        let verdicts = [whole, zeroed].map(|message| {
            let request = SignedRequest::from_parts(body.clone().into(), key.sign(&message));
            request.unwrap().verify_signature(&cluster_id)
        });
        assert_eq!(verdicts, [!is_zeroed, is_zeroed], "nonce {nonce:?}");
    }
}

#[test]
fn checks_returns_and_pins_count_as_operations() {
    let guard = |mode| Some(Guard::new("key", "value", mode));
    let with_checks = |is_undated, guards| {
        let repeat_checks = RepeatChecks {
            is_undated,
            guards,
            extra_guards: [None; 2],
            customer_digest: Some(7),
        };
        Operation::Transfers(vec![
            Transfer {
                repeat_checks,
                ..build_transfer()
            };
            2
        ])
    };
    let guards = [guard(GuardMode::AnyOutcome), guard(GuardMode::OnSuccess)];
    let return_of = Some(Return {
        original_id: 1.into(),
        reason: ReasonCode::UNSPECIFIED,
    });
    let bound = Some(Bound {
        time: CREATED_AT,
        entry_count: None,
    });
    let pin = PinRequest {
        currency: Currency::EUR,
        start: bound,
        end: bound,
    };
    for (operation, item_count, operation_count) in [
        (with_checks(false, [None; 2]), 2, 2),
        (with_checks(true, [None; 2]), 2, 4),
        (with_checks(false, guards), 2, 6),
        (with_checks(true, guards), 2, 10),
        (
            Operation::Transfers(vec![Transfer {
                return_of,
                ..build_transfer()
            }]),
            1,
            9,
        ),
        (Operation::Pin(pin), 0, 9),
    ] {
        let request =
            UnsignedRequest::new(Submitter::Bank(BankId(1)), PublicKey([1; 32]), &operation);
        let request = request.unwrap().with_signature(Signature([0; 64]));
        assert_eq!(
            (request.item_count(), request.operation_count()),
            (item_count, operation_count)
        );
        assert!(request.has_version_4_fields());
    }
}
