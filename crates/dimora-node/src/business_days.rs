//! A copy of the ledger's calendar, so that a query of business days does not wait for execution.

use dimora_storage::Executor;
use dimora_types::{DayStart, Height, MAX_BUSINESS_DAY_COUNT, Refusal, select_days};

pub struct BusinessDays {
    /// The last executed block.
    height: Height,
    starts: Vec<DayStart>,
}

impl BusinessDays {
    pub fn new(executor: &Executor) -> Self {
        let ledger = executor.ledger();
        Self {
            height: ledger.height(),
            starts: ledger.calendar().list_days(),
        }
    }

    /// Must follow each applied block.
    pub fn record_block(&mut self, executor: &Executor) {
        let ledger = executor.ledger();
        self.height = ledger.height();
        if self.starts.last().copied() != ledger.calendar().get_open_day() {
            *self = Self::new(executor);
        }
    }

    pub fn list_days(
        &self,
        first_height: Height,
        last_height: Height,
    ) -> Result<Vec<DayStart>, Refusal> {
        if last_height > self.height {
            return Err(Refusal::NotReady);
        }
        let starts = select_days(&self.starts, first_height, last_height).iter();
        Ok(starts.take(MAX_BUSINESS_DAY_COUNT).copied().collect())
    }
}
