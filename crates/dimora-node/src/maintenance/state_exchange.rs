//! The threads that serve state to the peers, and that fetch a snapshot from them.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_consensus::{Envelope, Input, Recipient};
use dimora_storage::{SnapshotFetcher, StateServer};
use dimora_transport::Channel;
use dimora_types::{Height, PeerMessage, Role, encode};
use tokio_util::sync::CancellationToken;

use super::pacing::{STOP_POLL_INTERVAL, sleep_until_stop};
use crate::context::Context;
use crate::hooks::StateFilter;
use crate::peers::OutboundLinks;

/// Added to the size of each response, so that the rate also bounds the number of disk reads.
const RESPONSE_OVERHEAD_BYTES: usize = 64 << 10;

/// How often a waiting request looks for space in its peer's send queue.
const QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(5);

const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(10);

/// A restart repeats an unfinished recovery, which takes 20 to 30 s. So at these uptimes it waits for its end.
const ENDING_RECOVERY_UPTIMES: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(35);

pub(super) fn serve_state(
    context: &Context,
    mut server: StateServer,
    outbound: &OutboundLinks,
    filter: &StateFilter,
    stop_signal: &CancellationToken,
) {
    server.set_max_cost_bytes(context.catch_up_budget.max_read_bytes());
    let requests = &context.repair_inbox.state.requests;
    let find_queue = |peer| Some(&outbound.find_link(peer, Channel::Bulk)?.queue);
    let has_room = |peer| find_queue(peer).is_some_and(|queue| queue.has_room_for_catch_up());
    // It returns the size of the response.
    let send_response = |peer, response| {
        let Some(queue) = find_queue(peer) else {
            return 0;
        };
        let frame = encode(&PeerMessage::StateResponse(Arc::new(filter(response))));
        let size_bytes = frame.len();
        queue.push(Arc::new(frame));
        size_bytes
    };
    let started_at = Instant::now();
    while !stop_signal.is_cancelled() {
        server.expire_offers(started_at.elapsed());
        while let Some((peer, response)) = server.take_agreed_response(context.get_agreed_height())
        {
            send_response(peer, response);
        }
        let timeout = if requests.is_empty() && !server.has_held_response() {
            STOP_POLL_INTERVAL
        } else {
            QUEUE_POLL_INTERVAL
        };
        let Some((peer, request)) = requests.take_message(timeout, has_room) else {
            continue;
        };
        let mut cost_bytes = RESPONSE_OVERHEAD_BYTES;
        match server.serve_request(peer, request, started_at.elapsed()) {
            Ok(Some(response)) => cost_bytes = cost_bytes.max(send_response(peer, response)),
            Ok(None) => cost_bytes += server.estimate_held_bytes(peer),
            Err(error) => tracing::warn!(%error, "cannot read state for a peer"),
        }
        context.catch_up_budget.charge_bytes(cost_bytes);
        sleep_until_stop(context.catch_up_budget.get_delay(), stop_signal);
    }
}

/// Returns the oldest block that f+1 peers claim to hold, or `None` while the keys are unconfirmed.
fn find_peer_first_height(context: &Context) -> Option<Height> {
    let committee = context.cluster.committee();
    let service = &context.metrics.service;
    let height = service.find_oldest_peer_height(committee.weak_quorum(), committee.quorum() - 1);
    height.filter(|_| context.get_status().are_keys_confirmed)
}

/// Returns once the node stops, or must start again because a snapshot is complete.
pub(super) fn fetch_snapshot(
    context: &Context,
    fetcher: &mut SnapshotFetcher,
    outbound: &OutboundLinks,
    mut is_paused: bool,
    stop_signal: &CancellationToken,
) {
    let inbox = &context.repair_inbox.state;
    let started_at = Instant::now();
    let mut next_log_at = Duration::ZERO;
    while !stop_signal.is_cancelled() && !fetcher.is_complete() {
        let timeout = STOP_POLL_INTERVAL * u32::from(!fetcher.has_local_work());
        let response = inbox.responses.take_message(timeout, |_| true);
        let now = started_at.elapsed();
        if let Some(report) = inbox.lag_report.lock().take() {
            fetcher.record_lag(report, now);
        }
        fetcher.set_peer_first_height(find_peer_first_height(context));
        let result = response
            .map_or(Ok(()), |(peer, it)| fetcher.handle_response(peer, &it, now))
            .and_then(|()| fetcher.poll_requests(started_at.elapsed()));
        let requests = result.unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot store a snapshot, so the node fetches blocks for now");
            Vec::new()
        });
        for (peer, request) in requests {
            outbound.send(&Envelope {
                recipient: Recipient::Node(peer),
                message: PeerMessage::StateRequest(request),
            });
        }
        if is_paused != fetcher.should_pause_catch_up(now) {
            is_paused = !is_paused;
            context.send_input(Input::PauseCatchUp(is_paused));
        }
        let missing_bytes = fetcher.count_missing_bytes();
        (context.metrics.snapshot_missing_bytes).set(missing_bytes as i64);
        if missing_bytes > 0 && !fetcher.has_local_work() && now >= next_log_at {
            next_log_at = now + PROGRESS_LOG_INTERVAL;
            tracing::info!(missing_mib = missing_bytes >> 20, "fetching a snapshot");
        }
    }
    while !stop_signal.is_cancelled()
        && context.get_status().role == Role::Recovering
        && ENDING_RECOVERY_UPTIMES.contains(&started_at.elapsed())
    {
        std::thread::sleep(STOP_POLL_INTERVAL);
    }
}
