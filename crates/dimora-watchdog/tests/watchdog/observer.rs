//! One watchdog under synthetic events. Every lane certifies one batch per step, the backups commit
//! it 100 ms later, and the test decides what the master proposes and commits.

use std::time::Duration;

use dimora_types::{BankId, BatchBanks, Committee, Digest, Finding, InstanceId, NodeId, SecretKey};
use dimora_watchdog::{Conditions, Watchdog, WatchdogConfig};

pub const STEP_MS: u64 = 25;
pub const LANE_COUNT: usize = 13;
pub const BUSY_BANK: BankId = BankId(1);

pub fn create_key(node: NodeId) -> SecretKey {
    SecretKey::from_seed([node.0; 32])
}

pub fn create_committee() -> Committee {
    let nodes: Vec<_> = (0..13)
        .map(|index| (create_key(NodeId(index)).public_key(), ""))
        .collect();
    Committee::new(Digest([7; 32]), &nodes).unwrap()
}

/// Returns the bank that sends only in the batch of `lane` at `height`, among 2,000 batches.
pub fn get_quiet_bank(lane: usize, height: u64) -> BankId {
    BankId(100 + (height as u32 * 13 + lane as u32) % 2000)
}

pub struct Observer {
    pub watchdog: Watchdog,
    pub conditions: Conditions,
    pub now: Duration,
    /// The certified height of every lane.
    pub height: u64,
    pub backup_count: u8,
    pub backup_latency_steps: u64,
    pub is_master_committing: bool,
    /// A further bank in the batches of lane 0 whose height is a multiple of the second value.
    pub periodic_bank: Option<(BankId, u64)>,
    /// The quiet banks that each batch pays.
    pub payee_count: u64,
}

impl Observer {
    pub fn new() -> Self {
        let (config, now) = (WatchdogConfig::default(), Duration::ZERO);
        let mut observer = Self {
            watchdog: Watchdog::new(config, &create_committee(), &[0; LANE_COUNT], now),
            conditions: Conditions::HEALTHY,
            now,
            height: 0,
            backup_count: 4,
            backup_latency_steps: 4,
            is_master_committing: true,
            periodic_bank: None,
            payee_count: 0,
        };
        assert_eq!(observer.run(10_000, propose_all), None);
        observer
    }

    /// Runs for `duration_ms` or until the first finding, which it returns with the elapsed
    /// milliseconds. `propose` gets the elapsed milliseconds and may lower the certified heights.
    pub fn run(
        &mut self,
        duration_ms: u64,
        mut propose: impl FnMut(u64, &mut [u64]) -> bool,
    ) -> Option<(u64, Finding)> {
        (1..=duration_ms / STEP_MS)
            .map(|step| step * STEP_MS)
            .find_map(|elapsed_ms| {
                self.advance_backups();
                let mut heights = [self.height; LANE_COUNT];
                if propose(elapsed_ms, &mut heights) {
                    self.watchdog.record_proposal(&heights, self.now);
                    if self.is_master_committing {
                        self.watchdog
                            .record_commit(InstanceId::MASTER, &heights, self.now);
                    }
                }
                Some((
                    elapsed_ms,
                    self.watchdog.poll_finding(self.conditions, self.now)?,
                ))
            })
    }

    fn advance_backups(&mut self) {
        self.now += Duration::from_millis(STEP_MS);
        self.height += 1;
        for lane in 0..LANE_COUNT {
            let periodic_bank = self.periodic_bank;
            let extra =
                periodic_bank.filter(|bank| lane == 0 && self.height.is_multiple_of(bank.1));
            let banks = [BUSY_BANK, get_quiet_bank(lane, self.height)];
            let payees =
                (0..self.payee_count).map(|index| get_quiet_bank(lane, self.height + 1 + index));
            let banks = banks.into_iter().chain(extra.map(|bank| bank.0));
            self.watchdog.record_batch(
                NodeId(lane as u8),
                self.height,
                10,
                BatchBanks::new(banks, payees),
            );
        }
        self.watchdog
            .record_certified(&[self.height; LANE_COUNT], self.now);
        let heights = [self.height.saturating_sub(self.backup_latency_steps); LANE_COUNT];
        for backup in 1..=self.backup_count {
            self.watchdog
                .record_commit(InstanceId(backup), &heights, self.now);
        }
    }
}

pub fn propose_all(_elapsed_ms: u64, _heights: &mut [u64]) -> bool {
    true
}

pub fn propose_nothing(_elapsed_ms: u64, _heights: &mut [u64]) -> bool {
    false
}

pub fn pause_periodically(pause_ms: u64, period_ms: u64) -> impl FnMut(u64, &mut [u64]) -> bool {
    move |elapsed_ms, _| elapsed_ms % period_ms > pause_ms
}

pub fn throttle_to(percent: u64) -> impl FnMut(u64, &mut [u64]) -> bool {
    move |elapsed_ms, heights| {
        let backlog = elapsed_ms / STEP_MS * (100 - percent) / 100;
        heights.iter_mut().for_each(|height| *height -= backlog);
        true
    }
}
