//! The moves of a coalition, as data that a search can compose and another process can receive.
//!
//! The *victim* is the first correct node in the succession of primaries. The *preparers* are the
//! last correct nodes in it, as many as form a quorum with the members.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Strategy {
    /// What every member does in every view.
    pub tactics: Vec<Tactic>,
    /// What the first, second and later members do as the master's primary. The last entry repeats.
    /// Without any, a member's core leads the master.
    pub terms: Vec<Term>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Tactic {
    /// Casts no master vote under a correct primary.
    HideMasterVotes,
    HideBackupVotes,
    /// Acks no lane of a correct node.
    HideAcks,
    /// Sends nothing but announcements to the first `node_count` correct nodes of the succession.
    Starve {
        node_count: usize,
    },
    /// Complains about every correct primary, and votes for the next view that a member leads.
    Accuse,
    /// Fills its lane with transfers of the colluding bank, whatever the execution backlog.
    FillLane,
    /// As an entry node, accepts every request and drops it.
    DropRequests,
    /// Proposes nothing in the backups that it leads.
    StallBackups,
    Lie(Lie),
}

/// A false value in a field that carries no proof.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Lie {
    /// Announces that it is catching up, although it votes.
    Role,
    HighBlockHeight,
    HighCertifiedHeights,
    HighInstanceHeights,
    /// Announces that it holds nothing.
    ZeroHeights,
    /// Announces the receiver's own state back to it, so that no difference starts a fetch.
    MirroredState,
    /// Announces a clock that is a day ahead, and the greatest uptime.
    Clocks,
    /// Announces other digests for its chains and new-view messages.
    Digests,
    /// Announces a later rule version, a pruned log, and a second process of itself and of every node.
    Installation,
    /// Asks for empty batches in every lane.
    Heartbeats,
    /// Claims no lock and no certified batch in a view change.
    EmptyViewChange,
}

/// What a member does from the start of its master view to the end.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Term {
    pub bases: Bases,
    /// Runs once.
    pub opening: Vec<Step>,
    /// Repeats after `opening`. If it is empty, the primary does nothing more.
    pub cycle: Vec<Step>,
}

/// The base of the new-view messages. A *hidden* lock is a prepare certificate that needs votes which
/// the members have shown to nobody.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Bases {
    /// The highest lock in the view changes.
    #[default]
    Public,
    Hidden,
    /// The hidden lock for the victim, and the public one for all others.
    Split,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    Order(Ordering),
    /// Proposes nothing and casts no vote.
    Wait {
        duration_ms: u64,
    },
    /// Sends the preparers `window_percent` of a window of proposals at once, and hides its votes.
    Burst {
        window_percent: u64,
    },
    /// Obtains another view for the coalition: the next one if a member leads that, else the next
    /// rotation of this one, if the correct nodes grant it.
    Renew,
    /// From the next proposal on, sends each half of the correct nodes its own chain.
    Fork,
    /// During the next `Order`, proposes a tip that only the victim knows to be certified.
    HideTip,
    Resign,
}

/// Proposes the certified batches for `duration_ms`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Ordering {
    pub duration_ms: u64,
    /// The least time between two cuts.
    pub interval_ms: u64,
    /// The proposals that repeat each cut, as a share of the window.
    pub padding_percent: u64,
    /// Added to the time of each proposal.
    pub time_offset_ms: i64,
    pub receivers: Receivers,
    pub held: HeldLanes,
    pub voting: Voting,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HeldLanes {
    #[default]
    None,
    /// The lane of the last preparer.
    One,
    All,
}

/// The correct nodes that are sent the proposals. The others have to fetch them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Receivers {
    #[default]
    All,
    Victim,
    Preparers,
}

/// When the members vote for the primary's proposals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Voting {
    #[default]
    Immediate,
    /// For one more proposal every `interval_ms`.
    Paced {
        interval_ms: u64,
    },
    Never,
}

impl Term {
    pub(super) fn get_step(&self, index: usize) -> Option<Step> {
        let cycle = self.cycle.iter();
        match index.checked_sub(self.opening.len()) {
            None => Some(self.opening[index]),
            Some(offset) => cycle.copied().nth(offset.checked_rem(self.cycle.len())?),
        }
    }

    pub(super) fn has_renewal(&self) -> bool {
        self.opening.contains(&Step::Renew) || self.cycle.contains(&Step::Renew)
    }
}
