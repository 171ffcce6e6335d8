//! The start of an era: the lost commands of its record, and then the record itself.
//!
//! They run before any request of the era's first block, so that a replaced key never counts again.
//! The operators' signatures on the record cover them.

use dimora_types::{AdminError, Digest, Era};

use super::Execution;
use crate::ledger::Ledger;
use crate::memory_store::MemoryStore;
use crate::store::LedgerStore;

impl<S: LedgerStore> Execution<'_, S> {
    pub(super) fn start_due_era(&mut self) {
        let era = self.ledger.cluster.committee().get_era(self.ledger.height);
        if era.record.era > 0 && era.record.base_height() + 1 == self.ledger.height {
            self.start_era(&era.clone());
        }
    }

    fn start_era(&mut self, era: &Era) {
        // Their endorsements were signed in the era that has ended.
        self.ledger.tallies.get_mut().clear();
        self.is_starting_era = true;
        for command in era.record.list_commands().chain([era.to_command()]) {
            let actual = command.sequence;
            // Nobody has supplied these commands, and their numbers must not be used again.
            while let expected = self.ledger.registry.next_sequence()
                && expected < actual
            {
                let error = AdminError::WrongSequence { actual, expected };
                self.record_command(expected, Digest::default(), Err(error));
            }
            let is_record = command.action.as_era_record().is_some();
            if actual == self.ledger.registry.next_sequence() || is_record {
                let result = self.apply_action(&command).map(|()| self.ledger.height);
                self.record_command(actual, command.compute_digest(), result);
            }
        }
        self.is_starting_era = false;
    }
}

impl Ledger {
    /// Returns the state in which the first request of `era` would find this ledger.
    pub fn preview_era(&self, era: &Era) -> Self {
        let (mut ledger, view) = (self.clone(), era.record.first_view);
        ledger.height += 1;
        if !ledger.has_version_2_rules() {
            ledger.upgrade(view);
        }
        Execution::new(&mut ledger, &mut MemoryStore::default(), view).start_era(era);
        ledger
    }

    /// The sequence number of the next administration command.
    pub fn next_command_sequence(&self) -> u64 {
        self.registry.next_sequence()
    }
}
