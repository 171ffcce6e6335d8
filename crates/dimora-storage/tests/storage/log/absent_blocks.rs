//! Reads of blocks that the log has pruned or has not got yet.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use dimora_sim::SimulatedDisk;
use dimora_storage::Disk as _;
use dimora_types::{BankId, TransferPosition};
use tracing::span::{Attributes, Id, Record};
use tracing::{Event, Level, Metadata, Subscriber};

use crate::faults::damage::prune_store;
use crate::script::{Script, list_files, read_file};

struct WarningCounter(Arc<AtomicUsize>);

impl Subscriber for WarningCounter {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event() && *metadata.level() <= Level::WARN
    }

    fn event(&self, _: &Event<'_>) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }

    fn new_span(&self, _: &Attributes<'_>) -> Id {
        Id::from_u64(1)
    }

    fn record(&self, _: &Id, _: &Record<'_>) {}
    fn record_follows_from(&self, _: &Id, _: &Id) {}
    fn enter(&self, _: &Id) {}
    fn exit(&self, _: &Id) {}
}

#[test]
fn only_a_read_of_a_damaged_block_logs_a_warning() {
    let (script, disk) = (Script::new(30), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 30);
    let reader = script.open_store(&disk).unwrap().reader;
    prune_store(&reader, 2);
    let count_warnings = |height| {
        let count = Arc::new(AtomicUsize::new(0));
        tracing::subscriber::with_default(WarningCounter(count.clone()), || {
            let position = TransferPosition {
                height,
                request_index: 0,
                transfer_index: 0,
            };
            assert!(
                reader
                    .read_details(BankId(1), &[position], || false)
                    .unwrap()
                    .is_err()
            );
            assert!(reader.read_block(height).unwrap().is_none());
            assert!(reader.read_proposal(height).unwrap().is_none());
        });
        count.load(Ordering::Relaxed)
    };
    assert_eq!([1, 31].map(count_warnings), [0, 0]);

    let name = list_files(&disk, ".log").remove(0);
    let zeros = vec![0; read_file(&disk, &name).len()];
    disk.open_file(&name).unwrap().write_at(0, &zeros).unwrap();
    assert!(count_warnings(reader.get_first_height()) > 0);
}
