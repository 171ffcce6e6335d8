//! Infers which bank a primary is holding.
//!
//! A primary can hold a bank only by holding a lane at a batch that contains the bank, so the
//! target is in the first omitted batch of every held lane. The other banks of such a batch are
//! there by chance, and they drop out of the intersection as more batches are held.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use dimora_types::{
    BankId, FindingDetails, HeldBatch, LaneHeight, MAX_HELD_BATCH_COUNT, MAX_HELD_REQUEST_COUNT,
    MAX_NAMED_BANK_COUNT, NodeId, RequestHash, Rule, convert_to_ms,
};

use crate::banks::BankTable;

/// A batch that was late but never overtaken is forgotten after this long.
const RETENTION: Duration = Duration::from_secs(10);
/// The bank ids, and the requests, kept per held batch.
const MAX_BATCH_BANK_COUNT: usize = 16_384;

/// One observation of the first batch that the master omits on a lane.
pub struct Hold<'a> {
    pub lane: NodeId,
    pub height: LaneHeight,
    pub delay: Duration,
    pub is_overtaken: bool,
    /// `None` until the payload arrives.
    pub banks: Option<&'a [BankId]>,
}

struct Suspect {
    batch: HeldBatch,
    is_overtaken: bool,
    observed_at: Duration,
    banks: Vec<BankId>,
    /// Each request's submitter and hash.
    requests: Option<Vec<(BankId, RequestHash)>>,
}

/// The fields in their order of precedence. The greatest score is the likeliest target.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Score {
    hold_count: usize,
    delay_ms: u64,
    /// A submitter waits for its receipt, and a payee does not.
    is_submitter: bool,
    /// The rarest bank is the least likely to be in a held batch by chance.
    batch_count: Reverse<u32>,
}

pub struct Ranking {
    pub held_batches: Vec<HeldBatch>,
    pub banks: Vec<BankId>,
    pub details: FindingDetails,
}

#[derive(Default)]
pub struct Suspects {
    /// Ordered by the last observation, oldest first.
    batches: VecDeque<Suspect>,
}

impl Suspects {
    pub fn record_hold(&mut self, hold: Hold<'_>, time: Duration) {
        let Hold { lane, height, .. } = hold;
        let is_same =
            |suspect: &Suspect| (suspect.batch.lane, suspect.batch.height) == (lane, height);
        let known = self
            .batches
            .iter()
            .position(is_same)
            .and_then(|index| self.batches.remove(index));
        let mut suspect = known.unwrap_or(Suspect {
            batch: HeldBatch {
                lane,
                height,
                delay_ms: 0,
            },
            is_overtaken: false,
            observed_at: time,
            banks: Vec::new(),
            requests: None,
        });
        suspect.batch.delay_ms = suspect.batch.delay_ms.max(convert_to_ms(hold.delay));
        suspect.is_overtaken |= hold.is_overtaken;
        suspect.observed_at = time;
        if let (true, Some(banks)) = (suspect.banks.is_empty(), hold.banks) {
            suspect.banks = banks[..banks.len().min(MAX_BATCH_BANK_COUNT)].to_vec();
        }
        self.batches
            .retain(|other| other.is_overtaken || time < other.observed_at + RETENTION);
        if self.batches.len() == MAX_HELD_BATCH_COUNT {
            self.batches.pop_front();
        }
        self.batches.push_back(suspect);
    }

    pub fn record_requests<I: Iterator<Item = (BankId, RequestHash)>>(
        &mut self,
        list_requests: impl Fn(NodeId, LaneHeight) -> Option<I>,
    ) {
        for suspect in self.batches.iter_mut().filter(|it| it.requests.is_none()) {
            suspect.requests = list_requests(suspect.batch.lane, suspect.batch.height)
                .map(|requests| requests.take(MAX_BATCH_BANK_COUNT).collect());
        }
    }

    /// Returns the batches that a finding under `rule` is about.
    fn select_batches(&self, rule: Rule) -> Vec<&Suspect> {
        let newest_time = self
            .batches
            .back()
            .map_or(Duration::ZERO, |it| it.observed_at);
        // Only `bank_latency` counts episodes that may be far apart.
        let mut suspects: Vec<_> = (self.batches.iter())
            .filter(|it| rule == Rule::BankLatency || newest_time < it.observed_at + RETENTION)
            .collect();
        // An earlier pause of the primary held batches at random. It is disregarded if there is
        // evidence of selective holding.
        if suspects.iter().any(|it| it.is_overtaken) {
            suspects.retain(|it| it.is_overtaken || it.observed_at == newest_time);
        }
        suspects
    }

    /// Returns the held batches, and their banks and requests with the likeliest target first.
    pub fn rank_banks(&self, rule: Rule, table: &BankTable) -> Ranking {
        let suspects = self.select_batches(rule);
        let mut scores: BTreeMap<BankId, Score> = BTreeMap::new();
        for suspect in &suspects {
            for bank in &suspect.banks {
                let score = scores.entry(*bank).or_default();
                score.hold_count += 1;
                score.delay_ms = score.delay_ms.max(suspect.batch.delay_ms);
                score.batch_count = Reverse(table.get_batch_count(*bank));
            }
        }
        let mut requests: Vec<_> = suspects
            .iter()
            .flat_map(|it| &it.requests)
            .flatten()
            .collect();
        for (bank, _) in &requests {
            scores
                .entry(*bank)
                .and_modify(|score| score.is_submitter = true);
        }
        let has_all_requests = requests.len() <= MAX_HELD_REQUEST_COUNT
            && suspects.iter().all(|it| it.requests.is_some());
        // A busy bank's requests must not displace a quiet bank's only one.
        requests.sort_by_key(|(bank, _)| table.get_batch_count(*bank));
        requests.truncate(MAX_HELD_REQUEST_COUNT);
        let mut scores = Vec::from_iter(scores);
        scores.sort_by_key(|(_, score)| Reverse(*score));
        let (banks, bank_delays_ms) = (scores.into_iter().take(MAX_NAMED_BANK_COUNT))
            .map(|(bank, score)| (bank, u16::try_from(score.delay_ms).unwrap_or(u16::MAX)))
            .unzip();
        Ranking {
            held_batches: suspects.iter().map(|it| it.batch.clone()).collect(),
            banks,
            details: FindingDetails {
                margin_ms: None,
                bank_delays_ms,
                held_requests: requests.into_iter().map(|(_, hash)| *hash).collect(),
                has_all_requests,
            },
        }
    }
}
