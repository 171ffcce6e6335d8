//! Transfers of each kind, and the limits on them.

pub mod customer_payments;
mod linked;
mod quotas;
mod transfers;
mod two_phase;
