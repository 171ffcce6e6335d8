//! No digest covers the fields by which a statement finds one request of a block.

use std::sync::Arc;

use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::Height;

use crate::backup::copy_disk;
use crate::restore::{count_served_entries, restore_disk};
use crate::script::{Script, forge_records, list_files};

const BATCH_KIND: u8 = 3;
const BLOCK_KIND: u8 = 4;

/// Makes the table's entry for request 1 point at request 0. The checksum covers the index.
fn redirect_table_entry(payload: &mut [u8]) {
    payload.copy_within(3..15, 15);
    payload[23] ^= 1;
}

/// The record ends with the request count of the block's only batch.
fn lower_request_count(payload: &mut [u8]) {
    *payload.last_mut().unwrap() -= 1;
}

/// A restore checks history pointers in the copy's log, and the node resolves them in its own. If the
/// two disagreed, a pointer that passes the check would name another transfer afterwards.
#[test]
fn a_copy_whose_request_index_contradicts_its_batches_is_refused() {
    let (script, disk) = (Script::generate(6, 200, 3600), SimulatedDisk::default());
    script.write_certified_blocks(&disk, Height(6));
    for (kind, edit, is_genuine) in [
        (BATCH_KIND, (|_| {}) as fn(&mut [u8]), true),
        (BATCH_KIND, redirect_table_entry, false),
        (BLOCK_KIND, lower_request_count, false),
    ] {
        let snapshot = copy_disk(&script, &disk, BackupScope::Snapshot);
        for name in list_files(&snapshot, ".log") {
            forge_records(&snapshot, &name, kind, edit);
        }
        for error in [
            restore_disk(&script, &snapshot, true).err(),
            script.verify_disk(&snapshot).err(),
        ] {
            match error {
                None => assert!(is_genuine),
                Some(error) => assert!(
                    !is_genuine && matches!(error, VerifyError::WrongRequestIndex(_)),
                    "{error}"
                ),
            }
        }
    }
}

/// Block 20 follows the checkpoint, so its entries are derived and not checked against a running hash.
#[test]
fn offline_reader_refuses_a_forged_request_index_after_the_checkpoint() {
    let (script, disk) = (Script::generate(20, 200, 3600), SimulatedDisk::default());
    script.write_certified_blocks(&disk, Height(19));
    let mut store = script.open_store(&disk).unwrap();
    store.executor.write_checkpoint().unwrap();
    let mut group = script.build_group(Height(20));
    group.certificates = vec![script.get_step(Height(20)).certificate.clone()];
    store.writer.commit(&group).unwrap();
    for is_forged in [false, true] {
        let snapshot = copy_disk(&script, &disk, BackupScope::Snapshot);
        assert!(script.verify_disk(&snapshot).unwrap().first_height > Height(1));
        for name in list_files(&snapshot, ".log").iter().filter(|_| is_forged) {
            forge_records(&snapshot, name, BATCH_KIND, redirect_table_entry);
        }
        let (cluster, options) = (&script.cluster.file, VerifyOptions::default());
        match LedgerCopy::open(
            Arc::new(snapshot),
            cluster,
            &options,
            CopyScope::History,
            drop,
        ) {
            Ok(copy) => assert!(count_served_entries(&script, &copy.reader) > 0 && !is_forged),
            Err(error) => assert!(
                is_forged && matches!(error, VerifyError::WrongRequestIndex(_)),
                "is_forged {is_forged}: {error}"
            ),
        }
    }
}
