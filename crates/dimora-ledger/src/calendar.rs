//! Business days. The first block whose time reaches the cut-off closes the open day before it
//! executes anything, so a day holds exactly the blocks with an earlier time.
//!
//! The closing positions are replicated state, so every checkpoint and backup has them, and any
//! later certificate proves them. Invariant: the closes ascend by day, and precede the open day.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{CutOff, Day, Digest, Hasher, Timestamp, decode, encode};

use crate::books::Turnover;
use crate::ledger::Ledger;
use crate::limits::{MAX_CLOSE_BYTES, MAX_CLOSE_COUNT};
use crate::positions::Positions;
use crate::snapshot::build_format_error;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DayClose {
    pub day: Day,
    /// Later than `day` if the days in between had no block.
    pub last_day: Day,
    pub cut_off_time: Timestamp,
    /// Of the encoded [`Positions`].
    pub(crate) digest: Digest,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Calendar {
    pub cut_off: CutOff,
    pub open_day: Day,
    /// The end of the open day.
    pub next_cut_off_time: Timestamp,
    /// Oldest first.
    pub closes: VecDeque<DayClose>,
}

/// The encoded [`Positions`] of each of [`Calendar::closes`]. A checkpoint only copies them.
pub(crate) type ClosingPositions = VecDeque<Arc<Vec<u8>>>;

pub(crate) fn hash_positions(bytes: &[u8]) -> Digest {
    Hasher::new("dimora/positions/1").add_bytes(bytes).finish()
}

impl Calendar {
    /// Returns the index of the close that covers `day`.
    pub fn find_close(&self, day: Day) -> Option<usize> {
        (self.closes.iter()).position(|close| (close.day..=close.last_day).contains(&day))
    }

    /// Returns the ledger times of `day`. A day that is not kept gets the current cut-off.
    pub fn compute_period(&self, day: Day) -> Range<Timestamp> {
        let compute_end_time = |day| match self.closes.iter().find(|close| close.day == day) {
            Some(close) => close.cut_off_time,
            None if day == self.open_day => self.next_cut_off_time,
            None => self.cut_off.compute_end_time(day),
        };
        compute_end_time(Day(day.0.saturating_sub(1)))..compute_end_time(day)
    }

    /// The open day keeps its end if the new one has passed, and a closed day stays closed.
    pub(crate) fn set_cut_off(&mut self, cut_off: CutOff, time: Timestamp) {
        self.cut_off = cut_off;
        if cut_off.find_day(time) <= self.open_day {
            self.open_day_at(time);
        }
    }

    fn open_day_at(&mut self, time: Timestamp) {
        let first_unclosed_day = Day(self.closes.back().map_or(0, |it| it.last_day.0 + 1));
        self.open_day = self.cut_off.find_day(time).max(first_unclosed_day);
        self.next_cut_off_time = self.cut_off.compute_end_time(self.open_day);
        if let Some(close) = self.closes.back_mut() {
            close.last_day = Day(self.open_day.0 - 1);
        }
    }
}

impl Ledger {
    /// Called when the ledger has the new block's height and time. `previous_time` is its parent's.
    pub(crate) fn advance_calendar(&mut self, previous_time: Timestamp) {
        let time = self.time();
        if self.calendar.next_cut_off_time == Timestamp::default() {
            // The first block of rule version 2 has no day to close.
        } else if time < previous_time {
            self.reopen_days(time);
        } else if time >= self.calendar.next_cut_off_time {
            self.close_day(previous_time);
        } else {
            return;
        }
        self.calendar.get_mut().open_day_at(time);
    }

    fn close_day(&mut self, last_time: Timestamp) {
        let positions = Positions::collect(self.height - 1, last_time, &self.registry, &self.books);
        for position in &positions.accounts {
            *self
                .books
                .get_turnover_mut(position.bank, position.currency) =
                Turnover::new(position.balance);
        }
        let bytes = encode(&positions);
        let calendar = self.calendar.get_mut();
        calendar.closes.push_back(DayClose {
            day: calendar.open_day,
            last_day: calendar.open_day,
            cut_off_time: calendar.next_cut_off_time,
            digest: hash_positions(&bytes),
        });
        let kept = &mut self.closing_positions;
        kept.push_back(bytes.into());
        let count_bytes = |kept: &ClosingPositions| kept.iter().map(|it| it.len()).sum::<usize>();
        while kept.len() > MAX_CLOSE_COUNT
            || (kept.len() > 1 && count_bytes(kept) > MAX_CLOSE_BYTES)
        {
            kept.pop_front();
            calendar.closes.pop_front();
        }
    }

    /// Undoes the closes whose cut-off is after `time`, to which ledger time has fallen. Otherwise
    /// one error of the clocks would leave every day up to the wrong date without a close.
    fn reopen_days(&mut self, time: Timestamp) {
        let closes = &mut self.calendar.get_mut().closes;
        while closes.pop_back_if(|it| it.cut_off_time > time).is_some() {
            let bytes = self
                .closing_positions
                .pop_back()
                .expect("each close has positions");
            let positions: Positions = decode(&bytes).expect("the ledger has encoded them");
            for position in positions.accounts {
                (self
                    .books
                    .get_turnover_mut(position.bank, position.currency))
                .prepend_period(&position.turnover.unwrap_or_default());
            }
        }
        if let Some(close) = closes.back_mut() {
            close.last_day = close.day;
        }
    }

    /// The state hash covers only the digests of the closing positions.
    pub(crate) fn check_closing_positions(&self) -> io::Result<()> {
        let digests = self.closing_positions.iter().map(|it| hash_positions(it));
        if !digests.eq(self.calendar.closes.iter().map(|close| close.digest)) {
            let message = "the closing positions differ from their digests";
            return Err(build_format_error(message.to_owned()));
        }
        for bytes in &self.closing_positions {
            let mut accounts = Positions::try_from_slice(bytes)?.accounts.into_iter();
            if let Some(position) = accounts.find(|it| self.directory().get_bank(it.bank).is_none())
            {
                let message = format!("bank {} of a close is not registered", position.bank);
                return Err(build_format_error(message));
            }
        }
        Ok(())
    }
}
