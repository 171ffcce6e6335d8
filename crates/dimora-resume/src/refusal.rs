//! The reasons for which the operators must correct or confirm their input to a plan.
//!
//! A plan reports all of them at once, because each attempt copies the ledger.

use dimora_types::{AdminError, Height, Money};

use crate::plan_options::SequenceSet;

#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error(
        "{name} shows block {height}, which the base at block {base_height} does not keep; use the newest cluster file, and add a source or a receipt that proves the block, or roll it back with `--partial-source {name}`"
    )]
    LaterBlocks {
        name: String,
        height: Height,
        base_height: Height,
    },
    #[error(
        "{name} shows history in blocks {first_height} to {last_height} that the base would lack; add a backup that leads from there to the later blocks, or give up those blocks, and all account entries up to block {last_height}, with `--partial-source {name}`"
    )]
    EarlierBlocks {
        name: String,
        first_height: Height,
        last_height: Height,
    },
    #[error("the plan cannot start from {name}, which may explain the next line: {cause}")]
    UnusableSource { name: String, cause: String },
    #[error(
        "{0} has damaged account entries; add another backup, or give up each account's entries up to the damage with `--partial-source {0}`"
    )]
    DamagedEntries(String),
    #[error(
        "the cluster file lacks era {0}, whose record is among the commands; use the newest cluster file, or pass a higher --era if that record never started"
    )]
    UnknownEra(u32),
    #[error(
        "the sources do not show whether commands after number {0} have executed; state the number of the last command before the disaster with --last-command"
    )]
    UnknownLastCommand(u64),
    #[error(
        "the era would skip {skipped_count} command numbers, and the limit is {max_count}; check --last-command and --era"
    )]
    TooManySkippedNumbers { skipped_count: u64, max_count: u64 },
    #[error(
        "commands {0} are missing; pass each one that succeeded with --command, and list the others with --omit-command"
    )]
    MissingCommands(SequenceSet),
    #[error(
        "command {0} is a batch, and the cluster file has only its changes of members; pass its file with --command, or roll back its actions on accounts with `--omit-command {0}`"
    )]
    PartialBatch(u64),
    #[error("command {sequence} was rejected, so remove its file: {cause}")]
    RejectedCommand { sequence: u64, cause: AdminError },
    #[error("command {sequence} was rolled back by era {era}, so remove its file")]
    RolledBackCommand { sequence: u64, era: u32 },
    #[error(
        "the sources do not show whether era {era} has kept or rolled back command {sequence}; add that era's base as a source, or pass `--kept-command {sequence}` or `--omit-command {sequence}`"
    )]
    UnconfirmedCommand { sequence: u64, era: u32 },
    #[error("command {0} never executed, because another command has its number; remove its file")]
    ConflictingCommand(u64),
    #[error("command {0} lacks the signatures of the operators and the era of its number")]
    UnsignedCommand(u64),
    #[error(
        "command {sequence} is later than --last-command {last_sequence}; correct that number, or remove the file"
    )]
    CommandAfterLast { sequence: u64, last_sequence: u64 },
    #[error(
        "command {sequence} withdraws {deficit} more than {bank} has at the base; pass `--allow-overdraft {sequence}` if that money was paid out, and otherwise `--omit-command {sequence}`"
    )]
    Overdraft {
        sequence: u64,
        bank: String,
        deficit: Money,
    },
}
