//! What counts after a resumption, for a party that holds only the cluster file.

use dimora_ledger::testing::{TestCluster, derive_test_key};
use dimora_types::*;

fn get_node_key(node: NodeId) -> SecretKey {
    derive_test_key(Submitter::Node(node))
}

/// Returns a record whose base is block 11, above the certified block 10.
fn build_update(
    cluster: &ClusterFile,
    era: u32,
    operator_count: u8,
    node_count: u8,
) -> ClusterUpdate {
    build_update_with_commands(cluster, era, operator_count, node_count, Vec::new())
}

fn build_update_with_commands(
    cluster: &ClusterFile,
    era: u32,
    operator_count: u8,
    node_count: u8,
    commands: Vec<EncodedCommand>,
) -> ClusterUpdate {
    let record = EraRecord {
        era,
        previous: *cluster.era_id(),
        previous_update: cluster.chain().last_digest(),
        certified_height: 10,
        digests: vec![Digest([10; 32]), Digest([11; 32])],
        first_view: View(era.into()),
        commands,
        ..cluster.committee().era().record.clone()
    };
    let mut command = SignedCommand::new(era.into(), AdminAction::StartEra(record.into()));
    for operator in 0..operator_count {
        command.add_signature(
            cluster.era_id(),
            &derive_test_key(Submitter::Operator(operator)),
        );
    }
    let era = Era::from_command(&command).unwrap();
    let replies = (0..node_count)
        .map(NodeId)
        .map(|node| era.sign_start(node, &get_node_key(node)));
    let receipt = UpdateReceipt {
        previous: cluster.chain().last_digest(),
        height: 12,
        replies: replies.collect(),
    };
    ClusterUpdate {
        command,
        receipt: Some(receipt),
    }
}

fn certify_block(cluster: &ClusterFile, height: Height, digest_byte: u8) -> BlockCertificate {
    let header = BlockHeader {
        height,
        time: Timestamp(0),
        chain_hash: Digest([digest_byte; 32]),
        state_hash: Digest::default(),
        outcome_root: Digest::default(),
    };
    let message = header.compute_signing_digest(cluster.era_id());
    let replies = [0, 1].map(NodeId).map(|node| ReplySignature {
        node,
        signature: get_node_key(node).sign(&message),
    });
    BlockCertificate {
        header,
        replies: replies.into(),
    }
}

fn is_rolled_back(certificate: &BlockCertificate, cluster: &ClusterFile) -> bool {
    match certificate.verify(cluster.committee()) {
        Err(BlockCertificateError::RolledBack { .. }) => true,
        result => result.map(|()| false).unwrap(),
    }
}

fn create_cluster() -> ClusterFile {
    ClusterFile::new(TestCluster::build_spec(4, 2)).unwrap()
}

#[test]
fn record_counts_only_with_m_operators_and_2f_plus_1_nodes() {
    let first = create_cluster();
    for (operator_count, node_count, is_valid) in [(2, 3, true), (1, 4, false), (3, 2, false)] {
        let result = first.extend(&[build_update(&first, 1, operator_count, node_count)]);
        assert_eq!(result.is_ok(), is_valid, "{result:?}");
    }
    let updates = vec![build_update(&first, 1, 3, 4).command.into()];
    assert!(
        ClusterFile::new(ClusterSpec {
            updates,
            ..first.spec().clone()
        })
        .is_err()
    );
}

#[test]
fn old_certificate_counts_only_on_the_chain_of_the_base_and_no_other_signature_does() {
    let first = create_cluster();
    let second = first.extend(&[build_update(&first, 1, 2, 3)]).unwrap();
    let second = ClusterFile::from_toml(&second.to_toml()).unwrap();
    assert_eq!(first.cluster_id(), second.cluster_id());
    // The last two are what 2f+1 old nodes that go on would certify.
    for (height, digest_byte, expected) in [
        (9, 9, false),
        (11, 11, false),
        (11, 99, true),
        (12, 12, true),
    ] {
        assert_eq!(
            is_rolled_back(&certify_block(&first, height, digest_byte), &second),
            expected,
            "block {height}"
        );
    }
    assert!(!is_rolled_back(&certify_block(&second, 12, 12), &second));
    for (cluster, is_valid) in [(&first, false), (&second, true)] {
        let message = Signed::sign(
            Resignation { view: View(1) },
            NodeId(1),
            &get_node_key(NodeId(1)),
            cluster.era_id(),
        );
        assert_eq!(message.verify(second.committee()), is_valid);
        let mut command = SignedCommand::new(2, AdminAction::SuspendBank { bank: BankId(1) });
        (0..2).for_each(|index| {
            command.add_signature(
                cluster.era_id(),
                &derive_test_key(Submitter::Operator(index)),
            )
        });
        assert_eq!(
            second.chain().clone().apply_command(&command).is_ok(),
            is_valid
        );
    }
}

#[test]
fn client_that_was_shown_a_replaced_record_follows_its_replacement_and_never_returns() {
    let first = create_cluster();
    let [replaced, replacement] = [1, 2].map(|era| [build_update(&first, era, 2, 3)]);
    let misled = first.extend(&replaced).unwrap();
    let current = misled
        .extend(misled.skip_known_updates(&replacement))
        .unwrap();
    let current = ClusterFile::from_toml(&current.to_toml()).unwrap();
    let direct = first.extend(&replacement).unwrap();
    assert_eq!(
        current.compute_update_digest(),
        direct.compute_update_digest()
    );
    assert!(is_rolled_back(&certify_block(&misled, 12, 12), &current));
    assert!(!is_rolled_back(&certify_block(&first, 11, 11), &current));
    assert!(direct.extend(&replaced).is_err() && current.extend(&replaced).is_err());
}

/// The record that keeps the operators is the control.
#[test]
fn operators_that_a_record_has_removed_cannot_replace_it() {
    let first = create_cluster();
    for (operator_indexes, is_accepted) in [([0, 1], true), ([8, 9], false)] {
        let keys = operator_indexes.map(|it| derive_test_key(Submitter::Operator(it)).public_key());
        let action = AdminAction::SetOperators(OperatorSet {
            threshold: 2,
            keys: keys.into(),
        });
        let commands = vec![(&SignedCommand::new(1, action)).into()];
        let update = build_update_with_commands(&first, 2, 2, 3, commands);
        let second = first.extend(&[update]).unwrap();
        let result = second.extend(&[build_update(&first, 3, 2, 3)]);
        assert_eq!(
            result.is_ok(),
            is_accepted,
            "operators {operator_indexes:?}"
        );
    }
}

/// The digest that parties compare does not cover the updates without a receipt.
#[test]
fn key_from_an_update_without_a_receipt_confirms_no_fetched_era() {
    let cluster = TestCluster::from_spec(TestCluster::build_spec(4, 1));
    let sign_command =
        |sequence, action| match cluster.sign_command(sequence, action).decode_operation() {
            Operation::Admin(command) => command,
            _ => unreachable!("the request holds a command"),
        };
    let keys = [0, 1, 2, 3].map(|index| (NodeId(index), SecretKey::from_seed([index; 32])));
    let record = EraRecord {
        era: 1,
        previous: *cluster.file.era_id(),
        previous_update: *cluster.file.cluster_id(),
        first_view: View(1),
        node_keys: keys.iter().map(|(_, key)| key.public_key()).collect(),
        ..cluster.file.committee().era().record.clone()
    };
    let command = sign_command(9, AdminAction::StartEra(record.into()));
    let era = Era::from_command(&command).unwrap();
    let receipt = Some(UpdateReceipt {
        previous: *cluster.file.cluster_id(),
        height: 1,
        replies: (keys.iter().map(|(node, key)| era.sign_start(*node, key))).collect(),
    });
    let updates = [ClusterUpdate { command, receipt }];
    for replaced_count in [0, 2] {
        let revocation = Revocation {
            last_height: 0,
            last_view: View(0),
        };
        let actions = keys[..replaced_count].iter().flat_map(|(node, key)| {
            let (node, public_key) = (*node, key.public_key());
            [
                AdminAction::SetNodeKey { node, public_key },
                AdminAction::RevokeNodeKey { node, revocation },
            ]
        });
        let unproven = (1..)
            .zip(actions)
            .map(|(sequence, action)| sign_command(sequence, action).into());
        let spec = ClusterSpec {
            updates: unproven.collect(),
            ..cluster.file.spec().clone()
        };
        let file = ClusterFile::new(spec).unwrap();
        assert_eq!(
            file.compute_update_digest(),
            cluster.file.compute_update_digest()
        );
        assert!(file.extend_trusting_operators(&updates).is_ok());
        let cause = match file.extend(&updates) {
            Err(ClusterFileError::Update { cause, .. }) => Some(cause),
            _ => None,
        };
        assert_eq!(
            cause,
            Some(UpdateError::TooFewKnownSigners(2)),
            "{replaced_count}"
        );
    }
}

/// No signature covers the receipt of a record. The unaltered list is the control.
#[test]
fn node_that_relays_a_record_cannot_skip_an_update() {
    let first = create_cluster();
    let keys = [0, 1].map(|index| derive_test_key(Submitter::Operator(index)));
    let operators = OperatorSet {
        threshold: 2,
        keys: keys.iter().map(SecretKey::public_key).collect(),
    };
    let mut command = SignedCommand::new(1, AdminAction::SetOperators(operators.clone()));
    (keys.iter()).for_each(|key| command.add_signature(first.era_id(), key));
    let mut receipt = UpdateReceipt {
        previous: *first.cluster_id(),
        height: 1,
        replies: Vec::new(),
    };
    let message = receipt.compute_signing_digest(first.era_id(), &command);
    receipt
        .replies
        .extend([0, 1].map(NodeId).map(|node| ReplySignature {
            node,
            signature: get_node_key(node).sign(&message),
        }));
    let mut updates = vec![ClusterUpdate {
        command,
        receipt: Some(receipt),
    }];
    updates.push(build_update(&first.extend(&updates).unwrap(), 2, 2, 3));
    let current = first.extend(&updates).unwrap();
    assert_eq!(*current.directory().operators(), operators);

    updates[1].receipt.as_mut().unwrap().previous = *first.cluster_id();
    let result = first.extend(&updates[1..]);
    let operator_count = result.map(|file| file.directory().operators().keys.len());
    assert!(operator_count.is_err(), "{operator_count:?}");
}

/// The record's command cannot be applied, so any error about it shows that work preceded a signature check.
#[test]
fn no_command_of_a_record_is_applied_before_all_signatures_are_checked() {
    let cluster = create_cluster();
    let bank = BankId(99);
    let command = SignedCommand::new(1, AdminAction::SuspendBank { bank });
    for (operator_count, node_count, expected) in [
        (0, 3, "0 valid operator signatures"),
        (2, 2, "signatures of 3 different nodes"),
        (2, 3, &AdminError::UnknownBank(bank).to_string()),
    ] {
        let commands = vec![EncodedCommand::from(&command)];
        let update = build_update_with_commands(&cluster, 2, operator_count, node_count, commands);
        let error = cluster.extend(&[update]).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
