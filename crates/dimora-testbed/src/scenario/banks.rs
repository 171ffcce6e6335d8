//! The `[banks]` table. A bank's rank is its id: rank 1 is the busiest.

use anyhow::{Result, ensure};
use dimora_types::MAX_DETAILS_BYTES;
use serde::Deserialize;

use super::{Interval, Quantity};

const MAX_BANK_COUNT: u32 = 100_000;
const MAX_REFERENCE_BYTES: usize = 140;
const MAX_REQUEST_SIZE: u32 = 8192;
/// An opening balance, in minor units, that no run can exhaust.
const AMPLE_BALANCE: u64 = 100_000_000_000_000;

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Banks {
    pub count: u32,
    pub payer_zipf: Quantity,
    pub payee_zipf: Quantity,
    pub reference_bytes: usize,
    /// The length of each transfer's customer details before encryption, or 0 for none.
    pub details_bytes: usize,
    pub ids: IdOrder,
    pub batching: Vec<Batching>,
    pub balances: Vec<OpeningBalance>,
    /// The share of transfers that are reserved first and then resolved by the payee.
    pub two_phase_ratio: Quantity,
    /// The share of requests whose transfers are linked: all settle or none.
    pub linked_ratio: Quantity,
    /// Whether a bank sends a request again after the cluster has refused it as overloaded.
    pub retry_overloaded: bool,
}

impl Default for Banks {
    fn default() -> Self {
        Self {
            count: 2400,
            payer_zipf: Quantity(1.2),
            payee_zipf: Quantity(1.2),
            reference_bytes: 32,
            details_bytes: 0,
            ids: IdOrder::Random,
            batching: Vec::new(),
            balances: Vec::new(),
            two_phase_ratio: Quantity(0.0),
            linked_ratio: Quantity(0.0),
            retry_overloaded: true,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IdOrder {
    Random,
    TimeOrdered,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Batching {
    pub ranks: Interval,
    /// Transfers per signed request, drawn uniformly.
    pub size: Interval,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OpeningBalance {
    pub ranks: Interval,
    /// In minor units.
    pub opening: u64,
}

impl Banks {
    pub fn all_ranks(&self) -> Interval {
        Interval {
            first: 1,
            last: self.count,
        }
    }

    /// The last matching `batching` entry applies; the default is one transfer per request.
    pub fn get_request_size(&self, rank: u32) -> Interval {
        let entry = self
            .batching
            .iter()
            .rfind(|entry| entry.ranks.contains(rank));
        entry.map_or(Interval { first: 1, last: 1 }, |entry| entry.size)
    }

    /// Returns each rank in `payers`, or each of all, with its share of their transfers.
    pub fn list_payer_shares(&self, payers: Option<Interval>) -> Vec<(u32, f64)> {
        let ranks = payers.unwrap_or(self.all_ranks()).to_range();
        let get_weight = |rank: u32| f64::from(rank).powf(-self.payer_zipf.0);
        let total_weight: f64 = ranks.clone().map(get_weight).sum();
        let add_share = |rank| (rank, get_weight(rank) / total_weight);
        ranks.map(add_share).collect()
    }

    pub fn get_opening_balance(&self, rank: u32) -> u64 {
        let entry = self
            .balances
            .iter()
            .rfind(|entry| entry.ranks.contains(rank));
        entry.map_or(AMPLE_BALANCE, |entry| entry.opening)
    }

    pub(super) fn validate_ranks(&self, key: &str, ranks: Option<Interval>) -> Result<()> {
        let (last, count) = (ranks.map_or(1, |ranks| ranks.last), self.count);
        ensure!(
            last <= count,
            "{key} ends at rank {last}, but banks.count is {count}"
        );
        Ok(())
    }

    pub(super) fn validate(&self) -> Result<()> {
        let Self {
            count,
            reference_bytes,
            details_bytes,
            ..
        } = self;
        ensure!(
            (2..=MAX_BANK_COUNT).contains(count),
            "count is {count}, expected 2 to {MAX_BANK_COUNT}"
        );
        ensure!(
            *reference_bytes <= MAX_REFERENCE_BYTES,
            "reference_bytes is {reference_bytes}, expected at most {MAX_REFERENCE_BYTES}"
        );
        ensure!(
            *details_bytes <= MAX_DETAILS_BYTES,
            "details_bytes is {details_bytes}, expected at most {MAX_DETAILS_BYTES}"
        );
        for (key, value, max) in [
            ("payer_zipf", self.payer_zipf.0, 10.0),
            ("payee_zipf", self.payee_zipf.0, 10.0),
            ("two_phase_ratio", self.two_phase_ratio.0, 1.0),
            ("linked_ratio", self.linked_ratio.0, 1.0),
        ] {
            ensure!(value <= max, "{key} is {value}, expected at most {max}");
        }
        for entry in &self.batching {
            self.validate_ranks("batching.ranks", Some(entry.ranks))?;
            validate_request_size(entry.size)?;
        }
        for entry in &self.balances {
            self.validate_ranks("balances.ranks", Some(entry.ranks))?;
        }
        Ok(())
    }
}

pub(super) fn validate_request_size(size: Interval) -> Result<()> {
    let last = size.last;
    ensure!(
        last <= MAX_REQUEST_SIZE,
        "size ends at {last}, expected at most {MAX_REQUEST_SIZE}"
    );
    Ok(())
}
