//! Reads what a bank's feed needs besides its entries: their number, and their customer details.

use std::sync::Arc;

use dimora_ledger::TransferSource;
use dimora_types::{BankId, Currency, DetailsRequest, SealedDetails};

use crate::error::{Result, tolerate_damage};
use crate::reader::Reader;
use crate::state::EntryResolver;

impl Reader {
    /// Returns the number of executed entries in each account of `bank` that has some.
    pub fn list_entry_counts(&self, bank: BankId) -> Vec<(Currency, u64)> {
        let history = &mut self.state.lock().history;
        history.apply_queue();
        history.list_entry_counts(bank)
    }

    /// An item is `None` if its block is pruned or damaged, or if the position has no transfer with
    /// details from or to the bank.
    pub fn read_details(
        &self,
        request: &DetailsRequest,
    ) -> Result<Vec<Option<Arc<SealedDetails>>>> {
        let mut resolver = EntryResolver::new(&self.log);
        let mut items = Vec::new();
        for position in &request.positions {
            let source = TransferSource {
                request_index: position.request_index,
                transfer_index: position.transfer_index,
            };
            let found = tolerate_damage(resolver.read_transfer(position.height, source))?;
            let own = (found.flatten())
                .filter(|(payer, transfer)| [*payer, transfer.payee].contains(&request.bank));
            items.push(own.and_then(|(_, transfer)| transfer.details));
        }
        Ok(items)
    }
}
