//! Detects a second continuation of a stale cluster file (T2).
//!
//! Former keys of f+1 nodes and of the operators can sign valid updates for a file of their time, and
//! those can hide the true ones or lead to other addresses. So the first updates count only once the
//! nodes at the file's own addresses have been asked for theirs. Nothing tells which of two valid lists
//! is true, so the context then refuses all nodes.

use std::sync::Arc;
use std::time::Duration;

use dimora_dispatch::{NodeFailure, NodeFailures};
use dimora_transport::{Endpoint, TransportError, UpdateSource};
use dimora_types::{ClusterFile, ClusterUpdate, NodeId};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::context::ClusterContext;
use crate::error::ClientError;
use crate::session::Session;

/// The lower limits on a round trip of a handshake, and on a node's whole list. A timeout skips the
/// node, so the short ones of a command such as `dimora status` must not apply.
const MIN_STEP_TIMEOUT: Duration = Duration::from_secs(4);
const MIN_LIST_TIMEOUT: Duration = Duration::from_secs(30);

/// What a wait adds to the timeouts of silent addresses.
const WAIT_MARGIN: Duration = Duration::from_secs(1);

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// The pause before a refused page is requested again, on the same connection.
const REFUSAL_DELAY: Duration = Duration::from_millis(50);

/// Why a node's list was not compared.
enum ListError {
    /// The node is unreachable or its list is invalid.
    Unavailable,
    /// The node has completed the handshake, but a timeout or a close has ended its list.
    Interrupted,
}

/// Completes once the updates that the context has adopted are compared. One correct node suffices.
pub(crate) async fn compare_updates(session: &Arc<Session>) {
    let context = &session.context;
    if context.has_uncompared_updates() {
        let ask_nodes = || repeat_comparison(session);
        context.comparison.get_or_init(ask_nodes).await;
    }
}

/// Waits for [`compare_updates`] until `deadline`. The comparison continues in the background.
pub(crate) async fn wait_for_comparison(session: &Arc<Session>, deadline: Instant) {
    if session.context.has_uncompared_updates() {
        let session = session.clone();
        let task = tokio::spawn(async move { compare_updates(&session).await });
        let _ = timeout_at(deadline, task).await;
    }
}

/// Returns a wait that covers a silent current address and then a silent former one.
pub(crate) fn compute_wait_timeout(session: &Session) -> Duration {
    let dial_timeout = compute_step_timeout(session).saturating_mul(2);
    (session.timeout).max(dial_timeout.saturating_add(WAIT_MARGIN))
}

/// Asks for the lists although no update has arrived, since a false ledger on former node keys needs
/// none. It does so once, if f+1 nodes have accepted a connection but fewer have answered in time.
pub(crate) async fn probe_slow_nodes(session: &Arc<Session>) -> Result<(), ClientError> {
    let context = &session.context;
    if context.is_compared()
        || context.probe.initialized()
        || context.count_accepting_nodes() < context.initial_cluster.committee().weak_quorum()
    {
        return Ok(());
    }
    let (wait_timeout, session) = (session.timeout.max(MIN_STEP_TIMEOUT), session.clone());
    let task = tokio::spawn(async move {
        let ask_nodes = || repeat_comparison(&session);
        session.context.probe.get_or_init(ask_nodes).await;
    });
    match timeout(wait_timeout, task).await {
        Ok(Ok(())) => Ok(()),
        _ => Err(build_timeout_error(context, wait_timeout)),
    }
}

pub(crate) fn build_timeout_error(context: &ClusterContext, timeout: Duration) -> ClientError {
    let cause = "the comparison of the cluster file's updates is unfinished; try a longer timeout";
    let nodes = context.initial_cluster.committee().nodes();
    let failures = nodes.map(|node| (node, NodeFailure::Unreachable(cause.to_owned())));
    let failures = NodeFailures(failures.collect());
    ClientError::Timeout { timeout, failures }
}

async fn repeat_comparison(session: &Session) {
    let mut list_timeout = session.timeout.max(MIN_LIST_TIMEOUT);
    while !compare_with_nodes(session, list_timeout).await {
        list_timeout = list_timeout.saturating_add(MIN_LIST_TIMEOUT);
        sleep(RETRY_DELAY).await;
    }
    // After a probe without a result, the first updates still need their comparison.
    if session.context.has_uncompared_updates() {
        session.context.finish_comparison();
    }
}

/// Returns false if a correct node's list was interrupted, and all compared lists may be hostile.
/// That takes f+1 interruptions, which hostile nodes alone cannot cause.
async fn compare_with_nodes(session: &Session, list_timeout: Duration) -> bool {
    let committee = session.context.initial_cluster.committee();
    let ask_node = |node| compare_with_node(session, node, list_timeout);
    let mut results: FuturesUnordered<_> = committee.nodes().map(ask_node).collect();
    let (mut list_count, mut interrupted_count) = (0, 0);
    // f+1 lists do not suffice: a hostile node can copy a lagging node's list, and send its fork later.
    while list_count < committee.quorum() {
        match results.next().await {
            Some(Ok(())) => list_count += 1,
            Some(Err(ListError::Interrupted)) => interrupted_count += 1,
            Some(Err(ListError::Unavailable)) => {}
            None => break,
        }
        if session.context.check_fork().is_err() {
            return true;
        }
    }
    list_count >= committee.weak_quorum() || interrupted_count < committee.weak_quorum()
}

/// Each round trip has the timeout of a retry, since the comparison is made only once.
fn compute_step_timeout(session: &Session) -> Duration {
    MIN_STEP_TIMEOUT.max(session.connect_timeout.saturating_mul(2))
}

async fn connect_to_source(session: &Session, endpoints: &[Endpoint]) -> Option<UpdateSource> {
    let step_timeout = compute_step_timeout(session);
    let progress = Notify::new();
    let connection =
        UpdateSource::connect_with_progress(&session.dialer, endpoints, || progress.notify_one());
    let wait_for_stall =
        async { while timeout(step_timeout, progress.notified()).await.is_ok() {} };
    tokio::select! {
        result = connection => result.ok(),
        () = wait_for_stall => None,
    }
}

/// Anybody may own a former address. So it is asked only if the current one is unavailable, and its
/// list can show a fork but counts for no node.
async fn compare_with_node(
    session: &Session,
    node: NodeId,
    list_timeout: Duration,
) -> Result<(), ListError> {
    let compare_at = async |endpoints: &[Endpoint]| {
        let source = (connect_to_source(session, endpoints).await).ok_or(ListError::Unavailable)?;
        let result = timeout(list_timeout, compare_list(session, node, source)).await;
        result.unwrap_or(Err(ListError::Interrupted))
    };
    let endpoints = Endpoint::list_for_node(&session.context.initial_cluster, node);
    let (current, former) = endpoints.split_at(1);
    match compare_at(current).await {
        Err(ListError::Unavailable) if !former.is_empty() => {
            compare_at(former).await.and(Err(ListError::Unavailable))
        }
        result => result,
    }
}

async fn compare_list(
    session: &Session,
    node: NodeId,
    mut source: UpdateSource,
) -> Result<(), ListError> {
    let (context, initial) = (&session.context, &session.context.initial_cluster);
    let mut sequence = initial.chain().last_sequence();
    let (mut updates, mut verified) = (Vec::new(), ClusterFile::clone(initial));
    loop {
        let page = match source.try_fetch_page(sequence, false).await {
            Ok(Some(page)) => page,
            Ok(None) => {
                sleep(REFUSAL_DELAY).await;
                continue;
            }
            Err(TransportError::Io(_) | TransportError::Closed) => {
                return Err(ListError::Interrupted);
            }
            Err(_) => return Err(ListError::Unavailable),
        };
        if page.is_empty() {
            break;
        }
        // An update with an earlier number would be compared, but never verified.
        for update in &page {
            sequence = Some(update.command.sequence)
                .filter(|next| *next > sequence)
                .ok_or(ListError::Unavailable)?;
        }
        updates.extend(page);
        let is_adopted = context.adopt_updates(&updates).is_ok();
        let current = context.cluster();
        let own_updates = &current.updates()[initial.updates().len()..];
        let is_contained =
            starts_with_changes(own_updates, strip_superseded_era(&updates, &current));
        // A list that agrees costs no further signature check.
        if !(is_adopted && is_contained) {
            verified = (verified.extend(verified.skip_known_updates(&updates)))
                .or(Err(ListError::Unavailable))?;
        }
        if !is_contained {
            context.record_fork(node);
            return Ok(());
        }
    }
    // A receipt names only the previous command, so true updates can follow a false one that changes a
    // bank or the operators. True lists that differ still lead to the same members.
    let current = context.cluster();
    let own_updates = &current.updates()[initial.updates().len()..];
    let get_digest = |update: &ClusterUpdate| update.command.compute_digest();
    let own_digests = own_updates.iter().take(updates.len()).map(get_digest);
    if !own_digests.eq(updates.iter().map(get_digest)) {
        verified = (verified.extend(verified.skip_known_updates(&updates)))
            .or(Err(ListError::Unavailable))?;
        let completed = verified.extend(verified.skip_known_updates(own_updates));
        if completed.is_ok_and(|it| it.directory() != current.directory()) {
            context.record_fork(node);
        }
    }
    Ok(())
}

/// Hostile nodes can complete the start of a record that the operators have replaced. Its era has no update.
fn strip_superseded_era<'a>(
    updates: &'a [ClusterUpdate],
    cluster: &ClusterFile,
) -> &'a [ClusterUpdate] {
    let record = updates
        .last()
        .and_then(|it| it.command.action.as_era_record());
    let is_superseded = record.is_some_and(|it| cluster.committee().is_superseded(it));
    &updates[..updates.len() - usize::from(is_superseded)]
}

/// Omits the record of an era that the next update replaces.
fn list_permanent_changes(updates: &[ClusterUpdate]) -> impl Iterator<Item = &ClusterUpdate> {
    updates.iter().enumerate().filter_map(|(index, update)| {
        let next_record = updates
            .get(index + 1)
            .and_then(|it| it.command.action.as_era_record());
        let records = next_record.zip(update.command.action.as_era_record());
        let is_replaced = records.is_some_and(|(next, own)| next.replaces(own));
        (update.command.action.is_permanent() && !is_replaced).then_some(update)
    })
}

/// Returns true if `updates` start with the permanent changes of `prefix`. Two true lists can differ in
/// the other commands, where those cancel each other.
fn starts_with_changes(updates: &[ClusterUpdate], prefix: &[ClusterUpdate]) -> bool {
    let mut changes = list_permanent_changes(updates);
    list_permanent_changes(prefix).all(|expected| {
        (changes.next())
            .is_some_and(|it| it.command.compute_digest() == expected.command.compute_digest())
    })
}
