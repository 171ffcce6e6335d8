use dimora_ledger::testing::{TestCluster, derive_test_key};
use dimora_types::{
    AdminAction, BankId, ClusterFile, ClusterSpec, ClusterUpdate, ExecutedCommand, NodeId,
    Operation, OperatorSet, SecretKey, SignedCommand, Submitter,
};

use super::log::{LedgerReport, UpdateLog};

fn sign_command(sequence: u64, action: AdminAction) -> SignedCommand {
    let request = TestCluster::new(4, 3).sign_command(sequence, action);
    let Operation::Admin(command) = request.decode_operation() else {
        unreachable!("the request holds a command");
    };
    command
}

fn suspend_bank(sequence: u64, bank: u32) -> SignedCommand {
    sign_command(sequence, AdminAction::SuspendBank { bank: BankId(bank) })
}

fn build_report(executed: &[SignedCommand]) -> LedgerReport {
    let mut chain = TestCluster::new(4, 3).file.chain().clone();
    executed
        .iter()
        .for_each(|command| chain.apply_command(command).unwrap());
    let convert = |command: &SignedCommand| ExecutedCommand {
        sequence: command.sequence,
        digest: command.compute_digest(),
        height: 10 * command.sequence,
    };
    LedgerReport {
        directory: chain.directory().clone(),
        executed: executed.iter().map(convert).collect(),
        submitted: Default::default(),
    }
}

/// A node whose ledger has executed `executed`, whose blocks hold `logged`, and whose cluster file
/// lists `listed` without receipts.
fn start_node(
    index: u8,
    executed: &[SignedCommand],
    logged: &[SignedCommand],
    listed: &[SignedCommand],
) -> UpdateLog {
    let spec = ClusterSpec {
        updates: listed.iter().cloned().map(Into::into).collect(),
        ..TestCluster::build_spec(4, 3)
    };
    let key = derive_test_key(Submitter::Node(NodeId(index)));
    let mut log = UpdateLog::new(NodeId(index), key, ClusterFile::new(spec).unwrap());
    log.record_report(build_report(executed), logged.to_vec());
    log
}

fn list_proven(log: &UpdateLog) -> Vec<SignedCommand> {
    let updates = log.cluster().updates().iter();
    updates.map(|update| update.command.clone()).collect()
}

#[test]
fn two_nodes_prove_the_commands_of_their_blocks() {
    let commands = [suspend_bank(1, 1), suspend_bank(3, 2)];
    let [mut first, second] = [0, 1].map(|index| start_node(index, &commands, &commands, &[]));
    let own_updates = first.pending().to_vec();
    first.merge_pending(&own_updates);
    assert!(list_proven(&first).is_empty());
    first.merge_pending(second.pending());
    assert_eq!(list_proven(&first), commands);
    assert!(first.pending().is_empty());

    let mut empty_node = start_node(2, &[], &[], &[]);
    empty_node.adopt_proven(first.cluster().updates());
    assert_eq!(list_proven(&empty_node), commands);
}

#[test]
fn one_complete_file_suffices_when_every_block_is_pruned() {
    let commands = [suspend_bank(1, 1), suspend_bank(2, 2)];
    let with_file = start_node(0, &commands, &[], &commands);
    let mut without_file = start_node(1, &commands, &[], &[]);
    assert!(without_file.has_gap());
    without_file.merge_pending(with_file.pending());
    assert_eq!(list_proven(&without_file), commands);
}

#[test]
fn a_list_with_a_gap_is_not_signed_until_the_command_is_submitted_again() {
    let commands = [suspend_bank(1, 1), suspend_bank(2, 2)];
    let mut node = start_node(0, &commands, &[], &commands[1..]);
    node.merge_pending(&[commands[1].clone().into()]);
    assert!(node.has_gap() && node.pending().is_empty());

    let report = LedgerReport {
        executed: Vec::new(),
        submitted: [(1, commands[0].clone())].into(),
        ..build_report(&commands)
    };
    node.record_report(report, Vec::new());
    assert_eq!((node.has_gap(), node.pending().len()), (false, 2));
}

#[test]
fn a_cancelled_command_is_not_signed() {
    let (executed, cancelled) = ([suspend_bank(1, 1)], [suspend_bank(1, 2)]);
    let mut node = start_node(0, &executed, &cancelled, &cancelled);
    node.merge_pending(&[cancelled[0].clone().into()]);
    assert!(node.pending().is_empty());
}

#[test]
fn other_commands_in_the_block_of_an_executed_one_are_not_kept() {
    let logged = [suspend_bank(1, 1), suspend_bank(1, 2), suspend_bank(99, 2)];
    let node = start_node(0, &logged[..1], &logged, &[]);
    assert_eq!(node.count_logged_commands(), 1);
}

#[test]
fn a_hostile_peer_neither_adds_signatures_nor_removes_the_operators() {
    let commands = [suspend_bank(1, 1)];
    let correct = start_node(0, &commands, &commands, &[]);
    let alter = |change: fn(&mut ClusterUpdate)| {
        let mut updates = correct.pending().to_vec();
        change(&mut updates[0]);
        updates
    };
    let mut node = start_node(1, &commands, &[], &[]);
    node.merge_pending(&alter(|update| update.command.signatures.clear()));
    assert!(node.has_gap());
    node.merge_pending(&alter(|update| {
        update.receipt.as_mut().unwrap().replies[0].node = NodeId(3)
    }));
    assert!(list_proven(&node).is_empty());
    node.merge_pending(correct.pending());
    assert_eq!(list_proven(&node), commands);
}

#[test]
fn a_node_signs_only_the_updates_after_its_own_key_change() {
    let (node, key) = (NodeId(3), SecretKey::from_seed([7; 32]));
    let public_key = key.public_key();
    let commands = [
        sign_command(1, AdminAction::SetNodeKey { node, public_key }),
        suspend_bank(2, 1),
    ];
    let mut log = UpdateLog::new(node, key, TestCluster::new(4, 3).file);
    log.record_report(build_report(&commands), commands.to_vec());
    let receipts = log.pending().iter().flat_map(|update| &update.receipt);
    assert!(receipts.map(|receipt| receipt.replies.len()).eq([0, 1]));
}

/// Nodes whose blocks are pruned may lack a suspension and its end, and prove a list without both.
#[test]
fn a_file_that_stops_inside_a_skipped_pair_continues_from_the_shorter_list() {
    let resume = sign_command(2, AdminAction::ResumeBank { bank: BankId(1) });
    let commands = [suspend_bank(1, 1), resume, suspend_bank(3, 2)];
    let prove = |known: &[SignedCommand]| {
        let [mut first, second] = [0, 1].map(|index| start_node(index, &commands, known, &[]));
        first.merge_pending(second.pending());
        assert_eq!(list_proven(&first), known);
        first.cluster().clone()
    };
    let (long, short) = (prove(&commands), prove(&commands[2..]));
    for known_count in 0..3 {
        let genesis = TestCluster::new(4, 3).file;
        let stale = genesis.extend(&long.updates()[..known_count]).unwrap();
        let current = stale.extend(short.updates()).unwrap();
        let reloaded = ClusterFile::from_toml(&current.to_toml()).unwrap();
        assert!(current.is_extension_of(stale.spec()));
        assert_eq!(
            reloaded.compute_update_digest(),
            long.compute_update_digest()
        );
    }
}

#[test]
fn a_list_that_skips_a_key_change_continues_no_file_that_has_it() {
    let (node, public_key) = (NodeId(0), SecretKey::from_seed([7; 32]).public_key());
    let key_change = sign_command(2, AdminAction::SetNodeKey { node, public_key });
    let prove = |commands: &[SignedCommand]| {
        let [mut first, second] = [2, 3].map(|index| start_node(index, commands, commands, &[]));
        first.merge_pending(second.pending());
        first.cluster().clone()
    };
    let current = prove(&[suspend_bank(1, 1), key_change, suspend_bank(3, 2)]);
    for fork in [
        prove(&[suspend_bank(4, 3)]),
        prove(&[suspend_bank(1, 1), suspend_bank(4, 3)]),
    ] {
        let updates = current.skip_known_updates(fork.updates());
        let error = current.extend(updates).unwrap_err().to_string();
        assert!(error.contains("an earlier update is missing"), "{error}");
    }
}

/// One hostile node, a stolen node key whose revocation the file lacks, and removed operators.
#[test]
fn removed_operators_cannot_continue_a_file_from_before_their_removal() {
    let prove = |commands: &[SignedCommand]| {
        let [mut first, second] = [2, 3].map(|index| start_node(index, commands, commands, &[]));
        first.merge_pending(second.pending());
        assert_eq!(list_proven(&first), commands);
        first.cluster().clone()
    };
    let keys = vec![SecretKey::from_seed([8; 32]).public_key()];
    let removal = AdminAction::SetOperators(OperatorSet { keys, threshold: 1 });
    let fork = prove(&[suspend_bank(1_000_000, 1)]);
    prove(&[suspend_bank(1, 2)]).extend(fork.updates()).unwrap();
    let result = prove(&[sign_command(1, removal)]).extend(fork.updates());
    let error = result.map(|_| ()).unwrap_err().to_string();
    assert!(error.contains("an earlier update is missing"), "{error}");
}

/// A known issue: the two lists differ before a registration, which no later update can rewind.
#[test]
#[should_panic(expected = "bank 1 stays suspended")]
fn a_file_continues_from_a_list_that_skips_a_pair_around_a_registration() {
    let mut bank = TestCluster::new(4, 3).file.directory().banks()[0].clone();
    (bank.name, bank.bic, bank.member_id) = ("new".parse().unwrap(), None, None);
    (bank.id, bank.public_key) = (BankId(4), SecretKey::from_seed([9; 32]).public_key());
    let commands = [
        suspend_bank(1, 1),
        sign_command(2, AdminAction::RegisterBank(bank.into())),
        sign_command(3, AdminAction::ResumeBank { bank: BankId(1) }),
        suspend_bank(4, 2),
    ];
    let prove = |known: &[SignedCommand]| {
        let [mut first, second] = [0, 1].map(|index| start_node(index, &commands, known, &[]));
        first.merge_pending(second.pending());
        first.cluster().clone()
    };
    let long = prove(&commands);
    let short = prove(&[commands[1].clone(), commands[3].clone()]);
    let stale = TestCluster::new(4, 3)
        .file
        .extend(&long.updates()[..2])
        .unwrap();
    let current = stale
        .extend(stale.skip_known_updates(short.updates()))
        .unwrap();
    assert!(
        !current.directory().banks()[0].is_suspended,
        "bank 1 stays suspended"
    );
}
