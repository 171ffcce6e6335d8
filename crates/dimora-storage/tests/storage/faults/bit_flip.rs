//! Damages every part of every file. Damage may cost time, never a right answer.

use dimora_sim::SimulatedDisk;
use dimora_storage::{Disk, HistoryPage, Store, StoreOptions};
use dimora_types::{BankId, Block, Currency, GroupCommit, HistoryRange, SignedRequest};

use crate::script::{Script, create_options, flip_bit, list_files, read_file};

/// Smaller than every header and record, and coprime to 8, so that all bit positions occur.
const OFFSET_STEP: usize = 7;

/// The final commits that `close` writes, which hold no data and may be taken for a torn tail.
const FINAL_COMMIT_BYTES: usize = 46;

/// Checks that the store reports any loss, and that it becomes whole again.
fn check_healing(script: &Script, disk: &SimulatedDisk, stored_height: u64, context: &str) -> bool {
    let mut store = script.open_store(disk).unwrap();
    let is_damaged = store.recovered.is_damaged;
    assert!(
        !is_damaged || context.starts_with("journal"),
        "{context} has cost the votes"
    );
    if !store.recovered.is_log_damaged {
        assert_eq!(store.reader.get_last_height(), stored_height, "{context}");
    }
    let is_reported = is_damaged || store.recovered.is_log_damaged;
    if !is_damaged {
        let last_record = store.recovered.journal_records.last().unwrap();
        assert_eq!(last_record, &stored_height.to_le_bytes(), "{context}");
    }
    script.advance_store(&mut store, script.last_height());
    script.repair_store(&store.reader);
    for step in &script.steps {
        let block = store
            .reader
            .read_block(step.block.height())
            .unwrap()
            .expect(context);
        // A repaired segment is compact, so it lacks the lane owners' signatures.
        let list_contents = |block: &Block| -> Vec<_> {
            block
                .batches
                .iter()
                .map(|it| (it.signer(), it.digest()))
                .collect()
        };
        assert_eq!(block.proposal, step.block.proposal);
        assert_eq!(list_contents(&block), list_contents(&step.block));
    }
    script.check_reads(&store.reader);
    is_reported
}

fn write_prefix(script: &Script, height: u64) -> SimulatedDisk {
    let disk = SimulatedDisk::default();
    let mut store = script.open_store(&disk).unwrap();
    script.advance_store(&mut store, height);
    script.repair_store(&store.reader);
    store.writer.close().unwrap();
    disk
}

#[test]
fn a_flipped_bit_anywhere_heals() {
    let (script, stored_height) = (Script::new(16), 13);
    let disk = write_prefix(&script, stored_height);
    let (image, last_segment) = (disk.copy_image(), list_files(&disk, ".log").pop().unwrap());
    for name in list_files(&disk, "") {
        disk.restore_image(image.clone());
        let size = read_file(&disk, &name).len();
        for offset in (0..size).step_by(OFFSET_STEP) {
            disk.restore_image(image.clone());
            flip_bit(&disk, &name, offset);
            let context = format!("{name} at offset {offset}");
            let is_reported = check_healing(&script, &disk, stored_height, &context);
            let holds_votes = name == "journal" || name == last_segment;
            if holds_votes && offset < size - FINAL_COMMIT_BYTES {
                assert!(is_reported, "{context} was not reported");
            }
        }
    }
}

#[test]
fn a_directory_verifies_again_once_it_has_healed() {
    let script = Script::new(12);
    let disk = script.write_disk();
    let image = disk.copy_image();
    for name in list_files(&disk, "") {
        disk.restore_image(image.clone());
        flip_bit(&disk, &name, read_file(&disk, &name).len() / 2);
        let mut store = script.open_store(&disk).unwrap();
        script.advance_store(&mut store, script.last_height());
        script.repair_store(&store.reader);
        store.writer.close().unwrap();
        script.verify_disk(&disk).expect(&name);
    }
}

#[test]
fn a_missing_or_truncated_file_heals() {
    let (script, stored_height) = (Script::new(16), 13);
    let disk = write_prefix(&script, stored_height);
    let image = disk.copy_image();
    for name in list_files(&disk, "") {
        disk.restore_image(image.clone());
        let size = read_file(&disk, &name).len() as u64;
        for new_size in [None, Some(0), Some(size / 2)] {
            disk.restore_image(image.clone());
            match new_size {
                None => disk.remove_file(&name).unwrap(),
                Some(size) => disk.open_file(&name).unwrap().set_size(size).unwrap(),
            }
            check_healing(
                &script,
                &disk,
                stored_height,
                &format!("{name} with size {new_size:?}"),
            );
        }
    }
}

#[test]
fn damage_is_reported_until_the_journal_is_replaced() {
    let script = Script::new(4);
    let disk = script.write_disk();
    flip_bit(&disk, "journal", 100);
    for replaces_journal in [false, false, true] {
        let mut store = script.open_store(&disk).unwrap();
        assert!(store.recovered.is_damaged);
        let journal_records = vec![vec![1]];
        let group = GroupCommit {
            journal_records,
            replaces_journal,
            ..GroupCommit::default()
        };
        store.writer.commit(&group).unwrap();
    }
    let recovered = script.open_store(&disk).unwrap().recovered;
    assert_eq!(
        (recovered.is_damaged, recovered.journal_records),
        (false, vec![vec![1]])
    );
}

#[test]
fn id_runs_that_are_damaged_while_running_are_rebuilt() {
    let (script, disk) = (Script::new(40), SimulatedDisk::default());
    let options = StoreOptions {
        id_filter_bytes: 0,
        ..create_options()
    };
    let mut store = Store::open(
        std::sync::Arc::new(disk.clone()),
        &script.cluster.file,
        options,
    )
    .unwrap();
    script.advance_store(&mut store, 20);
    for name in list_files(&disk, ".run") {
        flip_bit(&disk, &name, 70);
    }
    script.advance_store(&mut store, 40);
    for (&(bank, currency), entries) in &script.model.entries {
        let range = HistoryRange {
            bank,
            currency,
            first_sequence: 1,
            entry_count: entries.len() as u32,
        };
        match store.reader.read_history(&range).unwrap() {
            HistoryPage::Unavailable => assert!(store.reader.is_history_incomplete()),
            page => assert_eq!(page, HistoryPage::Entries(entries.clone())),
        }
    }
    script.repair_store(&store.reader);
    script.check_reads(&store.reader);
}

#[test]
fn a_flipped_bit_in_a_large_batch_spares_the_entries_of_its_other_requests() {
    let script = Script::generate(3, 400, 3600);
    let disk = script.write_disk();
    let reader = script.open_store(&disk).unwrap().reader;
    script.check_reads(&reader);
    let expected = &script.model.entries[&(BankId(1), Currency::EUR)][0];
    let range = HistoryRange {
        bank: BankId(1),
        currency: Currency::EUR,
        first_sequence: expected.sequence,
        entry_count: 1,
    };
    let name = list_files(&disk, ".log").remove(0);
    let mut needed_bytes = 0;
    for offset in (0..read_file(&disk, &name).len()).step_by(OFFSET_STEP) {
        flip_bit(&disk, &name, offset);
        match reader.read_history(&range).unwrap() {
            HistoryPage::Unavailable => needed_bytes += OFFSET_STEP,
            page => assert_eq!(page, HistoryPage::Entries(vec![expected.clone()])),
        }
        flip_bit(&disk, &name, offset);
    }
    let has_entry = |request: &&_| SignedRequest::transfer_ids(request).any(|id| id == expected.id);
    let mut batches = script.get_step(1).block.batches.iter();
    let (batch, request) = batches
        .find_map(|it| Some((it, it.requests().iter().find(has_entry)?)))
        .unwrap();
    assert!(batch.payload_bytes() > request.encoded_len() + 10_000);
    assert!(
        needed_bytes.abs_diff(request.encoded_len()) < 1000,
        "{needed_bytes}"
    );
}

#[test]
fn a_misplaced_entry_of_a_request_table_is_damage() {
    let script = Script::generate(3, 400, 3600);
    let disk = script.write_disk();
    let reader = script.open_store(&disk).unwrap().reader;
    let name = list_files(&disk, ".log").remove(0);
    let mut bytes = read_file(&disk, &name);
    // The kind of a batch record, its three flags, and an entry count of 2.
    let start = 4 + bytes.windows(4).position(|it| it == [3, 7, 2, 0]).unwrap();
    bytes[start..start + 24].rotate_left(12);
    disk.open_file(&name).unwrap().write_at(0, &bytes).unwrap();
    let range = HistoryRange {
        bank: BankId(1),
        currency: Currency::EUR,
        first_sequence: 1,
        entry_count: 1,
    };
    assert_eq!(
        reader.read_history(&range).unwrap(),
        HistoryPage::Unavailable
    );
}
