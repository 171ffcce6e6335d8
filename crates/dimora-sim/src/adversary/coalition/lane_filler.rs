//! Signs a member's batches in place of its core, which would stop at the limits of admission.
//!
//! The transfers have new ids and no cover. So each costs a lookup and a record, and moves no money.

use std::collections::VecDeque;
use std::sync::Arc;

use dimora_consensus::{Input, Recipient};
use dimora_types::{
    Ack, Amount, BankId, Batch, Currency, Height, Operation, PeerMessage, SignedBatch,
    SignedRequest, Submitter, Tip, Transfer, TransferId,
};

use super::observer::Observer;
use super::roster::Roster;
use crate::adversary::behavior::Context;

/// A tick offers one transfer per this many bytes of the lane's budget: 786,000/s by default.
const BUDGET_BYTES_PER_TRANSFER: usize = 800;
const MAX_REQUEST_TRANSFER_COUNT: usize = 1000;
const UNCOVERED_AMOUNT: Amount = Amount(900_000_000_000_000_000);

pub struct LaneFiller {
    /// The last batch of the core.
    parent_height: Height,
    tip: Tip,
    /// The tip and the size of each batch that is in no block yet.
    pending: VecDeque<(Tip, usize)>,
    delivered_height: Height,
}

fn sign_request(count: usize, roster: &Roster, context: &mut Context) -> Arc<SignedRequest> {
    let (payer, key) = &roster.bank;
    let payee = BankId(if payer.0 == 1 { 2 } else { 1 });
    let transfers = (0..count).map(|_| {
        let id = TransferId(context.random.draw_bytes());
        Transfer::new(id, payee, UNCOVERED_AMOUNT, Currency::EUR, context.now.wall)
    });
    let operation = Operation::Transfers(transfers.collect());
    let era_id = roster.committee.era_id();
    let request = SignedRequest::sign(era_id, Submitter::Bank(*payer), key, &operation);
    Arc::new(request.expect("MAX_REQUEST_TRANSFER_COUNT transfers fit in a request"))
}

impl LaneFiller {
    pub fn new(parent: Tip) -> Self {
        Self {
            parent_height: parent.height,
            tip: parent,
            pending: VecDeque::new(),
            delivered_height: parent.height,
        }
    }

    pub fn get_ack(&self) -> Ack {
        Ack {
            stored: self.tip,
            verified_height: self.tip.height,
        }
    }

    /// Returns true for a batch of the member's lane that its core has sealed meanwhile.
    pub fn is_forked_by(&self, batch: &SignedBatch) -> bool {
        batch.height() > self.parent_height.max(self.delivered_height)
            && self.pending.iter().all(|(tip, _)| *tip != batch.tip())
    }

    pub fn record_delivery(&mut self, height: Height) {
        self.delivered_height = height;
        self.pending.retain(|(tip, _)| tip.height > height);
    }

    fn count_bytes_above(&self, height: Height) -> usize {
        let batches = self.pending.iter().filter(|(tip, _)| tip.height > height);
        batches.map(|(_, size_bytes)| size_bytes).sum()
    }

    /// Sends one batch, unless the receivers would discard it.
    pub fn send_batch(&mut self, observer: &Observer, roster: &Roster, context: &mut Context) {
        let (lane, budget_bytes) = (context.identity.node, roster.spec.lane_budget_bytes);
        let acked_height = observer.get_acked_tip(lane.index(), roster).height;
        let has_room = self.tip.height < acked_height + roster.spec.lane_window / 2
            && self.count_bytes_above(acked_height) < budget_bytes / 4
            && self.count_bytes_above(0) < 2 * budget_bytes;
        let Some(relay) = roster.get_victim().filter(|_| has_room) else {
            return;
        };
        let transfer_count = budget_bytes / BUDGET_BYTES_PER_TRANSFER;
        let requests = (0..transfer_count)
            .step_by(MAX_REQUEST_TRANSFER_COUNT)
            .map(|first| MAX_REQUEST_TRANSFER_COUNT.min(transfer_count - first))
            .map(|count| sign_request(count, roster, context))
            .collect();
        let batch = Batch::new(lane, self.tip, context.now.wall, requests);
        let batch = context.identity.sign(batch);
        self.tip = batch.tip();
        self.pending.push_back((self.tip, batch.payload_bytes()));
        let message = PeerMessage::Batch(batch);
        context.send_message(Recipient::All, message.clone());
        context.inject_input(Input::Message {
            from: relay,
            message,
        });
    }
}
