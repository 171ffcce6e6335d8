//! Assembles a running node from its parts.

use std::future::pending;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_consensus::{Input, JournalRecord, Replica, ReplicaOptions, list_journal_writers};
use dimora_service::{BankService, WorkLimits};
use dimora_storage::{FileDisk, Owner, StorageError, Store, has_new_ledger_marker};
use dimora_transport::{Acceptor, Dialer};
use dimora_types::{RecoveredState, ReplicaStatus, encode};
use tokio::sync::{mpsc, watch};

use crate::banks::{BankServer, ServiceDriver};
use crate::config::NodeConfig;
use crate::core_inbox::CoreInbox;
use crate::core_priority::CorePriority;
use crate::core_status::CoreStatus;
use crate::error::NodeError;
use crate::hooks::Hooks;
use crate::lifecycle::Threads;
use crate::listener::{BoundSocket, Listener};
use crate::maintenance::{create_segment_channel, spawn_maintenance};
use crate::membership::{KnownUpdates, Membership, merge_nodes};
use crate::monitor::operator_status::OperatorStatus;
use crate::monitor::{self, metrics::Metrics};
use crate::peers::{BlockServer, InboundLinks, OutboundLinks};
use crate::pipeline::{Clock, Driver, Verifier, spawn_committer, spawn_executor};
use crate::updates::{CommandInbox, UpdateService, load_updates};

/// A running node. It owns its threads, and dropping it stops them.
pub struct Node {
    operator_status: OperatorStatus,
    metrics: Arc<Metrics>,
    core: CoreInbox,
    threads: Threads,
    listen_address: SocketAddr,
    http_address: Option<SocketAddr>,
}

impl Node {
    /// Recovers the data directory, which blocks, and starts serving.
    pub fn start(config: NodeConfig, hooks: Hooks) -> Result<Self, NodeError> {
        let (cluster, node) = (config.cluster.clone(), config.node);
        let disk = lock_directory(&config.data_directory)?;
        let is_prepared =
            has_new_ledger_marker(&disk).map_err(|cause| NodeError::DataDirectory {
                path: config.data_directory.clone(),
                cause,
            })?;
        let disk = (hooks.wrap_disk)(Arc::new(disk));
        let socket = BoundSocket::bind(&config.listen_address)?;
        let listen_address = socket.address;
        let http_socket = config
            .http_address
            .map(|address| BoundSocket::bind(&address.to_string()));
        let http_socket = http_socket.transpose()?;
        let http_address = http_socket.as_ref().map(|socket| socket.address);

        let recovery_start = Instant::now();
        let mut storage = config.storage.clone();
        if let Some(path) = &config.archive_directory {
            storage.archive = Some(Arc::new(lock_directory(path)?));
        }
        storage.owner = Some(Owner {
            node,
            key: config.key.clone(),
            list_journal_writers,
        });
        let updated = load_updates(&cluster, &config.data_directory);
        if updated.era_id() != cluster.era_id() {
            return Err(NodeError::EraEnded(updated.committee().era().record.era));
        }
        // A key that is known to be replaced must not sign the directory's identity.
        let public_key = config.key.public_key();
        if let Err(error @ NodeError::KeyReplaced(_)) =
            merge_nodes(&updated, updated.directory(), node, &public_key)
        {
            return Err(error);
        }
        let store = Store::open(disk, &updated, storage).map_err(|cause| {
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
            version = env!("CARGO_PKG_VERSION"),
            signature_backend = crate::pipeline::get_signature_backend(),
            address = %socket.address,
            http_address = http_address.map(tracing::field::display),
            height = %store.reader.get_last_height(),
            recovery_ms = recovery_start.elapsed().as_millis(),
            "the node starts"
        );

        let directory = store.executor.ledger().directory().clone();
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
        let mut recovered = store.recovered;
        if !is_prepared && is_blank(&recovered) {
            (recovered.journal_records).push(encode(&JournalRecord::DataLost));
        }
        let replica = Replica::new(options, recovered, clock.read());
        let core = (hooks.wrap_core)(replica.map_err(NodeError::Journal)?);

        let (core_inbox, inbox) = CoreInbox::create();
        let membership = Arc::new(Membership {
            cluster: cluster.clone(),
            node,
            directory: directory.into(),
            current_nodes: watch::Sender::new(current_nodes),
            peer_addresses: config.peer_addresses.clone(),
            updates: watch::Sender::new(KnownUpdates {
                cluster: updated,
                pending: Vec::new(),
            }),
            core: core_inbox.clone(),
        });
        let metrics = Arc::new(Metrics::new());
        let status = Arc::new(CoreStatus::new(core.get_status(clock.read())));
        let operator_status = OperatorStatus {
            core: status.clone(),
            membership: membership.clone(),
            service: metrics.service.clone(),
            links: metrics.links.clone(),
        };
        let command_inbox = Arc::new(CommandInbox::default());
        let (segment_items, segment_channel) = create_segment_channel(core_inbox.clone());

        let mut threads = Threads::default();
        let accept_runtime = threads.spawn_runtime("accept", Duration::ZERO, pending())?;
        let bank_runtime = threads.spawn_runtime("banks", 2 * config.wake_interval, pending())?;
        let priority = Arc::new(CorePriority::default());
        accept_runtime.spawn(priority.clone().pause_runtime());
        bank_runtime.spawn(priority.clone().pause_runtime());
        let outbound = Arc::new(OutboundLinks::new(&membership, &metrics, &config));
        let verifier = Verifier::spawn(&mut threads, &core_inbox, &priority, &metrics, &config)?;
        let (service, service_inputs) = mpsc::unbounded_channel();
        let bank_service = BankService::new(
            config.bank_limits,
            WorkLimits::default(),
            &config.consensus,
            membership.directory.read().clone(),
        );
        let service_driver = Arc::new(ServiceDriver::new(
            bank_service,
            service_inputs,
            verifier.queue().clone(),
            core_inbox.clone(),
            metrics.clone(),
        ));
        bank_runtime.spawn(service_driver.clone().run());
        let executor = Arc::new(parking_lot::Mutex::new(store.executor));
        let banks = BankServer::new(
            &operator_status,
            &metrics,
            &core_inbox,
            &config,
            service_driver,
            store.reader.clone(),
            Arc::downgrade(&executor),
            hooks.response_filter,
        );
        let inbound = InboundLinks::new(
            &membership,
            &metrics,
            &core_inbox,
            &outbound,
            &config,
            &accept_runtime,
        );
        let driver = Driver {
            status: status.clone(),
            metrics: metrics.clone(),
            core,
            priority,
            clock,
            inbound: inbound.clone(),
            outbound: outbound.clone(),
            verifier,
            committer: spawn_committer(
                &mut threads,
                core_inbox.clone(),
                metrics.clone(),
                store.writer,
                outbound.clone(),
            )?,
            executor: spawn_executor(
                &mut threads,
                core_inbox.clone(),
                membership.clone(),
                metrics.clone(),
                command_inbox.clone(),
                banks.get_entry_watch(),
                executor,
            )?,
            segment_items,
            block_server: BlockServer::spawn(
                &accept_runtime,
                &core_inbox,
                &metrics,
                &config,
                store.reader.clone(),
                outbound.clone(),
            ),
            service,
        };
        let peer_runtime =
            threads.spawn_runtime("core", config.wake_interval, driver.run(inbox))?;

        spawn_maintenance(
            &mut threads,
            membership.clone(),
            metrics.clone(),
            segment_channel,
            &config,
            store.reader.clone(),
        )?;

        let signer = Arc::new(config.key.clone());
        let dialer = Dialer::new(*cluster.cluster_id(), signer.clone(), hooks.connector);
        let link_runtime = threads.spawn_runtime("links", config.wake_interval, pending())?;
        outbound.spawn_senders(&dialer, &link_runtime);
        let updates = UpdateService::new(
            &membership,
            status.clone(),
            command_inbox,
            &config,
            store.reader.clone(),
            dialer,
        );
        threads.spawn_runtime("updates", Duration::ZERO, updates.run())?;
        let listener = Listener {
            node_count: cluster.nodes().len(),
            metrics: metrics.clone(),
            acceptor: Acceptor::new(*cluster.cluster_id(), signer),
            client_queue: Default::default(),
            peers: inbound,
            peer_runtime,
            banks,
            bank_runtime,
        };
        accept_runtime.spawn(listener.run(socket.listen(&accept_runtime)?));
        monitor::spawn_reporters(
            &accept_runtime,
            &status,
            &metrics.service,
            store.reader.clone(),
            outbound,
        );
        if let Some(socket) = http_socket {
            let socket = socket.listen(&accept_runtime)?;
            accept_runtime.spawn(monitor::run(
                operator_status.clone(),
                metrics.clone(),
                store.reader,
                hooks.wall_clock,
                socket,
            ));
        }
        Ok(Self {
            operator_status,
            metrics,
            core: core_inbox,
            threads,
            listen_address,
            http_address,
        })
    }

    /// Returns the status that operators see. The core's part is at most 100 ms old.
    pub fn get_status(&self) -> Arc<ReplicaStatus> {
        Arc::new(self.operator_status.build_status())
    }

    /// Returns the bytes sent to nodes and banks, without the overhead of TLS and TCP.
    pub fn get_sent_bytes(&self) -> u64 {
        let metrics = &self.metrics;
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
        let node = self.operator_status.membership.node;
        let mut status = self.operator_status.core.subscribe();
        self.core.send_input(Input::Resign);
        let successor = status.wait_for(|status| status.master_primary != node);
        tokio::time::timeout(timeout, successor).await.is_ok()
    }

    /// Completes when the node stops by itself. [`Node::stop`] then returns the cause.
    pub async fn wait_for_stop(&self) {
        self.threads.stop_signal().cancelled().await;
    }

    /// Closes every connection, writes a checkpoint and releases the data directory. It blocks.
    pub fn stop(mut self) -> Result<(), NodeError> {
        self.threads.stop()
    }
}

/// Returns true if the directory shows neither an earlier start nor a block.
fn is_blank(recovered: &RecoveredState) -> bool {
    recovered.journal_records.is_empty() && recovered.last_proposal.is_none()
}

fn lock_directory(path: &Path) -> Result<FileDisk, NodeError> {
    FileDisk::open_exclusive(path).map_err(|cause| NodeError::DataDirectory {
        path: path.to_owned(),
        cause,
    })
}
