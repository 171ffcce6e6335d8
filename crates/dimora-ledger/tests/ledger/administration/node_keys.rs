use std::sync::Arc;

use dimora_ledger::testing::derive_test_key;
use dimora_types::AdminAction::*;
use dimora_types::*;
use dimora_watchdog::verify_evidence;

use crate::authorization::build_evidence;
use crate::evidence::endorse_evidence;
use crate::fixture::*;

const NODE: NodeId = NodeId(0);

fn get_old_key() -> SecretKey {
    derive_test_key(Submitter::Node(NODE))
}

fn get_new_key() -> SecretKey {
    SecretKey::from_seed([9; 32])
}

fn build_revocation(last_height: Height, last_view: u64) -> AdminAction {
    RevokeNodeKey {
        node: NODE,
        revocation: Revocation {
            last_height,
            last_view: View(last_view),
        },
    }
}

/// Returns a ledger in which node 0's key has changed in block 1 and view 1.
fn change_key() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.cluster.view = View(1);
    assert_eq!(
        fixture.execute_action(SetNodeKey {
            node: NODE,
            public_key: get_new_key().public_key()
        }),
        Ok(1)
    );
    fixture
}

fn revoke_key(fixture: &mut Fixture) {
    fixture.cluster.view = View(2);
    fixture.execute_action(build_revocation(1, 1)).unwrap();
}

fn get_committee(fixture: &Fixture) -> Committee {
    fixture
        .cluster
        .file
        .with_newer_nodes(fixture.ledger.directory().nodes())
        .committee()
        .clone()
}

fn build_certificate(
    committee: &Committee,
    height: Height,
    signers: [(NodeId, SecretKey); 2],
) -> BlockCertificate {
    let digest = Digest::default();
    let header = BlockHeader {
        height,
        time: START_TIME,
        chain_hash: digest,
        state_hash: digest,
        outcome_root: digest,
    };
    let replies = signers.map(|(node, key)| ReplySignature {
        node,
        signature: *Reply::sign(header, node, &key, committee.cluster_id()).signature(),
    });
    BlockCertificate {
        header,
        replies: replies.into(),
    }
}

#[test]
fn an_old_key_signs_until_it_is_revoked_and_never_submits() {
    let mut fixture = change_key();
    let cluster_id = *fixture.cluster.file.cluster_id();
    let messages = [get_old_key(), get_new_key()]
        .map(|key| Signed::sign(Resignation { view: View(0) }, NODE, &key, &cluster_id));
    let verify_messages =
        |committee: &Committee| [0, 1].map(|index| messages[index].verify(committee));
    assert_eq!(
        verify_messages(fixture.cluster.file.committee()),
        [true, false]
    );
    assert_eq!(verify_messages(&get_committee(&fixture)), [true, true]);

    let query = Operation::Query {
        nonce: [0; 16],
        query: Query::AdminSequence,
    };
    let request = fixture.cluster.sign_request(Submitter::Node(NODE), &query);
    assert_eq!(
        fixture.execute_request(request),
        Outcome::Failed(RequestFailure::WrongKey)
    );

    revoke_key(&mut fixture);
    assert_eq!(verify_messages(&get_committee(&fixture)), [false, true]);
}

#[test]
fn a_revoked_key_verifies_old_evidence_and_no_receipt() {
    let mut fixture = change_key();
    revoke_key(&mut fixture);
    let committee = get_committee(&fixture);
    let other = || (NodeId(1), derive_test_key(Submitter::Node(NodeId(1))));
    let [old, new] = [1, 2]
        .map(|height| build_certificate(&committee, height, [(NODE, get_old_key()), other()]));
    let (height, node) = (1, NODE);
    let revoked_key = dimora_types::BlockCertificateError::RevokedKey { height, node };
    assert_eq!(old.verify(&committee), Err(revoked_key));
    assert!(new.verify(&committee).is_err());
    assert!(old.verify(&committee.without_revoked_keys()).is_err());
    let both_keys = build_certificate(
        &committee,
        1,
        [(NODE, get_old_key()), (NODE, get_new_key())],
    );
    assert!(both_keys.verify(&committee).is_err());

    // Node 0 is the primary of views 0 and 4.
    let [old, new] = [0, 4].map(|view| build_evidence(&fixture, view, NODE.0));
    assert!(verify_evidence(&old, &committee).is_ok());
    assert!(verify_evidence(&new, &committee).is_err());
    let resignation = Signed::sign(
        Resignation { view: View(4) },
        NODE,
        &get_new_key(),
        committee.cluster_id(),
    );
    let current = Evidence {
        view: View(4),
        proof: Proof::Handover(Arc::new(resignation)),
    };
    fixture.cluster.view = View(4);
    for (evidence, is_recorded) in [(old, false), (new, false), (current, true)] {
        let operation = Operation::RecordEvidence(endorse_evidence(&fixture, 1, &evidence));
        let request = fixture
            .cluster
            .sign_request(Submitter::Node(NodeId(1)), &operation);
        assert_eq!(
            fixture.execute_request(request) == Outcome::EvidenceRecorded,
            is_recorded
        );
    }
}

#[test]
fn an_invalid_change_of_a_node_is_refused() {
    let mut fixture = change_key();
    fixture.cluster.view = View(2);
    let (old_key, unused_key) = (
        get_old_key().public_key(),
        SecretKey::from_seed([8; 32]).public_key(),
    );
    let address: Label = "localhost".parse().unwrap();
    let view_error = AdminError::InvalidLastView {
        key_view: View(1),
        view: View(2),
    };
    let cases = [
        (
            build_revocation(0, 1),
            AdminError::InvalidLastHeight {
                key_height: 1,
                height: 2,
            },
        ),
        (
            build_revocation(3, 1),
            AdminError::InvalidLastHeight {
                key_height: 1,
                height: 3,
            },
        ),
        (build_revocation(1, 0), view_error.clone()),
        (build_revocation(1, 2), view_error),
        (
            SetNodeKey {
                node: NODE,
                public_key: old_key,
            },
            AdminError::KeyInUse(old_key),
        ),
        (
            SetBankKey {
                bank: BankId(1),
                public_key: old_key,
            },
            AdminError::KeyInUse(old_key),
        ),
        (
            SetNodeKey {
                node: NodeId(1),
                public_key: unused_key,
            },
            AdminError::TooManyKeyChanges,
        ),
        (
            SetNodeKey {
                node: NodeId(4),
                public_key: unused_key,
            },
            AdminError::UnknownNode(NodeId(4)),
        ),
        (
            SetNodeAddress {
                node: NODE,
                address: address.clone(),
            },
            AdminError::InvalidAddress(address),
        ),
    ];
    for (action, expected) in cases {
        assert_eq!(fixture.execute_action(action), Err(expected));
    }
    revoke_key(&mut fixture);
    assert_eq!(
        fixture.execute_action(build_revocation(1, 1)),
        Err(AdminError::NoRetiringKey(NODE))
    );
    fixture
        .execute_action(SetNodeKey {
            node: NodeId(1),
            public_key: unused_key,
        })
        .unwrap();
}
