//! The start of an era: the lost commands of its record, and then the record itself.
//!
//! They run before any request of the era's first block, so that a replaced key never counts again.
//! The operators' signatures on the record cover them.

use dimora_types::{
    AdminError, Digest, Era, Height, LedgerEvent, RuleVersion, SealingKey, SignedCommand,
    hash_value,
};

use super::Execution;
use crate::ledger::Ledger;
use crate::memory_store::MemoryStore;
use crate::prepared::PreparedBlock;
use crate::store::LedgerStore;

impl<S: LedgerStore> Execution<'_, S> {
    /// Returns the id that the signatures of this block cover.
    pub(super) fn get_era_id(&self) -> Digest {
        (self.ledger.cluster.committee().get_era(self.ledger.height)).id
    }

    pub(super) fn start_due_era(&mut self) {
        let era = self.ledger.cluster.committee().get_era(self.ledger.height);
        if era.record.era > 0 && era.record.base_height() + 1 == self.ledger.height {
            self.start_era(&era.clone());
        }
    }

    fn start_era(&mut self, era: &Era) {
        // They hold what was signed in the era that has ended.
        self.ledger.tallies.get_mut().clear();
        self.is_starting_era = true;
        let sealing_key = self.ledger.derive_sealing_key(era);
        // A node confirms no record whose sealed commands do not open.
        let mut commands = (era.record.open_commands(sealing_key.as_ref()))
            .unwrap_or_else(|| era.record.list_commands().collect());
        commands.push(era.to_command());
        if self.ledger.rules().keeps_commands_across_eras {
            self.add_lost_records(era, &mut commands);
            // Only a record that an earlier release has planned can use such a number again.
            let early_commands = &mut self.ledger.guards.get_mut().early_commands;
            for command in &commands {
                early_commands.remove(&command.sequence);
            }
        } else {
            self.ledger.guards.get_mut().early_commands.clear();
        }
        for command in commands {
            // Nobody has supplied these commands, and their numbers must not be used again.
            while let skipped = self.ledger.get_next_sequence()
                && skipped < command.sequence
            {
                self.record_command(skipped, Digest::default(), Err(AdminError::SkippedByEra));
            }
            if command.sequence == self.ledger.get_next_sequence() {
                self.execute_era_command(command);
            }
        }
        self.is_starting_era = false;
        let command_blocks = self.ledger.version_4.command_blocks.get_mut();
        if let Some(block) = command_blocks.get_mut(&era.sequence) {
            block.sealing_key = sealing_key;
        }
    }

    /// Adds the starts of the eras before `era` that this ledger lacks, since a record may omit them. Every
    /// cluster file with `era` has them.
    fn add_lost_records(&self, era: &Era, commands: &mut Vec<SignedCommand>) {
        let eras = self.ledger.cluster.committee().eras();
        let find_previous = |era: &Era| eras.iter().find(|it| it.id == era.record.previous);
        let lost = std::iter::successors(find_previous(era), |era| find_previous(era))
            .take_while(|era| era.sequence >= self.ledger.get_next_sequence());
        commands.extend(lost.map(|era| era.to_command()));
        commands.sort_by_key(|command| command.sequence);
        commands.dedup_by_key(|command| command.sequence);
    }

    fn execute_era_command(&mut self, command: SignedCommand) {
        let next_bank_id = self.ledger.directory().next_bank_id();
        let action = command.action.renumber_new_banks(next_bank_id);
        let mut result =
            (self.apply_action(command.sequence, &action)).map(|()| self.ledger.height);
        if action.is_redacted() && self.ledger.rules().keeps_commands_across_eras {
            result = result.and(Err(AdminError::PartlyRepeatedBatch));
        }
        self.record_command(command.sequence, command.compute_digest(), result.clone());
        let event = LedgerEvent::EraCommand {
            command: command.into(),
            error: result.err(),
            next_bank_id,
        };
        self.events.push((0, event));
    }
}

impl Ledger {
    /// Returns a digest of the last sealed block's state. Unlike the state hash, no bank receives it, and
    /// computing it takes every account's balance and history.
    pub fn compute_state_secret(&self) -> Digest {
        let sealer = self.sealer.lock_value();
        hash_value(
            "dimora/state-secret/1",
            &(sealer.state_hash, sealer.part_digests),
        )
    }

    /// Returns the digest and the result of the command that has used up the number `sequence`.
    pub fn find_command_result(
        &self,
        sequence: u64,
    ) -> Option<(Digest, Result<Height, AdminError>)> {
        let index = usize::try_from(sequence.checked_sub(1)?).ok()?;
        let record =
            (self.registry.commands.get(index)).or(self.guards.early_commands.get(&sequence))?;
        Some((record.digest, record.result.clone()))
    }

    /// Returns `None` unless `era` has sealed commands, and its base is the last sealed block.
    pub fn derive_sealing_key(&self, era: &Era) -> Option<SealingKey> {
        (era.record.sealed_commands.as_ref()?).derive_key(&self.compute_state_secret())
    }

    /// Returns the state in which the first request of `era` would find this ledger.
    pub fn preview_era(&self, era: &Era) -> Self {
        let (mut ledger, view) = (self.clone(), era.record.first_view);
        ledger.height += 1;
        ledger.upgrade_rules(RuleVersion::CURRENT, view);
        let (mut store, prepared) = (MemoryStore::default(), PreparedBlock::create_empty());
        Execution::new(&mut ledger, &mut store, view, &prepared).start_era(era);
        ledger
    }
}
