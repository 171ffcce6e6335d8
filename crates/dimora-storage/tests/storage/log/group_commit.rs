//! The disk operations of a group commit, and an unreadable journal.

use std::sync::Arc;
use std::time::Duration;

use dimora_storage::*;
use dimora_types::encode;

use crate::faults::device_errors::open_store;
use crate::faulty_disk::FaultyDisk;
use crate::script::{Script, create_options};

/// A listing takes seconds once a ledger has years of segments, and every vote waits for a commit.
#[test]
fn a_group_commit_lists_no_directory() {
    let (script, disk) = (Script::new(16), FaultyDisk::default());
    let mut writer = open_store(&script, &disk).unwrap().writer;
    let listing_count = disk.get_listing_count();
    for height in 1..=16 {
        writer.commit(&script.build_group(height)).unwrap();
    }
    assert_eq!(disk.get_listing_count(), listing_count);
}

/// A wrapper of the disk that lacks the method falls back to the page cache without an error.
#[test]
fn a_group_commit_writes_the_log_past_the_page_cache() {
    let (script, disk) = (Script::new(2), FaultyDisk::default());
    let mut writer = open_store(&script, &disk).unwrap().writer;
    let previous_count = disk.get_uncached_write_count();
    writer.commit(&script.build_group(1)).unwrap();
    assert_eq!(disk.get_uncached_write_count() - previous_count, 1);
}

/// Every vote waits for them, and a node stops voting if a commit takes much longer than the last one.
#[test]
fn a_group_commit_that_replaces_the_journal_takes_three_syncs() {
    let (script, disk) = (Script::new(16), FaultyDisk::default());
    let options = StoreOptions {
        segment_bytes: 1 << 20,
        ..create_options()
    };
    let store = Store::open(Arc::new(disk.clone()), &script.cluster.file, options);
    let mut writer = store.unwrap().writer;
    for height in 1..=16 {
        let (group, previous_count) = (script.build_group(height), disk.get_sync_count());
        writer.commit(&group).unwrap();
        let expected_count = 2 + usize::from(group.replaces_journal);
        assert_eq!(disk.get_sync_count() - previous_count, expected_count);
    }
}

/// Its content is of no use, and every vote would wait for the retries.
#[test]
fn a_group_commit_does_not_retry_an_unreadable_spare_journal() {
    let (script, disk) = (Script::new(16), FaultyDisk::default());
    let options = StoreOptions {
        read_error_timeout: Duration::from_secs(600),
        ..create_options()
    };
    let mut store = Store::open(Arc::new(disk.clone()), &script.cluster.file, options).unwrap();
    script.advance_store(&mut store, 9);
    let spare = disk.open_file("journal.spare").unwrap();
    disk.fail_reads("journal.spare", 10);
    script.advance_store(&mut store, 16);
    assert!(spare.read_at(0, &mut [0]).is_err(), "the read is retried");
    drop(store);
    let recovered = open_store(&script, &disk).unwrap().recovered;
    assert_eq!(recovered.journal_records, [encode(&15u64), encode(&16u64)]);
}
