//! The published vectors and result codes are those of the implementation.

use std::collections::BTreeMap;
use std::sync::Arc;

use dimora_types::*;

use crate::example::*;

fn read_page(name: &str) -> String {
    std::fs::read_to_string(format!("{}/../../docs/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

fn read_vectors() -> BTreeMap<String, String> {
    toml::from_str(&read_page("wire-format-vectors.toml")).unwrap()
}

#[test]
fn the_published_vectors_match() {
    let (cluster_id, transfer) = (compute_cluster_id(), build_transfer());
    let key = TransferKey {
        payer: BankId(1),
        id: transfer.id,
    };
    let request = Arc::new(sign_transfers(vec![transfer.clone()]).unwrap());
    let expires_at = Some(Timestamp(CREATED_AT.0 + 10_000));
    let flagged = Transfer {
        expires_at,
        is_two_phase: true,
        is_linked: true,
        ..transfer.clone()
    };
    let resolution = Resolution {
        key,
        decision: Decision::Accept,
        created_at: CREATED_AT,
    };
    let build_outcome = |status, is_duplicate| {
        Outcome::Transfers(vec![TransferResult {
            status,
            height: 7,
            is_duplicate,
            is_replay: false,
        }])
    };
    let settled = build_outcome(TransferStatus::Settled, false);
    let rejected = build_outcome(
        TransferStatus::Rejected(RejectReason::InsufficientFunds),
        true,
    );
    let account = AccountState {
        currency: Currency::EUR,
        balance: Balance(-1250),
        reserved: Amount(100),
        credit_limit: Amount(5000),
        entry_count: 3,
    };
    let record = TransferRecord {
        status: TransferStatus::Settled,
        details: PaymentDetails::new(&transfer, RuleVersion::V1),
        height: 7,
        retain_until: CREATED_AT.saturating_add(DEFAULT_ID_WINDOW),
        extension: Default::default(),
    };
    let leaf = hash_outcome(&request.digest(), NodeId(3), &settled);
    let header = BlockHeader {
        height: 7,
        time: Timestamp(CREATED_AT.0 + 150),
        chain_hash: Digest([0xaa; 32]),
        state_hash: Digest([0xbb; 32]),
        outcome_root: MerkleTree::build(vec![Digest([0xcc; 32]), leaf]).root(),
    };
    let entry = AccountEntry {
        sequence: 3,
        height: 7,
        time: header.time,
        kind: EntryKind::Transfer,
        direction: Direction::Debit,
        counterparty: Some(BankId(2)),
        id: transfer.id,
        amount: transfer.amount,
        currency: transfer.currency,
        balance: account.balance,
        reference: transfer.reference.clone(),
        extras: Default::default(),
    };
    let reply = Reply::sign(header, NodeId(0), &derive_key(0x10), &cluster_id);
    let funding = AdminAction::Fund {
        bank: BankId(2),
        amount: "5.00 EUR".parse().unwrap(),
    };
    let mut command = SignedCommand::new(1, funding);
    command.add_signature(&cluster_id, &derive_key(OPERATOR_SEED));

    let range = HistoryRange {
        bank: BankId(1),
        currency: Currency::EUR,
        first_sequence: 3,
        entry_count: 1,
    };
    let history_query = ClientMessage::Query {
        id: 9,
        query: NodeQuery::History(range),
    };
    let history_answer = NodeMessage::Answer {
        id: 9,
        result: Ok(Answer::History(vec![entry.clone()])),
    };

    let spec_with_nonce = ClusterSpec {
        nonce: Some(Digest([0xee; 32])),
        ..build_spec().with_random_nonce()
    };
    let suspension = AdminAction::SuspendBank { bank: BankId(2) };
    let update = build_update(None, 2, suspension, &[(0, 0x10), (1, 0x11)]);

    let vectors = [
        ("cluster_id", encode(&cluster_id)),
        (
            "cluster_id_with_nonce",
            encode(&spec_with_nonce.compute_cluster_id()),
        ),
        ("update", encode(&update)),
        ("transfer", encode(&transfer)),
        ("transfer_with_flags", encode(&flagged)),
        ("request_digest", encode(&request.digest())),
        (
            "signing_digest",
            encode(&request.signing_digest(&cluster_id)),
        ),
        (
            "submit_message",
            encode(&ClientMessage::Submit {
                request,
                is_resend: false,
            }),
        ),
        (
            "resolve_operation",
            encode(&Operation::Resolve(vec![resolution])),
        ),
        (
            "query_operation",
            encode(&Operation::Query {
                nonce: [0xdd; 16],
                query: Query::Transfer(key),
            }),
        ),
        ("settled_outcome", encode(&settled)),
        ("rejected_outcome", encode(&rejected)),
        (
            "accounts_outcome",
            encode(&Outcome::Accounts(vec![account])),
        ),
        ("transfer_record", encode(&record)),
        ("account_entry", encode(&entry)),
        ("history_query", encode(&history_query)),
        ("history_answer", encode(&history_answer)),
        ("outcome_leaf", encode(&leaf)),
        ("outcome_root", encode(&header.outcome_root)),
        ("reply_signature", encode(&reply.signature())),
        (
            "command_signature",
            encode(&command.signatures[0].signature),
        ),
    ];
    let vectors = vectors.into_iter().chain(build_version_4_vectors());
    let actual = vectors.map(|(name, bytes)| (name.to_owned(), hex::encode(bytes)));
    assert_eq!(BTreeMap::from_iter(actual), read_vectors());
}

fn build_version_4_vectors() -> [(&'static str, Vec<u8>); 5] {
    let transfer = build_transfer();
    let guards = [GuardMode::AnyOutcome, GuardMode::OnSuccess].map(|mode| {
        Some(Guard {
            key: [0x11; 16],
            value: [0x22; 8],
            mode,
        })
    });
    let with_checks = Transfer {
        repeat_checks: RepeatChecks {
            is_undated: true,
            guards,
            extra_guards: [None; 2],
            customer_digest: Some(7),
        },
        ..transfer.clone()
    };
    let with_details = Transfer {
        details: Some(Arc::new(SealedDetails {
            hash: Digest([0xaa; 32]),
            payee_key_number: 2,
            payer_key_number: 1,
            ciphertext: [0xbb; 3].into(),
        })),
        return_of: Some(Return {
            original_id: transfer.id,
            reason: "AC04".parse().unwrap(),
        }),
        ..transfer.clone()
    };
    let pin = Operation::Pin(PinRequest {
        currency: Currency::EUR,
        start: Some(Bound {
            time: CREATED_AT,
            entry_count: Some(3),
        }),
        end: None,
    });
    let tag = ItemTag::new(&sign_transfers(vec![transfer.clone()]).unwrap().digest(), 1);
    let fingerprint = Fingerprint::compute_tagged(&transfer, tag);
    let similar = TransferStatus::CheckConflict(ConflictReason::SimilarId, FirstStatus::Settled);
    let results = [(TransferStatus::Settled, true), (similar, false)].map(|(status, is_replay)| {
        TransferResult {
            status,
            height: 7,
            is_duplicate: true,
            is_replay,
        }
    });
    [
        ("transfer_with_checks", encode(&with_checks)),
        ("return_with_details", encode(&with_details)),
        ("pin_operation", encode(&pin)),
        ("tagged_fingerprint", fingerprint.as_bytes().to_vec()),
        (
            "repeated_outcome",
            encode(&Outcome::Transfers(results.into())),
        ),
    ]
}

#[test]
fn the_published_result_codes_match() {
    macro_rules! format_rows {
        ($codes:ty) => {
            <$codes>::ALL.iter().map(|code| {
                let number = encode(code)[0];
                format!(
                    "| {number} | `{code}` | {} | {} |",
                    code.iso_code(),
                    code.description()
                )
            })
        };
    }
    let rows = format_rows!(RejectReason).chain(format_rows!(UnknownReason));
    let rows = rows.chain(format_rows!(ConflictReason));
    let mut expected: Vec<_> = rows.chain(format_rows!(RequestFailure)).collect();
    let page = read_page("result-codes.md");
    let is_code_row = |line: &&str| line.as_bytes().get(2).is_some_and(u8::is_ascii_digit);
    let tables = page.lines().filter(|line| line.starts_with('|'));
    let mut actual: Vec<_> = tables.filter(is_code_row).collect();
    actual.sort_unstable();
    expected.sort_unstable();
    assert_eq!(actual, expected);
}
