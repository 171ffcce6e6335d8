//! The open cases of `load/overload.rs`.

use crate::load::overload::check_late_processors;

/// A proposal's time has expired when it is read, and the round trip outlasts the lease on the keys.
#[test]
#[should_panic(expected = "late processors settle only")]
fn processors_that_fall_six_seconds_behind_settle_requests() {
    check_late_processors(6);
}
