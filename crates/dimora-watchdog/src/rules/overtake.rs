//! The `overtake` and `bank_latency` rules, which evaluate each proposal of the master (W1).
//!
//! A batch is overtaken by t when a proposal omits it but includes a batch that was certified at
//! least t after the omitted batch's clock started. A paused or overloaded primary never does that.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_types::{LaneHeight, NodeId};

use crate::banks::BankTable;
use crate::lane::Lane;
use crate::limits::{
    BANK_OVERTAKE, MAX_OVERTAKE_PERSISTENCE, OVERTAKE, OVERTAKE_PERSISTENCE, PAUSE_DIVISOR,
};
use crate::suspects::{Hold, Suspects};

/// More than voters accept in `MAX_OVERTAKE_PERSISTENCE`. Further proposals are not recorded.
const MAX_RECENT_PROPOSAL_COUNT: usize = 1024;

struct RecentProposal {
    persists_at: Duration,
    newest_certificate_at: Duration,
}

/// Delays each proposal by the persistence. Since it is not kept per batch, a primary cannot restart
/// the persistence by releasing a late lane one batch at a time.
#[derive(Default)]
pub struct ProposalHistory {
    recent: VecDeque<RecentProposal>,
    last_proposal_at: Duration,
    persistent_certificate_at: Duration,
}

impl ProposalHistory {
    /// Returns the newest certification time in the proposals that are older than their persistence.
    fn record_proposal(&mut self, newest_certificate_at: Duration, time: Duration) -> Duration {
        while let Some(proposal) = self.recent.pop_front_if(|it| it.persists_at <= time) {
            self.persistent_certificate_at = self
                .persistent_certificate_at
                .max(proposal.newest_certificate_at);
        }
        let persistence = OVERTAKE_PERSISTENCE + (time - self.last_proposal_at) / PAUSE_DIVISOR;
        self.last_proposal_at = time;
        if self.recent.len() < MAX_RECENT_PROPOSAL_COUNT {
            self.recent.push_back(RecentProposal {
                persists_at: time + persistence.min(MAX_OVERTAKE_PERSISTENCE),
                newest_certificate_at,
            });
        }
        self.persistent_certificate_at
    }
}

/// The greatest overtake under each rule that fires.
#[derive(Default)]
pub struct Overtakes {
    pub any_batch: Option<Duration>,
    pub one_bank: Option<Duration>,
}

/// Advances `lanes` to the proposed `heights` and charges every batch to its banks.
pub fn find_overtakes(
    lanes: &mut [Lane],
    heights: &[LaneHeight],
    history: &mut ProposalHistory,
    banks: &mut BankTable,
    suspects: &mut Suspects,
    time: Duration,
) -> Overtakes {
    let mut newest_certificate_at = Duration::ZERO;
    for (lane, &height) in lanes.iter_mut().zip(heights) {
        if height <= lane.proposed_height {
            continue;
        }
        for (batch_height, batch_banks) in lane.list_batches(lane.proposed_height, height) {
            banks.record_proposed(batch_banks, lane.get_age(batch_height, time), time);
        }
        let certified_at = lane.get_overtaking_time(height).unwrap_or_default();
        newest_certificate_at = newest_certificate_at.max(certified_at);
        lane.proposed_height = height;
    }

    let persistent_certificate_at = history.record_proposal(newest_certificate_at, time);
    let mut overtakes = Overtakes::default();
    for (index, lane) in (0..).zip(lanes) {
        let height = lane.proposed_height.saturating_add(1);
        let overtake = lane.get_age(height, newest_certificate_at);
        if overtake < BANK_OVERTAKE {
            continue;
        }
        let (delay, batch_banks) = (lane.get_age(height, time), lane.get_banks(height));
        let hold = Hold {
            lane: NodeId(index),
            height,
            delay,
            is_overtaken: true,
            banks: batch_banks,
        };
        suspects.record_hold(hold, time);

        if lane.get_age(height, persistent_certificate_at) >= OVERTAKE {
            overtakes.any_batch = overtakes.any_batch.max(Some(overtake));
        }
        if charge_banks(lane, banks, newest_certificate_at, time) {
            overtakes.one_bank = overtakes.one_bank.max(Some(overtake));
        }
    }
    overtakes
}

/// Charges each newly overtaken batch of `lane` to its banks. Returns true if `bank_latency` fires.
fn charge_banks(
    lane: &mut Lane,
    banks: &mut BankTable,
    newest_certificate_at: Duration,
    time: Duration,
) -> bool {
    let mut charged_height = lane.overtaken_height.max(lane.proposed_height);
    let mut has_fired = false;
    for (height, batch_banks) in lane.list_batches(charged_height, lane.certified_height()) {
        if lane.get_age(height, newest_certificate_at) < BANK_OVERTAKE {
            break;
        }
        has_fired |= banks.record_overtaken(batch_banks, lane.get_age(height, time), time);
        charged_height = height;
    }
    lane.overtaken_height = charged_height;
    has_fired
}
