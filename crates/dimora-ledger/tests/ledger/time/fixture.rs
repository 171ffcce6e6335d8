//! A ledger whose nodes' clocks have an error. The tests know the true time, and the ledger does not.

use std::time::Duration;

use dimora_types::TransferStatus::*;
use dimora_types::*;

use crate::fixture::*;

pub const EXPIRED: TransferStatus = Rejected(RejectReason::Expired);

pub struct Cluster {
    pub fixture: Fixture,
    pub true_time: Timestamp,
    pub error_s: i64,
}

pub fn add_seconds(time: Timestamp, seconds: i64) -> Timestamp {
    Timestamp(time.0.saturating_add_signed(seconds * 1000))
}

impl Cluster {
    pub fn start() -> Self {
        Self::start_with_version(RuleVersion::CURRENT)
    }

    pub fn start_with_version(version: RuleVersion) -> Self {
        let mut fixture = Fixture::new();
        fixture.cluster.rule_version = version;
        fixture.execute_block(Vec::new());
        Self {
            true_time: fixture.time,
            fixture,
            error_s: 0,
        }
    }

    /// Resumes after `outage_s` seconds without blocks, with clocks that are `error_s` ahead.
    pub fn resume(&mut self, outage_s: i64, error_s: i64) {
        (self.true_time, self.error_s) = (add_seconds(self.true_time, outage_s), error_s);
        self.fixture.time = add_seconds(self.true_time, error_s);
        self.fixture.execute_block(Vec::new());
    }

    pub fn run_for(&mut self, seconds: i64) {
        self.fixture.run_for(Duration::from_secs(seconds as u64));
        self.true_time = add_seconds(self.true_time, seconds);
    }

    /// Returns a transfer that is created at ledger time, and expires `lifetime_s` later.
    pub fn build_transfer(&self, id: u128, lifetime_s: Option<i64>) -> Transfer {
        let created_at = self.fixture.ledger.time();
        Transfer {
            created_at,
            expires_at: lifetime_s.map(|seconds| add_seconds(created_at, seconds)),
            ..self.fixture.build_transfer(id, 2, 1)
        }
    }

    pub fn reserve_amount(&mut self, id: u128, lifetime_s: Option<i64>) {
        let transfer = Transfer {
            is_two_phase: true,
            ..self.build_transfer(id, lifetime_s)
        };
        assert_eq!(self.fixture.send_transfer(1, &transfer).status, Pending);
    }

    pub fn read_status(&mut self, id: u128) -> Option<TransferStatus> {
        match (self.fixture).execute_query(1, Query::Transfer(build_key(1, id))) {
            Outcome::Transfer(record) => record.map(|record| record.status),
            outcome => panic!("expected a transfer, got {outcome:?}"),
        }
    }

    pub fn assert_expires_after(&mut self, id: u128, seconds: i64) {
        self.run_for(seconds - 1);
        assert_eq!(self.read_status(id), Some(Pending));
        self.run_for(1);
        assert_eq!(self.read_status(id), Some(EXPIRED));
    }
}
