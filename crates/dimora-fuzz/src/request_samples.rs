//! Valid requests that use every operation, query and administration action.

use std::sync::Arc;

use dimora_ledger::testing::{TEST_BALANCE, derive_test_key};
use dimora_types::*;

use crate::samples::*;

/// The node whose key [`build_actions`] replaces.
pub const REKEYED_NODE: NodeId = NodeId(2);

pub fn derive_new_node_key() -> PublicKey {
    derive_test_key(Submitter::Bank(BankId(41))).public_key()
}

/// Returns one action of each kind that can be submitted.
pub fn build_actions() -> Vec<AdminAction> {
    let derive_public_key = |id| derive_test_key(Submitter::Bank(BankId(id))).public_key();
    let (bank, node) = (BankId(4), REKEYED_NODE);
    let member = Bank {
        id: bank,
        name: "bank-4".parse().expect("the name is valid"),
        bic: "AAAADEFFXXX".parse().ok(),
        member_id: "4".parse().ok(),
        public_key: derive_public_key(40),
        is_suspended: false,
    };
    let reference = Reference::new("T2 4711").expect("the reference is valid");
    let batch_member = Bank {
        id: BankId(5),
        name: "bank-5".parse().expect("the name is valid"),
        bic: None,
        member_id: None,
        public_key: derive_public_key(5),
        is_suspended: false,
    };
    let mut cut_off = CutOff::with_fixed_offset(18 * 3600, 3600);
    cut_off.offsets.push(ZoneOffset {
        first_day: Day::from_time(TIME).next(),
        utc_offset_s: 7200,
    });
    vec![
        AdminAction::RegisterBank(Box::new(member)),
        AdminAction::SetBankKey {
            bank,
            public_key: derive_public_key(4),
        },
        AdminAction::SuspendBank { bank },
        AdminAction::ResumeBank { bank },
        AdminAction::Fund {
            bank,
            amount: TEST_BALANCE,
        },
        AdminAction::Withdraw {
            bank,
            amount: TEST_BALANCE,
        },
        AdminAction::SetCreditLimit {
            bank,
            limit: TEST_BALANCE,
        },
        AdminAction::SetOperators(CLUSTER.file.directory().operators().clone()),
        AdminAction::SetNodeAddress {
            node,
            address: "localhost:0".parse().expect("the label is valid"),
        },
        AdminAction::SetNodeKey {
            node,
            public_key: derive_new_node_key(),
        },
        AdminAction::RevokeNodeKey {
            node,
            revocation: Revocation {
                last_height: 1,
                last_view: View(0),
            },
        },
        AdminAction::Batch(Box::new(ActionBatch::new(
            vec![
                AdminAction::RegisterBank(Box::new(batch_member)),
                AdminAction::Fund {
                    bank: BankId(5),
                    amount: TEST_BALANCE,
                },
                AdminAction::SuspendDebits { bank },
                AdminAction::ResumeDebits { bank },
            ],
            Digest([7; 32]),
        ))),
        AdminAction::SetMarkerLimit { limit: 1 << 20 },
        AdminAction::SetRetention(RetentionRule {
            pruning_nodes: vec![node],
            prune_below_height: Some(1),
            keep_log_mib: Some(64),
        }),
        AdminAction::FundWithReference {
            bank,
            amount: TEST_BALANCE,
            reference: reference.clone(),
        },
        AdminAction::WithdrawWithReference {
            bank,
            amount: TEST_BALANCE,
            reference,
        },
        AdminAction::SetCutOff(cut_off),
        AdminAction::RegisterAuditor {
            public_key: derive_public_key(42),
        },
        AdminAction::RevokeAuditor {
            public_key: derive_public_key(42),
        },
        AdminAction::AddBankKey {
            bank,
            public_key: derive_public_key(43),
        },
        AdminAction::SetNodeBar {
            node,
            is_barred: true,
        },
    ]
}

/// Returns requests that use every operation, and that leave one transfer pending.
pub fn build_requests() -> Vec<Arc<SignedRequest>> {
    let build_transfer = |id: u128| Transfer {
        reference: Reference::new("é 17").expect("the reference is valid"),
        expires_at: (id == 2).then_some(Timestamp(TIME.0 + 60_000)),
        is_two_phase: id > 1,
        is_linked: id == 1,
        details: (id == 3).then(|| {
            Arc::new(SealedDetails {
                hash: Digest([1; 32]),
                payee_key_number: 1,
                payer_key_number: 0,
                ciphertext: [2; 3].into(),
            })
        }),
        repeat_checks: RepeatChecks {
            is_undated: id != 2,
            guards: [
                (id == 1).then(|| Guard::new("key", &id, GuardMode::AnyOutcome)),
                None,
            ],
            extra_guards: [
                None,
                Some(Guard::new("extra", "value", GuardMode::OnSuccess)),
            ],
            customer_digest: (id == 3).then_some(7),
        },
        note: (PayerNote::new(b"TP-1").filter(|_| id == 1)).map(Arc::new),
        ..Transfer::new(id.into(), BankId(2), Amount(1250), Currency::EUR, TIME)
    };
    let key = TransferKey {
        payer: BankId(1),
        id: 2.into(),
    };
    let resolution = Resolution {
        key,
        decision: Decision::Accept,
        created_at: TIME,
    };
    let queries = [
        Query::Accounts,
        Query::Transfer(key),
        Query::Transfers(vec![key]),
        Query::FindBank("AAAADEFF123".parse().expect("the alias is valid")),
        Query::GetBank(BankId(1)),
        Query::AdminSequence,
        Query::TimeFalls,
        Query::HasUnguardedIds,
        Query::Guards(vec![dimora_types::GuardLookup {
            created_at: dimora_types::Timestamp(1),
            checks: RepeatChecks {
                guards: [
                    Some(Guard::new("key", "value", GuardMode::AnyOutcome)),
                    None,
                ],
                ..RepeatChecks::NONE
            },
        }]),
        Query::DetailsKeys(vec![BankId(2)]),
    ];
    let sign_as_bank =
        |id, operation| CLUSTER.sign_request(Submitter::Bank(BankId(id)), &operation);
    let returned = Transfer {
        return_of: Some(Return {
            original_id: 1.into(),
            reason: ReasonCode::UNSPECIFIED,
        }),
        ..Transfer::new(1.into(), BankId(1), Amount(1), Currency::EUR, TIME)
    };
    let bound = Some(Bound {
        time: TIME,
        entry_count: Some(1),
    });
    let pin = PinRequest {
        currency: Currency::EUR,
        start: bound,
        end: None,
    };
    let mut requests = vec![
        sign_as_bank(
            2,
            Operation::SetDetailsKey(DetailsKey {
                number: 1,
                public_key: [3; 32],
            }),
        ),
        sign_as_bank(
            1,
            Operation::Transfers((1..=3).map(build_transfer).collect()),
        ),
        sign_as_bank(2, Operation::Resolve(vec![resolution])),
        CLUSTER.sign_call(BankId(2), 0, &Operation::Transfers(vec![returned])),
        sign_as_bank(1, Operation::Pin(pin)),
    ];
    requests.extend(
        (1..)
            .zip(build_actions())
            .map(|(number, each)| CLUSTER.sign_command(number, each)),
    );
    requests.extend(queries.map(|query| {
        sign_as_bank(
            2,
            Operation::Query {
                nonce: [1; 16],
                query,
            },
        )
    }));
    requests.extend(build_evidence().into_iter().map(|evidence| {
        CLUSTER.sign_request(
            Submitter::Node(NodeId(1)),
            &Operation::RecordEvidence(evidence),
        )
    }));
    requests
}
