//! Hands the changes of a block, and the digests of the ledger's other parts, to the sealer.

use dimora_types::{Digest, RuleVersion, encode};

use crate::ledger::Ledger;
use crate::seal::{BlockResults, Deferred};
use crate::state_hash::{PartDigests, StateHashInput, StateParts};

impl Ledger {
    /// Seals a change that no block has made.
    pub(crate) fn update_state_hash(&mut self) {
        (self.defer_sealing(BlockResults::default(), |_, _| ())).resolve();
    }

    pub(crate) fn defer_sealing<T: Send + 'static>(
        &mut self,
        mut results: BlockResults,
        finish: impl FnOnce(BlockResults, Digest) -> T + Send + 'static,
    ) -> Deferred<T> {
        let changes = self.books.take_changes();
        let input = StateHashInput {
            version: self.version,
            cluster_id: *self.cluster.cluster_id(),
            parts: self.get_state_parts(PartDigests::default()),
            other_digests: self.encode_other_digests(),
            version_1_books: self.compute_version_1_books(&changes),
        };
        self.sealer.submit_step(move |sealer| {
            sealer.seal_block(changes, &mut results.postings, input);
            finish(results, sealer.state_hash)
        })
    }

    pub(crate) fn get_state_parts(&self, digests: PartDigests) -> StateParts {
        StateParts {
            height: self.height,
            time: self.time(),
            registry: self.registry.clone(),
            calendar: self.version_4.calendar.clone(),
            command_blocks: self.version_4.command_blocks.clone(),
            debit_suspensions: self.version_4.debit_suspensions.clone(),
            digests,
        }
    }

    /// Returns [`StateHashInput::other_digests`].
    fn encode_other_digests(&mut self) -> Vec<u8> {
        let mut bytes = encode(&self.id_log.compute_digest());
        if self.version >= RuleVersion::V2 {
            bytes.extend(encode(&(
                self.clock.compute_digest(),
                self.guards.compute_digest("dimora/guards/1"),
                self.tallies.compute_digest("dimora/tallies/1"),
            )));
        }
        if self.version >= RuleVersion::V3 {
            bytes.extend(encode(&(
                self.timeline.compute_digest("dimora/timeline/1"),
                self.last_view,
                (self.failed_commands).compute_digest("dimora/failed-commands/1"),
                self.suspended_reads.compute_digest("dimora/read-times/1"),
            )));
        }
        if self.has_version_4_rules() {
            bytes.extend(self.version_4.encode_digests());
        }
        if self.version >= RuleVersion::V5 {
            bytes.extend(encode(&(
                self.id_log.describe_regular_times(),
                self.books.pending.watermarks(),
                self.future_times.compute_digest("dimora/future-times/1"),
            )));
        }
        bytes
    }
}
