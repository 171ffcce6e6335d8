//! The update that starts an era. m operators sign its record, and 2f+1 nodes its receipt.

use super::UpdateChain;
use crate::admin::SignedCommand;
use crate::cluster_update::{ClusterUpdate, UpdateError};
use crate::directory::Directory;
use crate::era::Era;

impl UpdateChain {
    pub(super) fn era(&self) -> &Era {
        &self.eras[self.era_index]
    }

    /// Returns the state after `update`, which starts `era`.
    pub(super) fn start_era(&self, era: &Era, update: &ClusterUpdate) -> Result<Self, UpdateError> {
        let receipt = update.receipt.as_ref().ok_or(UpdateError::MissingReceipt)?;
        if *receipt != era.record.build_receipt(receipt.replies.clone()) {
            return Err(UpdateError::InvalidEra(
                "its receipt names another update or block",
            ));
        }
        era.verify_start(&receipt.replies)?;
        self.enter_era(&update.command)
    }

    /// Returns the state at the start of the era of `command`.
    /// It checks the operators' signatures, but not those of the nodes.
    pub fn enter_era(&self, command: &SignedCommand) -> Result<Self, UpdateError> {
        let record =
            (command.action.as_era_record()).ok_or(UpdateError::InvalidEra("it is missing"))?;
        // Any server can send a record, so no command is decoded or applied before this check (T4).
        command.verify(&record.previous, self.directory.operators())?;
        // Hostile nodes can complete the start of a record that the operators have replaced.
        let is_replacement = record.replaces(&self.era().record);
        let before = (self.before_era.as_deref().filter(|_| is_replacement)).unwrap_or(self);
        let mut before = before
            .rewind_to(&record.previous_update)
            .unwrap_or_else(|| before.clone());
        before.eras.clone_from(&self.eras);
        // The operators differ if a replaced record has changed them (T2).
        command.verify(&record.previous, before.directory.operators())?;
        before.preview_era(command)
    }

    /// Like [`Self::enter_era`], without any signature.
    pub fn preview_era(&self, command: &SignedCommand) -> Result<Self, UpdateError> {
        let era = Era::from_command(command).ok_or(UpdateError::InvalidEra("it is missing"))?;
        era.record.check_structure(command.sequence, self.era())?;
        let commands: Vec<_> = era.record.list_commands().collect();
        let digests: Vec<_> = std::iter::once(era.record.previous_update)
            .chain(commands.iter().map(SignedCommand::compute_digest))
            .collect();
        let known_count = (digests
            .iter()
            .rposition(|digest| *digest == self.last_digest))
        .filter(|_| command.sequence > self.last_sequence)
        .ok_or(UpdateError::InvalidEra(
            "it omits an update that this cluster file has, or follows one that it lacks",
        ))?;
        let mut directory = Directory::clone(&self.directory);
        // A record that omits a lost era's record still repeats the changes of members before that era.
        let unknown =
            (commands[known_count..].iter()).filter(|it| it.sequence > self.era().sequence);
        for command in unknown.chain([command]) {
            // Applying a whole batch would copy `directory`, which an error discards anyway.
            let action = command.action.renumber_new_banks(directory.next_bank_id());
            action.try_for_each_action(|action| directory.apply_action(action))?;
        }
        Ok(Self {
            directory: directory.into(),
            last_sequence: command.sequence,
            last_digest: era.id,
            reversible_suffix: None,
            era_index: self.eras.len(),
            eras: self.eras.iter().cloned().chain([era.into()]).collect(),
            before_era: Some(
                Self {
                    before_era: None,
                    ..self.clone()
                }
                .into(),
            ),
        })
    }
}
