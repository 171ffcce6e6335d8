//! Collects the administration commands of a record, so that the ledger and the cluster file have the
//! same members at the start of the era.

use std::collections::BTreeMap;

use dimora_storage::Store;
use dimora_types::{ClusterFile, Era, SignedCommand};

use crate::error::{Result, ResumeError};
use crate::pool::Pool;

/// Returns, in order, the changes of members that the cluster file lacks, and the commands that the ledger lacks.
pub(crate) fn collect_commands(
    store: &Store,
    pool: &Pool,
    supplied: &[SignedCommand],
) -> Result<Vec<SignedCommand>> {
    let (ledger, cluster) = (store.executor.ledger(), &pool.cluster);
    let mut commands = BTreeMap::new();
    for executed in ledger.list_executed_commands(cluster.chain().last_sequence()) {
        let block = store.reader.read_block(executed.height).ok().flatten();
        // The base may omit the block. The command's digest makes any source's copy count.
        let copies = (pool.copies.iter()).filter_map(|(copy, _)| copy.read_block(executed.height));
        let logged = (block.into_iter().chain(copies))
            .flat_map(|block| Vec::from_iter(block.list_commands()));
        let found = logged
            .chain(supplied.iter().cloned())
            .find(|it| it.compute_digest() == executed.digest);
        // Every bank receives the record, so it omits the batch's actions on accounts.
        let published = found.filter(|it| it.action.changes_directory());
        let published = published.map(|it| it.action.to_redacted().into_owned());
        commands.extend(
            published.map(|it| (executed.sequence, SignedCommand::new(executed.sequence, it))),
        );
    }
    let is_lost = |command: &&SignedCommand| command.sequence >= ledger.get_next_sequence();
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
    let chain = cluster.chain().preview_era(&era.to_command())?;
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
