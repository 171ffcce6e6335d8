//! Data directories that start with a large id window, for tests and benchmarks.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use dimora_ledger::testing::IdPreload;
use dimora_ledger::{Generation, ID_PAGE_BYTES, Ledger};
use dimora_types::{ClusterFile, IdLogKind};

use crate::directory::DataDirectory;
use crate::disk::Disk;
use crate::error::{IoContext, Result};
use crate::ids::{PageFile, PageFileId};
use crate::layout::{CHECKPOINT_NAME, FileKind};
use crate::options::StoreOptions;
use crate::state::Checkpoint;
use crate::store::Store;
use crate::worker::map_in_parallel;

/// At full size, these hold just enough random ids for a sweep to be due.
const RECENT_GENERATION_COUNT: u64 = 3;

const WRITE_PAGE_COUNT: usize = 256;

/// Makes the empty `disk` a data directory at height 0 with the ids of `preload`, and returns its
/// ledger. The newest ids are in a recent run, as they are on a node that has executed them.
pub fn preload_ids(
    disk: &Arc<dyn Disk>,
    cluster: &ClusterFile,
    preload: &IdPreload,
    options: &StoreOptions,
) -> Result<Ledger> {
    let write_checkpoint = || {
        let mut store = Store::open(disk.clone(), cluster, options.clone())?;
        store.executor.write_checkpoint()
    };
    write_checkpoint()?;
    let directory = DataDirectory::new(disk.clone(), *cluster.cluster_id(), !options.seed);
    let generation_count = preload.generation_count();
    let old_count = generation_count.saturating_sub(RECENT_GENERATION_COUNT);
    let mut generations = Vec::new();
    for indexes in [0..old_count, old_count..generation_count] {
        let write_one = |index| write_generation(&directory, preload, index);
        generations.extend(map_in_parallel(
            options.uses_threads,
            indexes.collect(),
            write_one,
        )?);
        let mut checkpoint: Checkpoint = directory.read_value_or_copy(CHECKPOINT_NAME)?;
        checkpoint.ledger = IdPreload::build_ledger(cluster, generations.clone()).encode_snapshot();
        directory.write_value_with_copy(CHECKPOINT_NAME, &checkpoint)?;
        write_checkpoint()?;
    }
    Ok(IdPreload::build_ledger(cluster, generations))
}

fn write_generation(
    directory: &DataDirectory,
    preload: &IdPreload,
    index: u64,
) -> Result<Generation> {
    let empty_generation = preload.start_generation(index);
    let name = PageFileId::new(IdLogKind::Window, &empty_generation).format_name();
    let file = directory.create_file(&name)?;
    let file = PageFile::new(file, IdLogKind::Window, &empty_generation);
    let (mut next_number, mut buffer) = (empty_generation.pages.start, Vec::new());
    let generation = preload.build_generation(index, |page| -> Result<()> {
        buffer.extend_from_slice(page);
        if buffer.len() == WRITE_PAGE_COUNT * ID_PAGE_BYTES {
            file.write_pages(next_number, &buffer)?;
            next_number += WRITE_PAGE_COUNT as u64;
            buffer.clear();
        }
        Ok(())
    })?;
    file.write_pages(next_number, &buffer)?;
    directory.publish_file(&file.file)?;
    Ok(generation)
}

/// Gives the new directory `target` the ids that [`preload_ids`] has written to `source`.
/// Both then share the files that never change.
pub fn link_preloaded_ids(
    source: &Path,
    target: &Path,
    cluster: &ClusterFile,
    options: StoreOptions,
) -> Result<()> {
    drop(Store::open_directory(target, cluster, options)?);
    let link_files = || {
        for entry in fs::read_dir(source)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            let (source_path, target_path) = (source.join(&name), target.join(&name));
            match FileKind::parse_name(&name) {
                Some(FileKind::Pages(_) | FileKind::IdRun(_)) => {
                    fs::hard_link(source_path, target_path)?;
                }
                Some(FileKind::Checkpoint) => {
                    fs::copy(source_path, &target_path)?;
                    fs::File::open(target_path)?.sync_all()?;
                }
                _ => {}
            }
        }
        fs::File::open(target)?.sync_all()
    };
    link_files().add_context("link files into", &target.display().to_string())
}
