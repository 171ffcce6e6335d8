//! Combines the nodes' claims so that f hostile nodes cannot invent a figure.

use std::collections::{BTreeMap, BTreeSet};

use dimora_types::{BankId, Committee, ReplicaStatus, Role, ServiceStatus, TransferRates};
use serde::Serialize;

const WORST_BANK_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LedgerState {
    Flowing,
    /// A voting node reports refusals or long waits.
    Delayed,
    /// A quorum votes, but executes no blocks.
    Stalled,
    NoQuorum,
    /// This machine reaches too few nodes to tell.
    Unknown,
}

pub(super) struct Claims<'a> {
    pub statuses: Vec<&'a ReplicaStatus>,
    pub committee: &'a Committee,
}

impl Claims<'_> {
    /// Returns the (f+1)-th highest claim, so a correct node vouches for at least that value. With
    /// fewer than f+1 answers it is the lowest claim.
    pub fn find_vouched<T: Ord>(&self, get_claim: impl Fn(&ReplicaStatus) -> T) -> Option<T> {
        let mut claims: Vec<_> = self.statuses.iter().map(|it| get_claim(it)).collect();
        claims.sort();
        let highest_claims = claims.into_iter().rev().take(self.committee.weak_quorum());
        highest_claims.last()
    }

    pub fn is_vouched(&self, is_claimed: impl Fn(&ReplicaStatus) -> bool) -> bool {
        self.count_claims(is_claimed) >= self.committee.weak_quorum()
    }

    fn count_claims(&self, is_claimed: impl Fn(&ReplicaStatus) -> bool) -> usize {
        self.statuses.iter().filter(|it| is_claimed(it)).count()
    }

    /// Returns the nodes that answer and vote, and those plus the nodes that do not answer.
    fn bound_voting_count(&self) -> (usize, usize) {
        let count = self.count_claims(|status| status.role == Role::Voting);
        (
            count,
            count + self.committee.node_count() - self.statuses.len(),
        )
    }

    /// A node that does not answer counts only if the quorum depends on it and others see it vote.
    /// Nodes that do answer may still be cut off from each other.
    pub fn count_voting_nodes(&self) -> usize {
        let (reached_count, max_count) = self.bound_voting_count();
        let claimed_count = self.find_vouched(|status| status.voting_node_count as usize);
        let is_hearsay_needed =
            reached_count < self.committee.quorum() && self.is_vouched(|_| true);
        let limit = if is_hearsay_needed {
            max_count
        } else {
            reached_count
        };
        claimed_count.unwrap_or(0).min(limit)
    }

    pub fn assess_ledger(&self) -> LedgerState {
        let quorum = self.committee.quorum();
        if self.count_voting_nodes() < quorum {
            let is_certain = self.bound_voting_count().1 < quorum
                || self.is_vouched(|status| (status.voting_node_count as usize) < quorum);
            return if is_certain {
                LedgerState::NoQuorum
            } else {
                LedgerState::Unknown
            };
        }
        let is_current =
            |status: &ReplicaStatus| get_voter_service(status).is_some_and(|it| !it.is_stalled());
        let is_delayed = |status: &ReplicaStatus| {
            get_voter_service(status).is_some_and(ServiceStatus::is_delayed)
        };
        if self.is_vouched(is_current) {
            match self.count_claims(is_delayed) {
                0 => LedgerState::Flowing,
                _ => LedgerState::Delayed,
            }
        } else if self.is_vouched(|status| !is_current(status)) {
            LedgerState::Stalled
        } else {
            LedgerState::Unknown
        }
    }

    /// Returns `None` unless f+1 nodes measure the ledger's rates.
    pub fn find_rates(&self) -> Option<TransferRates> {
        let get_rates = |status: &ReplicaStatus| status.get_own_service()?.rates;
        let find_rate = |get_rate: fn(TransferRates) -> u64| {
            self.find_vouched(|status| get_rates(status).map(get_rate))?
        };
        let rates = TransferRates {
            settled_per_s: find_rate(|it| it.settled_per_s)?,
            reserved_per_s: find_rate(|it| it.reserved_per_s)?,
            rejected_per_s: find_rate(|it| it.rejected_per_s)?,
            repeated_per_s: find_rate(|it| it.repeated_per_s)?,
        };
        self.is_vouched(|_| true).then_some(rates)
    }

    pub fn find_worst_banks(&self) -> Vec<(BankId, u64)> {
        let delays: Vec<BTreeMap<_, _>> = (self.statuses.iter())
            .map(|status| (status.watchdog.worst_banks.iter()).map(|it| (it.bank, it.delay_ms)))
            .map(Iterator::collect)
            .collect();
        let banks: BTreeSet<_> = delays.iter().flat_map(BTreeMap::keys).collect();
        let mut worst: Vec<_> = (banks.into_iter())
            .filter_map(|bank| {
                let mut claims: Vec<_> = delays.iter().filter_map(|it| it.get(bank)).collect();
                claims.sort();
                Some((
                    *bank,
                    *claims.into_iter().nth_back(self.committee.max_faulty())?,
                ))
            })
            .collect();
        worst.sort_by_key(|&(_, delay_ms)| std::cmp::Reverse(delay_ms));
        worst.truncate(WORST_BANK_COUNT);
        worst
    }
}

fn get_voter_service(status: &ReplicaStatus) -> Option<&ServiceStatus> {
    status
        .get_own_service()
        .filter(|_| status.role == Role::Voting)
}
