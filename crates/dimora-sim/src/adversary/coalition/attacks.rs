//! The strategies that have a name. Each goes on when the correct nodes refuse one of its moves.

use serde::{Deserialize, Serialize};

use super::strategy::{Bases, HeldLanes, Lie, Ordering, Step, Strategy, Tactic, Term, Voting};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum Attack {
    /// Gains a window on a hidden lock in each of five views, and commits all of them at once.
    StackRenewals,
    /// Leaves one node on another base, so that the members' votes decide each commit.
    SplitView,
    /// Commits empty blocks faster than a starved node fetches them, and then holds every lane.
    FloodBlocks,
    /// Proposes tips that one node accepts and that the others cannot verify.
    HideCertificates,
    /// Sends two chains of equal height.
    ForkEvenly,
    /// Leaves its correct successors far behind, resigns, and accuses them.
    DelaySuccessors,
    /// Fills the members' lanes.
    FillLane,
}

const BURST: Step = Step::Burst {
    window_percent: 100,
};

fn build_ordering(duration_ms: u64) -> Ordering {
    Ordering {
        duration_ms,
        ..Ordering::default()
    }
}

fn build_order_step(duration_ms: u64, voting: Voting) -> Step {
    Step::Order(Ordering {
        voting,
        ..build_ordering(duration_ms)
    })
}

fn build_hold_step(padding_percent: u64) -> Step {
    Step::Order(Ordering {
        padding_percent,
        held: HeldLanes::All,
        ..build_ordering(60_000)
    })
}

/// Returns a term that stacks `renewal_count` windows and one more, commits them, and then repeats `last`.
fn build_stacking_term(renewal_count: usize, last: Step) -> Term {
    let mut opening = [BURST, Step::Renew].repeat(renewal_count);
    opening.extend([BURST, build_order_step(300, Voting::Immediate)]);
    Term {
        bases: Bases::Hidden,
        opening,
        cycle: vec![last],
    }
}

fn build_split_terms() -> Vec<Term> {
    // The victim's backup votes stop within this step, and the backups with them.
    let settle_step = Step::Order(Ordering {
        interval_ms: 150,
        ..build_ordering(2000)
    });
    let build_term = |opening| Term {
        bases: Bases::Split,
        opening,
        cycle: vec![build_hold_step(0)],
    };
    // The proposals look punctual without a backup, and one of them is committed every 4.5 s.
    let stall_step = Step::Order(Ordering {
        interval_ms: 500,
        voting: Voting::Paced { interval_ms: 4500 },
        ..build_ordering(600_000)
    });
    let burst = Step::Burst { window_percent: 50 };
    vec![
        build_term(vec![burst, Step::Renew, settle_step, stall_step]),
        build_term(vec![settle_step, stall_step]),
    ]
}

impl Attack {
    pub fn build_strategy(self) -> Strategy {
        let build_terms = |opening, cycle| {
            vec![Term {
                bases: Bases::Public,
                opening,
                cycle,
            }]
        };
        let (tactics, terms) = match self {
            Self::StackRenewals => (vec![], vec![build_stacking_term(5, build_hold_step(0))]),
            Self::SplitView => (vec![Tactic::HideBackupVotes], build_split_terms()),
            Self::FloodBlocks => {
                let flood = Step::Order(Ordering {
                    padding_percent: 25,
                    ..build_ordering(4000)
                });
                let tactics = vec![
                    Tactic::Starve { node_count: 1 },
                    Tactic::Lie(Lie::Role),
                    Tactic::Lie(Lie::HighBlockHeight),
                ];
                (tactics, build_terms(vec![flood], vec![build_hold_step(25)]))
            }
            Self::HideCertificates => {
                let cycle = vec![
                    Step::HideTip,
                    build_order_step(4900, Voting::Never),
                    build_order_step(1200, Voting::Immediate),
                ];
                (vec![Tactic::HideBackupVotes], build_terms(vec![], cycle))
            }
            Self::ForkEvenly => {
                let cycle = vec![build_order_step(60_000, Voting::Never)];
                (vec![], build_terms(vec![Step::Fork], cycle))
            }
            Self::DelaySuccessors => (
                vec![Tactic::Starve { node_count: 2 }, Tactic::Accuse],
                vec![build_stacking_term(4, Step::Resign)],
            ),
            Self::FillLane => (vec![Tactic::FillLane], vec![]),
        };
        Strategy { tactics, terms }
    }
}
