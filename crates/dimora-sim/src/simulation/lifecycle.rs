//! Starts, crashes and disk damage.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{Core, Input, Replica, ReplicaOptions};

use dimora_storage::{Maintenance, StateServer, StorageError, Store};
use dimora_types::{Height, NodeId, RecoveredState};

use super::host::{Process, Task};
use super::maintenance::MAINTENANCE_INTERVAL;
use super::messaging::CONNECTION_TIMEOUT;
use super::{Simulation, Step};
use crate::adversary::Adversary;
use crate::checker::{UnnoticedLoss, UnsyncedVotes};
use crate::disk::{DiskImage, SimulatedDisk};
use crate::fault::{CrashKind, DiskDamage};
use crate::violation::{CheckResult, Property, require};

/// How long a supervisor waits before it restarts a process that has stopped by itself.
const RESTART_DELAY: Duration = Duration::from_millis(500);

impl Simulation {
    /// Starts the node with the next step, unless it is running.
    pub fn start_node(&mut self, node: NodeId) {
        self.schedule_start(node.index(), Duration::ZERO);
    }

    /// Authorizes the running process of `node` to vote from genesis, as the operators' signatures do.
    pub fn authorize_founding(&mut self, node: NodeId) {
        let task = Task::Input(Input::FoundingAuthorized);
        self.schedule_task(node.index(), self.now, task);
    }

    /// Returns false for a node that is down.
    pub fn is_awaiting_founding(&self, node: NodeId) -> bool {
        let process = self.hosts[node.index()].process.as_ref();
        process.is_some_and(|process| process.core.is_awaiting_founding())
    }

    /// The node stays down until [`Self::start_node`].
    pub fn crash_node(&mut self, node: NodeId, kind: CrashKind) {
        self.crash_host(node.index(), kind);
    }

    /// Crashes the node, and starts it again after `downtime`.
    pub fn restart_node(&mut self, node: NodeId, kind: CrashKind, downtime: Duration) {
        self.crash_host(node.index(), kind);
        self.schedule_start(node.index(), downtime);
    }

    /// Lets `operation_count` more disk operations succeed, and fails the next. The process then
    /// ends with `kind`, and starts again after `downtime`. If the node is down, the failure hits
    /// its next recovery.
    pub fn schedule_disk_failure(
        &mut self,
        node: NodeId,
        operation_count: u64,
        kind: CrashKind,
        downtime: Duration,
    ) {
        let host = &mut self.hosts[node.index()];
        host.disk.schedule_failure(operation_count);
        host.planned_crash = Some((kind, downtime));
    }

    pub fn list_files(&self, node: NodeId) -> Vec<String> {
        let disk = &self.hosts[node.index()].disk;
        dimora_storage::Disk::list_files(disk).unwrap_or_default()
    }

    /// Saves the image that [`DiskDamage::Rollback`] returns to.
    pub fn copy_disk(&mut self, node: NodeId) {
        let host = &mut self.hosts[node.index()];
        host.saved_image = host.disk.copy_image();
    }

    /// Kills the node and damages its disk. It stays down until [`Self::start_node`].
    pub fn damage_disk(&mut self, node: NodeId, damage: DiskDamage) {
        self.crash_node(node, CrashKind::Kill);
        self.print_trace(format_args!("node {node}: {damage:?}"));
        let host = &mut self.hosts[node.index()];
        host.has_lost_data = true;
        host.unnoticed_loss = Some(UnnoticedLoss::default());
        host.durable_height = 0;

        match damage {
            DiskDamage::Wipe => host.disk.restore_image(DiskImage::default()),
            DiskDamage::Rollback => host.disk.restore_image(host.saved_image.clone()),
            DiskDamage::FlipBits { bit_count } => {
                (0..bit_count).for_each(|_| host.disk.flip_bit(&mut self.random));
            }
        }
    }

    /// Kills the node and flips a bit of its log. It keeps its votes, so it is not one of the f faults.
    pub fn flip_log_bit(&mut self, node: NodeId) {
        self.crash_node(node, CrashKind::Kill);
        let host = &mut self.hosts[node.index()];
        if host.disk.flip_log_bit(&mut self.random) {
            host.has_lost_data = true;
            self.print_trace(format_args!("node {node}: a bit of the log flips"));
        }
    }

    /// Returns true if `node` holds a batch that f+1 of `reliable_nodes` have acked, and that no other of
    /// them still holds. Damage to that copy could lose a certified batch, which nothing can repair.
    pub fn holds_last_copy(&self, node: NodeId, reliable_nodes: &[NodeId]) -> bool {
        let read_log = |node: NodeId| {
            let (disk, options) = (self.get_disk(node).fork_disk(), self.config.store.clone());
            let store = Store::open(Arc::new(disk), self.history.cluster(), options).ok()?;
            Some(store.recovered)
        };
        let mut batches = read_log(node).map_or(Vec::new(), |log| log.pending_batches);
        batches.retain(|batch| {
            let hosts = reliable_nodes.iter().map(|it| &self.hosts[it.index()]);
            let acks = hosts.map(|host| host.signed_messages.get_acked_height(batch.lane()));
            acks.filter(|height| *height >= batch.height()).count() >= self.committee.weak_quorum()
        });
        for other in reliable_nodes.iter().filter(|other| **other != node) {
            if !batches.is_empty()
                && let Some(log) = read_log(*other)
            {
                batches.retain(|batch| {
                    let is_in_block = (log.last_proposal.as_ref())
                        .is_some_and(|it| it.cut.0[batch.lane().index()].height >= batch.height());
                    !is_in_block && log.pending_batches.iter().all(|it| it.tip() != batch.tip())
                });
            }
        }
        !batches.is_empty()
    }

    pub fn get_durable_height(&self, node: NodeId) -> Height {
        self.hosts[node.index()].durable_height
    }

    pub fn get_disk(&self, node: NodeId) -> &SimulatedDisk {
        &self.hosts[node.index()].disk
    }

    pub(super) fn schedule_start(&mut self, host: usize, delay: Duration) {
        let incarnation = self.hosts[host].incarnation;
        self.queue
            .push(self.now + delay, Step::StartHost { host, incarnation });
    }

    pub(super) fn crash_host(&mut self, index: usize, kind: CrashKind) {
        self.print_trace(format_args!("node {}: {kind:?}", self.hosts[index].node));
        let host = &mut self.hosts[index];
        self.committed_height = self.committed_height.max(host.get_committed_height());
        host.incarnation += 1;
        let was_running = host.process.take().is_some();
        if kind == CrashKind::PowerLoss {
            host.disk.lose_power(&mut self.random);
        }
        if was_running {
            let timeout = if kind == CrashKind::Kill {
                Duration::ZERO
            } else {
                CONNECTION_TIMEOUT
            };
            host.appears_alive_until = self.now + timeout;
            self.schedule_connection_update();
            if kind == CrashKind::Kill {
                self.reset_connections(index);
            }
        }
    }

    pub(super) fn crash_and_restart(&mut self, host: usize) {
        self.restart_host(host, (CrashKind::Kill, RESTART_DELAY));
    }

    pub(super) fn restart_host(&mut self, host: usize, (kind, downtime): (CrashKind, Duration)) {
        self.crash_host(host, kind);
        self.schedule_start(host, downtime);
    }

    /// Ends the process, as the real node does. The error must have an injected cause.
    pub(super) fn handle_storage_error(
        &mut self,
        index: usize,
        error: &StorageError,
    ) -> CheckResult {
        let host = &mut self.hosts[index];
        let (node, has_disk_failed) = (host.node, host.disk.has_failed());
        let is_expected = has_disk_failed
            || host.is_faulty
            || (host.has_lost_data
                && (error.is_damage() || matches!(error, StorageError::IncompleteLog(_))));
        require!(
            NoHalt,
            is_expected,
            "the store of node {node} failed: {error}"
        );
        let crash = host
            .planned_crash
            .take()
            .unwrap_or((CrashKind::Kill, RESTART_DELAY));
        host.disk.clear_failure();
        self.record.write_crash_count += u64::from(has_disk_failed);
        self.print_trace(format_args!("node {node}: {error}"));
        self.restart_host(index, crash);
        Ok(())
    }

    pub(super) fn start_process(&mut self, index: usize) -> CheckResult {
        if self.hosts[index].process.is_some() {
            return Ok(());
        }
        let (node, disk) = (
            self.hosts[index].node,
            Arc::new(self.hosts[index].disk.clone()),
        );
        let (options, cluster) = (self.draw_store_options(), self.prepare_cluster_file(index));
        let opened = Store::open(disk, &cluster, options).and_then(|store| {
            Ok((
                Maintenance::new(store.reader.clone(), self.config.retention)?,
                store,
            ))
        });
        let (
            maintenance,
            Store {
                writer,
                executor,
                reader,
                recovered,
            },
        ) = match opened {
            Ok(store) => store,
            // The owner falls back to an empty disk.
            Err(StorageError::RefusedCopy(error)) if self.hosts[index].has_lost_data => {
                self.print_trace(format_args!("node {node}: the copy is refused: {error}"));
                self.record.refused_backup_count += 1;
                self.hosts[index].disk.restore_image(DiskImage::default());
                self.crash_and_restart(index);
                return Ok(());
            }
            Err(error) => return self.handle_storage_error(index, &error),
        };
        self.check_recovered_state(index, &recovered)?;
        let unsynced_votes = UnsyncedVotes::new(node, &recovered.journal_records);
        if !self.hosts[index].is_faulty {
            self.history.check_state(node, executor.ledger())?;
        }
        let (committee, first_height) = (
            Self::merge_keys(&cluster, executor.ledger()),
            reader.get_contiguous_first_height(),
        );
        let identity = self.get_identity(node);
        let host = &mut self.hosts[index];
        let options = ReplicaOptions {
            config: self.config.consensus.clone(),
            committee: committee.clone(),
            node,
            key: identity.key.clone(),
            nonce: self.random.draw_u64().into(),
            cut_policy: Some(host.adversary.create_cut_policy()),
        };
        if let Some(loss) = &mut host.unnoticed_loss {
            *loss = UnnoticedLoss::new(node, options.nonce, &recovered);
        }
        let now = host.read_clocks(self.now);
        let replica = Replica::new(options, recovered, now).map_err(|error| {
            (
                Property::NoHalt,
                format!("node {node} cannot start: {error}"),
            )
        })?;
        host.incarnation += 1;
        host.process = Some(Process {
            core: Adversary::new(
                replica,
                identity,
                host.adversary.clone(),
                self.random.draw_u64(),
                now,
            ),
            committee,
            writer,
            executor,
            state_server: StateServer::new(reader.clone()),
            fetcher: None,
            reader,
            maintenance,
            started_at: self.now,
            next_poll: Duration::MAX,
            unsynced_votes,
            senders_under_old_keys: Default::default(),
            executor_busy_until: self.now,
            connected_peers: vec![false; self.committee.node_count()],
            deferred_tasks: Vec::new(),
            unexecuted_blocks: Default::default(),
            uncertified_blocks: BTreeMap::new(),
            waiting_requests: HashSet::new(),
            window_enforced_until: Duration::ZERO,
            service: None,
        });
        self.start_service(index);
        self.start_fetcher(index);
        self.report_barred_nodes(index);
        let base_height = self.committee.era().record.base_height();
        if self.config.is_founding_automatic && self.history.height() == base_height {
            self.deliver_input(index, Input::FoundingAuthorized);
        }
        if first_height > 1 {
            self.deliver_input(index, Input::FirstBlockHeight(first_height));
        }
        self.schedule_poll(index, self.now);
        self.schedule_task(index, self.now + MAINTENANCE_INTERVAL, Task::Maintain);
        self.schedule_connection_update();
        Ok(())
    }

    fn check_recovered_state(&mut self, index: usize, recovered: &RecoveredState) -> CheckResult {
        let height = recovered
            .last_proposal
            .as_ref()
            .map_or(0, |proposal| proposal.height());
        let (node, is_damaged) = (self.hosts[index].node, recovered.is_damaged);
        self.print_trace(format_args!(
            "node {node}: starts at block {height}, damaged: {is_damaged}"
        ));
        let host = &mut self.hosts[index];
        if let Some(proposal) = &recovered.last_proposal
            && !host.is_faulty
        {
            require!(
                Agreement,
                self.history.is_committed(proposal),
                "node {node} starts on block {height}, which agreement did not commit"
            );
        }
        let expected = std::mem::replace(&mut host.durable_height, height);
        require!(
            Durability,
            host.has_lost_data || (height >= expected && !is_damaged),
            "node {node} had block {expected} durable, and recovered {height}, damaged: {is_damaged}"
        );
        Ok(())
    }
}
