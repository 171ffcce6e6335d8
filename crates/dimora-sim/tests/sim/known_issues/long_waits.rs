//! The bounds on a bank's wait. A test that expects a panic shows a bound that is missed.

use dimora_sim::{Checks, Trial};

/// A hostile entry node holds a request for 0.8 s, and the primary then stalls within the cooldown's limit.
#[test]
#[should_panic(expected = "a dropped request and a stall add up")]
fn dropped_request_and_a_stall_in_the_cooldown_stay_within_the_bound() {
    for text in [
        include_str!("../../../trials/drop-fill-stall.json"),
        include_str!("../../../trials/drop-then-stall.json"),
        include_str!("../../../trials/drop-fill-four-stalls.json"),
    ] {
        let trial: Trial = serde_json::from_str(text).unwrap();
        let run = trial.run(Checks::Invariants);
        assert!(run.result.is_ok(), "{:?}", run.result);
        let wait = run.get_longest_wait();
        assert!(
            wait <= trial.get_max_wait(),
            "a dropped request and a stall add up to {wait:?}"
        );
    }
}
