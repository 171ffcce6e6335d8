//! Gets every generation of a proved ledger: from this node's own files, or from several peers at once.
//!
//! Each peer supplies one generation at a time, oldest first, since those expire first. At least f+1 peers do so,
//! so one is correct. Once no generation is left, idle peers duplicate the slow downloads, and the first to end wins.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dimora_ledger::{Generation, ID_PAGE_BYTES, Ledger};
use dimora_types::{IdLogKind, NodeId, PageList, PageRange, StateRequest};

use super::Requests;
use super::page_download::{PageDownload, PagesResult};
use crate::directory::DataDirectory;
use crate::disk::check_space;
use crate::error::Result;
use crate::ids::{PageFile, PageFileId, get_id_log};

/// With the default rate of each peer, this many fill a link of 2 Gbit/s beside one that withholds.
const MIN_DOWNLOAD_COUNT: usize = 4;

/// A peer that lacked a page is asked for that generation again after this long.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// A generation counts as expired once f+1 peers have lacked it this long, unless all lack it sooner. The newest one needs their next checkpoint.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(20);

/// The index that the next start builds takes up to this fraction of the pages' size.
const INDEX_SIZE_DIVISOR: u64 = 3;

struct MissingGeneration {
    generation: (IdLogKind, Generation),
    /// False for the newest generation of its log, which a peer may lack until its next checkpoint.
    can_expire: bool,
    /// For each peer that lacks it, the times of the first and the last such response.
    lacking_peers: BTreeMap<NodeId, (Duration, Duration)>,
}

impl MissingGeneration {
    fn may_have_expired(&self, weak_quorum: usize) -> bool {
        self.can_expire && self.lacking_peers.len() >= weak_quorum
    }
}

pub(super) struct PageFetch {
    own_directory: DataDirectory,
    directory: DataDirectory,
    /// The generations that a file on this disk may hold already.
    unchecked: Vec<(IdLogKind, Generation)>,
    /// The last generation of each log.
    newest_ids: Vec<PageFileId>,
    missing: BTreeMap<PageFileId, MissingGeneration>,
    index_bytes: u64,
    downloads: BTreeMap<NodeId, PageDownload>,
    /// How many downloads of each peer were broken off or overtaken. The peer with the fewest is chosen first.
    failure_counts: BTreeMap<NodeId, u32>,
}

fn measure_generation(generation: &Generation) -> u64 {
    (generation.pages.end - generation.pages.start) * ID_PAGE_BYTES as u64
}

impl PageFetch {
    /// Keeps those files of an earlier attempt in `directory` that `ledger` lists.
    pub fn new(
        own_directory: &DataDirectory,
        directory: &DataDirectory,
        ledger: &Ledger,
    ) -> Result<Self> {
        let (mut unchecked, mut newest_ids) = (Vec::new(), Vec::new());
        for log in IdLogKind::ALL {
            let newest = get_id_log(ledger, log).list_generations().last();
            newest_ids.extend(newest.map(|generation| PageFileId::new(log, generation)));
            let generations = get_id_log(ledger, log).list_generations();
            unchecked.extend(generations.map(|generation| (log, generation.clone())));
        }
        let listed_names: BTreeSet<_> = (unchecked.iter())
            .map(|(log, generation)| PageFileId::new(*log, generation).format_name())
            .collect();
        for name in directory.list_files()? {
            if !listed_names.contains(&name) {
                directory.remove_file(&name)?;
            }
        }
        let total_bytes: u64 = unchecked.iter().map(|it| measure_generation(&it.1)).sum();
        Ok(Self {
            own_directory: own_directory.clone(),
            directory: directory.clone(),
            unchecked,
            newest_ids,
            missing: BTreeMap::new(),
            index_bytes: total_bytes / INDEX_SIZE_DIVISOR,
            downloads: BTreeMap::new(),
            failure_counts: BTreeMap::new(),
        })
    }

    /// Reads the files of one generation. Returns false if none was left.
    pub fn check_next_generation(&mut self) -> Result<bool> {
        let Some((log, generation)) = self.unchecked.pop() else {
            return Ok(false);
        };
        let id = PageFileId::new(log, &generation);
        let has_intact_file = |directory: &DataDirectory| -> Result<bool> {
            match PageFile::open(directory, log, &generation).and_then(|it| it.verify_digest()) {
                // The node's own file is absent or shorter if the node is behind, which is no damage.
                Err(error) if error.is_damage() => Ok(false),
                result => result.map(|()| true),
            }
        };
        if !has_intact_file(&self.directory)? {
            self.directory.remove_file(&id.format_name())?;
            if !has_intact_file(&self.own_directory)? {
                let missing = MissingGeneration {
                    can_expire: !self.newest_ids.contains(&id),
                    generation: (log, generation),
                    lacking_peers: BTreeMap::new(),
                };
                self.missing.insert(id, missing);
            }
        }
        if self.unchecked.is_empty() {
            let required_bytes = self.count_missing_bytes() + self.index_bytes;
            check_space(&*self.directory.disk, required_bytes, Some(0))?;
        }
        Ok(true)
    }

    pub fn count_missing_bytes(&self) -> u64 {
        let generations = self.missing.values().map(|it| &it.generation.1);
        generations.map(measure_generation).sum()
    }

    pub fn has_unchecked_generation(&self) -> bool {
        !self.unchecked.is_empty()
    }

    pub fn is_complete(&self) -> bool {
        self.unchecked.is_empty() && self.missing.is_empty()
    }

    /// Returns true if f+1 peers lack a generation that can expire.
    pub fn may_have_expired(&self, weak_quorum: usize) -> bool {
        (self.missing.values()).any(|missing| missing.may_have_expired(weak_quorum))
    }

    /// Returns true if only a later snapshot can be completed.
    pub fn has_expired_generation(
        &self,
        peers: &[NodeId],
        weak_quorum: usize,
        now: Duration,
    ) -> bool {
        let is_lacked_by_all = |missing: &MissingGeneration| {
            let is_silent = |peer| {
                self.downloads
                    .get(peer)
                    .is_some_and(PageDownload::is_silent)
            };
            missing.may_have_expired(weak_quorum)
                && (peers.iter()).all(|it| missing.lacking_peers.contains_key(it) || is_silent(it))
        };
        self.missing.values().any(is_lacked_by_all)
            || self.missing.values().any(|missing| {
                let first_times = missing.lacking_peers.values().map(|times| times.0);
                let overdue = first_times.filter(|since| now >= *since + EXPIRY_TIMEOUT);
                overdue.count() >= weak_quorum
            })
    }

    /// `peers` are in the order of preference.
    pub fn request_pages(
        &mut self,
        peers: &[NodeId],
        weak_quorum: usize,
        now: Duration,
        requests: &mut Requests,
    ) -> Result<()> {
        let mut idle_peers = peers.to_vec();
        idle_peers.retain(|peer| !self.downloads.contains_key(peer));
        idle_peers.sort_by_key(|peer| self.failure_counts.get(peer).copied());
        for peer in idle_peers {
            if self.downloads.len() < MIN_DOWNLOAD_COUNT.max(weak_quorum)
                && let Some(missing) = self.select_generation(peer, now)
            {
                let download = PageDownload::start(&self.directory, peer, &missing.generation, now);
                self.downloads.insert(peer, download?);
            }
        }
        for (peer, download) in &mut self.downloads {
            let ranges = download.poll_ranges(now);
            requests.extend(ranges.map(|range| (*peer, StateRequest::Pages(range))));
        }
        Ok(())
    }

    /// Returns the oldest generation without a download, or else the oldest with slow ones only.
    fn select_generation(&self, peer: NodeId, now: Duration) -> Option<&MissingGeneration> {
        let list_downloads = |id| self.downloads.values().filter(move |it| it.id() == id);
        let candidates = self.missing.iter().filter(|(id, missing)| {
            let lacked_at = missing.lacking_peers.get(&peer).map(|times| times.1);
            lacked_at.is_none_or(|lacked_at| now >= lacked_at + RETRY_INTERVAL)
                && list_downloads(**id).all(PageDownload::is_slow)
        });
        let selected = candidates.min_by_key(|(id, _)| list_downloads(**id).count());
        selected.map(|(_, missing)| missing)
    }

    pub fn record_pages(
        &mut self,
        peer: NodeId,
        range: &PageRange,
        pages: &PageList,
        now: Duration,
    ) -> Result<PagesResult> {
        let Some(download) = self.downloads.get_mut(&peer) else {
            return Ok(PagesResult::Ignored);
        };
        let id = download.id();
        let result = download.record_pages(range, pages, now)?;
        let missing = (self.missing.get_mut(&id)).expect("a download ends with its generation");
        match result {
            PagesResult::Ignored | PagesResult::Accepted => return Ok(result),
            PagesResult::Unavailable => {
                missing.lacking_peers.entry(peer).or_insert((now, now)).1 = now;
                *self.failure_counts.entry(peer).or_default() += 1;
            }
            PagesResult::Refuted => {}
            PagesResult::Complete => {
                self.missing.remove(&id);
                self.downloads.remove(&peer);
                for (other, _) in self.downloads.extract_if(.., |_, other| other.id() == id) {
                    *self.failure_counts.entry(other).or_default() += 1;
                }
            }
        }
        self.downloads.remove(&peer);
        Ok(result)
    }
}
