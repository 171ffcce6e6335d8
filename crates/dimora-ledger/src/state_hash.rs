//! The state hash. A ledger computes it from its whole state, and an extract from a part of the
//! state and the digests of the rest.

use dimora_types::{Digest, Hasher, Height, RuleVersion};

use crate::calendar::Calendar;
use crate::clock::Clock;
use crate::hashed::Hashed;
use crate::ledger::Ledger;
use crate::registry::{CommandBlocks, Registry};

/// The digests after the last executed block.
#[derive(Clone, Debug, Default)]
pub(crate) struct StateDigests {
    pub state: Digest,
    pub books: Digest,
    pub others: Vec<Digest>,
}

pub(crate) struct StateParts<'a> {
    pub version: RuleVersion,
    pub height: Height,
    pub clock: &'a mut Clock,
    pub registry: &'a mut Hashed<Registry>,
    pub calendar: &'a mut Hashed<Calendar>,
    pub command_blocks: &'a mut Hashed<CommandBlocks>,
    pub books_digest: Digest,
    pub other_digests: &'a [Digest],
}

impl StateParts<'_> {
    pub fn compute_hash(self, cluster_id: &Digest) -> Digest {
        let mut hasher = Hasher::new(match self.version {
            RuleVersion::V1 => "dimora/state/1",
            RuleVersion::V2 => "dimora/state/2",
        });
        hasher
            .add(&(cluster_id, self.height, self.clock.time()))
            .add(&self.registry.compute_digest("dimora/registry/1"))
            .add(&self.books_digest);
        if self.version >= RuleVersion::V2 {
            hasher
                .add(&self.clock.compute_digest())
                .add(&self.calendar.compute_digest("dimora/calendar/1"))
                .add(
                    &self
                        .command_blocks
                        .compute_digest("dimora/command-blocks/1"),
                );
        }
        for digest in self.other_digests {
            hasher.add(digest);
        }
        hasher.finish()
    }
}

impl Ledger {
    pub(crate) fn update_state_hash(&mut self) {
        let books = self.books.compute_digest(self.version);
        let others = self.compute_other_digests();
        let parts = StateParts {
            version: self.version,
            height: self.height,
            clock: &mut self.clock,
            registry: &mut self.registry,
            calendar: &mut self.calendar,
            command_blocks: &mut self.command_blocks,
            books_digest: books,
            other_digests: &others,
        };
        let state = parts.compute_hash(self.cluster.cluster_id());
        self.digests = StateDigests {
            state,
            books,
            others,
        };
    }

    /// Returns the digests of the state that no extract holds.
    fn compute_other_digests(&mut self) -> Vec<Digest> {
        let mut digests = vec![self.id_log.compute_digest()];
        if self.has_version_2_rules() {
            digests.extend([
                self.books.pending.compute_digest(),
                self.books.details_keys.compute_digest(),
                self.guards.compute_digest("dimora/guards/1"),
                self.tallies.compute_digest("dimora/tallies/1"),
                self.barred_nodes.compute_digest("dimora/barred-nodes/1"),
            ]);
        }
        digests
    }
}
