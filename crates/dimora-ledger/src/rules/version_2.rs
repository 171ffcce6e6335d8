//! Rule version 2, its handling of a fall of ledger time, and the upgrade from it.

use dimora_types::{RuleVersion, Timestamp};

use super::{Rules, version_3};
use crate::clock::{Clock, Step};
use crate::ledger::Ledger;
use crate::timeline::Timeline;

pub(super) const RULES: Rules = Rules {
    has_timeline: false,
    stores_expired_records: false,
    records_absent_reads: false,
    retains_future_ids: false,
    matches_padded_references: false,
    requires_command_nonce: false,
    requires_cosigners: false,
    remembers_failed_commands: false,
    times_tallies_by_running_time: false,
    ..version_3::RULES
};

impl Ledger {
    /// Advances ledger time under rule version 1 or 2.
    pub(crate) fn apply_stamp_without_timeline(&mut self, stamp: Timestamp) {
        if self.version == RuleVersion::V1 {
            self.clock = Clock::from_confirmed_time(stamp);
            return;
        }
        let undone_steps = self.clock.apply_stamp(stamp, self.cluster.id_window());
        if !undone_steps.is_empty() {
            self.clock.record_fall(self.height);
        }
        for step in undone_steps {
            self.shift_reservations(&step);
        }
    }

    /// Moves the reservations that followed `step` back by its size.
    fn shift_reservations(&mut self, step: &Step) {
        let set = &mut self.books.pending;
        for stored in set.list().clone().iter() {
            let (payer, mut pending) = (stored.get_key().payer, stored.decode());
            let shift_ms = step.get_shift_ms(pending.reserved_at);
            if shift_ms > 0 {
                for time in [&mut pending.reserved_at, &mut pending.expires_at] {
                    time.0 = time.0.saturating_sub(shift_ms);
                }
                set.insert(payer, &pending);
            }
        }
    }

    /// Migrates the state before the first block of rule version 3.
    pub(super) fn upgrade_from_version_2(&mut self) {
        let timeline = Timeline::from_clock(&self.clock);
        for stored in self.books.pending.take_list().iter() {
            let mut pending = stored.decode();
            pending.segment = timeline.find_segment(pending.reserved_at);
            self.books.pending.insert(stored.get_key().payer, &pending);
        }
        *self.timeline.get_mut() = timeline;
    }
}
