//! Collects the receipts of the cluster file's updates, which the node serves to its clients.
//!
//! Nodes exchange updates as each other's clients, outside agreement. So a node also learns of a
//! key change that it has not executed yet. The node that dials both fetches and offers, so one
//! direction suffices: a node with an old cluster file may know no current address of any peer.

mod file;
mod inbox;
mod known;
mod log;
mod offers;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use dimora_storage::Reader;
use dimora_transport::{Dialer, MAX_PEER_ROUND_TRIP, TransportError, UpdateSource};
use dimora_types::{Height, MAX_OFFERED_UPDATE_COUNT, NodeId, ReplicaStatus, Role};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

pub use self::file::{load_updates, store_updates};
pub use self::inbox::CommandInbox;
use self::inbox::list_commands;
pub use self::known::KnownUpdates;
use self::known::take_updates;
use self::log::UpdateLog;
pub use self::offers::OfferInbox;
use crate::config::NodeConfig;
use crate::context::Context;
use crate::error::NodeError;

/// The delay between two exchanges with a peer doubles from the first to the second while an update
/// lacks its receipt or the peer is not seen voting, and is the third otherwise.
const MIN_POLL_DELAY: Duration = Duration::from_millis(20);
const MAX_POLL_DELAY: Duration = Duration::from_secs(2);
const IDLE_POLL_DELAY: Duration = Duration::from_secs(60);
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(10);
/// With a peer that has a new key, a page in each direction takes 8 round trips.
const DISTANT_EXCHANGE_TIMEOUT: Duration = MAX_PEER_ROUND_TRIP.saturating_mul(9);

/// Fits the frame of a key that the peer does not know yet.
const MAX_OFFER_BYTES: usize = 60 << 10;

/// It runs on a thread of its own, so it may block on the disk.
pub struct UpdateService {
    context: Arc<Context>,
    reader: Reader,
    dialer: Dialer,
    data_directory: PathBuf,
    log: Mutex<UpdateLog>,
    /// Changes when the ledger has executed a command that has no receipt yet.
    poll_signal: watch::Sender<()>,
}

impl UpdateService {
    pub fn new(
        context: &Arc<Context>,
        config: &NodeConfig,
        reader: Reader,
        dialer: Dialer,
    ) -> Arc<Self> {
        let cluster = context.updates.borrow().cluster.clone();
        Arc::new(Self {
            context: context.clone(),
            reader,
            dialer: dialer.with_peer_priority(),
            data_directory: config.data_directory.clone(),
            log: UpdateLog::new(context.node, config.key.clone(), cluster).into(),
            poll_signal: watch::Sender::new(()),
        })
    }

    /// Returns only if a proven update replaces this node's own key, or starts another era.
    pub async fn run(self: Arc<Self>) -> Result<(), NodeError> {
        let mut tasks = JoinSet::new();
        tasks.spawn(self.clone().follow_ledger());
        tasks.spawn(self.clone().adopt_offers());
        let nodes = self.context.cluster.committee().nodes();
        for peer in nodes.filter(|peer| *peer != self.context.node) {
            tasks.spawn(self.clone().poll_peer(peer));
        }
        let result = tasks.join_next().await.and_then(Result::ok);
        result.unwrap_or(Err(NodeError::Panicked("updates")))
    }

    async fn follow_ledger(self: Arc<Self>) -> Result<(), NodeError> {
        loop {
            let report = self.context.command_inbox.take_report().await;
            let last_sequence = self.get_last_sequence();
            let executed = report
                .executed
                .iter()
                .filter(|it| it.sequence > last_sequence);
            let heights: BTreeSet<Height> = executed.map(|command| command.height).collect();
            // The log signs the report's commands, so a commit certificate must cover them (T1).
            let last_height = heights.last().copied().unwrap_or_default();
            while self.context.check_agreement(last_height).is_err() {
                sleep(MIN_POLL_DELAY).await;
            }
            let mut logged = Vec::new();
            for height in heights {
                // A block that is pruned or unreadable leaves a gap, which other sources fill.
                if let Ok(Some(block)) = self.reader.read_block(height) {
                    logged.extend(list_commands(&block));
                }
                tokio::task::yield_now().await;
            }
            self.log.lock().record_report(report, logged);
            if self.log.lock().has_gap() {
                tracing::warn!(
                    last_sequence,
                    "a command that changed the members is in no block of this node; unless a peer \
                     has it, start a node with the operators' cluster file, or submit it again"
                );
            }
            self.publish_updates()?;
            if self.is_waiting() {
                self.poll_signal.send_replace(());
            }
        }
    }

    async fn adopt_offers(self: Arc<Self>) -> Result<(), NodeError> {
        loop {
            let (updates, answer) = self.context.offer_inbox.take_offer().await;
            let previous_sequence = self.get_last_sequence();
            self.log.lock().adopt_proven(&updates);
            if self.get_last_sequence() > previous_sequence {
                self.publish_updates()?;
                self.poll_signal.send_replace(());
            }
            // The connection may have closed.
            let _ = answer.send(self.get_last_sequence());
            tokio::task::yield_now().await;
        }
    }

    fn get_last_sequence(&self) -> u64 {
        self.log.lock().cluster().chain().last_sequence()
    }

    fn is_waiting(&self) -> bool {
        let log = self.log.lock();
        log.has_gap() || !log.pending().is_empty()
    }

    async fn poll_peer(self: Arc<Self>, peer: NodeId) -> Result<(), NodeError> {
        let mut signal = self.poll_signal.subscribe();
        let mut status = self.context.status.subscribe();
        // Either node may lack the update with the other's key or address.
        let is_missing =
            |status: &Arc<ReplicaStatus>| status.nodes[peer.index()].role != Some(Role::Voting);
        let mut delay = MIN_POLL_DELAY;
        loop {
            let is_exchanged = tokio::select! {
                result = timeout(DISTANT_EXCHANGE_TIMEOUT, self.exchange_updates(peer)) => {
                    matches!(result, Ok(Ok(())))
                }
                result = self.retry_exchange(peer) => result.map(|()| true)?,
            };
            self.publish_updates()?;
            if is_exchanged && is_missing(&status.borrow().clone()) {
                let search = timeout(DISTANT_EXCHANGE_TIMEOUT, self.find_skipped_era(peer));
                if let Ok(Some(era)) = search.await {
                    return Err(NodeError::EraEnded(era));
                }
            }
            let is_idle = is_exchanged && !self.is_waiting();
            let wait_for_turn = async {
                sleep(delay).await;
                if is_idle {
                    let _ = timeout(IDLE_POLL_DELAY, status.wait_for(is_missing)).await;
                }
            };
            delay = tokio::select! {
                _ = signal.changed() => MIN_POLL_DELAY,
                () = wait_for_turn => MAX_POLL_DELAY.min(2 * delay),
            };
        }
    }

    /// Returns the era that has ended this node's, if it has rolled back an update that this node has.
    async fn find_skipped_era(&self, peer: NodeId) -> Option<u32> {
        let cluster = self.log.lock().cluster().clone();
        if cluster.chain().last_sequence() == cluster.committee().era().sequence {
            return None;
        }
        let endpoints = self.context.list_endpoints(peer);
        let mut source = UpdateSource::connect(&self.dialer, &endpoints).await.ok()?;
        cluster.verify_era_end(&source.find_unknown_era(&cluster).await.ok()??)
    }

    /// Runs short exchanges beside an unfinished one, until one succeeds. That one may have a long
    /// round trip, or TCP's back-off may delay it beyond the end of a partition.
    async fn retry_exchange(&self, peer: NodeId) -> Result<(), NodeError> {
        sleep(EXCHANGE_TIMEOUT).await;
        loop {
            // The unfinished exchange may have adopted a page.
            self.publish_updates()?;
            if let Ok(Ok(())) = timeout(EXCHANGE_TIMEOUT, self.exchange_updates(peer)).await {
                return Ok(());
            }
            sleep(MAX_POLL_DELAY).await;
        }
    }

    async fn exchange_updates(&self, peer: NodeId) -> Result<(), TransportError> {
        let endpoints = self.context.list_endpoints(peer);
        let mut source = UpdateSource::connect(&self.dialer, &endpoints).await?;
        self.fetch_updates(&mut source).await?;
        // The first offer is empty, and only asks for the peer's last sequence number.
        let (mut page, mut previous_sequence) = (Vec::new(), None);
        while let Some(sequence) = source.offer_updates(page).await?
            && Some(sequence) > previous_sequence
            && sequence < self.get_last_sequence()
        {
            page = self.context.updates.borrow().read_page(sequence, false);
            page = take_updates(&page, MAX_OFFERED_UPDATE_COUNT, MAX_OFFER_BYTES);
            previous_sequence = Some(sequence);
        }
        Ok(())
    }

    async fn fetch_updates(&self, source: &mut UpdateSource) -> Result<(), TransportError> {
        let mut sequence = self.get_last_sequence();
        let mut awaited = Vec::new();
        loop {
            let page = source.fetch_page(sequence, true).await?;
            let mut log = self.log.lock();
            log.adopt_proven(&page);
            // Only a proven or an executed update advances the cursor, which bounds the exchange.
            let first_sequence = sequence;
            sequence = sequence.max(log.cluster().chain().last_sequence());
            for update in page {
                if update.command.sequence > sequence && log.is_awaited(&update.command) {
                    sequence = update.command.sequence;
                    awaited.push(update);
                }
            }
            if sequence == first_sequence {
                log.merge_pending(&awaited);
                return Ok(());
            }
        }
    }

    fn publish_updates(&self) -> Result<(), NodeError> {
        let log = self.log.lock();
        let (cluster, pending) = (log.cluster(), log.pending());
        let sequence = cluster.chain().last_sequence();
        let is_extended = sequence
            > self
                .context
                .updates
                .borrow()
                .cluster
                .chain()
                .last_sequence();
        if is_extended {
            tracing::info!(sequence, "the cluster file has a new update");
            if let Err(error) = store_updates(cluster, &self.data_directory) {
                tracing::warn!(%error, "cannot store the cluster file's updates");
            }
        }
        self.context.updates.send_if_modified(|known| {
            (known.cluster, known.pending) = (cluster.clone(), pending.to_vec());
            known.conflicting_sequence = log.get_conflicting_sequence();
            is_extended
        });
        self.context.refresh_nodes()
    }
}
