//! Probes the filters of all runs for many keys at once, ahead of their lookups.
//!
//! Probes of resident filters overlap their cache misses. A probe of a filter on disk is a system
//! call, or a disk read if the page cache lacks it, so those are spread over a few threads.

use std::num::NonZeroUsize;
use std::sync::OnceLock;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::error::{IoContext, Result};
use crate::index::{FilterMask, Run};

/// The unit of work: enough probes to fill the memory pipeline, and few enough to share out.
const GROUP_SIZE: usize = 64;
const MAX_THREAD_COUNT: usize = 8;

pub(super) struct Prober {
    uses_threads: bool,
    /// Started when a filter first stays on disk.
    pool: OnceLock<ThreadPool>,
}

impl Prober {
    pub fn new(uses_threads: bool) -> Self {
        Self {
            uses_threads,
            pool: OnceLock::new(),
        }
    }

    /// Returns, for each hash, whether one of `runs` may hold it.
    pub fn find_candidates(&self, runs: &[Run], hashes: &[u64]) -> Result<Vec<bool>> {
        let mut candidates = vec![false; hashes.len()];
        let probe_group = |(hashes, candidates): (&[u64], &mut [bool])| {
            let probes: Vec<_> = hashes
                .iter()
                .map(|hash| (*hash, FilterMask::new(*hash)))
                .collect();
            runs.iter()
                .try_for_each(|run| run.mark_candidates(&probes, candidates))
        };
        let reads_disk = runs.iter().any(|run| !run.has_resident_filter());
        if self.uses_threads && reads_disk && hashes.len() > GROUP_SIZE {
            let groups = hashes
                .par_chunks(GROUP_SIZE)
                .zip(candidates.par_chunks_mut(GROUP_SIZE));
            self.ensure_pool()?
                .install(|| groups.try_for_each(probe_group))?;
        } else {
            hashes
                .chunks(GROUP_SIZE)
                .zip(candidates.chunks_mut(GROUP_SIZE))
                .try_for_each(probe_group)?;
        }
        Ok(candidates)
    }

    fn ensure_pool(&self) -> Result<&ThreadPool> {
        if let Some(pool) = self.pool.get() {
            return Ok(pool);
        }
        let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let builder = ThreadPoolBuilder::new().num_threads(core_count.min(MAX_THREAD_COUNT));
        let pool = builder.thread_name(|_| "storage-probe".to_owned()).build();
        let pool = pool
            .map_err(std::io::Error::other)
            .add_context("start thread", "storage-probe")?;
        Ok(self.pool.get_or_init(|| pool))
    }
}
