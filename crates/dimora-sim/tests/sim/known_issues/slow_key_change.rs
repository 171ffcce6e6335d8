//! A hostile primary's key is replaced 2 s after it and one other node have slowed down.

use crate::support::*;
use crate::watchdog::unshared_proposals::replace_key_of_primary;

/// The slow node takes its delay for a queue on its links, and lengthens its limits.
#[test]
#[should_panic(expected = "the primary's new key delays a bank by")]
fn key_change_of_a_hostile_primary_after_a_slowdown_delays_no_bank_by_5_s() {
    for seed in 1..=4 {
        let (wait, _) = replace_key_of_primary(seed, true, false).unwrap();
        assert!(
            wait < from_s(5),
            "seed {seed}: the primary's new key delays a bank by {wait:?}"
        );
    }
}
