//! A peer supplies the damaged pages of the id log and of the permanent log, and no block.

use std::sync::Arc;

use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::*;
use dimora_types::{IdLogKind, MAX_FETCHED_PAGE_COUNT, PageList, PageRange};

use crate::faults::device_errors::open_store;
use crate::faulty_disk::FaultyDisk;
use crate::ids::id_window::forge_first_id;
use crate::ids::permanent_log::*;
use crate::script::{Script, create_options, flip_bit, list_files, read_file, read_files};

/// Damages the named file.
type Damage = Box<dyn Fn(&SimulatedDisk, &str)>;

struct Peer {
    store: Store,
    alter_pages: fn(&mut Vec<Vec<u8>>),
    fetched_page_count: u64,
}

impl Peer {
    /// Its checkpoint is that of the repaired node.
    fn new(script: &Script) -> Self {
        Self::from_store(script.open_store(&write_disk(script)).unwrap())
    }

    fn from_store(store: Store) -> Self {
        Self {
            store,
            alter_pages: |_| {},
            fetched_page_count: 0,
        }
    }
}

impl PageSource for Peer {
    fn fetch_pages(&mut self, range: PageRange) -> PageList {
        let mut pages = self.store.reader.read_pages(&range).unwrap();
        (self.alter_pages)(&mut pages.0);
        self.fetched_page_count += u64::from(range.page_count);
        pages
    }
}

const FIRST_PAGE: PageRange = PageRange {
    log: IdLogKind::Permanent,
    generation_start: 0,
    first_page_number: 0,
    page_count: 1,
};

fn count_served_pages(store: &Store, range: PageRange) -> usize {
    let pages = store.reader.read_pages(&range).unwrap().0;
    pages.iter().filter(|page| !page.is_empty()).count()
}

fn create_maintenance(store: &Store) -> Maintenance {
    let retention = Retention::Prune {
        local_segment_count: 2,
    };
    Maintenance::new(store.reader.clone(), retention).unwrap()
}

fn run_scrub_pass(maintenance: &mut Maintenance) {
    while maintenance.scrub_next_segment().unwrap() != ScrubStep::PassComplete {}
}

/// Returns false once `peer` fails at a file.
fn repair_all_pages(maintenance: &mut Maintenance, peer: &mut Peer) -> Result<bool, StorageError> {
    while let Some(pages) = maintenance.find_damaged_pages()? {
        if maintenance.repair_pages(&pages, peer)? != PageRepair::Complete {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The script repairs no block for it, so the store must have its state.
fn check_execution_resumes(script: &Script, store: &mut Store) {
    assert!((store.executor.execute_log(store.reader.get_last_height())).unwrap());
    script.advance_store(store, LAST_HEIGHT);
}

fn list_damages(script: &Script) -> Vec<Damage> {
    let other_disk = SimulatedDisk::default();
    let options = StoreOptions {
        seed: 2,
        ..create_options()
    };
    let other_store = Store::open(Arc::new(other_disk.clone()), &script.cluster.file, options);
    script.advance_store(&mut other_store.unwrap(), STORED_HEIGHT - 10);
    vec![
        Box::new(|disk, name| flip_bit(disk, name, 20)),
        Box::new(|disk, name| flip_bit(disk, name, 3000)),
        Box::new(|disk, name| disk.open_file(name).unwrap().set_size(100).unwrap()),
        Box::new(forge_first_id),
        // Another node's shorter file is copied onto it.
        Box::new(move |disk, name| {
            let file = disk.open_file(name).unwrap();
            file.set_size(0).unwrap();
            file.write_at(0, &read_file(&other_disk, name)).unwrap();
        }),
    ]
}

fn list_first_files(disk: &SimulatedDisk) -> [String; 2] {
    [list_files(disk, ".pages").remove(0), PAGES_NAME.to_owned()]
}

#[test]
fn a_running_node_repairs_what_its_scrub_finds() {
    let script = create_script();
    let mut peer = Peer::new(&script);
    for damage_file in list_damages(&script) {
        let disk = write_pruned_disk(&script);
        let mut store = script.open_store(&disk).unwrap();
        let mut maintenance = create_maintenance(&store);
        run_scrub_pass(&mut maintenance);
        let expected = read_files(&disk);
        (list_first_files(&disk).iter()).for_each(|name| damage_file(&disk, name));
        run_scrub_pass(&mut maintenance);
        assert!(store.reader.is_id_log_damaged());
        assert!(repair_all_pages(&mut maintenance, &mut peer).unwrap());
        assert!(!store.reader.is_id_log_damaged());
        assert!(read_files(&disk) == expected);
        script.advance_store(&mut store, LAST_HEIGHT);
        assert_eq!(store.reader.get_damage_count(), 2);
    }
}

#[test]
fn a_start_waits_for_the_pages_although_all_nodes_prune() {
    let script = create_script();
    let mut peer = Peer::new(&script);
    let mut damages = list_damages(&script);
    damages.push(Box::new(|disk, name| disk.remove_file(name).unwrap()));
    for damage_file in damages {
        let disk = write_pruned_disk(&script);
        (list_first_files(&disk).iter()).for_each(|name| damage_file(&disk, name));
        let mut store = script.open_store(&disk).unwrap();
        assert!(store.reader.is_awaiting_pages() && store.reader.is_id_log_damaged());
        assert!(repair_all_pages(&mut create_maintenance(&store), &mut peer).unwrap());
        check_execution_resumes(&script, &mut store);
        assert!(!store.reader.is_id_log_damaged());
        script.verify_disk(&disk).unwrap();
    }
}

#[test]
fn a_lookup_waits_for_its_unreadable_page() {
    let script = create_script();
    let disk = FaultyDisk::new(write_pruned_disk(&script));
    let mut store = open_store(&script, &disk).unwrap();
    disk.mark_unreadable(PAGES_NAME, 1000);
    let height = STORED_HEIGHT + 1;
    store.writer.commit(&script.build_group(height)).unwrap();
    for _ in 0..2 {
        let result = script.execute_block(&mut store, height);
        assert!(matches!(result, Err(StorageError::AwaitingRepair(1))));
    }
    assert!(repair_all_pages(&mut create_maintenance(&store), &mut Peer::new(&script)).unwrap());
    script.execute_block(&mut store, height).unwrap();
    check_execution_resumes(&script, &mut store);
}

#[test]
fn wrong_pages_of_a_peer_change_no_file() {
    let script = create_script();
    let alterations: [fn(&mut Vec<Vec<u8>>); 5] = [
        |pages| pages[0][5] ^= 1,
        |pages| pages[0].fill(0),
        |pages| _ = pages[0].pop(),
        |pages| pages.insert(0, vec![1; 4096]),
        Vec::clear,
    ];
    for is_running in [false, true] {
        let disk = write_pruned_disk(&script);
        let running_store = is_running.then(|| script.open_store(&disk).unwrap());
        flip_bit(&disk, PAGES_NAME, 3000);
        let mut store = running_store.unwrap_or_else(|| script.open_store(&disk).unwrap());
        let mut maintenance = create_maintenance(&store);
        if is_running {
            run_scrub_pass(&mut maintenance);
        }
        let expected = read_files(&disk);
        for alter_pages in alterations {
            let mut peer = Peer {
                alter_pages,
                ..Peer::new(&script)
            };
            assert!(!repair_all_pages(&mut maintenance, &mut peer).unwrap());
            assert!(read_files(&disk) == expected);
        }
        assert!(repair_all_pages(&mut maintenance, &mut Peer::new(&script)).unwrap());
        check_execution_resumes(&script, &mut store);
    }
}

#[test]
fn a_crash_during_a_repair_only_repeats_it() {
    let script = create_script();
    let mut peer = Peer::new(&script);
    let disk = write_pruned_disk(&script);
    let [window_name, _] = list_first_files(&disk);
    flip_bit(&disk, &window_name, 20);
    disk.remove_file(PAGES_NAME).unwrap();
    let image = disk.copy_image();
    for operation_count in 0.. {
        disk.restore_image(image.clone());
        let store = script.open_store(&disk).unwrap();
        let mut maintenance = create_maintenance(&store);
        disk.schedule_failure(operation_count);
        let is_done = repair_all_pages(&mut maintenance, &mut peer).is_ok();
        drop((store, maintenance));
        disk.clear_failure();
        disk.lose_power(&mut Random::new(operation_count));
        let mut store = script.open_store(&disk).unwrap();
        assert!(!is_done || store.reader.get_awaited_height().is_none());
        assert!(repair_all_pages(&mut create_maintenance(&store), &mut peer).unwrap());
        check_execution_resumes(&script, &mut store);
        assert_eq!(list_files(&disk, ".tmp"), [""; 0]);
        if is_done {
            return;
        }
    }
}

#[test]
fn a_peer_serves_its_newest_pages_after_a_requested_checkpoint() {
    let script = create_script();
    let options = StoreOptions {
        checkpoint_transfer_count: u64::MAX,
        ..create_options()
    };
    let disk = Arc::new(SimulatedDisk::default());
    let mut store = Store::open(disk, &script.cluster.file, options).unwrap();
    script.advance_store(&mut store, STORED_HEIGHT);
    assert_eq!(count_served_pages(&store, FIRST_PAGE), 0);
    store.reader.request_checkpoint();
    store.executor.finish_block().unwrap();
    assert_eq!(count_served_pages(&store, FIRST_PAGE), 1);
    for (generation_start, first_page_number) in [(0, u64::MAX), (u64::MAX, 0), (0, 1 << 60)] {
        let range = PageRange {
            generation_start,
            first_page_number,
            page_count: u16::MAX,
            ..FIRST_PAGE
        };
        assert_eq!(count_served_pages(&store, range), 0);
    }
    assert_eq!(store.reader.get_damage_count(), 0);
}

#[test]
fn a_peer_serves_no_damaged_page_and_notices_it() {
    let script = create_script();
    let disk = write_disk(&script);
    let store = open_unverified(&script, &disk);
    flip_bit(&disk, PAGES_NAME, 3000);
    let range = PageRange {
        page_count: 3,
        ..FIRST_PAGE
    };
    assert_eq!(count_served_pages(&store, range), 2);
    assert!(store.reader.is_id_log_damaged());
}

#[test]
fn nodes_that_all_wait_for_pages_supply_each_other() {
    let script = create_script();
    let mut nodes = [0, 1].map(|index| {
        let disk = write_pruned_disk(&script);
        let window_name = &list_files(&disk, ".pages")[index];
        disk.remove_file(window_name).unwrap();
        flip_bit(&disk, PAGES_NAME, 3000 + 4105 * index);
        Peer::from_store(script.open_store(&disk).unwrap())
    });
    for _ in 0..2 {
        let [node, peer] = &mut nodes;
        assert!(node.store.reader.is_awaiting_pages() && peer.store.reader.is_awaiting_pages());
        assert!(repair_all_pages(&mut create_maintenance(&node.store), peer).unwrap());
        nodes.reverse();
    }
    for node in &mut nodes {
        check_execution_resumes(&script, &mut node.store);
    }
}

#[test]
fn only_the_damaged_page_of_a_large_file_is_fetched_and_its_rebuild_ends() {
    let script = Script::generate_undated(70, 600);
    let disk = script.write_disk();
    let mut peer = Peer::from_store(script.open_store(&script.write_disk()).unwrap());
    let store = script.open_store(&disk).unwrap();
    let expected = read_file(&disk, PAGES_NAME);
    assert!(expected.len() > 4200 * usize::from(MAX_FETCHED_PAGE_COUNT));
    flip_bit(&disk, PAGES_NAME, 3000);
    let mut maintenance = Maintenance::new(store.reader.clone(), Retention::KeepAll).unwrap();
    run_scrub_pass(&mut maintenance);
    let names = list_files(&disk, "");
    assert!(maintenance.rebuild_history().unwrap());
    assert!(repair_all_pages(&mut maintenance, &mut peer).unwrap());
    assert_eq!(peer.fetched_page_count, 1);
    assert!(read_file(&disk, PAGES_NAME) == expected);
    assert!(!maintenance.rebuild_history().unwrap());
    // A finished rebuild would have replaced the history's runs.
    assert_eq!(list_files(&disk, ""), names);
}
