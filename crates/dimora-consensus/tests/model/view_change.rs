//! Voting and the view change of one instance.
//!
//! The adversary is every view's primary, votes for everything, and delivers any message at any time
//! or never. A certificate therefore exists as soon as two correct nodes have voted.
//!
//! A step in a view depends only on messages of that view and earlier ones, so every execution can
//! be reordered to finish one view before the next begins. The model explores those orders only.

use stateright::{Model, Property};

use crate::{CORRECT_NODE_COUNT, find_discoveries};

const VIEW_COUNT: usize = 3;
const MAX_HEIGHT: usize = 2;
const GENESIS: usize = 0;
const AGREEMENT: &str = "committed proposals lie on one chain";
const LATE_COMMIT: &str = "the last view commits on top of an earlier commit";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    SmallQuorum,
    BaseIgnoresLocks,
    RankIgnoresView,
    NoVotingRule,
    SecondNewViewAfterRestart,
    LockNotDurable,
}

/// The height up to which primaries equivocate, and the height that the last view reaches.
type Shape = (usize, usize);
const FORKED: Shape = (1, MAX_HEIGHT);
const TALL: Shape = (0, MAX_HEIGHT + 1);

struct Proposal {
    view: usize,
    height: usize,
    /// A bit for the proposal itself and for each ancestor.
    lineage: u128,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    prepare: usize,
    lock: usize,
    /// The lock that the node reported on entering the view.
    reported_lock: usize,
    /// The proposals that the node's votes have supported in this view. Those that have a
    /// certificate from an earlier view are set in every node.
    prepared: u128,
    committed: u128,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    view: usize,
    nodes: [Node; CORRECT_NODE_COUNT],
}

struct ViewChangeModel {
    proposals: Vec<Proposal>,
    defect: Option<Defect>,
}

impl ViewChangeModel {
    /// Each proposal below `MAX_HEIGHT` has a child in its view and in each later one. Up to
    /// `max_fork_height` it has two conflicting ones. The last view reaches `last_view_height`.
    fn new((max_fork_height, last_view_height): Shape, defect: Option<Defect>) -> Self {
        let mut proposals = vec![Proposal {
            view: 0,
            height: 0,
            lineage: 1,
        }];
        let mut parent = GENESIS;
        while parent < proposals.len() && proposals[parent].height < last_view_height {
            let Proposal {
                view,
                height,
                lineage,
            } = proposals[parent];
            let child_count = if height < max_fork_height { 2 } else { 1 };
            let first_view = if height < MAX_HEIGHT {
                view
            } else {
                VIEW_COUNT - 1
            };
            for view in (first_view..VIEW_COUNT).flat_map(|view| vec![view; child_count]) {
                let lineage = lineage | 1 << proposals.len();
                proposals.push(Proposal {
                    view,
                    height: height + 1,
                    lineage,
                });
            }
            parent += 1;
        }
        Self { proposals, defect }
    }

    fn extends(&self, descendant: usize, ancestor: usize) -> bool {
        self.proposals[descendant].lineage >> ancestor & 1 == 1
    }

    fn get_rank(&self, index: usize) -> (usize, usize) {
        let Proposal { view, height, .. } = self.proposals[index];
        if self.defect == Some(Defect::RankIgnoresView) {
            (height, view)
        } else {
            (view, height)
        }
    }

    /// A vote counts for the proposal and for its ancestors of the same view.
    fn get_supported(&self, index: usize) -> u128 {
        let view = self.proposals[index].view;
        (1..self.proposals.len())
            .filter(|other| self.extends(index, *other) && self.proposals[*other].view == view)
            .fold(0, |mask, other| mask | 1 << other)
    }

    fn is_quorum(&self, state: &State, has_voted: impl Fn(&Node) -> bool) -> bool {
        let required = if self.defect == Some(Defect::SmallQuorum) {
            1
        } else {
            2
        };
        state.nodes.iter().filter(|node| has_voted(node)).count() >= required
    }

    fn find_certified(&self, state: &State, get_votes: impl Fn(&Node) -> u128) -> Vec<usize> {
        let is_certified =
            |index: &usize| self.is_quorum(state, |n| get_votes(n) >> index & 1 == 1);
        (1..self.proposals.len()).filter(is_certified).collect()
    }

    fn is_valid_base(&self, state: &State, base: usize) -> bool {
        let view = state.view;
        let is_covered = |lock| {
            self.defect == Some(Defect::BaseIgnoresLocks)
                || self.get_rank(lock) <= self.get_rank(base)
        };
        (view == 0 && base == GENESIS)
            || (self.proposals[base].view < view
                && self.is_quorum(state, |node| is_covered(node.reported_lock)))
    }

    fn may_prepare(&self, state: &State, node: &Node, index: usize, prepared: &[usize]) -> bool {
        let has_voted = node.prepare != GENESIS;
        let is_permitted_root = |root: usize| {
            self.defect == Some(Defect::NoVotingRule)
                || self.proposals[root].height >= self.proposals[node.prepare].height
        };
        let accepts_new_view = !has_voted
            || matches!(
                self.defect,
                Some(Defect::SecondNewViewAfterRestart | Defect::NoVotingRule)
            );
        // Every proposal between the root and `index` must be from the node's view.
        let supported = self.get_supported(index);
        let is_root = |root: usize| {
            root != index
                && self.proposals[index].lineage == self.proposals[root].lineage | supported
        };
        (has_voted && is_root(node.prepare))
            || prepared.iter().copied().chain([GENESIS]).any(|root| {
                is_root(root)
                    && is_permitted_root(root)
                    && ((root != GENESIS && self.proposals[root].view == state.view)
                        || (accepts_new_view && self.is_valid_base(state, root)))
            })
    }
}

impl Model for ViewChangeModel {
    type State = State;
    /// The next state.
    type Action = State;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<State>) {
        let prepared = self.find_certified(state, |node| node.prepared);
        if state.view + 1 < VIEW_COUNT {
            let build_mask =
                |indices: &[usize]| indices.iter().fold(0, |mask, index| mask | 1 << index);
            let committed = build_mask(&self.find_certified(state, |node| node.committed));
            let nodes = state.nodes.map(|Node { lock, .. }| Node {
                prepare: GENESIS,
                lock,
                reported_lock: lock,
                prepared: build_mask(&prepared),
                committed,
            });
            actions.push(State {
                view: state.view + 1,
                nodes,
            });
        }
        for (id, node) in state.nodes.iter().enumerate() {
            let mut add_step = |node| {
                let mut next = *state;
                next.nodes[id] = node;
                actions.push(next);
            };
            for index in (1..self.proposals.len()).filter(|i| self.proposals[*i].view == state.view)
            {
                if self.may_prepare(state, node, index, &prepared) {
                    let prepared = node.prepared | self.get_supported(index);
                    add_step(Node {
                        prepare: index,
                        prepared,
                        ..*node
                    });
                }
            }
            for &lock in prepared
                .iter()
                .filter(|lock| self.get_rank(**lock) > self.get_rank(node.lock))
            {
                let vote = if self.proposals[lock].view == state.view {
                    self.get_supported(lock)
                } else {
                    0
                };
                add_step(Node {
                    lock,
                    committed: node.committed | vote,
                    ..*node
                });
            }
            if self.defect == Some(Defect::LockNotDurable) {
                add_step(Node {
                    lock: GENESIS,
                    ..*node
                });
            }
        }
    }

    fn next_state(&self, _: &State, mut next: State) -> Option<State> {
        // The correct nodes are interchangeable.
        next.nodes.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AGREEMENT, |model: &Self, state| {
                let committed = model.find_certified(state, |node| node.committed);
                let is_related = |a: usize, b: usize| model.extends(a, b) || model.extends(b, a);
                committed
                    .iter()
                    .all(|a| committed.iter().all(|b| is_related(*a, *b)))
            }),
            Property::sometimes(LATE_COMMIT, |model: &Self, state| {
                let committed = model.find_certified(state, |node| node.committed);
                let has_view = |view| committed.iter().any(|i| model.proposals[*i].view == view);
                has_view(0) && has_view(VIEW_COUNT - 1)
            }),
        ]
    }
}

#[test]
fn commits_agree_across_three_views() {
    for shape in [FORKED, TALL] {
        assert_eq!(
            find_discoveries(ViewChangeModel::new(shape, None)),
            [LATE_COMMIT]
        );
    }
}

#[test]
#[ignore = "explores 20 million states"]
fn commits_agree_in_larger_trees() {
    for shape in [(MAX_HEIGHT, MAX_HEIGHT), (1, MAX_HEIGHT + 1)] {
        assert_eq!(
            find_discoveries(ViewChangeModel::new(shape, None)),
            [LATE_COMMIT]
        );
    }
}

#[test]
fn removing_any_rule_breaks_agreement() {
    for (defect, shape) in [
        (Defect::SmallQuorum, FORKED),
        (Defect::BaseIgnoresLocks, FORKED),
        (Defect::RankIgnoresView, TALL),
        (Defect::NoVotingRule, FORKED),
        (Defect::SecondNewViewAfterRestart, FORKED),
        (Defect::LockNotDurable, FORKED),
    ] {
        let discoveries = find_discoveries(ViewChangeModel::new(shape, Some(defect)));
        assert!(discoveries.contains(&AGREEMENT), "{defect:?} was not found");
    }
}
