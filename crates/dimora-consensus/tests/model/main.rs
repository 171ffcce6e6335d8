//! Exhaustive checks of the rules in `docs/protocol.md` at n = 4, with one Byzantine node.
//!
//! The models hold the rules and not the production code, which the simulator drives. Each rule is
//! also removed in turn, to show that the checker finds the violation.

mod depth;
mod replacement;
mod view_change;

use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

const CORRECT_NODE_COUNT: usize = 3;

/// Explores every state, or stops at the first violation, and returns the names of the properties
/// that have an example: a violation for an `always` property, a witness for a `sometimes` one.
fn find_discoveries<M>(model: M) -> Vec<&'static str>
where
    M: Model + Send + Sync + 'static,
    M::State: Hash + Send + Sync + Clone + PartialEq,
    M::Action: Clone + PartialEq,
{
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
    let checker = model
        .checker()
        .finish_when(HasDiscoveries::AnyFailures)
        .threads(thread_count)
        .spawn_bfs()
        .join();
    println!("{} states", checker.unique_state_count());
    let mut names: Vec<_> = checker.discoveries().into_keys().collect();
    names.sort_unstable();
    names
}
