use std::collections::BTreeMap;
use std::fs;

use dimora_storage::FileDisk;

use super::*;

/// Runs `change` on a directory whose synced file `a` holds `synced`, cuts the power, and
/// returns the real files.
fn run_until_power_loss(
    seed: u64,
    change: impl FnOnce(&FaultDisk) -> io::Result<()>,
) -> Vec<(String, String)> {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("a"), "synced").unwrap();
    let disk = FaultDisk::new(Arc::new(FileDisk::open(directory.path()).unwrap()), true);
    change(&disk).unwrap();
    disk.cut_power(seed).unwrap();
    let read_file = |name: String| {
        (
            name.clone(),
            fs::read_to_string(directory.path().join(name)).unwrap(),
        )
    };
    let files: BTreeMap<_, _> = disk
        .list_files()
        .unwrap()
        .into_iter()
        .map(read_file)
        .collect();
    files.into_iter().collect()
}

fn build_files(files: &[(&str, &str)]) -> Vec<(String, String)> {
    files
        .iter()
        .map(|(name, text)| (name.to_string(), text.to_string()))
        .collect()
}

#[test]
fn unsynced_writes_are_dropped_and_the_last_is_torn() {
    let files = run_until_power_loss(3, |disk| {
        let file = disk.open_file("a")?;
        file.write_at(6, b"+kept")?;
        disk.open_file("a")?.sync()?;
        file.write_at(0, b"XX")?;
        file.write_at(11, b"+torn")
    });
    assert_eq!(files, build_files(&[("a", "synced+kept+to")]));
}

#[test]
fn unsynced_truncation_is_reverted() {
    let files = run_until_power_loss(0, |disk| disk.open_file("a")?.set_size(2));
    assert_eq!(files, build_files(&[("a", "synced")]));
}

#[test]
fn replacement_of_a_file_survives_only_after_a_directory_sync() {
    for (is_directory_synced, expected_text) in [(false, "synced"), (true, "new")] {
        let files = run_until_power_loss(0, |disk| {
            let file = disk.create_file("a.tmp")?;
            file.write_at(0, b"new")?;
            file.sync()?;
            disk.rename_file("a.tmp", "a")?;
            if is_directory_synced {
                disk.sync_directory()
            } else {
                Ok(())
            }
        });
        assert_eq!(files, build_files(&[("a", expected_text)]));
    }
}

#[test]
fn unsynced_removal_is_reverted() {
    let files = run_until_power_loss(0, |disk| disk.remove_file("a"));
    assert_eq!(files, build_files(&[("a", "synced")]));
}

#[test]
fn full_disk_fails_writes_and_syncs() {
    run_until_power_loss(0, |disk| {
        disk.set_faults(DiskFaults {
            is_full: true,
            ..DiskFaults::default()
        });
        let file = disk.open_file("a")?;
        assert_eq!(
            file.write_at(0, b"x").unwrap_err().kind(),
            io::ErrorKind::StorageFull
        );
        assert_eq!(file.sync().unwrap_err().kind(), io::ErrorKind::StorageFull);
        Ok(())
    });
}
