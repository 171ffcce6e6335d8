//! Infers which bank a primary is holding.
//!
//! A primary can hold a bank only by holding a lane at a batch that contains the bank, so the
//! target is in the first omitted batch of every held lane. The other banks of such a batch are
//! there by chance, and they drop out of the intersection as more batches are held.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use dimora_types::{
    BankId, BatchBanks, Height, HeldBatch, MAX_HELD_BATCH_COUNT, MAX_NAMED_BANK_COUNT, NodeId,
    convert_to_ms,
};

use crate::banks::BankTable;

/// A batch that was late but never overtaken is forgotten after this long.
const RETENTION: Duration = Duration::from_secs(10);
/// A bank's presence in the held batches is significant if chance explains it less often than this.
const SIGNIFICANCE_LEVEL: f64 = 0.01;
/// The bank ids kept per held batch.
const MAX_BATCH_BANK_COUNT: usize = 16_384;

/// One observation of the first batch that the master omits on a lane.
pub struct Hold<'a> {
    pub lane: NodeId,
    pub height: Height,
    pub delay: Duration,
    pub is_overtaken: bool,
    /// `None` until the payload arrives.
    pub banks: Option<&'a BatchBanks>,
}

struct Suspect {
    batch: HeldBatch,
    is_overtaken: bool,
    observed_at: Duration,
    /// It starts with `submitter_count` submitters.
    banks: Vec<BankId>,
    submitter_count: usize,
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
            submitter_count: 0,
        });
        suspect.batch.delay_ms = suspect.batch.delay_ms.max(convert_to_ms(hold.delay));
        suspect.is_overtaken |= hold.is_overtaken;
        suspect.observed_at = time;
        if let (true, Some(banks)) = (suspect.banks.is_empty(), hold.banks) {
            suspect.banks = banks.ids()[..banks.ids().len().min(MAX_BATCH_BANK_COUNT)].to_vec();
            suspect.submitter_count = banks.submitter_count();
        }
        self.batches
            .retain(|other| other.is_overtaken || time < other.observed_at + RETENTION);
        if self.batches.len() == MAX_HELD_BATCH_COUNT {
            self.batches.pop_front();
        }
        self.batches.push_back(suspect);
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        let bank_count: usize = self.batches.iter().map(|it| it.banks.len()).sum();
        bank_count * size_of::<BankId>()
    }

    /// Returns the held batches, and their banks with the likeliest target first.
    pub fn rank_banks(&self, table: &BankTable) -> (Vec<HeldBatch>, Vec<BankId>) {
        // An earlier pause of the primary held batches at random. It is disregarded if there is
        // evidence of selective holding.
        let first_overtaken = self.batches.iter().position(|suspect| suspect.is_overtaken);
        let newest_time = self.batches.back().map(|suspect| suspect.observed_at);
        let suspects = self.batches.iter().filter(|suspect| {
            first_overtaken.is_none()
                || suspect.is_overtaken
                || Some(suspect.observed_at) == newest_time
        });
        let mut holds: BTreeMap<BankId, (i32, bool)> = BTreeMap::new();
        for suspect in suspects.clone() {
            for (index, bank) in suspect.banks.iter().enumerate() {
                let (count, has_waited) = holds.entry(*bank).or_default();
                *count += 1;
                *has_waited |= index < suspect.submitter_count;
            }
        }
        let mut scores: Vec<_> = holds
            .into_iter()
            .map(|(bank, (count, has_waited))| {
                // One batch has many rare payees by chance, and none of them has waited for it.
                let rank = (count, count == 1 && has_waited);
                (
                    rank,
                    compute_tie_break(table.get_frequency(bank), count),
                    bank,
                )
            })
            .collect();
        scores.sort_by(|left, right| right.0.cmp(&left.0).then(right.1.total_cmp(&left.1)));
        let banks = scores
            .into_iter()
            .take(MAX_NAMED_BANK_COUNT)
            .map(|score| score.2)
            .collect();
        (
            suspects.map(|suspect| suspect.batch.clone()).collect(),
            banks,
        )
    }
}

/// Orders banks that are in equally many held batches. Those that chance does not explain come
/// first, rarest first. The others follow, busiest first, because they lose the most.
fn compute_tie_break(frequency: f64, hold_count: i32) -> f64 {
    let chance: f64 = (0..hold_count).map(|_| frequency).product();
    if chance < SIGNIFICANCE_LEVEL {
        2.0 - frequency
    } else {
        frequency
    }
}
