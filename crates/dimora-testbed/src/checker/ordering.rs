//! Real-time order: a request is in a later block than every receipt that preceded it.

use std::collections::BTreeMap;

use dimora_types::{BankId, Height};

use super::{ViolationKind, Violations};
use crate::history::{Exchange, History, convert_to_s};

pub(super) fn check_real_time_order(history: &History, violations: &Violations) {
    let mut first_receipts_us = BTreeMap::<Height, u64>::new();
    for (_, exchange) in history.list_exchanges() {
        if let Some(height) = exchange.height() {
            let time_us = first_receipts_us.entry(height).or_insert(exchange.ended_us);
            *time_us = exchange.ended_us.min(*time_us);
        }
    }
    // A receipt for one block proves that all earlier blocks were complete too.
    let mut earliest_us = u64::MAX;
    for time_us in first_receipts_us.values_mut().rev() {
        earliest_us = earliest_us.min(*time_us);
        *time_us = earliest_us;
    }
    let check_exchange = |kind, bank: BankId, exchange: &Exchange| {
        let Some(height) = exchange.height() else {
            return;
        };
        if first_receipts_us[&height] < exchange.sent_us {
            let description = format!(
                "a request that bank {bank} sent at {} s is in block {height}, complete since {} s",
                convert_to_s(exchange.sent_us),
                convert_to_s(first_receipts_us[&height])
            );
            violations.add(kind, description);
        }
    };
    for read in &history.reads {
        check_exchange(ViolationKind::StaleRead, read.bank, &read.exchange);
    }
    for call in history.list_write_requests() {
        check_exchange(
            ViolationKind::ReorderedTransfer,
            call.sender(),
            &call.exchange,
        );
    }
}
