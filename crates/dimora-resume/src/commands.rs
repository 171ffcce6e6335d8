//! Collects the administration commands of a record, so that the ledger and the cluster file have the
//! same members at the start of the era.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use dimora_storage::Store;
use dimora_types::{ClusterFile, EncodedCommand, Era, SealedCommands, SignedCommand, UpdateError};

use crate::error::{Result, ResumeError};
use crate::plan_options::PlanOptions;
use crate::pool::Pool;

/// Returns, in order, the changes of members that the cluster file lacks, and the commands that the ledger lacks.
pub(crate) fn collect_commands(
    store: &Store,
    pool: &Pool,
    options: &PlanOptions,
) -> Result<Vec<SignedCommand>> {
    let (ledger, cluster) = (store.executor.ledger(), &pool.cluster);
    let (mut commands, supplied) = (BTreeMap::new(), &options.commands);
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
    let mut repeated = Vec::new();
    for era in cluster.committee().eras() {
        if era.sequence < ledger.get_next_sequence() {
            continue;
        }
        let keys = (ledger.derive_sealing_key(era).into_iter()).chain(options.sealing_keys.clone());
        let opened = keys
            .filter_map(|key| era.record.open_commands(Some(&key)))
            .next();
        match opened {
            Some(opened) => repeated.extend(opened),
            None if era.record.sealed_commands.is_none() || options.omits_sealed_commands => {
                repeated.extend(era.record.list_commands());
            }
            None => return Err(ResumeError::SealedCommands(era.record.era)),
        }
    }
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

/// Returns the ranges of numbers from `next_sequence` on that the ascending `commands` leave out.
pub(crate) fn list_skipped_sequences(
    mut next_sequence: u64,
    commands: &[SignedCommand],
) -> Vec<RangeInclusive<u64>> {
    let mut ranges = Vec::new();
    for command in commands {
        if command.sequence > next_sequence {
            ranges.push(next_sequence..=command.sequence - 1);
        }
        next_sequence = next_sequence.max(command.sequence + 1);
    }
    ranges
}

/// Returns the forms of `commands` that every bank may read, and seals what those omit.
pub(crate) fn seal_commands(
    store: &Store,
    commands: &[SignedCommand],
) -> (Vec<EncodedCommand>, Option<SealedCommands>) {
    let (mut public, mut private) = (Vec::new(), Vec::new());
    for command in commands {
        let redacted =
            SignedCommand::new(command.sequence, command.action.to_redacted().into_owned());
        if command.action.changes_directory() {
            public.push(EncodedCommand::from(&redacted));
        }
        if !command.action.changes_directory() || redacted.action != command.action {
            private.push(command.clone());
        }
    }
    let state_secret = store.executor.ledger().compute_state_secret();
    let sealed = (!private.is_empty()).then(|| SealedCommands::seal(&private, &state_secret));
    (public, sealed)
}

/// Starts `era` on copies of the ledger and of the cluster file, and compares the results.
pub(crate) fn check_commands(store: &Store, cluster: &ClusterFile, era: &Era) -> Result<()> {
    let chain = cluster.chain().preview_era(&era.to_command())?;
    let sealing_key = store.executor.ledger().derive_sealing_key(era);
    let commands = (era.record.open_commands(sealing_key.as_ref()))
        .filter(|commands| commands.iter().all(|it| it.sequence < era.sequence))
        .ok_or(UpdateError::InvalidEra("its sealed commands are malformed"))?;
    let ledger = store.executor.ledger().preview_era(era);
    for SignedCommand { sequence, .. } in commands {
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
