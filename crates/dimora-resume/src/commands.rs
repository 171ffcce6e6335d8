//! Collects the administration commands of a record, so that the ledger and the cluster file have the
//! same members at the start of the era.

use std::collections::BTreeMap;

use dimora_storage::Store;
use dimora_types::{ClusterFile, Era, Operation, SignedCommand};

use crate::error::{Result, ResumeError};

/// Returns, in order, the changes of members that `cluster` lacks, and the commands that the ledger lacks.
pub(crate) fn collect_commands(
    store: &Store,
    cluster: &ClusterFile,
    supplied: &[SignedCommand],
) -> Result<Vec<SignedCommand>> {
    let ledger = store.executor.ledger();
    let mut commands = BTreeMap::new();
    for executed in ledger.list_executed_commands(cluster.chain().last_sequence()) {
        let block = store.reader.read_block(executed.height).ok().flatten();
        let requests = block.iter().flat_map(|block| block.requests());
        let logged = requests.filter_map(|request| match request.decode_operation() {
            Operation::Admin(command) => Some(command),
            _ => None,
        });
        let found = logged
            .chain(supplied.iter().cloned())
            .find(|it| it.compute_digest() == executed.digest);
        commands.extend(
            found
                .filter(|it| it.action.changes_directory())
                .map(|it| (it.sequence, it)),
        );
    }
    let is_lost = |command: &&SignedCommand| command.sequence >= ledger.next_command_sequence();
    // An era that is lost as a whole had lost commands of its own.
    let repeated: Vec<_> = (cluster.committee().eras().iter())
        .flat_map(|era| era.record.list_commands())
        .collect();
    let updates = cluster.updates().iter().map(|update| &update.command);
    commands.extend(
        updates
            .chain(&repeated)
            .filter(is_lost)
            .map(|it| (it.sequence, it.clone())),
    );
    for command in supplied.iter().filter(is_lost) {
        let is_valid = match commands.insert(command.sequence, command.clone()) {
            Some(update) => update.compute_digest() == command.compute_digest(),
            None => (cluster.committee().eras().iter()).any(|era| {
                [cluster.directory(), ledger.directory()]
                    .iter()
                    .any(|members| command.verify(&era.id, members.operators()).is_ok())
            }),
        };
        if !is_valid {
            return Err(ResumeError::InvalidCommand(command.sequence));
        }
    }
    Ok(commands.into_values().collect())
}

/// Starts `era` on copies of the ledger and of the cluster file, and compares the results.
pub(crate) fn check_commands(store: &Store, cluster: &ClusterFile, era: &Era) -> Result<()> {
    let chain = cluster
        .chain()
        .preview_era(&era.to_command(), &cluster.chain().last_digest())?;
    let ledger = store.executor.ledger().preview_era(era);
    for SignedCommand { sequence, .. } in era.record.list_commands() {
        let mut executed = ledger.list_executed_commands(sequence - 1);
        if executed.next().is_none_or(|it| it.sequence != sequence) {
            return Err(ResumeError::FailedCommand(sequence));
        }
    }
    if ledger.directory() != chain.directory() {
        return Err(ResumeError::DifferentMembers);
    }
    Ok(())
}
