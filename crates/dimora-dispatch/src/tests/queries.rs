//! Queries whose answers arrive slowly.

use std::time::Duration;

use dimora_types::{NodeId, NodeQuery};

use super::create_default_model;
use crate::effect::{CallId, Effect};

/// Returns the time after which a query fails, if its answer arrives at `bytes_per_s` and never ends.
fn measure_query_time_s(bytes_per_s: usize) -> u64 {
    let mut model = create_default_model();
    let (dispatcher, node) = (&mut model.dispatcher, NodeId(0));
    dispatcher.handle_query(CallId(0), node, NodeQuery::Status, model.now);
    for elapsed_s in 1.. {
        let now = model.now + Duration::from_secs(elapsed_s);
        dispatcher.handle_download_progress(node, bytes_per_s, now);
        dispatcher.handle_tick(Duration::ZERO, now);
        let mut effects = std::iter::from_fn(|| dispatcher.poll_effect());
        if effects.any(|effect| matches!(effect, Effect::Answer(..))) {
            return elapsed_s;
        }
    }
    unreachable!()
}

#[test]
fn only_an_answer_at_the_minimum_rate_stops_the_timeout_and_only_for_a_minute() {
    assert_eq!(
        [125, 6250, 12_500, 1 << 20].map(measure_query_time_s),
        [11, 20, 70, 70]
    );
}
