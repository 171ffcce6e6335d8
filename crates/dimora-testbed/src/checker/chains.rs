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
    // A node that was down keeps old blocks that the others have pruned, with a gap after them.
    let first_heights = ledger.chains.values().filter_map(|it| it.keys().next());
    let first_unpruned_height = first_heights.max();
    for (height, hash) in &history.blocks {
        let (node, known_hash) = *known_hashes.entry(*height).or_insert((None, hash));
        if known_hash != hash {
            let source = node.map_or("another receipt".to_owned(), |node| format!("node {node}"));
            let description = format!("a receipt and {source} differ at block {height}");
            violations.add(ViolationKind::DivergedLedgers, description);
        } else if node.is_none() && first_unpruned_height.is_some_and(|first| height > first) {
            let description = format!("block {height} has a receipt, but no node stores it");
            violations.add(ViolationKind::LostTransfer, description);
        }
    }
}
