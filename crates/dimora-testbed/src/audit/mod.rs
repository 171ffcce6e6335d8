//! Reads the ledger after a run: from the nodes' data directories, or through the client library.

mod replay;
mod statements;

use dimora_client::Client;
use dimora_types::{Committee, Evidence, View};
use dimora_watchdog::verify_evidence;

pub use replay::{StoredLogs, replay_ledger};
pub use statements::{query_ledger, read_statements};

use crate::checker::{ViolationKind, Violations};
use crate::terms::ViewLog;

/// Returns the evidence from `first_view` on, from the node that holds the most. It is not verified.
pub async fn fetch_evidence(client: &Client, first_view: View) -> Vec<Evidence> {
    let mut items: Vec<Evidence> = Vec::new();
    loop {
        let view = items.last().map_or(first_view, |last| last.view.next());
        let pages = client
            .cluster()
            .committee()
            .nodes()
            .map(|node| client.get_evidence(node, view));
        let pages = futures::future::join_all(pages).await.into_iter().flatten();
        let valid_pages = pages.filter(|page| page.last().is_some_and(|last| last.view >= view));
        let Some(page) = valid_pages.max_by_key(Vec::len) else {
            return items;
        };
        items.extend(page);
    }
}

/// Verifies `evidence`, and notes its rule and its banks with the view that it ended.
fn apply_evidence(
    evidence: &Evidence,
    committee: &Committee,
    views: &mut ViewLog,
    violations: &Violations,
) {
    match verify_evidence(evidence, committee) {
        Ok(verdict) if verdict.endorsers.is_empty() => violations.add(
            ViolationKind::InvalidEvidence,
            format!("view {}: no node endorses the evidence", evidence.view),
        ),
        Ok(verdict) => {
            let end = views.get_end(verdict.view);
            (end.rule, end.banks) = (Some(verdict.rule), verdict.banks);
        }
        Err(error) => violations.add(
            ViolationKind::InvalidEvidence,
            format!("view {}: {error}", evidence.view),
        ),
    }
}
