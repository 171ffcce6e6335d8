//! Selects the commands that an era repeats: each at most once, whole, and only if it had executed.
//!
//! Every number from the base's next one to the last one needs an account: a command, a record of its
//! rejection, an earlier era that has skipped it, or the operators' waiver.

use std::collections::{BTreeMap, BTreeSet};

use dimora_ledger::Ledger;
use dimora_types::{AdminAction, AdminError, ClusterFile, Era, OperatorSet, SignedCommand};

use crate::error::{Result, ResumeError};
use crate::plan_options::{PlanOptions, SequenceSet};
use crate::refusal::Refusal;

/// The state keeps a record of each skipped number for good. The limit applies to the numbers after the
/// cluster file's last update, which only the operators' input supports.
const MAX_SKIPPED_COUNT: u64 = 10_000;

pub(crate) struct LostCommands<'a> {
    ledger: &'a Ledger,
    cluster: &'a ClusterFile,
    options: &'a PlanOptions,
    /// In ascending order.
    eras: Vec<LostEra<'a>>,
    pub commands: BTreeMap<u64, SignedCommand>,
    /// The numbers of the supplied files that wait for the operators' confirmation, and so are not missing.
    undecided_sequences: BTreeSet<u64>,
}

/// An era whose start the base lacks, and whose record decides the numbers before it.
struct LostEra<'a> {
    era: &'a Era,
    commands: Vec<SignedCommand>,
    /// False if the operators have waived its sealed commands.
    is_opened: bool,
    /// From this number on, the era's base had no command, so the record holds each one that stayed.
    first_lost_sequence: u64,
}

impl LostEra<'_> {
    fn has_decided(&self, sequence: u64) -> bool {
        self.is_opened && sequence >= self.first_lost_sequence
    }
}

impl<'a> LostCommands<'a> {
    /// Starts with the commands that `cluster` holds, and `ledger` lacks.
    pub fn new(
        ledger: &'a Ledger,
        cluster: &'a ClusterFile,
        options: &'a PlanOptions,
    ) -> Result<Self> {
        let mut lost = Self {
            eras: list_lost_eras(ledger, cluster, options)?,
            commands: BTreeMap::new(),
            undecided_sequences: BTreeSet::new(),
            ledger,
            cluster,
            options,
        };
        let updates = cluster.updates().iter().map(|update| &update.command);
        let updates = updates.filter(|it| match it.action.as_era_record() {
            Some(record) => !cluster.committee().is_superseded(record),
            None => !lost.is_decided(it.sequence),
        });
        let repeated = lost.eras.iter().flat_map(|era| &era.commands);
        let listed = (updates.chain(repeated))
            .filter(|command| command.sequence >= ledger.get_next_sequence());
        let commands = listed.filter_map(|command| {
            let sequence = command.sequence;
            if !options.omitted_sequences.contains(sequence) {
                return Some((sequence, command.clone()));
            }
            let action = (command.action.changes_directory()).then(|| command.action.to_redacted());
            Some((sequence, SignedCommand::new(sequence, action?.into_owned())))
        });
        lost.commands = commands.collect();
        Ok(lost)
    }

    /// Adds the operators' files, and returns the reasons for those that must not execute.
    pub fn add_supplied_commands(&mut self) -> Vec<Refusal> {
        let mut supplied = Vec::from_iter(&self.options.commands);
        supplied.retain(|it| !self.options.omitted_sequences.contains(it.sequence));
        supplied.sort_by_key(|command| command.sequence);
        let results = supplied.into_iter().map(|it| self.add_command(it));
        results.filter_map(|result| result.err()).collect()
    }

    fn add_command(&mut self, command: &SignedCommand) -> std::result::Result<(), Refusal> {
        let (sequence, digest) = (command.sequence, command.compute_digest());
        let listed = self.commands.get(&sequence);
        let stored = self.ledger.find_command_result(sequence);
        let is_reused = may_be_reused(self.ledger, self.cluster, sequence)
            && self.check_unlisted_command(command).is_ok();
        match (listed, stored.filter(|_| !is_reused)) {
            (Some(listed), _) if listed.compute_digest() != digest => {
                return Err(Refusal::ConflictingCommand(sequence));
            }
            (Some(listed), _) if !listed.action.is_redacted() => return Ok(()),
            (Some(_), _) => {}
            (None, Some((stored_digest, result))) => {
                return match result {
                    Ok(_) if stored_digest == digest => Ok(()),
                    Err(cause) if stored_digest == digest || cause == AdminError::SkippedByEra => {
                        Err(Refusal::RejectedCommand { sequence, cause })
                    }
                    _ => Err(Refusal::ConflictingCommand(sequence)),
                };
            }
            (None, None) => self.check_unlisted_command(command)?,
        }
        if let Some(successor) = self.find_successor(sequence) {
            let era = successor.era.record.era;
            if successor.has_decided(sequence) {
                return Err(Refusal::RolledBackCommand { sequence, era });
            }
            if !self.options.kept_sequences.contains(sequence) {
                self.undecided_sequences.insert(sequence);
                return Err(Refusal::UnconfirmedCommand { sequence, era });
            }
        }
        self.commands.insert(sequence, command.clone());
        Ok(())
    }

    /// Checks that `command` was signed for the era that has had its number, and is not after the last one.
    fn check_unlisted_command(&self, command: &SignedCommand) -> std::result::Result<(), Refusal> {
        let (sequence, committee) = (command.sequence, self.cluster.committee());
        let operators = self.find_operators(sequence);
        let eras = (committee.eras().iter()).filter(|era| !committee.is_superseded(&era.record));
        let mut earlier_eras = eras.filter(|era| era.sequence < sequence).rev();
        let is_signed_in = |era: &Era| command.verify(&era.id, operators).is_ok();
        match earlier_eras.next() {
            Some(era) if is_signed_in(era) => {}
            Some(era) if earlier_eras.any(|it| is_signed_in(it)) => {
                let era = era.record.era;
                return Err(Refusal::RolledBackCommand { sequence, era });
            }
            _ => return Err(Refusal::UnsignedCommand(sequence)),
        }
        match self.options.last_sequence {
            Some(last_sequence) if sequence > last_sequence => Err(Refusal::CommandAfterLast {
                sequence,
                last_sequence,
            }),
            _ => Ok(()),
        }
    }

    fn find_operators(&self, sequence: u64) -> &OperatorSet {
        let mut earlier = self.commands.range(..sequence).rev();
        let changed = earlier.find_map(|(_, command)| match &command.action {
            AdminAction::SetOperators(operators) => Some(operators),
            _ => None,
        });
        changed.unwrap_or(self.ledger.directory().operators())
    }

    /// Returns the lost era that has ended the one of number `sequence`.
    fn find_successor(&self, sequence: u64) -> Option<&LostEra<'_>> {
        self.eras.iter().find(|lost| lost.era.sequence > sequence)
    }

    fn is_decided(&self, sequence: u64) -> bool {
        (self.find_successor(sequence)).is_some_and(|era| era.has_decided(sequence))
    }

    /// Returns the last number that the ledger, the commands or the operators show as used.
    pub fn get_last_sequence(&self) -> u64 {
        let known = self.commands.keys().next_back().copied();
        (known.max(self.options.last_sequence).unwrap_or(0))
            .max(self.ledger.get_next_sequence() - 1)
    }

    /// Returns the number of the record that is `era_step` eras after the current one. It is higher than
    /// that of a record that it replaces, or a client would skip it.
    pub fn select_record_sequence(&self, era_step: u32) -> std::result::Result<u64, Refusal> {
        let last_sequence = self.get_last_sequence();
        let proven_sequence =
            (self.cluster.chain().last_sequence()).max(self.ledger.get_next_sequence() - 1);
        let supplied_count = self.commands.range(proven_sequence + 1..).count() as u64;
        let replaced_count = era_step.saturating_sub(1);
        let skipped_count = (last_sequence.saturating_sub(proven_sequence + supplied_count))
            .saturating_add(replaced_count.into());
        if skipped_count > MAX_SKIPPED_COUNT {
            return Err(Refusal::TooManySkippedNumbers {
                skipped_count,
                max_count: MAX_SKIPPED_COUNT,
            });
        }
        let mut unused = (last_sequence + 1..).filter(|it| self.is_unused(*it));
        Ok((unused.nth(replaced_count as usize)).expect("the range has no end"))
    }

    fn is_unused(&self, sequence: u64) -> bool {
        !self.commands.contains_key(&sequence)
            && self.ledger.find_command_result(sequence).is_none()
    }

    /// Returns the lost numbers that the era skips, or of which it repeats only a part.
    pub fn list_incomplete_sequences(&self) -> impl Iterator<Item = u64> {
        (self.ledger.get_next_sequence()..=self.get_last_sequence()).filter(|sequence| {
            let command = self.commands.get(sequence);
            match command {
                Some(command) => command.action.is_redacted(),
                None => {
                    self.is_unused(*sequence) || may_be_reused(self.ledger, self.cluster, *sequence)
                }
            }
        })
    }

    /// Returns the incomplete numbers that neither the operators nor an earlier era have given up.
    pub fn list_unwaived_omissions(&self) -> Vec<Refusal> {
        let is_waived = |sequence: u64| {
            self.options.omitted_sequences.contains(sequence)
                || (self.find_successor(sequence))
                    .is_some_and(|era| !era.is_opened || era.has_decided(sequence))
        };
        let (partial, missing): (Vec<_>, Vec<_>) = (self.list_incomplete_sequences())
            .filter(|sequence| {
                !is_waived(*sequence) && !self.undecided_sequences.contains(sequence)
            })
            .partition(|sequence| self.commands.contains_key(sequence));
        let missing = (!missing.is_empty()).then(|| SequenceSet::from_iter(missing));
        (partial.into_iter().map(Refusal::PartialBatch))
            .chain(missing.map(Refusal::MissingCommands))
            .collect()
    }
}

/// Returns true if an era that `base` lacks has started before number `sequence`. Under rule version 4 that
/// freed a number which `base` has rejected as too early, and nothing shows the rules of a lost era.
pub(crate) fn may_be_reused(base: &Ledger, cluster: &ClusterFile, sequence: u64) -> bool {
    let lost_sequences = base.get_next_sequence()..sequence;
    (cluster.committee().eras().iter()).any(|era| lost_sequences.contains(&era.sequence))
}

/// An era that a later one has lost decides nothing any more: the later record holds what stayed of it.
fn list_lost_eras<'a>(
    ledger: &Ledger,
    cluster: &'a ClusterFile,
    options: &PlanOptions,
) -> Result<Vec<LostEra<'a>>> {
    let (committee, mut eras) = (cluster.committee(), Vec::<LostEra>::new());
    for era in committee.eras().iter().rev() {
        let base_height = era.record.base_height();
        let is_lost_by_later =
            (eras.last()).is_some_and(|later| later.era.record.base_height() <= base_height);
        if era.sequence < ledger.get_next_sequence()
            || is_lost_by_later
            || committee.is_superseded(&era.record)
        {
            continue;
        }
        let keys = (ledger.derive_sealing_key(era).into_iter()).chain(options.sealing_keys.clone());
        let mut keys = std::iter::once(None).chain(keys.map(Some));
        let opened = keys.find_map(|key| era.record.open_commands(key.as_ref()));
        let is_opened = opened.is_some();
        if !is_opened && !options.omits_sealed_commands {
            return Err(ResumeError::SealedCommands(era.record.era));
        }
        let commands = opened.unwrap_or_else(|| era.record.list_commands().collect());
        // A record also lists changes of members that its base had, but no other command of that base.
        let first_unpublished = commands.iter().find(|it| !it.action.changes_directory());
        let first_lost_sequence = match base_height <= ledger.height() {
            true => ledger.get_next_sequence(),
            false => first_unpublished.map_or(era.sequence, |it| it.sequence),
        };
        eras.push(LostEra {
            era,
            commands,
            is_opened,
            first_lost_sequence,
        });
    }
    eras.reverse();
    Ok(eras)
}
