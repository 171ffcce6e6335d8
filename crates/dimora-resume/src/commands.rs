//! Collects the administration commands of a record, so that the ledger and the cluster file have the
//! same members at the start of the era.

use dimora_ledger::Ledger;
use dimora_storage::Store;
use dimora_types::{
    AccountChangeKind, AdminError, Amount, ClusterFile, EncodedCommand, Era, Money, SealedCommands,
    SignedCommand, UpdateError,
};

use crate::error::{Result, ResumeError};
use crate::lost_commands::may_be_reused;
use crate::plan_options::PlanOptions;
use crate::pool::Pool;
use crate::refusal::Refusal;

/// Returns, in order, the changes of members that the base has executed and the cluster file lacks.
pub(crate) fn list_unpublished_changes(
    store: &Store,
    pool: &Pool,
    options: &PlanOptions,
) -> Vec<SignedCommand> {
    let last_sequence = pool.cluster.chain().last_sequence();
    let executed = store
        .executor
        .ledger()
        .list_executed_commands(last_sequence);
    let changes = executed.filter_map(|executed| {
        let block = store.reader.read_block(executed.height).ok().flatten();
        // The base may lack the block. The command's digest makes any source's copy count.
        let copies = (pool.copies.iter()).filter_map(|it| it.copy.read_block(executed.height));
        let logged = (block.into_iter().chain(copies))
            .flat_map(|block| Vec::from_iter(block.list_commands()));
        let found = logged
            .chain(options.commands.iter().cloned())
            .find(|it| it.compute_digest() == executed.digest)
            .filter(|it| it.action.changes_directory())?;
        // Every bank receives the record, so it omits the batch's actions on accounts.
        let action = found.action.to_redacted().into_owned();
        Some(SignedCommand::new(executed.sequence, action))
    });
    changes.collect()
}

/// Returns the forms of `commands` that every bank may read, and seals what those omit.
pub(crate) fn seal_commands<'a>(
    ledger: &Ledger,
    commands: impl Iterator<Item = &'a SignedCommand>,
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
    let state_secret = ledger.compute_state_secret();
    let sealed = (!private.is_empty()).then(|| SealedCommands::seal(&private, &state_secret));
    (public, sealed)
}

/// Starts `era` on copies of the ledger `base` and of the cluster file, and compares the results. Returns
/// the ledger after the start.
pub(crate) fn check_commands(base: &Ledger, cluster: &ClusterFile, era: &Era) -> Result<Ledger> {
    let chain = cluster.chain().preview_era(&era.to_command())?;
    let sealing_key = base.derive_sealing_key(era);
    let commands = (era.record.open_commands(sealing_key.as_ref()))
        .filter(|commands| commands.iter().all(|it| it.sequence < era.sequence))
        .ok_or(UpdateError::InvalidEra("its sealed commands are malformed"))?;
    let ledger = base.preview_era(era);
    for command in commands {
        let sequence = command.sequence;
        // The start of an era executes a command even if the base has rejected it as too early.
        let rejection = (base.find_command_result(sequence)).filter(|(digest, _)| {
            *digest == command.compute_digest()
                && sequence > cluster.chain().last_sequence()
                && !may_be_reused(base, cluster, sequence)
        });
        let results = rejection
            .into_iter()
            .chain(ledger.find_command_result(sequence));
        let mut errors = results.filter_map(|(_, result)| result.err());
        if let Some(cause) = errors.find(|it| *it != AdminError::PartlyRepeatedBatch) {
            return Err(ResumeError::FailedCommand { sequence, cause });
        }
    }
    if ledger.directory() != chain.directory() {
        return Err(ResumeError::DifferentMembers);
    }
    Ok(ledger)
}

/// Returns the first withdrawal of `command` whose account lacks cover in `ledger`, after all lost commands.
pub(crate) fn find_overdraft(ledger: &Ledger, command: &SignedCommand) -> Option<Refusal> {
    let changes = (command.action.list_actions()).filter_map(|action| action.as_account_change());
    let mut withdrawals = changes.filter(|change| change.kind == AccountChangeKind::Withdrawal);
    withdrawals.find_map(|change| {
        let currency = change.money.currency;
        let account =
            (ledger.get_accounts(change.bank).iter()).find(|it| it.currency == currency)?;
        let available = i128::from(account.balance.0) - i128::from(account.reserved.0);
        let deficit = Amount(u64::try_from(-available).ok().filter(|it| *it > 0)?);
        Some(Refusal::Overdraft {
            sequence: command.sequence,
            bank: ledger.directory().get_bank(change.bank)?.name.to_string(),
            deficit: Money {
                amount: deficit,
                currency,
            },
        })
    })
}
