//! What payees may resolve outside their fair shares, because their payers have been charged for it.
//!
//! Only an executed reservation earns credit, so neither a bank nor a lane can create it otherwise. Every node
//! grants it, and none can tell in advance whether a resolution is a copy or has no reservation. So a resolution
//! takes one credit per node, and gets all but one back if it ends a reservation through this node's lane. A payee
//! whose resolutions hostile lanes all order first still has enough on the 2f+1 correct nodes.

use dimora_types::{BankId, Submitter};
use foldhash::HashMap;

/// The surplus pays for copies, for the decay, and for a backlog.
const CREDIT_PER_RESERVATION: f64 = 2.0;

/// The part that is left after a period. So credit lasts about 2 s, and a bank cannot save it for an overload.
const DECAY_FACTOR: f64 = 0.95;

#[derive(Default)]
struct Account {
    credit: f64,
    /// The resolutions that have taken credit and may get a refund.
    refundable_count: f64,
    /// The credit that the executed resolutions of all lanes have left, without any deposit.
    cluster_credit: f64,
}

#[derive(Default)]
pub struct ResolutionCredits {
    accounts: HashMap<Submitter, Account>,
    /// The credits that a resolution takes at first.
    deposit: f64,
}

impl ResolutionCredits {
    pub fn set_node_count(&mut self, node_count: usize) {
        self.deposit = node_count as f64;
    }

    pub fn record_reservation(&mut self, payee: BankId) {
        let account = self.accounts.entry(Submitter::Bank(payee)).or_default();
        account.credit += CREDIT_PER_RESERVATION;
        account.cluster_credit += CREDIT_PER_RESERVATION;
    }

    pub fn has_credit(&self, payee: Submitter, resolution_count: usize) -> bool {
        (self.accounts.get(&payee)).is_some_and(|it| it.credit >= resolution_count as f64)
    }

    pub fn charge_resolutions(&mut self, payee: Submitter, resolution_count: usize) {
        let account = self.accounts.entry(payee).or_default();
        account.credit -= self.deposit * resolution_count as f64;
        account.refundable_count += resolution_count as f64;
    }

    /// A resolution has ended a reservation. Returns false if recent reservations do not cover it.
    pub fn record_resolution(&mut self, payee: Submitter, is_in_own_lane: bool) -> bool {
        let Some(account) = self.accounts.get_mut(&payee) else {
            return false;
        };
        if is_in_own_lane {
            let refunded_count = account.refundable_count.min(1.0);
            account.refundable_count -= refunded_count;
            account.credit += (self.deposit - 1.0) * refunded_count;
        }
        let is_covered = account.cluster_credit >= 1.0;
        account.cluster_credit -= f64::from(is_covered);
        is_covered
    }

    pub fn finish_period(&mut self) {
        self.accounts.retain(|_, account| {
            account.credit *= DECAY_FACTOR;
            account.refundable_count *= DECAY_FACTOR;
            account.cluster_credit *= DECAY_FACTOR;
            account.credit.abs() + account.refundable_count + account.cluster_credit > 0.1
        });
    }
}
