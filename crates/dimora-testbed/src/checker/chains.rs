//! One order: all nodes and all receipts agree on the chain hash at every height.

use std::collections::BTreeMap;

use super::{LedgerImage, ViolationKind, Violations};
use crate::history::History;

pub(super) fn check_chains(history: &History, ledger: &LedgerImage, violations: &Violations) {
    let mut known_hashes = BTreeMap::new();
    for (node, chain) in &ledger.chains {
        for (height, hash) in chain {
            let (first_node, first_hash) =
                *known_hashes.entry(*height).or_insert((Some(node), hash));
            if let Some(first_node) = first_node.filter(|_| first_hash != hash) {
                let description = format!("nodes {first_node} and {node} differ at block {height}");
                violations.add(ViolationKind::DivergedLedgers, description);
                break;
            }
        }
    }
    let ranges = &ledger.retained_heights;
    let last_height = ranges.iter().map(|range| range.end()).max();
    let is_retained = |height| {
        ranges.iter().any(|range| range.contains(height))
            || last_height.is_some_and(|last| height > last)
    };
    for (height, hash) in &history.blocks {
        let (node, known_hash) = *known_hashes.entry(*height).or_insert((None, hash));
        if known_hash != hash {
            let source = node.map_or("another receipt".to_owned(), |node| format!("node {node}"));
            let description = format!("a receipt and {source} differ at block {height}");
            violations.add(ViolationKind::DivergedLedgers, description);
        } else if node.is_none() && is_retained(height) {
            let description = format!("block {height} has a receipt, but no node stores it");
            violations.add(ViolationKind::LostTransfer, description);
        }
    }
}
