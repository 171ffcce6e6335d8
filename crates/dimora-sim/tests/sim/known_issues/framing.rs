//! The open cases of `watchdog/framing.rs`.

use crate::support::*;
use crate::watchdog::framing::check_silent_accusers_and_dead_link;

/// After 10 s too few peers confirm the primary's keys, and it accepts no certificate of a lane.
#[test]
#[should_panic(expected = "a dead link replaces the primary")]
fn silent_accusers_and_a_link_that_stays_dead_replace_no_primary() {
    check_silent_accusers_and_dead_link(from_s(20)).unwrap();
}
