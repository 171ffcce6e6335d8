//! Changes records and then corrects their checksums, as a faulty program or the sender of a
//! snapshot could. Every reader must return, with a result or an error, and never panic.

use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::{Disk, Maintenance, Retention};
use dimora_types::{BankId, Currency, HistoryRange, View};

use crate::script::{Script, list_files, read_file};

const FILE_HEADER_BYTES: usize = 56;
const SALT_OFFSET: usize = 44;
const RECORD_HEADER_BYTES: usize = 9;
const MUTATION_COUNT: u64 = 4000;

fn read_integer(bytes: &[u8]) -> u64 {
    bytes
        .iter()
        .rev()
        .fold(0, |value, byte| value << 8 | u64::from(*byte))
}

/// Returns the start and the end of each record. In a run, the buckets come first.
fn list_records(name: &str, bytes: &[u8]) -> Vec<(usize, usize)> {
    let is_run = name.ends_with(".run");
    let mut start = if is_run {
        read_integer(&bytes[112..120]) as usize
    } else {
        FILE_HEADER_BYTES
    };
    let mut records = Vec::new();
    while start > 0 && start < bytes.len() {
        let end = start + RECORD_HEADER_BYTES + read_integer(&bytes[start + 4..start + 8]) as usize;
        records.push((start, end));
        start = end;
    }
    records
}

fn mutate_record(disk: &SimulatedDisk, name: &str, random: &mut Random) {
    let mut bytes = read_file(disk, name);
    let (start, end) = random.choose_value(&list_records(name, &bytes));
    let offset = start + 8 + random.draw_index(end - start - 8);
    let length = random.choose_value(&[1, 1, 4, 8]).min(end - offset);
    let values = [0, 1, 0x7f, 0xff, random.draw_u64() as u8];
    bytes[offset..offset + length].fill(random.choose_value(&values));
    let mut hasher = crc32fast::Hasher::new();
    hasher
        .update(&(read_integer(&bytes[SALT_OFFSET..SALT_OFFSET + 8]) ^ start as u64).to_le_bytes());
    hasher.update(&bytes[start + 4..end]);
    bytes[start..start + 4].copy_from_slice(&hasher.finalize().to_le_bytes());
    disk.open_file(name).unwrap().write_at(0, &bytes).unwrap();
}

/// Returns true if the store opened and executed the remaining blocks.
fn use_store(script: &Script, disk: &SimulatedDisk) -> bool {
    let Ok(mut store) = script.open_store(disk) else {
        return false;
    };
    for bank in (1..=3).map(BankId) {
        let range = HistoryRange {
            bank,
            currency: Currency::EUR,
            first_sequence: 1,
            entry_count: 66,
        };
        drop(store.reader.read_history(&range));
    }
    drop(store.reader.read_evidence(View(0), 4));
    let mut maintenance = Maintenance::new(store.reader.clone(), Retention::KeepAll).unwrap();
    (0..8).for_each(|_| drop(maintenance.scrub_next_segment()));
    let next_height = store.executor.ledger().height().saturating_add(1);
    (next_height..=script.last_height()).all(|height| {
        store.writer.commit(&script.build_group(height)).is_ok()
            && store
                .executor
                .execute(&script.get_step(height).block)
                .is_ok()
    })
}

#[test]
fn records_with_valid_checksums_and_wrong_content_cause_no_panic() {
    let (script, disk) = (Script::new(32), SimulatedDisk::default());
    let mut store = script.open_store(&disk).unwrap();
    script.advance_store(&mut store, 23);
    script.repair_store(&store.reader);
    let (image, mut names) = (disk.copy_image(), list_files(&disk, ""));
    let last_segment = list_files(&disk, ".log").pop().unwrap();
    names.extend(
        ["checkpoint", "checkpoint", &last_segment]
            .repeat(10)
            .into_iter()
            .map(str::to_owned),
    );
    let mut usable_count = 0;
    for seed in 0..MUTATION_COUNT {
        let mut random = Random::new(seed);
        disk.restore_image(image.clone());
        mutate_record(&disk, &random.choose_value(&names), &mut random);
        if seed % 20 == 0 {
            drop(script.verify_disk(&disk));
        }
        usable_count += u64::from(use_store(&script, &disk));
    }
    assert!(
        (MUTATION_COUNT / 2..MUTATION_COUNT).contains(&usable_count),
        "{usable_count}"
    );
}
