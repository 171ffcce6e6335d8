//! Over random histories of a node: a backup that succeeds restores whole without any node, and yields
//! all that the earlier one did. One that fails changes nothing.

use std::collections::BTreeSet;
use std::sync::Arc;

use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::*;
use dimora_types::{BankId, Height, HistoryRange};

use crate::backup::creation::copy_disk;
use crate::backup::restore::restore_disk;
use crate::script::{Script, create_options, flip_bit, list_files, read_file, read_files};

const BLOCK_COUNT: Height = 48;
const STEP_COUNT: usize = 40;

/// What a restore of a backup yields.
struct Content {
    first_height: Height,
    last_height: Height,
    entries: BTreeSet<(BankId, u64)>,
}

struct History<'a> {
    script: &'a Script,
    random: Random,
    data: SimulatedDisk,
    archive: SimulatedDisk,
    height: Height,
    retention: Retention,
    scope: BackupScope,
    backup: SimulatedDisk,
    success_count: usize,
}

fn restore_content(script: &Script, backup: &SimulatedDisk) -> Result<Content, VerifyError> {
    let (disk, report) = restore_disk(script, backup, true)?;
    let (reader, mut entries) = (script.open_store(&disk)?.reader, BTreeSet::new());
    for (&(bank, currency), expected_entries) in &script.model.entries {
        for expected in expected_entries.iter().step_by(16) {
            let range = HistoryRange {
                bank,
                currency,
                first_sequence: expected.sequence,
                entry_count: 1,
            };
            if let HistoryPage::Entries(page) = reader.read_history(&range)? {
                assert_eq!(page, std::slice::from_ref(expected));
                entries.insert((bank, expected.sequence));
            }
        }
    }
    Ok(Content {
        first_height: report.first_height,
        last_height: report.last_height,
        entries,
    })
}

impl History<'_> {
    fn get_archive(&self) -> Option<Arc<dyn Disk>> {
        Some(Arc::new(self.archive.clone()))
    }

    fn forget_archive(&self) {
        for name in ["archive-list", "archive-list.copy"] {
            drop(self.data.remove_file(name));
        }
    }

    /// Starts the node with a new segment size, and stops it some blocks later.
    fn run_node(&mut self, repairs_damage: bool) {
        let options = StoreOptions {
            seed: self.random.draw_u64().into(),
            segment_bytes: self.random.draw_range(2000..=15_000),
            checkpoint_transfer_count: self.random.draw_range(30..=200),
            archive: self.get_archive(),
            ..create_options()
        };
        let open = || {
            let (disk, cluster) = (Arc::new(self.data.clone()), &self.script.cluster.file);
            Store::open(disk, cluster, options.clone())
        };
        let mut store = match open() {
            Err(StorageError::AbsentArchive) => {
                self.forget_archive();
                open().unwrap()
            }
            result => result.unwrap(),
        };
        self.height = BLOCK_COUNT.min(self.height + self.random.draw_range(1..=4));
        self.script.advance_store(&mut store, self.height);
        if repairs_damage {
            self.script.repair_store(&store.reader);
        }
        let mut maintenance = Maintenance::new(store.reader.clone(), self.retention).unwrap();
        while maintenance.process_sealed_segments().unwrap() {}
        store.writer.close().unwrap();
    }

    fn damage_file(&mut self, disk: &SimulatedDisk) {
        let suffix = [
            ".log",
            ".log",
            ".pages",
            ".run",
            ".dat",
            "history",
            "checkpoint",
        ];
        let names = list_files(disk, self.random.choose_value(&suffix));
        if names.is_empty() {
            return;
        }
        let name = self.random.choose_value(&names);
        let size = read_file(disk, &name).len();
        let offset = self.random.draw_index(size.max(1));
        match self.random.draw_index(4) {
            0 => disk.remove_file(&name).unwrap(),
            1 => (disk.open_file(&name).unwrap().set_size(offset as u64)).unwrap(),
            _ if size == 0 => {}
            2 => flip_bit(disk, &name, offset),
            _ => flip_bit(disk, &name, size - 1),
        }
    }

    fn create_backup(
        &self,
        target: &SimulatedDisk,
        uses_archive: bool,
        has_peers: bool,
    ) -> Result<BackupReport, StorageError> {
        let mut options = BackupOptions {
            scope: self.scope,
            archive: self.get_archive().filter(|_| uses_archive),
            seed: self.success_count as u128,
            ..BackupOptions::default()
        };
        if has_peers {
            options.fetch_certificate = self.script.create_certificate_source();
        }
        let (source, target) = (Arc::new(self.data.clone()), Arc::new(target.clone()));
        create_backup(source, target, &self.script.cluster.file, &options)
    }

    fn check_backup(&mut self) {
        let (script, files) = (self.script, read_files(&self.backup));
        let earlier = restore_content(script, &self.backup).ok();
        let [uses_archive, has_peers] = [0.7, 0.6].map(|it| self.random.draw_bool(it));
        let Ok(report) = self.create_backup(&self.backup, uses_archive, has_peers) else {
            assert!(read_files(&self.backup) == files);
            if self.random.draw_bool(0.3) {
                self.backup = SimulatedDisk::default();
            }
            return;
        };
        self.success_count += 1;
        script.verify_disk(&self.backup).unwrap();
        restore_disk(script, &self.backup, false).unwrap();
        let content = restore_content(script, &self.backup).unwrap();
        assert_eq!(content.first_height, report.first_height);
        assert_eq!(content.last_height, report.certified_height);
        assert!(!has_peers || content.last_height == report.last_height);
        if let Some(earlier) = earlier {
            assert!(content.last_height >= earlier.last_height);
            if self.scope == BackupScope::Full {
                assert!(content.first_height <= earlier.first_height);
                assert!(content.entries.is_superset(&earlier.entries));
            }
        }
    }

    /// Whatever is left in its archive, a node that has healed can be verified and backed up.
    fn check_healed_node(&mut self) {
        let local_segment_count = 1;
        self.retention = Retention::Archive {
            local_segment_count,
        };
        self.run_node(true);
        let options = VerifyOptions {
            archive: self.get_archive(),
            ..VerifyOptions::default()
        };
        let (disk, cluster) = (Arc::new(self.data.clone()), &self.script.cluster.file);
        let report = verify_ledger(disk, cluster, options, |_, _| {}).unwrap();
        assert_eq!((report.first_height, report.last_height), (1, self.height));
        self.create_backup(&SimulatedDisk::default(), true, true)
            .unwrap();
    }

    fn run_step(&mut self) {
        let local_segment_count = self.random.draw_index(4);
        match self.random.draw_index(20) {
            0..=5 => self.run_node(false),
            6 => self.check_healed_node(),
            7 => {
                self.retention = Retention::Archive {
                    local_segment_count,
                }
            }
            8 => {
                self.retention = Retention::Prune {
                    local_segment_count,
                }
            }
            9 => self.damage_file(&self.data.clone()),
            10 => self.damage_file(&self.archive.clone()),
            11 => self.damage_file(&self.backup.clone()),
            12 => self.forget_archive(),
            13 => {
                let restored = restore_disk(self.script, &self.backup, true);
                self.data = restored.map(|(disk, _)| disk).unwrap_or_default();
            }
            14 => {
                let peer = SimulatedDisk::default();
                self.script.write_certified_blocks(&peer, self.height);
                let snapshot = copy_disk(self.script, &peer, BackupScope::Snapshot);
                self.data = restore_disk(self.script, &snapshot, true).unwrap().0;
            }
            _ => self.check_backup(),
        }
    }
}

fn check_histories(scope: BackupScope, seeds: std::ops::Range<u64>) {
    let (script, mut success_count) = (Script::generate(BLOCK_COUNT, 24, 3600), 0);
    for seed in seeds.clone() {
        println!("seed {seed}");
        let mut history = History {
            script: &script,
            random: Random::new(seed),
            data: SimulatedDisk::default(),
            archive: SimulatedDisk::default(),
            height: 4,
            retention: Retention::KeepAll,
            scope,
            backup: SimulatedDisk::default(),
            success_count: 0,
        };
        history.run_node(false);
        (0..STEP_COUNT).for_each(|_| history.run_step());
        success_count += history.success_count;
    }
    assert!(success_count > 4 * seeds.count(), "{success_count}");
}

#[test]
fn a_repeated_backup_restores_whole_and_loses_nothing() {
    check_histories(BackupScope::Full, 0..32);
}

#[test]
fn a_repeated_snapshot_restores_whole_and_loses_nothing() {
    check_histories(BackupScope::Snapshot, 1000..1012);
}
