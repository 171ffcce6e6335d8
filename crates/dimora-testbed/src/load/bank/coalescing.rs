//! Signs a bank's single transfers together, if `banks.coalesce` is set.

use std::sync::Arc;

use anyhow::Result;
use dimora_client::{SIGNING_INTERVAL, spawn_grouping_task};
use dimora_types::{BankId, Transfer};

use super::BankSet;
use crate::history::{Exchange, Purpose, TransferCall};
use crate::load::recorder::Calls;
use crate::load::schedule::exit_on_error;

pub(super) struct CoalescedTransfer {
    pub bank_set: Arc<BankSet>,
    pub payer: BankId,
    pub transfer: Transfer,
    pub scheduled_us: u64,
}

impl BankSet {
    /// Groups transfers as the library's `Coalescer` does, which would not return the receipt to check.
    pub(super) fn coalesce_transfer(&self, item: CoalescedTransfer) {
        let send_group = async |group: Vec<CoalescedTransfer>| {
            exit_on_error(group[0].bank_set.send_group(&group).await)
        };
        let spawn_task = || {
            spawn_grouping_task(
                SIGNING_INTERVAL,
                |it: &CoalescedTransfer| &it.transfer,
                send_group,
            )
        };
        // The task ends only with the runtime.
        let _ = self
            .get_bank(item.payer)
            .coalescer
            .get_or_init(spawn_task)
            .send(item);
    }

    async fn send_group(&self, group: &[CoalescedTransfer]) -> Result<()> {
        let (payer, scheduled_us) = (group[0].payer, group[0].scheduled_us);
        let transfers: Vec<_> = group.iter().map(|it| it.transfer.clone()).collect();
        let request = self.sign_transfers(payer, &transfers, Purpose::Payment)?;
        let calls = group.iter().map(|it| TransferCall {
            exchange: Exchange {
                scheduled_us: it.scheduled_us,
                ..Exchange::default()
            },
            ..TransferCall::new(payer, &it.transfer, Purpose::Payment)
        });
        self.submit_request(
            payer,
            request,
            Calls::Transfers(calls.collect()),
            scheduled_us,
        )
        .await;
        Ok(())
    }
}
