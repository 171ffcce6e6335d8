//! Which updates of a cluster file count.

use dimora_types::*;

use crate::example::*;

const NEW_NODE_SEED: u8 = 0x31;
const GENESIS_SIGNERS: [(u8, u8); 2] = [(0, 0x10), (2, 0x12)];

fn load_file(updates: &[ClusterUpdate]) -> Result<ClusterFile, ClusterFileError> {
    let spec = ClusterSpec {
        updates: updates.to_vec(),
        ..build_spec()
    };
    ClusterFile::from_toml(&toml::to_string(&spec).unwrap())
}

fn get_error(updates: &[ClusterUpdate]) -> String {
    load_file(updates).unwrap_err().to_string()
}

fn strip_receipts(updates: &[ClusterUpdate]) -> Vec<ClusterUpdate> {
    updates.iter().map(|it| it.command.clone().into()).collect()
}

/// Replaces the key of node 1, revokes it, and suspends bank 1.
fn build_history() -> [ClusterUpdate; 3] {
    let (node, public_key) = (NodeId(1), derive_key(NEW_NODE_SEED).public_key());
    let revocation = Revocation {
        last_height: 7,
        last_view: View(0),
    };
    let change = AdminAction::SetNodeKey { node, public_key };
    let change = build_update(None, 2, change, &GENESIS_SIGNERS);
    let revoke = AdminAction::RevokeNodeKey { node, revocation };
    let revoke = build_update(Some(&change), 3, revoke, &GENESIS_SIGNERS);
    let suspend = AdminAction::SuspendBank { bank: BankId(1) };
    let suspend = build_update(Some(&revoke), 5, suspend, &[(0, 0x10), (1, NEW_NODE_SEED)]);
    [change, revoke, suspend]
}

fn build_certificate(signers: &[(u8, u8)]) -> BlockCertificate {
    let header = BlockHeader {
        height: 5,
        time: CREATED_AT,
        chain_hash: Digest([1; 32]),
        state_hash: Digest([2; 32]),
        outcome_root: Digest([3; 32]),
    };
    let replies = sign_as_nodes(
        &header.compute_signing_digest(&compute_cluster_id()),
        signers,
    );
    BlockCertificate { header, replies }
}

#[test]
fn proven_updates_change_the_members_under_the_same_cluster_id() {
    let history = build_history();
    let (file, genesis) = (load_file(&history).unwrap(), load_file(&[]).unwrap());
    assert_eq!(
        (file.updates(), file.cluster_id()),
        (&history[..], genesis.cluster_id())
    );
    assert!(file.directory().banks()[0].is_suspended);
    assert_eq!(
        file.nodes()[1].public_key,
        derive_key(NEW_NODE_SEED).public_key()
    );
    assert_eq!(file.chain().last_sequence(), 5);
    assert_ne!(
        file.compute_update_digest(),
        genesis.compute_update_digest()
    );
    assert_eq!(genesis.extend(&history).unwrap().to_toml(), file.to_toml());
}

#[test]
fn a_file_with_a_gap_is_refused() {
    let [change, revoke, suspend] = build_history();
    for updates in [vec![change.clone(), suspend.clone()], vec![revoke.clone()]] {
        assert!(get_error(&updates).contains("an earlier update is missing"));
    }
    let mut relinked = suspend;
    relinked.receipt.as_mut().unwrap().previous = change.command.compute_digest();
    assert!(get_error(&[change.clone(), relinked]).contains("invalid signature"));
    let after_unproven = load_file(&[change.command.into(), revoke]).unwrap();
    assert!(after_unproven.updates().is_empty());
}

#[test]
fn a_receipt_needs_enough_nodes_under_their_keys_of_that_time() {
    let [change, revoke, suspend] = build_history();
    for (signers, expected) in [
        (&[(0, 0x10)][..], "2 different nodes"),
        (&[(0, 0x10), (0, 0x10)], "2 different nodes"),
        (&[(0, 0x10), (1, 0x11)], "invalid signature of node 1"),
        (&[(0, 0x10), (9, 0x12)], "invalid signature of node 9"),
    ] {
        let forged = build_update(Some(&revoke), 5, suspend.command.action.clone(), signers);
        let message = get_error(&[change.clone(), revoke.clone(), forged]);
        assert!(message.contains(expected), "{message}");
    }
    let mut unsigned = change;
    unsigned.command.signatures.clear();
    assert!(get_error(&[unsigned]).contains("0 valid operator signatures"));
}

#[test]
fn operators_alone_grant_nothing() {
    let file = load_file(&strip_receipts(&build_history())).unwrap();
    let genesis = load_file(&[]).unwrap();
    assert_eq!(file.unproven_updates().len(), 3);
    assert_eq!(
        (file.directory(), file.nodes()),
        (genesis.directory(), genesis.nodes())
    );
    assert_eq!(
        file.compute_update_digest(),
        genesis.compute_update_digest()
    );
    let certificate = build_certificate(&[(0, 0x10), (1, NEW_NODE_SEED)]);
    assert!(certificate.verify(file.committee()).is_err());
}

#[test]
fn a_revoked_key_counts_in_no_certificate_even_if_the_revocation_is_unproven() {
    let history = build_history();
    for updates in [history.to_vec(), strip_receipts(&history)] {
        let file = load_file(&updates).unwrap();
        let (height, node) = (5, NodeId(1));
        assert_eq!(
            build_certificate(&[(0, 0x10), (1, 0x11)]).verify(file.committee()),
            Err(BlockCertificateError::RevokedKey { height, node })
        );
        let with_spare_reply = build_certificate(&[(0, 0x10), (1, 0x11), (2, 0x12)]);
        assert_eq!(with_spare_reply.verify(file.committee()), Ok(()));
    }
}

#[test]
fn a_replaced_key_cannot_skip_the_unproven_update_that_replaces_it() {
    let history = build_history();
    let file = load_file(&strip_receipts(&history)).unwrap();
    let action = history[2].command.action.clone();
    let skip = build_update(None, 5, action, &[(0, 0x10), (1, 0x11)]);
    assert!(file.extend(&[skip]).is_err());

    let partly_proven = file.extend(&history[..1]).unwrap();
    assert_eq!(partly_proven.unproven_updates().len(), 2);
    let proven = partly_proven.extend(&history[1..]).unwrap();
    assert_eq!(proven.spec().updates, history);
}

#[test]
fn an_executed_command_displaces_a_cancelled_one() {
    let cancelled = build_update(None, 2, AdminAction::SuspendBank { bank: BankId(2) }, &[]);
    let file = load_file(&strip_receipts(&[cancelled])).unwrap();
    let file = file.extend(&build_history()[..1]).unwrap();
    assert!(file.unproven_updates().is_empty());
    assert!(!file.claimed_directory().banks()[1].is_suspended);
}

#[test]
fn a_file_extends_only_its_own_prefixes() {
    let history = build_history();
    let (short, long) = (
        load_file(&history[..1]).unwrap(),
        load_file(&history).unwrap(),
    );
    assert!(long.is_extension_of(short.spec()));
    assert!(!short.is_extension_of(long.spec()));
    let action = AdminAction::SuspendBank { bank: BankId(2) };
    let fork = load_file(&[build_update(None, 2, action, &GENESIS_SIGNERS)]).unwrap();
    assert!(!long.is_extension_of(fork.spec()));
    assert!(!long.is_extension_of(&build_spec().with_random_nonce()));
}

#[test]
fn updates_without_receipts_count_only_under_their_digest() {
    let history = build_history();
    let expected = load_file(&history[..2]).unwrap().compute_update_digest();
    let mut updates = strip_receipts(&history[..2]);
    updates.push(history[2].clone());
    let file = load_file(&updates).unwrap();
    assert_eq!(file.compute_unproven_digest(), Some(expected));
    let accepted = file.accept_updates(&expected).unwrap();
    assert_eq!(
        accepted.committee(),
        load_file(&history).unwrap().committee()
    );
    assert_eq!(accepted.updates(), updates);
    assert!(
        ClusterFile::from_toml(&accepted.to_toml())
            .unwrap()
            .updates()
            .is_empty()
    );

    // A truncated file lacks the revocation, and a longer one has an update that nothing proves.
    for length in [1, 3] {
        let file = load_file(&strip_receipts(&history[..length])).unwrap();
        let error = file.accept_updates(&expected).unwrap_err();
        assert!(matches!(error, ClusterFileError::WrongUpdateDigest(_)));
    }
    let action = history[2].command.action.clone();
    updates[2] = build_update(Some(&history[1]), 5, action, &[(0, 0x10), (1, 0x11)]);
    let forged = load_file(&updates).unwrap();
    assert!(forged.accept_updates(&expected).is_err());
    assert_eq!(
        forged.extend(&history[..2]).unwrap().updates(),
        &history[..2]
    );
}

#[test]
fn an_unproven_key_neither_counts_nor_invalidates_a_certificate() {
    let file = load_file(&strip_receipts(&build_history())).unwrap();
    let verify = |signers| build_certificate(signers).verify(file.committee());
    let (height, node) = (5, NodeId(1));
    assert_eq!(
        verify(&[(0, 0x10), (1, NEW_NODE_SEED)]),
        Err(BlockCertificateError::UnprovenKey { height, node })
    );
    assert_eq!(verify(&[(0, 0x10), (1, NEW_NODE_SEED), (2, 0x12)]), Ok(()));
    let committee = file.committee().without_revoked_keys();
    assert_eq!(
        committee.at_view(View(0)).get_accepted_keys(node).count(),
        0
    );
}

#[test]
fn each_new_cluster_has_its_own_id() {
    let [first, second] =
        [(); 2].map(|()| ClusterFile::new(build_spec().with_random_nonce()).unwrap());
    assert_ne!(first.cluster_id(), second.cluster_id());
    let reloaded = ClusterFile::from_toml(&first.to_toml()).unwrap();
    assert_eq!(reloaded.cluster_id(), first.cluster_id());
    let without_nonce = ClusterSpec {
        nonce: None,
        ..first.spec().clone()
    };
    assert!(matches!(
        ClusterFile::new(without_nonce),
        Err(ClusterFileError::Nonce)
    ));
}
