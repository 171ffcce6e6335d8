//! What `overtake` and `bank_latency` measure of each proposal of the master (W1).
//!
//! A batch is overtaken by t when a proposal omits it but includes a batch that was certified at
//! least t after the omitted batch's clock started. A paused or overloaded primary never does that.

use std::time::Duration;

use dimora_types::{Height, NodeId};

use crate::banks::BankTable;
use crate::lane::Lane;
use crate::limits::{BANK_OVERTAKE, OVERTAKE_PERSISTENCE};
use crate::observation::Delays;
use crate::suspects::{Hold, Suspects};

/// Advances `lanes` to the proposed `heights`, charges every batch to its banks, and raises the overtakes
/// in `delays`. An overtake counts only beyond `allowance`.
pub fn measure_overtakes(
    lanes: &mut [Lane],
    heights: &[Height],
    banks: &mut BankTable,
    suspects: &mut Suspects,
    delays: &mut Delays,
    allowance: Duration,
    time: Duration,
) {
    let mut newest_certificate_at = Duration::ZERO;
    for (lane, &height) in lanes.iter_mut().zip(heights) {
        if height <= lane.proposed_height {
            continue;
        }
        for (batch_height, batch_banks) in lane.list_batches(lane.proposed_height, height) {
            banks.record_proposed(batch_banks, lane.get_age(batch_height, time), time);
        }
        let certified_at = lane.get_certification_time(height).unwrap_or_default();
        newest_certificate_at = newest_certificate_at.max(certified_at);
        lane.proposed_height = height;
    }

    let newest_certificate_at = newest_certificate_at.saturating_sub(allowance);

    for (index, lane) in (0..).zip(lanes) {
        let height = lane.proposed_height.saturating_add(1);
        let overtake = lane.get_age(height, newest_certificate_at);
        if overtake < BANK_OVERTAKE {
            continue;
        }
        let delay = lane.get_age(height, time);
        let batch_banks = lane.get_banks(height);
        let hold = Hold {
            lane: NodeId(index),
            height,
            delay,
            is_overtaken: true,
            banks: batch_banks,
        };
        suspects.record_hold(hold, time);

        let first_overtake = lane.first_overtake.filter(|first| first.0 == height);
        let first_overtaken_at = first_overtake.map_or(time, |first| first.1);
        lane.first_overtake = Some((height, first_overtaken_at));
        if time >= first_overtaken_at + OVERTAKE_PERSISTENCE {
            delays.overtake = delays.overtake.max(overtake);
        }
        if charge_banks(lane, banks, newest_certificate_at, time) {
            delays.bank_overtake = delays.bank_overtake.max(overtake);
        }
    }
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
