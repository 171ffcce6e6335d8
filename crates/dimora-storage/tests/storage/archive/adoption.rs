//! An archive that was moved, or that has segments from before a restore.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::{AdminAction, Height, NodeId, Revocation, SecretKey, View};
use tracing::span;

use crate::faults::damage::prune_store;
use crate::script::{Script, ScriptSource, create_options, flip_bit, list_files};

#[derive(Default)]
struct Node {
    data: SimulatedDisk,
    archive: SimulatedDisk,
}

impl Node {
    fn get_archive(&self) -> Option<Arc<dyn Disk>> {
        Some(Arc::new(self.archive.clone()))
    }

    fn open_store(&self, script: &Script, options: StoreOptions) -> Store {
        let options = StoreOptions {
            archive: self.get_archive(),
            ..options
        };
        Store::open(Arc::new(self.data.clone()), &script.cluster.file, options).unwrap()
    }

    fn write_blocks(&self, script: &Script, height: Height, options: StoreOptions) {
        let mut store = self.open_store(script, options);
        script.advance_store(&mut store, height);
        let retention = Retention::Archive {
            local_segment_count: 0,
        };
        let mut maintenance = Maintenance::new(store.reader.clone(), retention).unwrap();
        while maintenance.process_sealed_segments().unwrap() {}
    }

    /// The copies have other creation ids than `archive-list`, which has the same effect.
    fn move_archive(&self) {
        for name in ["archive-list", "archive-list.copy"] {
            drop(self.data.remove_file(name));
        }
    }

    fn check_tools(&self, script: &Script) {
        let (source, cluster) = (Arc::new(self.data.clone()), &script.cluster.file);
        let options = VerifyOptions {
            archive: self.get_archive(),
            ..VerifyOptions::default()
        };
        let report = verify_ledger(source.clone(), cluster, options, |_, _| {}).unwrap();
        let options = BackupOptions {
            archive: self.get_archive(),
            ..BackupOptions::default()
        };
        let backup = SimulatedDisk::default();
        create_backup(source, Arc::new(backup.clone()), cluster, &options).unwrap();
        for report in [report, script.verify_disk(&backup).unwrap()] {
            let heights = (report.first_height, report.last_height);
            assert_eq!(heights, (1, script.last_height()));
        }
    }
}

fn damage_checkpoint(disk: &SimulatedDisk) {
    for name in ["checkpoint", "checkpoint.copy"] {
        flip_bit(disk, name, 100);
    }
}

#[test]
fn a_start_without_its_checkpoint_keeps_its_log_and_takes_the_rest_from_a_moved_archive() {
    let (script, node) = (Script::new(30), Node::default());
    node.write_blocks(&script, 30, create_options());
    node.move_archive();
    damage_checkpoint(&node.data);
    let mut store = node.open_store(&script, create_options());
    assert_eq!(store.reader.get_last_height(), 30);
    assert!(list_files(&node.data, ".log.damaged").is_empty());
    assert_eq!(script.repair_store(&store.reader), 0, "no peer is needed");
    assert!(store.executor.execute_log(30).unwrap());
    script.check_reads(&store.reader);
}

#[test]
fn an_adoption_uses_the_keys_that_the_node_has_learned_since_its_start() {
    for is_updated in [false, true] {
        let (script, node) = (Script::new(30), Node::default());
        node.write_blocks(&script, 30, create_options());
        node.move_archive();
        let reader = node.open_store(&script, create_options()).reader;
        let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
        if is_updated {
            let (node, public_key) = (NodeId(1), SecretKey::from_seed([7; 32]).public_key());
            let revocation = Revocation {
                last_height: 30,
                last_view: View(0),
            };
            let cluster = script.create_updated_cluster([
                AdminAction::SetNodeKey { node, public_key },
                AdminAction::RevokeNodeKey { node, revocation },
            ]);
            maintenance.set_committee(cluster.committee().clone());
        }
        while maintenance.scrub_next_segment().unwrap() != ScrubStep::PassComplete {}
        assert_eq!(reader.get_first_height(), 1);
        let has_certificate = (1..10).any(|it| reader.read_certificate(it).unwrap().is_some());
        assert_eq!(has_certificate, !is_updated);
    }
}

#[test]
fn a_start_needs_no_archived_block() {
    let (script, node) = (Script::new(30), Node::default());
    let options = StoreOptions {
        checkpoint_block_count: 20,
        checkpoint_transfer_count: 1 << 30,
        ..create_options()
    };
    node.write_blocks(&script, 30, options.clone());
    assert!(!list_files(&node.archive, ".log").is_empty());
    node.move_archive();
    let store = node.open_store(&script, options);
    assert_eq!(store.executor.ledger().height(), 30);
}

#[test]
fn a_pruning_node_without_its_checkpoint_keeps_its_log_and_fetches_the_rest() {
    let script = Script::new(30);
    let disk = script.write_disk();
    prune_store(&script.open_store(&disk).unwrap().reader, 1);
    damage_checkpoint(&disk);
    let mut store = script.open_store(&disk).unwrap();
    assert!(store.reader.read_block(30).unwrap().is_some());
    let retention = Retention::Prune {
        local_segment_count: 1,
    };
    let mut maintenance = Maintenance::new(store.reader.clone(), retention).unwrap();
    assert!(maintenance.prioritize_awaited_block());
    let ScrubStep::Damaged(heights) = maintenance.scrub_next_segment().unwrap() else {
        panic!("the blocks before the log are not fetched");
    };
    let (committee, mut source) = (script.cluster.file.committee(), ScriptSource(&script));
    (maintenance.repair_blocks(heights, committee, &mut source)).unwrap();
    assert!(store.executor.execute_log(30).unwrap());
}

#[test]
fn segments_from_before_a_lost_disk_hide_no_block_from_the_tools_or_the_scrub() {
    let script = Script::new(40);
    for (old_height, segment_bytes) in [(12, 12_000), (20, 12_000), (20, 7000), (30, 20_000)] {
        let mut node = Node::default();
        node.write_blocks(&script, old_height, create_options());
        node.data = SimulatedDisk::default();
        let options = StoreOptions {
            segment_bytes,
            seed: 2,
            ..create_options()
        };
        node.write_blocks(&script, 40, options);
        node.check_tools(&script);
        node.move_archive();
        node.check_tools(&script);
        let reader = node.open_store(&script, create_options()).reader;
        assert_eq!(script.repair_store(&reader), 0, "no peer is needed");
        node.check_tools(&script);
        assert!(list_files(&node.archive, ".log.damaged").len() > 1);
    }
}

/// Nothing proves the archived blocks before the node has a certified one after them.
#[test]
fn a_node_with_an_empty_disk_keeps_its_archive_and_reads_it_after_a_snapshot() {
    let (script, mut node, peer) = (Script::new(30), Node::default(), SimulatedDisk::default());
    node.write_blocks(&script, 30, create_options());
    let names = list_files(&node.archive, ".log");
    node.data = SimulatedDisk::default();
    script.repair_store(&node.open_store(&script, create_options()).reader);
    assert_eq!(list_files(&node.archive, ".log"), names);
    script.write_certified_blocks(&peer, 24);
    let snapshot = crate::backup::creation::copy_disk(&script, &peer, BackupScope::Snapshot);
    node.data = crate::backup::restore::restore_disk(&script, &snapshot, true)
        .unwrap()
        .0;
    let mut store = node.open_store(&script, create_options());
    assert!(store.reader.get_first_height() > 1);
    assert_eq!(script.repair_store(&store.reader), 0, "no peer is needed");
    script.advance_store(&mut store, 30);
    script.check_reads(&store.reader);
}

#[test]
fn a_backup_notices_that_it_lacks_the_archive() {
    let (script, node) = (Script::new(20), Node::default());
    node.write_blocks(&script, 20, create_options());
    let create_with = |archive| {
        let options = BackupOptions {
            archive,
            fetch_certificate: script.create_certificate_source(),
            ..BackupOptions::default()
        };
        let (source, target) = (
            Arc::new(node.data.clone()),
            Arc::new(SimulatedDisk::default()),
        );
        create_backup(source, target, &script.cluster.file, &options)
    };
    assert!(
        !create_with(node.get_archive())
            .unwrap()
            .lacks_archived_blocks
    );
    assert!(create_with(None).unwrap().lacks_archived_blocks);
    let result = create_with(Node::default().get_archive());
    assert!(matches!(result, Err(StorageError::AbsentArchive)));
}

/// The peers may have pruned the blocks that the archive holds.
#[test]
fn a_gap_is_fetched_only_from_where_the_archive_ends() {
    let (script, mut node) = (Script::new(30), Node::default());
    node.write_blocks(&script, 12, create_options());
    let next_name = list_files(&node.data, ".log").remove(0);
    let archive_end: Height = next_name[8..20].parse().unwrap();
    node.data = script.write_disk();
    prune_store(&script.open_store(&node.data).unwrap().reader, 0);
    let reader = node.open_store(&script, create_options()).reader;
    let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    let mut steps = std::iter::repeat_with(|| maintenance.scrub_next_segment().unwrap());
    let step = steps.find(|step| !matches!(step, ScrubStep::Intact { .. }));
    assert_eq!(
        step,
        Some(ScrubStep::Damaged(archive_end..reader.get_first_height()))
    );
}

/// The backup ends inside a segment that the node has archived since, and no peer serves its rest.
#[test]
fn a_gap_is_filled_from_an_archived_segment_that_starts_before_it() {
    let script = Script::new(30);
    for (backup_height, segment_bytes) in (5..16).flat_map(|it| [(it, 4000), (it, 9000)]) {
        let (mut node, peer) = (Node::default(), SimulatedDisk::default());
        let options = StoreOptions {
            segment_bytes,
            ..create_options()
        };
        node.write_blocks(&script, 30, options);
        script.write_certified_blocks(&peer, backup_height);
        let backup = crate::backup::creation::copy_disk(&script, &peer, BackupScope::Full);
        node.data =
            crate::backup::restore::restore_with_votes(&script, &backup, &node.data).unwrap();
        let mut store = node.open_store(&script, create_options());
        assert_eq!(script.repair_store(&store.reader), 0, "no peer is needed");
        assert!(store.executor.execute_log(30).unwrap());
        script.check_reads(&store.reader);
        node.check_tools(&script);
    }
}

#[test]
fn a_node_that_prunes_has_no_archived_blocks() {
    let (script, node) = (Script::new(30), Node::default());
    node.write_blocks(&script, 15, create_options());
    script.write_certified_blocks(&node.data, 30);
    prune_store(&script.open_store(&node.data).unwrap().reader, 100);
    let backup = SimulatedDisk::default();
    let report =
        crate::backup::creation::write_backup(&script, &node.data, &backup, BackupScope::Full);
    assert!(!report.unwrap().lacks_archived_blocks);
}

/// Counts the warnings of the current thread.
struct WarningCounter(Arc<AtomicUsize>);

impl tracing::Subscriber for WarningCounter {
    fn enabled(&self, metadata: &tracing::Metadata<'_>) -> bool {
        *metadata.level() <= tracing::Level::WARN
    }
    fn event(&self, _: &tracing::Event<'_>) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }
    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }
    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}

#[test]
fn a_start_with_a_new_archive_warns_of_nothing() {
    let (script, warning_count) = (Script::new(4), Arc::new(AtomicUsize::new(0)));
    let node = Node {
        data: script.write_disk(),
        ..Node::default()
    };
    let open = || drop(node.open_store(&script, create_options()));
    tracing::subscriber::with_default(WarningCounter(warning_count.clone()), open);
    assert_eq!(warning_count.load(Ordering::Relaxed), 0);
}
