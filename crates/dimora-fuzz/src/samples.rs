//! Valid values of a cluster with 4 nodes and 3 banks, from which the seeds are built.

use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_ledger::testing::{TestCluster, derive_test_key};
use dimora_ledger::{Ledger, MemoryStore};
use dimora_types::*;

use crate::request_samples::build_requests;

pub static CLUSTER: LazyLock<TestCluster> = LazyLock::new(|| TestCluster::new(4, 3));
pub const TIME: Timestamp = Timestamp(1_800_000_000_000);
pub const NEXT_DAY_TIME: Timestamp = Timestamp(TIME.0 + 1000 * DAY_S as u64);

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

pub fn sign_as_operators(mut command: SignedCommand) -> SignedCommand {
    for operator in [0, 1].map(Submitter::Operator) {
        command.add_signature(CLUSTER.file.cluster_id(), &derive_test_key(operator));
    }
    command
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

/// Returns the state after [`build_history`] and a block that closes its day.
pub fn build_closed_day() -> (Ledger, MemoryStore) {
    let History {
        block,
        mut ledger,
        mut store,
        ..
    } = build_history();
    let block = CLUSTER.build_block(Some(&block), NEXT_DAY_TIME, Vec::new());
    (ledger.execute_block(&mut store, &block)).expect("the block is the second");
    (ledger, store)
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
