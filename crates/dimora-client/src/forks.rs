//! Detects a second continuation of a stale cluster file (T2).
//!
//! Former keys of f+1 nodes and of the operators can sign valid updates for a file of their time, and
//! those can hide the true ones or lead to other addresses. So the first updates count only once the
//! nodes at the file's own addresses have been asked for theirs. Nothing tells which of two valid lists
//! is true, so the context then refuses all nodes.

use std::sync::Arc;
use std::time::Duration;

use dimora_transport::{Endpoint, UpdateSource};
use dimora_types::{ClusterFile, ClusterUpdate, NodeId};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::session::Session;

/// That of the default connect timeout. A caller that wants a quick answer must not get a false one.
const MIN_STEP_TIMEOUT: Duration = Duration::from_secs(4);

/// Limits a node that sends its list slowly on purpose. A correct one needs about 7 round trips.
const MAX_STEP_COUNT: u32 = 16;

/// Each round trip has the timeout of a retry, since the comparison is made only once.
fn get_step_timeout(session: &Session) -> Duration {
    MIN_STEP_TIMEOUT.max(session.connect_timeout.saturating_mul(2))
}

/// Completes once the updates that the context has adopted are compared. One correct node suffices.
pub(crate) async fn compare_updates(session: &Arc<Session>) {
    let context = &session.context;
    if !context.has_uncompared_updates() {
        return;
    }
    let ask_nodes = async || {
        let committee = context.initial_cluster.committee();
        // A comparison that times out accepts the updates, so a short request timeout must not end it.
        let node_timeout = (session.timeout).max(get_step_timeout(session) * MAX_STEP_COUNT);
        let ask_node = |node| timeout(node_timeout, compare_with_node(session, node));
        let results: FuturesUnordered<_> = committee.nodes().map(ask_node).collect();
        let answers = results.filter(|result| std::future::ready(*result == Ok(Some(()))));
        answers.take(committee.quorum()).count().await;
        context.finish_comparison();
    };
    context.comparison.get_or_init(ask_nodes).await;
}

async fn connect_to_source(session: &Session, endpoints: &[Endpoint]) -> Option<UpdateSource> {
    let (progress, step_timeout) = (Notify::new(), get_step_timeout(session));
    let connection =
        UpdateSource::connect_with_progress(&session.dialer, endpoints, || progress.notify_one());
    let wait_for_stall =
        async { while timeout(step_timeout, progress.notified()).await.is_ok() {} };
    tokio::select! {
        result = connection => result.ok(),
        () = wait_for_stall => None,
    }
}

/// Returns `None` if the node does not send a whole list.
async fn compare_with_node(session: &Session, node: NodeId) -> Option<()> {
    let (context, initial) = (&session.context, &session.context.initial_cluster);
    let mut source = connect_to_source(session, &Endpoint::list_for_node(initial, node)).await?;
    let mut sequence = initial.chain().last_sequence();
    let (mut updates, mut verified) = (Vec::new(), ClusterFile::clone(initial));
    let page_timeout = session.timeout.max(get_step_timeout(session));
    loop {
        let result = timeout(page_timeout, source.fetch_page(sequence, false)).await;
        let page = result.ok()?.ok()?;
        if page.is_empty() {
            break;
        }
        // An update with an earlier number would be compared, but never verified.
        for update in &page {
            sequence = Some(update.command.sequence).filter(|next| *next > sequence)?;
        }
        updates.extend(page);
        let is_adopted = context.adopt_updates(&updates).is_ok();
        let current = context.cluster();
        let is_contained =
            starts_with_changes(&current.updates()[initial.updates().len()..], &updates);
        // A list that agrees costs no further signature check.
        if !(is_adopted && is_contained) {
            verified = (verified.extend(verified.skip_known_updates(&updates))).ok()?;
        }
        if !is_contained {
            context.record_fork(node);
            return Some(());
        }
    }
    // A receipt names only the previous command, so true updates can follow a false one that changes a
    // bank or the operators. True lists that differ still lead to the same members.
    let current = context.cluster();
    let own_updates = &current.updates()[initial.updates().len()..];
    let get_digest = |update: &ClusterUpdate| update.command.compute_digest();
    let own_digests = own_updates.iter().take(updates.len()).map(get_digest);
    if !own_digests.eq(updates.iter().map(get_digest)) {
        verified = (verified.extend(verified.skip_known_updates(&updates))).ok()?;
        let completed = verified.extend(verified.skip_known_updates(own_updates));
        if completed.is_ok_and(|it| it.directory() != current.directory()) {
            context.record_fork(node);
        }
    }
    Some(())
}

/// Returns true if `updates` start with the permanent changes of `prefix`. Two true lists can differ in
/// the other commands, where those cancel each other.
fn starts_with_changes(updates: &[ClusterUpdate], prefix: &[ClusterUpdate]) -> bool {
    let is_permanent = |update: &&ClusterUpdate| update.command.action.is_permanent();
    let mut changes = updates.iter().filter(is_permanent);
    prefix.iter().filter(is_permanent).all(|expected| {
        (changes.next())
            .is_some_and(|it| it.command.compute_digest() == expected.command.compute_digest())
    })
}
