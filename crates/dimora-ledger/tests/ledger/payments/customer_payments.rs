//! Sealed details, their keys, a payee's reasons, and returns.

use dimora_types::RejectReason::*;
use dimora_types::TransferStatus::*;
use dimora_types::*;

use crate::fixture::*;

const STALE: TransferStatus = Unknown(UnknownReason::StaleDetailsKey);

/// `hash` stands for the content, and `seal` for the randomness of one encryption.
pub fn add_details(transfer: &Transfer, hash: u8, seal: u8, payee_key_number: u32) -> Transfer {
    let details = SealedDetails {
        hash: Digest([hash; 32]),
        payee_key_number,
        ..SealedDetails::from_random_bytes(500, |bytes| bytes.fill(seal))
    };
    Transfer {
        details: Some(details.into()),
        ..transfer.clone()
    }
}

/// Returns the number of the bank's key afterwards.
pub fn set_key(fixture: &mut Fixture, bank: u32, number: u32) -> Option<u32> {
    let public_key = [number as u8; 32];
    let operation = Operation::SetDetailsKey(DetailsKey { number, public_key });
    match fixture.execute_operation(bank, operation) {
        Outcome::DetailsKeys(keys) => keys[0].map(|key| key.number),
        outcome => panic!("expected a key, got {outcome:?}"),
    }
}

/// Returns the extension of bank 1's transfer 1, as this release and an earlier program read it.
fn read_extensions(fixture: &mut Fixture) -> [RecordExtension; 2] {
    let query = Operation::Query {
        nonce: [0; 16],
        query: Query::Transfer(build_key(1, 1)),
    };
    let requests = [
        fixture.cluster.sign_call(BankId(1), 0, &query),
        (fixture.cluster).sign_request(Submitter::Bank(BankId(1)), &query),
    ];
    requests.map(
        |request| match decode(&encode(&fixture.execute_request(request))) {
            Ok(Outcome::Transfer(Some(record))) => record.extension,
            outcome => panic!("expected a record, got {outcome:?}"),
        },
    )
}

fn build_return(fixture: &Fixture, id: u128, original_id: u128, amount: u64) -> Transfer {
    Transfer {
        return_of: Some(Return {
            original_id: original_id.into(),
            reason: ReasonCode::UNSPECIFIED,
        }),
        ..fixture.build_transfer(id, 1, amount)
    }
}

#[test]
fn resend_with_other_seals_is_the_same_payment_and_other_details_conflict() {
    let mut fixture = Fixture::new();
    let plain = fixture.build_transfer(1, 2, 100);
    set_key(&mut fixture, 2, 1);
    let first = fixture.send_transfer(1, &add_details(&plain, 1, 1, 1));
    assert_eq!(first.status, Settled);
    set_key(&mut fixture, 2, 2);
    for key_number in [0, 1, 2] {
        let result = fixture.send_transfer(1, &add_details(&plain, 1, 2, key_number));
        assert_eq!((result.status, result.is_duplicate), (Settled, true));
    }
    for other in [add_details(&plain, 2, 1, 2), plain] {
        let status = fixture.send_transfer(1, &other).status;
        assert_eq!(status, Conflict(FirstStatus::Settled));
    }
    assert_eq!(fixture.get_balances()[..2], [900, 1100]);
}

#[test]
fn payee_without_a_key_rejects_only_a_new_id_and_for_good() {
    for version in [RuleVersion::V1, RuleVersion::V3] {
        let mut fixture = Fixture::new();
        fixture.cluster.rule_version = version;
        let [paid, unpaid] = [1, 2].map(|id| fixture.build_transfer(id, 2, 100));
        fixture.send_transfer(1, &paid);
        fixture.cluster.rule_version = RuleVersion::V4;
        for key_number in [0, 1] {
            let transfers = [&paid, &unpaid].map(|it| add_details(it, 1, 1, key_number));
            let statuses = extract_statuses(&fixture.send_transfers(1, &transfers));
            assert_eq!(
                statuses,
                [Conflict(FirstStatus::Settled), Rejected(NoDetailsKey)]
            );
            set_key(&mut fixture, 2, 1);
        }
        assert_eq!(fixture.get_balances()[..2], [900, 1100]);
    }
}

#[test]
fn only_the_next_key_number_is_taken_and_it_survives_a_restart() {
    let mut fixture = Fixture::new();
    let numbers = [2, 1, 2, 1, u32::MAX].map(|number| set_key(&mut fixture, 3, number));
    assert_eq!(numbers, [None, Some(1), Some(2), Some(2), Some(2)]);
    fixture.restart();
    let query = Query::DetailsKeys([0, 1, 3, 99].map(BankId).into());
    let key = DetailsKey {
        number: 2,
        public_key: [2; 32],
    };
    let expected = Outcome::DetailsKeys(vec![None, None, Some(key), None]);
    assert_eq!(fixture.execute_query(1, query), expected);
}

#[test]
fn stale_key_gives_no_outcome_to_a_transfer_or_its_chain() {
    let mut fixture = Fixture::new();
    set_key(&mut fixture, 2, 1);
    let linked = Transfer {
        is_linked: true,
        ..fixture.build_transfer(1, 3, 10)
    };
    let last = fixture.build_transfer(2, 2, 100);
    for (key_number, expected) in [(0, STALE), (2, STALE), (1, Settled)] {
        let chain = [linked.clone(), add_details(&last, 1, 1, key_number)];
        let results = fixture.send_transfers(1, &chain);
        assert_eq!(extract_statuses(&results), [expected; 2]);
    }
    set_key(&mut fixture, 1, 1);
    let transfer = add_details(&fixture.build_transfer(3, 2, 1), 1, 1, 1);
    assert_eq!(fixture.send_transfer(1, &transfer).status, STALE);
    assert_eq!(fixture.get_balances()[..3], [890, 1100, 1010]);
}

#[test]
fn stale_key_gives_no_outcome_to_any_new_transfer_of_its_request() {
    for (version, expected) in [(RuleVersion::V4, Settled), (RuleVersion::V5, STALE)] {
        let mut fixture = Fixture::new();
        fixture.cluster.rule_version = version;
        set_key(&mut fixture, 2, 1);
        let [repeat, earlier, later] = [1, 2, 3].map(|id| fixture.build_transfer(id, 3, 10));
        fixture.send_transfer(1, &repeat);
        let plain = fixture.build_transfer(4, 2, 100);
        let mut transfers = [repeat, earlier, add_details(&plain, 1, 1, 0), later];
        let statuses = extract_statuses(&fixture.send_transfers(1, &transfers));
        assert_eq!(statuses, [Settled, expected, STALE, expected]);
        transfers[2] = add_details(&plain, 1, 1, 1);
        let statuses = extract_statuses(&fixture.send_transfers(1, &transfers));
        assert_eq!(statuses, [Settled; 4]);
        assert_eq!(fixture.get_balances()[..3], [870, 1100, 1030]);
    }
}

#[test]
fn reservation_keeps_no_ciphertext_and_its_entries_have_deadline_details_and_reason() {
    let mut fixture = Fixture::new();
    set_key(&mut fixture, 2, 1);
    let expires_at = Some(Timestamp(fixture.time.0 + 10_000));
    let transfer = Transfer {
        is_two_phase: true,
        expires_at,
        ..fixture.build_transfer(1, 2, 100)
    };
    let height = (fixture.send_transfer(1, &add_details(&transfer, 1, 0xab, 1))).height;
    let snapshot = fixture.ledger.encode_snapshot();
    assert!(!snapshot.windows(16).any(|bytes| bytes == [0xab; 16]));
    fixture.restart();
    let reason = "AC04".parse().unwrap();
    let resolution = Resolution {
        key: build_key(1, 1),
        decision: Decision::RejectFor(reason),
        created_at: fixture.time,
    };
    let outcome = fixture.execute_operation(2, Operation::Resolve(vec![resolution]));
    assert_eq!(
        extract_results(outcome)[0].status,
        Rejected(RejectedByPayee)
    );
    let [reservation, release] = [0, 1].map(|index| fixture.get_entries(1)[index].extras);
    assert_eq!(reservation.expires_at, expires_at);
    assert_eq!(reservation.details.unwrap().position.height, height);
    assert_eq!(release.details, reservation.details);
    assert_eq!(release.reject_reason, Some(RejectedByPayee));
    assert_eq!(release.payee_reason, Some(reason));
    let expected = RecordExtension {
        payee_reason: Some(reason),
        ..RecordExtension::default()
    };
    assert_eq!(
        read_extensions(&mut fixture),
        [expected, RecordExtension::default()]
    );
}

#[test]
fn returns_never_exceed_their_original_in_sum() {
    let mut fixture = Fixture::new();
    let original = fixture.build_transfer(1, 2, 100);
    fixture.send_transfer(1, &original);
    let returns = [(10, 60), (10, 60), (11, 41), (12, 30)];
    let returns = returns.map(|(id, amount)| build_return(&fixture, id, 1, amount));
    assert_eq!(
        extract_statuses(&fixture.send_transfers(2, &returns)),
        [Settled, Settled, Rejected(ReturnTooLarge), Settled]
    );
    // A later resend rewrites the original's record.
    fixture.run_for(ID_WINDOW / 2);
    assert!((fixture.send_transfer(1, &fixture.build_transfer(1, 2, 100))).is_duplicate);
    fixture.restart();
    let returns = [(13, 11), (14, 10), (15, 1)];
    let returns = returns.map(|(id, amount)| build_return(&fixture, id, 1, amount));
    assert_eq!(
        extract_statuses(&fixture.send_transfers(2, &returns)),
        [Rejected(ReturnTooLarge), Settled, Rejected(ReturnTooLarge)]
    );
    assert_eq!(fixture.get_balances()[..2], [1000, 1000]);
    let entry = fixture.get_entries(1).last().unwrap();
    assert_eq!(entry.extras.return_of, returns[1].return_of);
    assert_eq!(
        read_extensions(&mut fixture).map(|it| it.returned),
        [Some(Amount(100)), None]
    );
}

#[test]
fn return_needs_a_settled_original_to_its_payer_and_cover() {
    let mut fixture = Fixture::new();
    let pending = Transfer {
        is_two_phase: true,
        ..fixture.build_transfer(2, 2, 100)
    };
    let originals = [
        fixture.build_transfer(1, 3, 100),
        pending,
        fixture.build_transfer(3, 2, 5000),
        fixture.build_transfer(4, 2, 100),
    ];
    fixture.send_transfers(1, &originals);
    let returns = [1, 2, 3, 9].map(|id| build_return(&fixture, 10 + id, id, 1));
    let statuses = extract_statuses(&fixture.send_transfers(2, &returns));
    assert_eq!(statuses, [Rejected(OriginalNotFound); 4]);

    // A return without cover uses up nothing of its original.
    fixture.send_transfer(2, &fixture.build_transfer(20, 4, 1100));
    let status = fixture
        .send_transfer(2, &build_return(&fixture, 21, 4, 100))
        .status;
    assert_eq!(status, Rejected(InsufficientFunds));
    fixture.send_transfer(4, &fixture.build_transfer(1, 2, 100));
    let status = fixture
        .send_transfer(2, &build_return(&fixture, 22, 4, 100))
        .status;
    assert_eq!(status, Settled);
    let status = fixture
        .send_transfer(2, &build_return(&fixture, 22, 1, 100))
        .status;
    assert_eq!(status, Conflict(FirstStatus::Settled));
}

#[test]
fn request_with_a_two_phase_or_chained_return_is_invalid() {
    let fixture = Fixture::new();
    let (plain, returned) = (
        fixture.build_transfer(1, 1, 1),
        build_return(&fixture, 2, 1, 1),
    );
    let link = |transfer: &Transfer| Transfer {
        is_linked: true,
        ..transfer.clone()
    };
    let two_phase = Transfer {
        is_two_phase: true,
        ..returned.clone()
    };
    for transfers in [
        vec![link(&returned), plain.clone()],
        vec![link(&plain), returned],
        vec![two_phase],
    ] {
        let (submitter, key) = (Submitter::Bank(BankId(2)), PublicKey([0; 32]));
        let result = UnsignedRequest::new(submitter, key, &Operation::Transfers(transfers));
        assert!(result.is_err_and(|error| error.to_string().contains("two-phase or in a chain")));
    }
}

#[test]
fn notice_needs_details_and_no_original_and_moves_no_money() {
    let mut fixture = Fixture::new();
    set_key(&mut fixture, 1, 1);
    let without_details = build_return(&fixture, 1, 9, 0);
    let without_subject = add_details(&fixture.build_transfer(2, 1, 0), 1, 1, 1);
    let notice = add_details(&build_return(&fixture, 3, 9, 0), 1, 1, 1);
    let results = fixture.send_transfers(2, &[without_details, without_subject, notice.clone()]);
    assert_eq!(
        extract_statuses(&results),
        [Rejected(ZeroAmount), Rejected(ZeroAmount), Settled]
    );
    assert!(fixture.send_transfer(2, &notice).is_duplicate);
    assert_eq!(fixture.get_balances()[..2], [1000, 1000]);
    for bank in [1, 2] {
        let entries = &fixture.store.entries[&(BankId(bank), Currency::EUR)];
        let kinds: Vec<_> = entries.iter().map(|entry| entry.kind).collect();
        assert_eq!(kinds, [EntryKind::Notice]);
        assert_eq!(entries[0].extras.return_of, notice.return_of);
    }
}

#[test]
fn notice_is_stopped_only_by_a_full_suspension() {
    let bank = BankId(2);
    let cases = [
        (AdminAction::SuspendDebits { bank }, Settled),
        (AdminAction::SuspendBank { bank }, Rejected(PayerSuspended)),
    ];
    for (action, expected) in cases {
        let mut fixture = Fixture::new();
        set_key(&mut fixture, 1, 1);
        fixture.execute_action(action).unwrap();
        let notice = add_details(&build_return(&fixture, 3, 9, 0), 1, 1, 1);
        assert_eq!(fixture.send_transfer(2, &notice).status, expected);
    }
}
