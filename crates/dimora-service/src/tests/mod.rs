//! Tests of the state machines through their inputs and effects, with a simulated clock.

mod admission;
mod admission_queue;
mod answers;
mod fixture;
mod old_ids;
mod prepaid_resolutions;
mod queue_fixture;
mod resends;
mod shares;
