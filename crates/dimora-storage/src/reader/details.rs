//! Reads sealed customer details from their blocks.

use std::sync::Arc;

use dimora_ledger::TransferSource;
use dimora_types::{BankId, Refusal, SealedDetails, TransferPosition};

use super::Reader;
use crate::error::{Result, tolerate_damage};
use crate::state::EntryResolver;

/// An item is `None` if its position has no transfer with details from or to the bank.
type DetailsPage = std::result::Result<Vec<Option<Arc<SealedDetails>>>, Refusal>;

impl Reader {
    /// Returns the details at the first of `positions`, and at the next ones until `should_stop`.
    pub fn read_details(
        &self,
        bank: BankId,
        positions: &[TransferPosition],
        should_stop: impl Fn() -> bool,
    ) -> Result<DetailsPage> {
        let mut resolver = EntryResolver::new(&self.log);
        let mut items = Vec::new();
        let mut last_request = None;
        for position in positions {
            let request = (position.height, position.request_index);
            // Further transfers of the same request cost no read.
            if last_request
                .replace(request)
                .is_some_and(|it| it != request)
                && should_stop()
            {
                break;
            }
            let source = TransferSource {
                request_index: position.request_index,
                transfer_index: position.transfer_index,
            };
            let Some(found) = tolerate_damage(resolver.read_transfer(position.height, source))?
            else {
                // Any other loss heals, so the bank may ask again.
                return Ok(Err(if self.is_block_pruned(position.height) {
                    Refusal::Pruned
                } else {
                    Refusal::NotReady
                }));
            };
            let own = found.filter(|(payer, transfer)| [*payer, transfer.payee].contains(&bank));
            items.push(own.and_then(|(_, transfer)| transfer.details));
        }
        Ok(Ok(items))
    }
}
