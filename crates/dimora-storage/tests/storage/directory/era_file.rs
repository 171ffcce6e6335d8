//! A directory whose file of the current era is damaged.

use std::sync::Arc;

use dimora_sim::SimulatedDisk;
use dimora_storage::*;

use crate::backup::restore::restore_disk;
use crate::directory::identity::create_owner;
use crate::script::{Script, create_options};

#[test]
fn start_names_a_remedy_that_keeps_the_blocks() {
    let (script, disk) = (Script::new(10), SimulatedDisk::default());
    let open_store = |disk: &SimulatedDisk| {
        let options = StoreOptions {
            owner: Some(create_owner(1)),
            ..create_options()
        };
        Store::open(Arc::new(disk.clone()), &script.cluster.file, options)
    };
    drop(open_store(&disk).unwrap());
    script.write_certified_blocks(&disk, 10);
    for name in ["current-era", "current-era.copy"] {
        disk.create_file(name)
            .unwrap()
            .write_at(0, &[0; 100])
            .unwrap();
    }
    let message = open_store(&disk).err().unwrap().to_string();
    assert!(
        message.contains("`dimora backup restore` with this data directory"),
        "{message}"
    );

    let store = open_store(&restore_disk(&script, &disk, true).unwrap().0).unwrap();
    assert!(store.recovered.is_damaged);
    assert_eq!(store.reader.get_coverage().get_first_complete_height(), 1);
    assert_eq!(store.reader.get_last_height(), 10);
}
