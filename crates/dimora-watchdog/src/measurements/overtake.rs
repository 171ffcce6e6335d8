//! What `overtake` and `bank_latency` measure of each proposal of the master (W1).
//!
//! A batch is overtaken by t when a proposal omits it but includes a batch that was certified at
//! least t after the omitted batch's clock started. A paused or overloaded primary never does that.

use std::time::Duration;

use dimora_types::{Height, NodeId};

use crate::banks::BankTable;
use crate::clock::ClockTime;
use crate::lane::Lane;
use crate::limits::{BANK_OVERTAKE, OVERTAKE_PERSISTENCE};
use crate::suspects::{Hold, Suspects};

/// The greatest overtakes, in round time.
#[derive(Default)]
pub struct Overtakes {
    /// Of a batch that the primary has gone on omitting for `OVERTAKE_PERSISTENCE`.
    pub any_batch: Duration,
    /// Of a batch with a bank that has `LATE_EPISODE_COUNT` late episodes.
    pub one_bank: Duration,
}

/// Advances `lanes` to the proposed `heights`, charges every batch to its banks, and raises `overtakes`.
pub fn measure_overtakes(
    lanes: &mut [Lane],
    heights: &[Height],
    banks: &mut BankTable,
    suspects: &mut Suspects,
    overtakes: &mut Overtakes,
    time: ClockTime,
) {
    let mut newest_certificate_at = ClockTime::default();
    for (lane, &height) in lanes.iter_mut().zip(heights) {
        if height <= lane.proposed_height {
            continue;
        }
        for (batch_height, batch_banks) in lane.list_batches(lane.proposed_height, height) {
            banks.record_proposed(
                batch_banks,
                lane.get_age(batch_height, time).real,
                time.real,
            );
        }
        let certified_at = lane.get_certification_time(height).unwrap_or_default();
        newest_certificate_at = newest_certificate_at.max(certified_at);
        lane.proposed_height = height;
    }

    for (index, lane) in (0..).zip(lanes) {
        let height = lane.proposed_height.saturating_add(1);
        let overtake = lane.get_age(height, newest_certificate_at).round;
        if overtake < BANK_OVERTAKE {
            continue;
        }
        let delay = lane.get_age(height, time).real;
        let batch_banks = lane.get_banks(height);
        let hold = Hold {
            lane: NodeId(index),
            height,
            delay,
            is_overtaken: true,
            banks: batch_banks,
        };
        suspects.record_hold(hold, time.real);

        let first_overtake = lane.first_overtake.filter(|first| first.0 == height);
        let first_overtaken_at = first_overtake.map_or(time.round, |first| first.1);
        lane.first_overtake = Some((height, first_overtaken_at));
        if time.round >= first_overtaken_at + OVERTAKE_PERSISTENCE {
            overtakes.any_batch = overtakes.any_batch.max(overtake);
        }
        if charge_banks(lane, banks, newest_certificate_at, time) {
            overtakes.one_bank = overtakes.one_bank.max(overtake);
        }
    }
}

/// Charges each newly overtaken batch of `lane` to its banks. Returns true if `bank_latency` fires.
fn charge_banks(
    lane: &mut Lane,
    banks: &mut BankTable,
    newest_certificate_at: ClockTime,
    time: ClockTime,
) -> bool {
    let mut charged_height = lane.overtaken_height.max(lane.proposed_height);
    let mut has_fired = false;
    for (height, batch_banks) in lane.list_batches(charged_height, lane.certified_height()) {
        if lane.get_age(height, newest_certificate_at).round < BANK_OVERTAKE {
            break;
        }
        has_fired |=
            banks.record_overtaken(batch_banks, lane.get_age(height, time).real, time.real);
        charged_height = height;
    }
    lane.overtaken_height = charged_height;
    has_fired
}
