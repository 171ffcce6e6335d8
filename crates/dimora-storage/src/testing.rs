//! Data directories that start with a large id window, for tests and benchmarks.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use dimora_ledger::testing::IdPreload;
use dimora_ledger::{Generation, ID_PAGE_BYTES, Ledger};
use dimora_types::ClusterFile;

use crate::directory::DataDirectory;
use crate::disk::Disk;
use crate::error::{IoContext, Result};
use crate::ids::{PAGE_FILE_NAMES, PageFile};
use crate::index::RUN_NAMES;
use crate::options::StoreOptions;
use crate::state::{CHECKPOINT_NAME, Checkpoint, read_checkpoint};
use crate::store::Store;
use crate::worker::map_in_parallel;

/// At full size, these hold just enough ids for a sweep to be due.
const RECENT_GENERATION_COUNT: u64 = 3;

const WRITE_BYTES: usize = 256 * ID_PAGE_BYTES;

/// Makes the empty `disk` a data directory at height 0 with the ids of `preload`, and returns its
/// ledger. The older ids are in the shards, and the newest in a recent run.
pub fn preload_ids(
    disk: &Arc<dyn Disk>,
    cluster: &ClusterFile,
    preload: &IdPreload,
    options: &StoreOptions,
) -> Result<Ledger> {
    let open_store = || Store::open(disk.clone(), cluster, options.clone());
    drop(open_store()?);
    let directory = DataDirectory::new(disk.clone(), *cluster.cluster_id(), !options.seed);
    let count = preload.generation_count();
    let progress = options.progress.start_task("writing the id log", count);
    let old_count = count.saturating_sub(RECENT_GENERATION_COUNT);
    let mut generations = Vec::new();
    for indexes in [0..old_count, old_count..count] {
        let written = map_in_parallel(options.uses_threads, indexes.collect(), |index| {
            write_generation(&directory, preload, index).inspect(|_| progress.add_work(1))
        });
        generations.extend(written?);
        let checkpoint = Checkpoint {
            ledger: IdPreload::build_ledger(cluster, generations.clone()).encode_snapshot(),
            ..read_checkpoint(&directory)?.unwrap_or_else(|| Checkpoint::create_genesis(cluster))
        };
        directory.write_value_with_copy(CHECKPOINT_NAME, &checkpoint)?;
        open_store()?.executor.write_checkpoint()?;
    }
    Ok(IdPreload::build_ledger(cluster, generations))
}

fn write_generation(
    directory: &DataDirectory,
    preload: &IdPreload,
    index: u64,
) -> Result<Generation> {
    let start = preload.start_generation(index);
    let file = directory.create_file(&PAGE_FILE_NAMES.format_name(start.pages.start))?;
    let file = PageFile::new(file, &start);
    let (mut next_number, mut buffer) = (start.pages.start, Vec::new());
    let generation = preload.build_generation(index, |page| -> Result<()> {
        buffer.extend_from_slice(page);
        if buffer.len() == WRITE_BYTES {
            file.write_pages(next_number, &buffer)?;
            next_number += (WRITE_BYTES / ID_PAGE_BYTES) as u64;
            buffer.clear();
        }
        Ok(())
    })?;
    file.write_pages(next_number, &buffer)?;
    directory.publish_file(&file.file)?;
    Ok(generation)
}

/// Makes the new directory `target` like `source`, which [`preload_ids`] has written. Both then share
/// the files that never change.
pub fn link_preloaded_ids(source: &Path, target: &Path, cluster: &ClusterFile) -> Result<()> {
    let options = StoreOptions::default();
    drop(Store::open_directory(target, cluster, options)?);
    let link_files = || {
        for entry in fs::read_dir(source)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            let patterns = [PAGE_FILE_NAMES, RUN_NAMES];
            // A checkpoint is replaced by a rename.
            if name.starts_with(CHECKPOINT_NAME)
                || patterns.iter().any(|it| it.parse_name(&name).is_some())
            {
                fs::hard_link(source.join(&name), target.join(&name))?;
            }
        }
        fs::File::open(target)?.sync_all()
    };
    link_files().add_context("link files into", &target.display().to_string())
}
