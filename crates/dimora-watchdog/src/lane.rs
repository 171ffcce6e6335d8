//! What the watchdog knows about one lane: each batch's size, banks and clock.
//!
//! A batch's clock starts when the first backup commits it, when f+1 complaints name it (W5), or
//! `CERTIFICATE_ALLOWANCE` after its certificate (W4), whichever is earliest. `SUSPENSION_ALLOWANCE`
//! replaces that allowance if the backups had to wait for the master. The clock never starts within
//! `FORWARDING_DELAY` of the certificate, or before the current view's primary took over.
//! Each lane has its own share of the memory, so a hostile lane evicts only its own batches (L3).

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};
use std::time::Duration;

use dimora_types::{BankId, BatchBanks, Height, get_epoch_origin};

use crate::config::WatchdogConfig;
use crate::limits::{CERTIFICATE_ALLOWANCE, FORWARDING_DELAY, SUSPENSION_ALLOWANCE};
use crate::timeline::Timeline;

pub struct Lane {
    /// The height that the master has proposed in this view.
    pub proposed_height: Height,
    /// The same with the proposals that this node has accepted but does not count yet (W7).
    pub accepted_height: Height,
    /// The same with those that it has only received.
    pub received_height: Height,
    /// The height through which batches have been charged to their banks as overtaken.
    pub overtaken_height: Height,
    /// The first batch that the master omits, and when a proposal first overtook it.
    pub first_overtake: Option<(Height, Duration)>,
    /// The last time from a certificate to its commit by a backup, while the master is behind that.
    pub ordering_latency: Option<Duration>,
    /// The height that was certified when this node last suspended its backup votes.
    pub suspended_height: Height,
    certified: Timeline,
    ordered_by_backup: Timeline,
    named_by_peers: Timeline,
    earliest_clock_start: Duration,
    transfer_counts: BTreeMap<Height, u64>,
    max_batch_count: usize,
    banks: BTreeMap<Height, BatchBanks>,
    bank_reference_count: usize,
    max_bank_reference_count: usize,
}

impl Lane {
    pub fn new(config: &WatchdogConfig, lane_count: usize, height: Height) -> Self {
        Self {
            proposed_height: height,
            accepted_height: height,
            received_height: height,
            overtaken_height: height,
            first_overtake: None,
            ordering_latency: None,
            suspended_height: height,
            certified: Timeline::new(height, config.max_timestamp_count),
            ordered_by_backup: Timeline::new(height, config.max_timestamp_count),
            named_by_peers: Timeline::new(height, config.max_timestamp_count),
            earliest_clock_start: Duration::ZERO,
            transfer_counts: BTreeMap::new(),
            max_batch_count: config.max_batch_count / lane_count,
            banks: BTreeMap::new(),
            bank_reference_count: 0,
            max_bank_reference_count: config.max_bank_reference_count / lane_count,
        }
    }

    pub fn record_batch(&mut self, height: Height, transfer_count: u64, banks: BatchBanks) {
        self.transfer_counts.insert(height, transfer_count);
        if self.transfer_counts.len() > self.max_batch_count {
            self.transfer_counts.pop_first();
        }
        self.bank_reference_count += banks.ids().len();
        let replaced = self.banks.insert(height, banks);
        self.bank_reference_count -= replaced.map_or(0, |old| old.ids().len());
        while self.bank_reference_count > self.max_bank_reference_count
            || self.banks.len() > self.max_batch_count
        {
            self.evict_oldest_banks();
        }
    }

    pub fn record_certificate(&mut self, height: Height, time: Duration) {
        self.certified.record_height(height, time);
    }

    pub fn record_backup_commit(&mut self, height: Height, time: Duration) {
        self.ordered_by_backup.record_height(height, time);
    }

    /// Complaints repeat, so a batch whose certificate is still missing is recorded later.
    pub fn record_named_batch(&mut self, height: Height, time: Duration) {
        self.named_by_peers
            .record_height(height.min(self.certified_height()), time);
    }

    pub fn certified_height(&self) -> Height {
        self.certified.height()
    }

    pub fn backup_height(&self) -> Height {
        self.ordered_by_backup.height()
    }

    /// Forgets the old primary's uncommitted proposals and omissions.
    pub fn reset_view(&mut self, committed_height: Height) {
        self.proposed_height = committed_height;
        self.accepted_height = committed_height;
        self.received_height = committed_height;
        self.overtaken_height = committed_height;
        self.first_overtake = None;
    }

    pub fn restart_clocks(&mut self, time: Duration) {
        self.earliest_clock_start = time;
    }

    /// Releases what the master's commit at `master_height` makes unnecessary. Transfer counts
    /// stay until the slowest instance, which is at `lowest_height`, has counted them.
    pub fn prune_batches(&mut self, master_height: Height, lowest_height: Height) {
        if master_height >= self.backup_height() {
            self.ordering_latency = None;
        }
        self.certified.prune_through(master_height);
        self.ordered_by_backup.prune_through(master_height);
        self.named_by_peers.prune_through(master_height);
        while self
            .banks
            .first_key_value()
            .is_some_and(|(height, _)| *height <= master_height)
        {
            self.evict_oldest_banks();
        }
        while let Some(entry) = self.transfer_counts.first_entry()
            && *entry.key() < lowest_height
        {
            entry.remove();
        }
    }

    pub fn get_certification_time(&self, height: Height) -> Option<Duration> {
        self.certified.get_time(height)
    }

    /// Returns the time from the start of the clock of the batch at `height` until `time`.
    pub fn get_age(&self, height: Height, time: Duration) -> Duration {
        let Some(certified_at) = self.certified.get_time(height) else {
            return Duration::ZERO;
        };
        let allowance = match height <= self.suspended_height {
            true => SUSPENSION_ALLOWANCE,
            false => CERTIFICATE_ALLOWANCE,
        };
        let start = self
            .ordered_by_backup
            .get_time(height)
            .into_iter()
            .chain(self.named_by_peers.get_time(height))
            .fold(certified_at + allowance, Duration::min);
        self.get_time_since(Some(start.max(certified_at + FORWARDING_DELAY)), time)
    }

    /// Like [`Self::get_age`], but the clock starts with the certificate, as in W6.
    pub fn get_age_since_certificate(&self, height: Height, time: Duration) -> Duration {
        self.get_time_since(self.certified.get_time(height), time)
    }

    /// Like [`Self::get_age`], but only a backup's commit starts the clock, as in P3.
    pub fn get_age_since_backup(&self, height: Height, time: Duration) -> Duration {
        self.get_time_since(self.ordered_by_backup.get_time(height), time)
    }

    pub fn get_banks(&self, height: Height) -> Option<&BatchBanks> {
        self.banks.get(&height)
    }

    /// Returns the known batches above height `after` and up to height `through`.
    pub fn list_batches(
        &self,
        after: Height,
        through: Height,
    ) -> impl Iterator<Item = (Height, &[BankId])> {
        let batches = self
            .banks
            .range((Excluded(after), Included(through.max(after))));
        batches.map(|(height, banks)| (*height, banks.ids()))
    }

    /// Counts the transfers above height `after` and up to height `through`. A batch whose payload
    /// is missing counts like the lane's newest, so that lagging in data silences no rule (W5).
    pub fn count_transfers(&self, after: Height, through: Height) -> u64 {
        // The heights between two epochs name no batch, and neither need those of an abandoned one.
        let origin_height = get_epoch_origin(self.certified_height()).height;
        let mut missing_count = through.saturating_sub(after.max(origin_height));
        let mut total: u64 = 0;
        for (height, count) in self
            .transfer_counts
            .range((Excluded(after), Included(through.max(after))))
        {
            total = total.saturating_add(*count);
            missing_count -= u64::from(*height > origin_height);
        }
        let estimate = self
            .transfer_counts
            .last_key_value()
            .map_or(1, |(_, count)| *count);
        total.saturating_add(missing_count.saturating_mul(estimate))
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        let timelines = [
            &self.certified,
            &self.ordered_by_backup,
            &self.named_by_peers,
        ];
        let timeline_bytes: usize = timelines.map(Timeline::estimate_memory_bytes).iter().sum();
        let entry_bytes = self.transfer_counts.len() * size_of::<(Height, u64)>()
            + self.banks.len() * size_of::<(Height, BatchBanks)>();
        // Ascending insertions leave the nodes of a B-tree half full.
        timeline_bytes + 2 * entry_bytes + self.bank_reference_count * size_of::<BankId>()
    }

    fn get_time_since(&self, start: Option<Duration>, time: Duration) -> Duration {
        let start = start.map_or(time, |start| start.max(self.earliest_clock_start));
        time.saturating_sub(start)
    }

    fn evict_oldest_banks(&mut self) {
        self.bank_reference_count -= self
            .banks
            .pop_first()
            .map_or(0, |(_, banks)| banks.ids().len());
    }
}
