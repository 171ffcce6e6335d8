//! The open cases of `load/full_lanes.rs`.

use crate::load::full_lanes::start_filling_disks;
use crate::support::*;

/// Banks with at most 4 pending requests resend all of them, and many copies are ordered too.
#[test]
#[should_panic(expected = "banks that resend every request wait")]
fn hostile_lanes_that_fill_the_disks_delay_no_resending_bank_beyond_the_bound() {
    let mut simulation = start_filling_disks().unwrap();
    simulation.run_for(from_s(20)).unwrap();
    let wait = simulation.get_longest_wait();
    assert!(
        wait <= from_ms(4200),
        "banks that resend every request wait {wait:?}"
    );
}
