//! Valid values of a cluster with 4 nodes and 3 banks, from which the seeds are built.

use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_ledger::testing::{TEST_BALANCE, TestCluster, derive_test_key};
use dimora_ledger::{Ledger, MemoryStore};
use dimora_types::*;

pub static CLUSTER: LazyLock<TestCluster> = LazyLock::new(|| TestCluster::new(4, 3));
pub const TIME: Timestamp = Timestamp(1_800_000_000_000);

/// Decodes `input`, and checks that it is the only encoding of its value.
pub fn decode_canonical<T: BorshDeserialize + BorshSerialize>(input: &[u8]) -> Option<T> {
    let value = decode(input).ok()?;
    assert_eq!(encode(&value), input, "two encodings decode to one value");
    Some(value)
}

pub fn sign_as_node<T: Signable>(node: u8, content: T) -> Arc<Signed<T>> {
    let key = derive_test_key(Submitter::Node(NodeId(node)));
    Arc::new(Signed::sign(
        content,
        NodeId(node),
        &key,
        CLUSTER.file.cluster_id(),
    ))
}

pub fn build_complaint(node: u8) -> Arc<Signed<Complaint>> {
    let finding = Finding {
        rule: Rule::Overtake,
        measured_ms: 1200,
        transfers_per_s: vec![75, 100],
        held_batches: vec![HeldBatch {
            lane: NodeId(1),
            height: 9,
            delay_ms: 1200,
        }],
        banks: vec![BankId(2), BankId(1)],
    };
    sign_as_node(
        node,
        Complaint {
            view: View(0),
            issued_at: TIME,
            finding,
        },
    )
}

pub fn build_evidence() -> Vec<Evidence> {
    let build_proposal = |time| {
        CLUSTER
            .build_block(None, Timestamp(time), Vec::new())
            .proposal
    };
    let proofs = [
        Proof::Complaints((1..4).map(build_complaint).collect()),
        Proof::Misbehavior {
            first: build_proposal(1),
            second: build_proposal(2),
        },
        Proof::Handover(sign_as_node(0, Resignation { view: View(0) })),
        Proof::Resignation(sign_as_node(
            0,
            ForcedResignation {
                view: View(0),
                reason: ResignationReason::StaleTime,
            },
        )),
    ];
    proofs
        .map(|proof| {
            let (view, cause) = (View(0), Some(proof.get_cause()));
            let endorsements = (1..3).map(|node| {
                sign_as_node(
                    node,
                    Endorsement {
                        view,
                        cause,
                        finding: None,
                        needs_attestations: node == 1,
                    },
                )
            });
            let proof = Proof::Endorsed {
                proof: Box::new(proof),
                endorsements: endorsements.collect(),
            };
            Evidence { view, proof }
        })
        .into()
}

/// Returns one action of each kind. In this order all but the last succeed.
pub fn build_actions() -> Vec<AdminAction> {
    let derive_public_key = |id| derive_test_key(Submitter::Bank(BankId(id))).public_key();
    let (bank, node) = (BankId(4), NodeId(2));
    let member = Bank {
        id: bank,
        name: "bank-4".parse().expect("the name is valid"),
        bic: "AAAADEFFXXX".parse().ok(),
        member_id: "4".parse().ok(),
        public_key: derive_public_key(40),
        is_suspended: false,
    };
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
            public_key: derive_public_key(41),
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
                AdminAction::ResumeBank { bank },
                AdminAction::SuspendDebits { bank },
            ],
            Digest([7; 32]),
        ))),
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
        Query::FindBank("AAAADEFF123".parse().expect("the alias is valid")),
        Query::GetBank(BankId(1)),
        Query::AdminSequence,
        Query::HasUnguardedIds,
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

/// The result of executing [`build_requests`] as the first block.
pub struct History {
    pub block: Block,
    pub ledger: Ledger,
    pub store: MemoryStore,
    pub receipts: Vec<Receipt>,
}

pub fn build_history() -> History {
    let block = CLUSTER.build_block(None, TIME, build_requests());
    let (mut ledger, mut store) = (Ledger::new(&CLUSTER.file), MemoryStore::default());
    let outcomes = ledger
        .execute_block(&mut store, &block)
        .expect("the block is the first");
    let lane = NodeId(0);
    let results: Vec<_> = block
        .requests()
        .map(|request| request.digest())
        .zip(outcomes)
        .collect();
    let tree = MerkleTree::build(
        results
            .iter()
            .map(|(digest, each)| hash_outcome(digest, lane, each))
            .collect(),
    );
    let header = BlockHeader {
        height: 1,
        time: TIME,
        chain_hash: block.proposal.digest(),
        state_hash: ledger.state_hash(),
        outcome_root: tree.root(),
    };
    let certificate = certify_header(header);
    let receipts = results
        .into_iter()
        .enumerate()
        .map(|(index, (request_digest, outcome))| {
            let path = tree.get_path(index).expect("the leaf exists");
            Receipt {
                certificate: certificate.clone(),
                proof: OutcomeProof {
                    request_digest,
                    lane,
                    outcome,
                    path,
                },
            }
        });
    History {
        block,
        ledger,
        store,
        receipts: receipts.collect(),
    }
}

pub fn certify_header(header: BlockHeader) -> Arc<BlockCertificate> {
    let sign = |node| ReplySignature {
        node: NodeId(node),
        signature: *sign_as_node(node, header).signature(),
    };
    Arc::new(BlockCertificate {
        header,
        replies: vec![sign(0), sign(1)],
    })
}

/// Returns `node`'s vote vector that acks `proposal`'s cut and votes for it in both phases.
pub fn build_vote_vector(node: u8, proposal: &SignedProposal) -> Arc<SignedVoteVector> {
    let acks = proposal.cut.0.iter().map(|tip| Ack {
        stored: *tip,
        verified_height: tip.height,
    });
    let (view, tip) = (proposal.view, proposal.tip());
    let votes = vec![
        Votes {
            view,
            voted_view: view,
            prepare: tip,
            commit: tip,
        },
        Votes::default(),
    ];
    sign_as_node(
        node,
        VoteVector {
            sequence: 1,
            acks: acks.collect(),
            votes,
        },
    )
}
