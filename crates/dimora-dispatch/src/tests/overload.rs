//! What the caller hears of an overload.

use std::time::Duration;

use dimora_types::Refusal;

use super::create_default_model;
use super::model::Mode;
use crate::error::DispatchError;

#[test]
fn caller_hears_of_an_overload_within_a_second_with_a_time_to_retry() {
    let mut model = create_default_model();
    model.modes.fill(Mode::Refusing(Refusal::Overloaded));
    model.run(9000, 9000);
    model.run(1000, 0);
    assert_eq!(model.results.len(), 9000);
    for (wait, result) in &model.results {
        let has_retry_time = matches!(result, Err(DispatchError::Overloaded { retry_after }) if !retry_after.is_zero());
        assert!(
            has_retry_time && *wait < Duration::from_secs(1),
            "{wait:?}: {result:?}"
        );
    }
}

#[test]
fn f_nodes_cannot_fail_a_request_as_overloaded() {
    let mut model = create_default_model();
    model.modes[..4].fill(Mode::Refusing(Refusal::Overloaded));
    model.modes[4..].fill(Mode::Delaying(Duration::from_secs(1)));
    model.run(3000, 3000);
    model.run(5000, 0);
    assert_eq!(model.count_receipts(), 3000);
}
