//! Complaints and the votes that end a view (R1, R2).
//!
//! The Byzantine node complains and votes whenever that helps it, towards any subset of the nodes.
//! The network delivers each message at any time or never.

use stateright::{Model, Property};

use crate::{CORRECT_NODE_COUNT, find_discoveries};

const LAST_VIEW: usize = 2;

/// The number of clock ticks for which a complaint is live.
const LIFETIME: u8 = 2;

const JUSTIFIED: &str = "a view ends only after two correct nodes complained at the same time";
const CONVERGENT: &str = "the correct nodes alone converge on one view";
const REPLACED: &str = "the last view is reached";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    ComplaintsNeverExpire,
    ComplaintsOutliveTheirView,
    OneVoteAmplifies,
    NoRelay,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    view: usize,
    voted_view: usize,
    /// For each view, the age of the node's last complaint, up to `LIFETIME`.
    complaint_ages: [Option<u8>; LAST_VIEW],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; CORRECT_NODE_COUNT],
    /// For each view, whether two correct nodes have had live complaints at once.
    is_justified: [bool; LAST_VIEW],
}

struct ReplacementModel(Option<Defect>);

fn is_live(age: Option<u8>) -> bool {
    age.is_some_and(|age| age < LIFETIME)
}

impl ReplacementModel {
    fn is_counted(&self, node: &Node, view: usize) -> bool {
        match self.0 {
            Some(Defect::ComplaintsNeverExpire) => node.complaint_ages[view].is_some(),
            Some(Defect::ComplaintsOutliveTheirView) => {
                node.complaint_ages.into_iter().any(is_live)
            }
            _ => is_live(node.complaint_ages[view]),
        }
    }

    /// Returns the states that node `id` can move to on the messages of the correct nodes and of
    /// `hostile_count` Byzantine ones.
    fn find_reactions(&self, state: &State, id: usize, hostile_count: usize) -> Vec<Node> {
        let node = state.nodes[id];
        let count = |is_match: &dyn Fn(&Node) -> bool| {
            hostile_count + state.nodes.iter().filter(|other| is_match(other)).count()
        };
        let relays = self.0 != Some(Defect::NoRelay);
        let amplifying_count = if self.0 == Some(Defect::OneVoteAmplifies) {
            1
        } else {
            2
        };
        let mut reactions = Vec::new();
        for view in node.view + 1..=LAST_VIEW {
            let voted_view = node.voted_view.max(view);
            let vote_count = count(&|other| other.voted_view >= view);
            let has_complaints =
                view == node.view + 1 && count(&|other| self.is_counted(other, node.view)) >= 3;
            if has_complaints || (relays && vote_count >= amplifying_count) {
                reactions.push(Node { voted_view, ..node });
            }
            let has_certificate = relays && state.nodes.iter().any(|other| other.view == view);
            if vote_count >= 3 || has_certificate {
                reactions.push(Node {
                    view,
                    voted_view,
                    ..node
                });
            }
        }
        reactions.retain(|next| *next != node);
        reactions
    }

    /// Delivers every message while the Byzantine node is silent.
    fn settle(&self, mut state: State) -> State {
        while let Some((id, node)) = (0..CORRECT_NODE_COUNT).find_map(|id| {
            self.find_reactions(&state, id, 0)
                .pop()
                .map(|node| (id, node))
        }) {
            state.nodes[id] = node;
        }
        state
    }
}

impl Model for ReplacementModel {
    type State = State;
    /// The nodes' next states.
    type Action = [Node; CORRECT_NODE_COUNT];

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        actions.push(state.nodes.map(|node| {
            Node {
                complaint_ages: node
                    .complaint_ages
                    .map(|age| age.map(|age| LIFETIME.min(age + 1))),
                ..node
            }
        }));
        for (id, node) in state.nodes.iter().enumerate() {
            let mut complaining = *node;
            if let Some(age) = complaining.complaint_ages.get_mut(node.view) {
                *age = Some(0);
            }
            for next in self
                .find_reactions(state, id, 1)
                .into_iter()
                .chain([complaining])
            {
                let mut nodes = state.nodes;
                nodes[id] = next;
                actions.push(nodes);
            }
        }
    }

    fn next_state(&self, state: &State, nodes: Self::Action) -> Option<State> {
        let is_justified = std::array::from_fn(|view| {
            let live_count = nodes
                .iter()
                .filter(|node| is_live(node.complaint_ages[view]))
                .count();
            state.is_justified[view] || live_count >= 2
        });
        Some(State {
            nodes,
            is_justified,
        })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(JUSTIFIED, |_, state: &State| {
                state
                    .nodes
                    .iter()
                    .all(|node| state.is_justified[..node.view].iter().all(|flag| *flag))
            }),
            Property::always(CONVERGENT, |model: &Self, state: &State| {
                let nodes = model.settle(*state).nodes;
                nodes.iter().all(|node| node.view == nodes[0].view)
            }),
            Property::sometimes(REPLACED, |_, state: &State| {
                state.nodes.iter().all(|node| node.view == LAST_VIEW)
            }),
        ]
    }
}

#[test]
fn replacements_are_justified_and_views_converge() {
    assert_eq!(find_discoveries(ReplacementModel(None)), [REPLACED]);
}

#[test]
fn removing_any_rule_breaks_a_property() {
    for (defect, property) in [
        (Defect::ComplaintsNeverExpire, JUSTIFIED),
        (Defect::ComplaintsOutliveTheirView, JUSTIFIED),
        (Defect::OneVoteAmplifies, JUSTIFIED),
        (Defect::NoRelay, CONVERGENT),
    ] {
        let discoveries = find_discoveries(ReplacementModel(Some(defect)));
        assert!(discoveries.contains(&property), "{defect:?} was not found");
    }
}
