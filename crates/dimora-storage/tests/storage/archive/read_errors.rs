//! Unreadable sectors in the archive, and beside an archive that is adopted.

use std::sync::Arc;

use dimora_storage::*;
use dimora_types::Height;

use crate::faults::device_errors::archive_segments;
use crate::faulty_disk::FaultyDisk;
use crate::script::{Script, list_files};

fn remove_archive_list(disk: &FaultyDisk) {
    for name in ["archive-list", "archive-list.copy"] {
        disk.remove_file(name).unwrap();
    }
}

/// Runs the rest of a scrub pass without a peer, and returns false if a step fails.
pub fn finish_scrub_pass(maintenance: &mut Maintenance) -> bool {
    let mut steps = std::iter::repeat_with(|| maintenance.scrub_next_segment());
    let is_last = |step: &Result<_, _>| matches!(step, Err(_) | Ok(ScrubStep::PassComplete));
    steps.find(is_last).is_some_and(|step| step.is_ok())
}

fn has_block(reader: &Reader, height: Height) -> bool {
    matches!(reader.read_block(height), Ok(Some(_)))
}

#[test]
fn a_bad_sector_in_a_full_archive_refuses_no_start() {
    let script = Script::new(30);
    let (disk, archive) = (FaultyDisk::new(script.write_disk()), FaultyDisk::default());
    let options = archive_segments(&script, &disk, &archive);
    archive.mark_unreadable(&list_files(&archive, ".log")[0], 0);
    let open = || {
        Store::open(
            Arc::new(disk.clone()),
            &script.cluster.file,
            options.clone(),
        )
    };
    drop(open().expect("the control starts"));
    archive.set_sync_failure(true);
    assert!(open().is_err(), "a failed write shows an outage");
    archive.exhaust_space();
    assert!(open().is_ok(), "the start is refused");
}

#[test]
fn a_moved_archive_is_adopted_behind_an_unreadable_local_segment() {
    let script = Script::new(30);
    let (disk, archive) = (FaultyDisk::new(script.write_disk()), FaultyDisk::default());
    disk.mark_unreadable(&list_files(&disk, ".log")[0], 0);
    let options = archive_segments(&script, &disk, &archive);
    assert!(list_files(&archive, ".log").len() > 1);
    remove_archive_list(&disk);
    let reader = Store::open(Arc::new(disk), &script.cluster.file, options)
        .unwrap()
        .reader;
    let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    assert!(finish_scrub_pass(&mut maintenance));
    assert!(
        (15..=30).all(|height| has_block(&reader, height)),
        "the moved archive is not adopted"
    );
    assert_eq!(script.repair_store(&reader), 1);
    assert!((1..=30).all(|height| has_block(&reader, height)));
}

/// A known issue: only the hash chain proves an unchecked segment, and it ends at the lost block.
#[test]
#[should_panic(expected = "the blocks before the lost segment are not adopted")]
fn a_moved_archive_is_adopted_before_a_segment_that_no_node_can_read() {
    let script = Script::new(30);
    let (disk, archive) = (FaultyDisk::new(script.write_disk()), FaultyDisk::default());
    disk.mark_unreadable(&list_files(&disk, ".log")[2], 0);
    let options = archive_segments(&script, &disk, &archive);
    remove_archive_list(&disk);
    let store = Store::open(Arc::new(disk), &script.cluster.file, options).unwrap();
    let mut maintenance = Maintenance::new(store.reader.clone(), Retention::KeepAll).unwrap();
    assert!(finish_scrub_pass(&mut maintenance));
    assert!(
        has_block(&store.reader, 1),
        "the blocks before the lost segment are not adopted"
    );
}

/// The outage starts at each step of the adoption in turn. If it spares the probes, it passes for damage.
#[test]
fn a_moved_archive_is_adopted_after_an_outage() {
    let script = Script::new(20);
    for (operation_count, spares_probes) in (0..20).flat_map(|it| [(it, false), (it, true)]) {
        let (disk, archive) = (FaultyDisk::new(script.write_disk()), FaultyDisk::default());
        let options = archive_segments(&script, &disk, &archive);
        remove_archive_list(&disk);
        let store = Store::open(Arc::new(disk), &script.cluster.file, options).unwrap();
        let mut names = list_files(&archive, if spares_probes { ".log" } else { "" });
        names.drain(..if spares_probes { names.len() - 1 } else { 0 });
        let failing_archive = archive.clone();
        let fail_reads =
            move |count| (names.iter()).for_each(|name| failing_archive.fail_reads(name, count));
        let start_outage = fail_reads.clone();
        archive.schedule_action(operation_count, move || start_outage(usize::MAX));
        let mut maintenance = Maintenance::new(store.reader.clone(), Retention::KeepAll).unwrap();
        let is_pass_complete = finish_scrub_pass(&mut maintenance);
        assert!(spares_probes || !is_pass_complete, "{operation_count}");
        fail_reads(0);
        assert!(finish_scrub_pass(&mut maintenance));
        let is_adopted = (1..=20).all(|height| has_block(&store.reader, height));
        assert!(is_adopted, "{operation_count}, {spares_probes}");
    }
}
