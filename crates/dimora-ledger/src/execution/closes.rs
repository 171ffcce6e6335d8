//! Closes the business day, and stores its positions for good.

use dimora_types::{LedgerEvent, Timestamp, encode};

use super::Execution;
use crate::close_records::split_close;
use crate::positions::Positions;
use crate::store::LedgerStore;

impl<S: LedgerStore> Execution<'_, S> {
    /// Must precede every other effect of the block. `previous_time` is that of its parent.
    pub(super) fn advance_calendar(&mut self, previous_time: Timestamp) {
        if !self.ledger.has_version_4_rules() {
            return;
        }
        let (height, time) = (self.ledger.height, self.ledger.time());
        let calendar = &mut self.ledger.version_4.calendar;
        if calendar.open_height == 0 {
            calendar.get_mut().open_height = height;
            self.ledger.books.reset_turnover();
        } else if time >= calendar.next_cut_off_time {
            self.close_day(previous_time);
        } else if time >= previous_time {
            return;
        }
        (self.ledger.version_4.calendar.get_mut()).select_open_day(time);
    }

    fn close_day(&mut self, last_time: Timestamp) {
        let ledger = &mut *self.ledger;
        let last_height = ledger.height - 1;
        let positions = Positions::collect(
            last_height,
            last_time,
            &ledger.registry,
            &ledger.version_4.debit_suspensions,
            &ledger.books,
        );
        let bytes = encode(&positions);
        let state = &mut ledger.version_4;
        for (key, record) in split_close(state.calendar.open_day, &bytes, ledger.height) {
            let location = state.permanent.append_close_record(&key, &record);
            self.store.put_permanent_record(key, record, location);
        }
        self.events
            .push((0, LedgerEvent::DayClose(state.calendar.open_day)));
        state.calendar.get_mut().close_day(ledger.height, &bytes);
        ledger.books.reset_turnover();
    }
}
