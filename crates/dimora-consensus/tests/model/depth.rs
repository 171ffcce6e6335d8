//! How far above the last commit a chain can be prepared.
//!
//! The adversary is every view's primary, and shows each certificate to any nodes or to none. Only
//! heights are modelled, since `view_change` checks that the certified proposals form one chain.

use stateright::{Model, Property};

use crate::{CORRECT_NODE_COUNT, find_discoveries};

const WINDOW: u8 = 2;
const LAST_VIEW: u8 = 3;
const MAX_HEIGHT: u8 = 7;

const BOUNDED: &str = "the depth is at most a window, and one more per view";
const PROPOSABLE: &str = "every node may prepare the first proposal of a view";
const DEEPEST: &str = "the bound is reached in the last view";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    WindowStartsAtBase,
    NoFirstProposal,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    view: u8,
    base: u8,
    /// Each node's prepare vote in this view, which starts at the base.
    votes: [u8; CORRECT_NODE_COUNT],
    /// The highest commit that each node has seen.
    commits: [u8; CORRECT_NODE_COUNT],
}

impl State {
    /// Two correct votes and the Byzantine one form a certificate.
    fn get_prepared_height(&self) -> u8 {
        let mut votes = self.votes;
        votes.sort_unstable();
        votes[1]
    }

    fn get_committed_height(&self) -> u8 {
        self.commits.into_iter().fold(0, u8::max)
    }

    fn get_depth(&self) -> u8 {
        self.votes.into_iter().fold(0, u8::max) - self.get_committed_height()
    }
}

struct DepthModel(Option<Defect>);

impl DepthModel {
    fn get_limit(&self, state: &State, node: usize) -> u8 {
        let window_end = state.commits[node] + WINDOW;
        match self.0 {
            None => window_end.max(state.base + 1),
            Some(Defect::WindowStartsAtBase) => window_end.max(state.base + WINDOW),
            Some(Defect::NoFirstProposal) => window_end,
        }
    }
}

impl Model for DepthModel {
    type State = State;
    type Action = State;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<State>) {
        let prepared_height = state.get_prepared_height();
        for node in 0..CORRECT_NODE_COUNT {
            if state.votes[node] < self.get_limit(state, node).min(MAX_HEIGHT) {
                let mut next = *state;
                next.votes[node] += 1;
                actions.push(next);
            }
            for height in state.base.max(state.commits[node]) + 1..=prepared_height {
                let mut next = *state;
                next.commits[node] = height;
                actions.push(next);
            }
        }
        if state.view < LAST_VIEW {
            let bases = state.get_committed_height()..=prepared_height;
            actions.extend(bases.map(|base| State {
                view: state.view + 1,
                base,
                votes: [base; CORRECT_NODE_COUNT],
                commits: state.commits,
            }));
        }
    }

    fn next_state(&self, _: &State, next: State) -> Option<State> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(BOUNDED, |_, state: &State| {
                state.get_depth() <= WINDOW + state.view
            }),
            Property::always(PROPOSABLE, |model: &Self, state: &State| {
                (0..CORRECT_NODE_COUNT).all(|node| model.get_limit(state, node) > state.base)
            }),
            Property::sometimes(DEEPEST, |_, state: &State| {
                state.get_depth() == WINDOW + LAST_VIEW
            }),
        ]
    }
}

#[test]
fn depth_grows_by_at_most_one_per_view() {
    assert_eq!(find_discoveries(DepthModel(None)), [DEEPEST]);
}

#[test]
fn changing_either_part_of_the_limit_breaks_a_property() {
    for (defect, property) in [
        (Defect::WindowStartsAtBase, BOUNDED),
        (Defect::NoFirstProposal, PROPOSABLE),
    ] {
        let discoveries = find_discoveries(DepthModel(Some(defect)));
        assert!(discoveries.contains(&property), "{defect:?} was not found");
    }
}
