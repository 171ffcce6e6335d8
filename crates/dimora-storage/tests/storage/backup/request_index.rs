//! No digest covers the fields by which a statement finds one request of a block.

use dimora_sim::SimulatedDisk;
use dimora_storage::*;

use crate::backup::creation::copy_disk;
use crate::backup::restore::restore_disk;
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
    script.write_certified_blocks(&disk, 6);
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
