//! The instant payments that this gateway has recently delivered.
//!
//! An answer to one is compared with them, so a decision needs no read before it is sent. They also
//! show that an answer may mean an earlier payment than the one that has its id now.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use dimora_types::{ClusterFile, Digest, Direction, EntryKind, Timestamp, TransferKey};

use crate::import::OriginalPayment;
use crate::resolved_entry::ResolvedEntry;

/// A full cache is cleared.
const MAX_PAYMENT_COUNT: usize = 131_072;
/// A hub answers a delivery within this time.
const MAX_DELIVERY_AGE: Duration = Duration::from_hours(1);

#[derive(Default)]
pub struct DeliveredPayments(Mutex<HashMap<TransferKey, Vec<Delivery>>>);

#[derive(Clone)]
pub struct Delivery {
    pub payment: OriginalPayment,
    pub reserved_at: Timestamp,
    /// `None` if the payer has set no deadline.
    pub expires_at: Option<Timestamp>,
    /// A resumption can roll a payment back, and free its id.
    era_id: Digest,
    delivered_at: Instant,
}

impl DeliveredPayments {
    pub fn record_entry(&self, resolved: &ResolvedEntry, cluster: &ClusterFile) {
        let entry = &resolved.entry;
        let (EntryKind::Reservation, Direction::Credit, Some(payer)) =
            (entry.kind, entry.direction, entry.counterparty)
        else {
            return;
        };
        let delivery = Delivery {
            payment: OriginalPayment::from_entry(resolved),
            reserved_at: entry.time,
            expires_at: entry.extras.expires_at,
            era_id: *cluster.era_id(),
            delivered_at: Instant::now(),
        };
        let mut payments = self.lock_payments();
        if payments.len() >= MAX_PAYMENT_COUNT {
            payments.clear();
        }
        let id = entry.id;
        let deliveries = payments.entry(TransferKey { payer, id }).or_default();
        deliveries.retain(|it| it.reserved_at != entry.time && it.is_current(cluster));
        deliveries.reserve_exact(1);
        deliveries.push(delivery);
    }

    pub fn list_deliveries(&self, key: TransferKey, cluster: &ClusterFile) -> Vec<Delivery> {
        let mut deliveries = (self.lock_payments().get(&key).cloned()).unwrap_or_default();
        deliveries.retain(|delivery| delivery.is_current(cluster));
        deliveries
    }

    fn lock_payments(&self) -> MutexGuard<'_, HashMap<TransferKey, Vec<Delivery>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Delivery {
    fn is_current(&self, cluster: &ClusterFile) -> bool {
        self.era_id == *cluster.era_id() && self.delivered_at.elapsed() < MAX_DELIVERY_AGE
    }
}
