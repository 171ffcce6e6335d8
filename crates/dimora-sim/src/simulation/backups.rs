//! Backups and snapshots, made and restored by the production code, and forged on the way.

use std::sync::Arc;

use dimora_storage::{
    BackupOptions, BackupScope, RestoreOptions, StorageError, Store, StoreOptions, VerifyError,
    create_backup, restore_backup,
};
use dimora_types::{
    Block, BlockCertificate, GroupCommit, Height, NodeId, Proposal, ReplySignature, View,
};

use super::{Simulation, Step};
use crate::disk::SimulatedDisk;
use crate::fault::{BackupForgery, DiskDamage, Restore};
use crate::violation::Property;

const FORGED_BLOCK_COUNT: usize = 40;

impl Simulation {
    /// Kills `node` and replaces its disk with a copy of another node's, or with an empty one if the
    /// copy is refused. It stays down until [`Self::start_node`]. Refusing an honest copy is a
    /// violation, which the next step reports.
    pub fn restore_node(&mut self, node: NodeId, restore: Restore) {
        let source = self.get_disk(restore.source).fork_disk();
        let is_intact = !self.hosts[restore.source.index()].has_lost_data
            && !self.hosts[restore.source.index()].is_faulty;
        self.damage_disk(node, DiskDamage::Wipe);
        self.update_cluster_file(node);
        self.record.has_snapshot |= restore.is_snapshot;
        let result = self.install_backup(node, source, restore);
        self.print_trace(format_args!("node {node}: {restore:?}: {result:?}"));
        match result {
            Ok(()) => self.record.restore_count += 1,
            // A snapshot of a node that has executed a block before any other has no certificate yet.
            Err(VerifyError::UncertifiedCheckpoint(_)) => {}
            Err(VerifyError::Storage(StorageError::UncertifiedBackup(height)))
                if !self.has_certificate(height) => {}
            Err(error) if is_intact && restore.forgery.is_none() => {
                let detail = format!("the honest {restore:?} is refused: {error}");
                self.queue
                    .push(self.now, Step::Fail(Property::Durability, detail));
            }
            Err(_) => self.record.refused_backup_count += 1,
        }
    }

    /// Returns true if the first running node with a certificate of block `height` has one that counts.
    fn has_certificate(&self, height: Height) -> bool {
        let mut processes = self.hosts.iter().filter_map(|host| host.process.as_ref());
        let found = processes.find_map(|it| it.reader.read_certificate(height).ok()?);
        found.is_some_and(|it| it.verify(self.history.cluster().committee()).is_ok())
    }

    pub(super) fn draw_store_options(&mut self) -> StoreOptions {
        StoreOptions {
            seed: self.random.draw_u64().into(),
            ..self.config.store.clone()
        }
    }

    fn install_backup(
        &mut self,
        node: NodeId,
        source: SimulatedDisk,
        restore: Restore,
    ) -> Result<(), VerifyError> {
        if restore.forgery == Some(BackupForgery::Tail) {
            self.append_forged_blocks(&source, node)?;
        }
        let (cluster, backup) = (self.history.cluster().clone(), SimulatedDisk::default());
        let processes = self.hosts.iter().filter_map(|host| host.process.as_ref());
        let readers: Vec<_> = processes.map(|process| process.reader.clone()).collect();
        let fetch_certificate = Arc::new(move |height| {
            let found = (readers.iter()).find_map(|reader| reader.read_certificate(height).ok()?);
            found.map(Arc::unwrap_or_clone)
        });
        let options = BackupOptions {
            fetch_certificate: fetch_certificate.clone(),
            scope: match restore.is_snapshot {
                true => BackupScope::Snapshot,
                false => BackupScope::Full,
            },
            seed: self.random.draw_u64().into(),
            ..BackupOptions::default()
        };
        backup.set_creation_id(Some(1));
        create_backup(
            Arc::new(source),
            Arc::new(backup.clone()),
            &cluster,
            &options,
        )?;
        match restore.forgery {
            Some(BackupForgery::Checkpoint) => backup.forge_value("checkpoint", &mut self.random),
            Some(BackupForgery::History) => backup.forge_value("history", &mut self.random),
            Some(BackupForgery::Cut) => backup.truncate_file(&mut self.random),
            Some(BackupForgery::Tail) | None => {}
        }
        if restore.is_in_place {
            self.get_disk(node).set_creation_id(Some(2));
            self.get_disk(node).restore_image(backup.copy_image());
            return Ok(());
        }
        let (store, checks_every_block) = (self.draw_store_options(), self.random.draw_bool(0.3));
        let options = RestoreOptions {
            store,
            checks_every_block,
            fetch_certificate: &*fetch_certificate,
            ..RestoreOptions::default()
        };
        let target = SimulatedDisk::default();
        restore_backup(
            Arc::new(backup),
            Arc::new(target.clone()),
            &cluster,
            &options,
        )?;
        self.get_disk(node).restore_image(target.copy_image());
        Ok(())
    }

    /// Appends blocks without batches, each with the true result of its execution and one reply. All
    /// are signed with the key of `forger`, which counts as one of the f faults.
    fn append_forged_blocks(
        &mut self,
        disk: &SimulatedDisk,
        forger: NodeId,
    ) -> Result<(), StorageError> {
        let options = self.draw_store_options();
        let mut store = Store::open(Arc::new(disk.clone()), self.history.cluster(), options)?;
        let Some(mut parent) = store.recovered.last_proposal.clone() else {
            return Ok(());
        };
        let (identity, mut view) = (self.get_identity(forger), parent.view.master);
        while self.committee.get_master_primary(view) != forger {
            view = View(view.0 + 1);
        }
        let mut certificates = Vec::new();
        for _ in 0..FORGED_BLOCK_COUNT {
            parent = identity.sign(Proposal {
                view: view.into(),
                parent: parent.tip(),
                ..parent.content().clone()
            });
            let block = Arc::new(Block {
                proposal: parent.clone(),
                batches: Vec::new(),
            });
            store.writer.commit(&GroupCommit {
                blocks: vec![block.clone()],
                certificates: std::mem::take(&mut certificates),
                ..GroupCommit::default()
            })?;
            let header = store.executor.execute(&block)?.header;
            let replies = vec![ReplySignature {
                node: forger,
                signature: *identity.sign(header).signature(),
            }];
            certificates.push(Arc::new(BlockCertificate { header, replies }));
        }
        store.executor.write_checkpoint()
    }
}
