//! Chooses the sequence number at which a starting node continues its vote vectors.
//!
//! Two starts on an empty disk can be shown the same number by their peers, while the first has signed
//! more. Only the time tells them apart, so the result must grow with it.

use dimora_types::Timestamp;

/// Sequence numbers follow the cluster's clock at this rate. No node signs vote vectors that fast.
const SEQUENCES_PER_MS: u64 = 1 << 10;

/// Clock skew and quick restarts put a sequence number at most this far ahead of the clock.
const MAX_LEAD: u64 = 60_000 * SEQUENCES_PER_MS;

const MS_PER_DAY: u64 = 86_400_000;

/// Returns at least `known_sequence`. If an earlier start had a clock far ahead, `time` does not reach
/// that number, and its time of day is added instead. Across midnight the later start then gets the
/// lower number, but not the same one.
pub fn choose_sequence(known_sequence: u64, time: Timestamp) -> u64 {
    let clock_sequence = time.0.saturating_mul(SEQUENCES_PER_MS).min(u64::MAX / 2);
    if known_sequence > clock_sequence + MAX_LEAD {
        known_sequence.saturating_add(time.0 % MS_PER_DAY)
    } else {
        known_sequence.max(clock_sequence)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Seed 257213 had the lead of 7 days.
    #[test]
    fn later_start_passes_the_lost_vote_vectors_of_an_earlier_one() {
        let time = Timestamp(1_800_000_008_000);
        for lead_ms in [0, 600_000, 7 * MS_PER_DAY] {
            let known_sequence = (time.0 + lead_ms) * SEQUENCES_PER_MS;
            let first = choose_sequence(known_sequence, time);
            let second = choose_sequence(known_sequence, Timestamp(time.0 + 2000));
            assert!(first >= known_sequence);
            assert!(second >= first + 2000, "lead_ms: {lead_ms}");
        }
    }
}
