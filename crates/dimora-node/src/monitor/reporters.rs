//! The tasks that keep the service status current and send it to the peers.

use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use dimora_consensus::{Envelope, Recipient};
use dimora_storage::Reader;
use dimora_types::{PeerMessage, Timestamp};
use tokio::runtime::Handle;

use super::service::StorageFigures;
use crate::context::Context;
use crate::peers::OutboundLinks;

const REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// A peer can prove an update before this node executes it, by less than the 3 s that count as behind.
const UPDATE_EXECUTION_TIMEOUT: Duration = Duration::from_secs(5);

pub fn spawn_reporters(
    runtime: &Handle,
    context: &Arc<Context>,
    reader: Reader,
    outbound: Arc<OutboundLinks>,
) {
    runtime.spawn(follow_core(context.clone()));
    runtime.spawn(report_service(context.clone(), reader, outbound));
}

async fn follow_core(context: Arc<Context>) {
    let mut status = context.status.subscribe();
    while status.changed().await.is_ok() {
        let is_available = context.check_availability().is_ok();
        let service = &context.metrics.service;
        service.record_core_report(&context.get_status(), is_available, Instant::now());
    }
}

async fn report_service(context: Arc<Context>, reader: Reader, outbound: Arc<OutboundLinks>) {
    let (service, mut reported_damage_count) = (&context.metrics.service, 0);
    let mut awaited_update = None;
    loop {
        awaited_update = find_awaited_update(&context, awaited_update);
        let overdue_update =
            awaited_update.filter(|(_, since)| since.elapsed() > UPDATE_EXECUTION_TIMEOUT);
        let peer_count = context.cluster.committee().quorum() - 1;
        reader.set_oldest_peer_height(service.find_oldest_peer_height(1, peer_count));
        service.set_storage_figures(StorageFigures {
            // It is read first, so that the figures below have every finding of that pass.
            has_scrubbed_all: reader.has_scrubbed_all(),
            oldest_block_height: reader.get_contiguous_first_height(),
            backup_age: reader.get_last_backup_time().and_then(compute_backup_age),
            awaited_height: (reader.get_awaited_height()).filter(|_| !reader.is_awaiting_pages()),
            damaged_height: reader.get_damaged_height(),
            is_history_incomplete: reader.lacks_history(),
            is_refilling: reader.is_refilling(),
            is_id_log_damaged: reader.is_id_log_damaged(),
            has_missing_file: reader.has_missing_file(),
            is_archive_stalled: reader.is_archive_stalled(),
            is_pruning_forbidden: context.is_pruning
                && context.pruning_permission.read().is_empty(),
            unexecuted_update_sequence: (context.updates.borrow().conflicting_sequence)
                .or(overdue_update.map(|(sequence, _)| sequence)),
        });
        let damage_count = reader.get_damage_count();
        if std::mem::replace(&mut reported_damage_count, damage_count) < damage_count {
            context.metrics.outdated_disk_events.inc();
            service.record_outdated_disk();
        }
        let is_available = context.check_availability().is_ok();
        let status = service.build_service_status(is_available, Instant::now());
        outbound.send(&Envelope {
            recipient: Recipient::All,
            message: PeerMessage::Service {
                status: Arc::new(status),
                is_refilling: service.is_refilling(),
            },
        });
        tokio::time::sleep(REPORT_INTERVAL).await;
    }
}

/// Returns a proven update that the node has not executed although it keeps up with the ledger, and
/// since when that holds. `previous` is the last result.
fn find_awaited_update(
    context: &Context,
    previous: Option<(u64, Instant)>,
) -> Option<(u64, Instant)> {
    if context.check_availability().is_err() || context.metrics.service.is_behind() {
        return None;
    }
    let proven_sequence = context.updates.borrow().cluster.chain().last_sequence();
    let executed_sequence = context.command_inbox.get_last_sequence();
    let candidates = [previous, Some((proven_sequence, Instant::now()))];
    (candidates.into_iter().flatten()).find(|(sequence, _)| *sequence > executed_sequence)
}

/// A `backup_time` in the future is from a wrong clock. Its age is unknown, as without a backup.
fn compute_backup_age(backup_time: Timestamp) -> Option<Duration> {
    (UNIX_EPOCH + Duration::from_millis(backup_time.0))
        .elapsed()
        .ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backup_under_a_fast_clock_has_no_age() {
        const DAY: Duration = Duration::from_secs(86_400);
        let now = Timestamp(UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
        assert_eq!(compute_backup_age(now.saturating_add(30 * DAY)), None);
        assert!(compute_backup_age(now.saturating_sub(2 * DAY)).unwrap() > DAY);
    }
}
