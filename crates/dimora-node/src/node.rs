//! Assembles a running node from its parts.

use std::future::pending;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use dimora_consensus::{Input, Replica, ReplicaOptions, list_journal_writers};
use dimora_storage::{FileDisk, InstalledEra, Owner, Retention, StorageError, Store};
use dimora_transport::{Acceptor, Dialer};
use dimora_types::ReplicaStatus;
use tokio::sync::{mpsc, watch};

use crate::banks::{BankService, ReceiptDispatcher, Shards};
use crate::business_days::BusinessDays;
use crate::catch_up_budget::CatchUpBudget;
use crate::config::NodeConfig;
use crate::context::{Context, merge_nodes};
use crate::error::NodeError;
use crate::founding::FoundingGate;
use crate::hooks::Hooks;
use crate::ledger_marker::LedgerMarker;
use crate::lifecycle::Threads;
use crate::listener::{BoundSocket, Listener};
use crate::maintenance::{
    spawn_id_prefetcher, spawn_maintenance, spawn_snapshot_fetcher, spawn_state_server,
};
use crate::monitor::{self, metrics::Metrics};
use crate::peers::{BlockServer, InboundLinks, LinkThreads, OutboundLinks};
use crate::pipeline::{
    Clock, Driver, Inspector, PollInterval, VerificationQueue, Verifier, spawn_committer,
    spawn_executor,
};
use crate::updates::{KnownUpdates, UpdateService, load_updates};

/// A running node. It owns its threads, and dropping it stops them.
pub struct Node {
    context: Arc<Context>,
    threads: Threads,
    listen_address: SocketAddr,
    http_address: Option<SocketAddr>,
}

impl Node {
    /// Recovers the data directory, which blocks, and starts serving.
    pub fn start(mut config: NodeConfig, hooks: Hooks) -> Result<Self, NodeError> {
        let node = config.node;
        let disk = lock_directory(&config.data_directory)?;
        let disk = (hooks.wrap_disk)(Arc::new(disk));
        let socket = BoundSocket::bind(&config.listen_address)?;
        let listen_address = socket.address;
        let http_socket = config
            .http_address
            .map(|address| BoundSocket::bind(&address.to_string()));
        let http_socket = http_socket.transpose()?;
        let http_address = http_socket.as_ref().map(|socket| socket.address);

        let recovery_start = Instant::now();
        let mut threads = Threads::default();
        let mut storage = config.storage.clone();
        let stop_signal = threads.stop_signal().clone();
        storage.is_cancelled = Arc::new(move || stop_signal.is_cancelled());
        if let Some(path) = &config.archive_directory {
            storage.archive = Some((hooks.wrap_archive)(Arc::new(lock_directory(path)?)));
        }
        storage.owner = Some(Owner {
            node,
            key: config.key.clone(),
            list_journal_writers,
        });
        let updated = load_updates(&config.cluster, &config.data_directory);
        if updated.era_id() != config.cluster.era_id() {
            config.cluster = Arc::new(updated.clone());
        }
        let cluster = config.cluster.clone();
        // A key that is known to be replaced must not sign the directory's identity.
        let public_key = config.key.public_key();
        if let Err(error @ NodeError::KeyReplaced(_)) =
            merge_nodes(&updated, updated.directory(), node, &public_key)
        {
            return Err(error);
        }
        let mut store = Store::open(disk.clone(), &updated, storage).map_err(|cause| {
            if let StorageError::UnlistedKey(members) = &cause
                && let Err(error) = merge_nodes(&updated, members, node, &public_key)
            {
                return error;
            }
            NodeError::Open {
                path: config.data_directory.clone(),
                cause: Box::new(cause),
            }
        })?;
        tracing::info!(
            %node,
            address = %socket.address,
            http_address = http_address.map(tracing::field::display),
            height = store.reader.get_last_height(),
            recovery_ms = recovery_start.elapsed().as_millis(),
            "the node starts"
        );

        let ledger_marker = LedgerMarker::new(&config);
        if (ledger_marker.as_ref()).is_some_and(|it| it.is_directory_lost(&store.recovered)) {
            tracing::warn!(
                path = %config.data_directory.display(),
                "the data directory is empty although the ledger has started, so the node must recover"
            );
            store.recovered.is_damaged = true;
        }

        // The marker shows a directory that has returned to a copy from before the node's first vote.
        let is_era_founder = InstalledEra::read(disk, &cluster)?.is_founder(&cluster)
            && !ledger_marker.as_ref().is_some_and(LedgerMarker::is_set);

        let directory = store.executor.ledger().directory().clone();
        let retention_rule = store.executor.ledger().get_retention_rule();
        let current_nodes = merge_nodes(&updated, &directory, node, &public_key)?;
        let clock = Clock::start(hooks.wall_clock.clone());
        let options = ReplicaOptions {
            config: config.consensus.clone(),
            committee: Arc::new(current_nodes.committee().clone()),
            node,
            key: config.key.clone(),
            nonce: rand::random(),
            cut_policy: hooks.cut_policy,
        };
        let replica = Replica::new(options, store.recovered, clock.read());
        let core = (hooks.wrap_core)(replica.map_err(NodeError::Journal)?);
        if core.is_awaiting_founding() && !is_era_founder {
            tracing::info!(
                "this node has never voted, so it waits for f+1 nodes that have the ledger; only \
                 for a new cluster, the operators run `dimora cluster found`"
            );
        }

        let (core_events, inbox) = mpsc::unbounded_channel();
        let context = Arc::new(Context {
            cluster: cluster.clone(),
            node,
            metrics: Metrics::new(),
            preparer: store.executor.get_preparer(),
            directory: directory.into(),
            auditors: store.executor.ledger().auditors().clone().into(),
            barred_nodes: Default::default(),
            business_days: BusinessDays::new(&store.executor).into(),
            is_pruning: matches!(config.retention, Retention::Prune { .. }),
            pruning_permission: retention_rule.get_permission(node).into(),
            current_nodes: watch::Sender::new(current_nodes),
            peer_addresses: config.peer_addresses.clone(),
            updates: watch::Sender::new(KnownUpdates {
                conflicting_sequence: None,
                cluster: updated,
                pending: Vec::new(),
            }),
            command_inbox: Default::default(),
            offer_inbox: Default::default(),
            status: watch::Sender::new(Arc::new(core.get_status(clock.read()))),
            replied_height: Default::default(),
            entry_watch: Default::default(),
            repair_inbox: Default::default(),
            catch_up_budget: CatchUpBudget::new(config.catch_up_bytes_per_s),
            needs_restart: Default::default(),
            founding: FoundingGate::new(core.is_awaiting_founding()),
            core_events,
            core_thread: Default::default(),
        });

        context.update_barred_nodes(store.executor.ledger().barred_nodes());
        if is_era_founder {
            context.send_input(Input::FoundingAuthorized);
        }

        let accept_runtime = threads.spawn_runtime("accept", Duration::ZERO, pending())?;
        let outbound = Arc::new(OutboundLinks::new(&context));
        let executor = spawn_executor(
            &mut threads,
            &context,
            store.executor,
            store.reader.clone(),
            ledger_marker,
        )?;
        let queue = Arc::new(VerificationQueue::new(
            cluster.committee().node_count(),
            config.verify_interval,
            context.metrics.queue_delays.admission_ms.clone(),
        ));
        let shards = Shards::spawn(&mut threads, &context, &config, queue.clone())?;
        let verifier = Verifier::spawn(&mut threads, &context, &config, queue, &shards)?;
        let banks = BankService::new(
            &context,
            &config,
            shards.clone(),
            store.reader.clone(),
            Inspector::new(&executor),
            hooks.response_filter,
        );
        let inbound = InboundLinks::new(&context, &outbound);
        let poll_interval = Arc::new(PollInterval::new(config.core_wake_interval));
        let driver = Driver {
            poll_interval: poll_interval.clone(),
            context: context.clone(),
            core,
            clock,
            inbound: inbound.clone(),
            outbound: outbound.clone(),
            verifier,
            committer: spawn_committer(&mut threads, &context, store.writer, outbound.clone())?,
            executor,
            block_server: BlockServer::spawn(
                &accept_runtime,
                &context,
                store.reader.clone(),
                outbound.clone(),
            ),
            receipts: ReceiptDispatcher::spawn(&shards, &context.metrics.limits),
            shards: shards.clone(),
        };
        let core_runtime = threads.spawn_paced_runtime(
            "core",
            move || poll_interval.compute_duration(),
            driver.run(inbox),
        )?;
        let link_threads = LinkThreads::spawn(&mut threads, &config, core_runtime)?;

        spawn_maintenance(
            &mut threads,
            &context,
            &config,
            store.reader.clone(),
            outbound.clone(),
        )?;
        let release_request = move |submission| shards.queue_submission(submission);
        spawn_id_prefetcher(
            &mut threads,
            context.clone(),
            outbound.clone(),
            release_request,
        )?;
        spawn_state_server(
            &mut threads,
            context.clone(),
            store.reader.clone(),
            outbound.clone(),
            hooks.state_filter,
        )?;
        spawn_snapshot_fetcher(
            &mut threads,
            context.clone(),
            &config,
            store.reader.clone(),
            outbound.clone(),
        )?;

        let signer = Arc::new(config.key.clone());
        let dialer = Dialer::new(*cluster.cluster_id(), signer.clone(), hooks.connector)
            .with_era(*cluster.era_id());
        outbound.spawn_senders(&dialer, &link_threads);
        let updates = UpdateService::new(&context, &config, store.reader.clone(), dialer.clone());
        threads.spawn_runtime("updates", Duration::ZERO, updates.run())?;
        let listener = Listener {
            context: context.clone(),
            acceptor: Acceptor::new(*cluster.cluster_id(), signer).with_era(*cluster.era_id()),
            client_queue: Default::default(),
            peers: inbound,
            link_threads,
            banks,
        };
        accept_runtime.spawn(listener.run(socket.listen(&accept_runtime)?));
        monitor::spawn_reporters(&accept_runtime, &context, store.reader.clone(), outbound);
        if let Some(socket) = http_socket {
            let socket = socket.listen(&accept_runtime)?;
            accept_runtime.spawn(monitor::run(
                context.clone(),
                store.reader,
                hooks.wall_clock,
                dialer,
                socket,
            ));
        }
        Ok(Self {
            context,
            threads,
            listen_address,
            http_address,
        })
    }

    /// Returns the status that operators see. The core's part is at most 100 ms old.
    pub fn get_status(&self) -> Arc<ReplicaStatus> {
        Arc::new(self.context.build_operator_status())
    }

    /// Returns the bytes sent to nodes and banks, without the overhead of TLS and TCP.
    pub fn get_sent_bytes(&self) -> u64 {
        let metrics = &self.context.metrics;
        metrics.peer_sent_bytes.get() + metrics.client_sent_bytes.get()
    }

    /// Returns the bound address, whose port the system chooses if 0 was configured.
    pub fn listen_address(&self) -> SocketAddr {
        self.listen_address
    }

    pub fn http_address(&self) -> Option<SocketAddr> {
        self.http_address
    }

    /// If this node is the master's primary, resigns and waits up to `timeout` for a successor.
    /// Returns true if another node is the primary.
    pub async fn hand_over(&self, timeout: Duration) -> bool {
        let node = self.context.node;
        let mut status = self.context.status.subscribe();
        self.context.send_input(Input::Resign);
        let successor = status.wait_for(|status| status.master_primary != node);
        tokio::time::timeout(timeout, successor).await.is_ok()
    }

    /// Completes when the node stops by itself. [`Node::stop`] then returns the cause.
    pub async fn wait_for_stop(&self) {
        self.threads.stop_signal().cancelled().await;
    }

    /// Returns true if the node has stopped by itself because it has fetched a snapshot. Call [`Node::stop`],
    /// and then [`Node::start`], which installs it.
    pub fn needs_restart(&self) -> bool {
        self.context.needs_restart.load(Ordering::Relaxed)
    }

    /// Closes every connection, writes a checkpoint and releases the data directory. It blocks.
    pub fn stop(mut self) -> Result<(), NodeError> {
        self.threads.stop()
    }
}

fn lock_directory(path: &Path) -> Result<FileDisk, NodeError> {
    FileDisk::open_exclusive(path).map_err(|cause| NodeError::DataDirectory {
        path: path.to_owned(),
        cause,
    })
}
