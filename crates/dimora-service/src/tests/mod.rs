//! Tests of the state machines through their inputs and effects, with a simulated clock.

mod admission;
mod answers;
mod fixture;
mod overload;
mod resends;
mod shares;
