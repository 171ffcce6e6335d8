//! What an event does: each `kind` with its parameters.

use std::num::NonZeroU64;

use anyhow::{Result, ensure};
use dimora_sim::adversary::coalition::Attack;
use serde::Deserialize;

use super::{Interval, NodeSelection, Percent, Quantity, Scenario, Traffic};

/// Variants without parameters keep their braces, or serde would ignore unknown keys in them.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    Kill {},
    Restart {},
    Pause {},
    PowerLoss {},
    WipeDisk {},
    CopyDisk {},
    DropCache {},
    RestoreDisk {},
    CorruptDisk {
        bit_count: Option<u32>,
    },
    SlowDisk {
        delay_ms: Quantity,
    },
    DiskFull {},
    SlowCpu {
        ratio: Quantity,
    },
    ClockStep {
        step_s: f64,
    },
    Partition {
        #[serde(default)]
        sides: Vec<NodeSelection>,
        #[serde(default)]
        one_way: bool,
    },
    Link {
        #[serde(default = "NodeSelection::select_all")]
        to: NodeSelection,
        #[serde(default)]
        delay_ms: Quantity,
        mbit_s: Option<Quantity>,
        #[serde(default)]
        loss_percent: Percent,
    },
    Throttle {
        ratio: Quantity,
    },
    Delay {
        delay_ms: Quantity,
    },
    Censor {
        payers: Option<Interval>,
        payees: Option<Interval>,
        delay_ms: Option<Quantity>,
    },
    CensorEntry {
        payers: Option<Interval>,
        payees: Option<Interval>,
        delay_ms: Option<Quantity>,
    },
    /// Proposes nothing for `stall_ms` in every `period_ms`.
    Stall {
        stall_ms: u64,
        period_ms: NonZeroU64,
    },
    /// Sends proposals in time to `served_count` correct nodes only.
    Starve {
        served_count: usize,
    },
    Unvotable {},
    Accuse {},
    FavorBackups {},
    Withhold {
        #[serde(default = "NodeSelection::select_all")]
        to: NodeSelection,
    },
    Equivocate {},
    Forge {},
    Flood {},
    StackRenewals {},
    SplitView {},
    FloodBlocks {},
    HideCertificates {},
    ForkEvenly {},
    DelaySuccessors {},
    FillLane {},
    Traffic(Traffic),
    BankFault {
        payers: Option<Interval>,
        mode: BankFaultMode,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BankFaultMode {
    Offline,
    Replay,
    ConflictingIds,
    BadSignatures,
    /// Each transfer is accompanied by a preloaded one of any age.
    OldIds,
}

impl Action {
    /// Returns the attack that the event's nodes carry out as one coalition.
    pub fn get_attack(&self) -> Option<Attack> {
        Some(match self {
            Self::StackRenewals {} => Attack::StackRenewals,
            Self::SplitView {} => Attack::SplitView,
            Self::FloodBlocks {} => Attack::FloodBlocks,
            Self::HideCertificates {} => Attack::HideCertificates,
            Self::ForkEvenly {} => Attack::ForkEvenly,
            Self::DelaySuccessors {} => Attack::DelaySuccessors,
            Self::FillLane {} => Attack::FillLane,
            _ => return None,
        })
    }

    /// Returns true if the event makes its nodes Byzantine.
    pub fn is_hostile(&self) -> bool {
        self.get_attack().is_some()
            || matches!(
                self,
                Self::Throttle { .. }
                    | Self::Delay { .. }
                    | Self::Censor { .. }
                    | Self::CensorEntry { .. }
                    | Self::Stall { .. }
                    | Self::Starve { .. }
                    | Self::Unvotable {}
                    | Self::Accuse {}
                    | Self::FavorBackups {}
                    | Self::Withhold { .. }
                    | Self::Equivocate {}
                    | Self::Forge {}
                    | Self::Flood {}
            )
    }

    pub(super) fn validate(&self, scenario: &Scenario) -> Result<()> {
        let banks = &scenario.banks;
        match self {
            Self::SlowCpu {
                ratio: Quantity(ratio),
            } => {
                ensure!(
                    *ratio > 0.0 && *ratio <= 1.0,
                    "ratio is {ratio}, expected in (0, 1]"
                );
            }
            Self::Throttle {
                ratio: Quantity(ratio),
            } => {
                ensure!(*ratio <= 1.0, "ratio is {ratio}, expected 0 to 1");
            }
            Self::ClockStep { step_s } => {
                ensure!(
                    step_s.abs() <= 1e9,
                    "step_s is {step_s}, expected -1e9 to 1e9"
                );
            }
            Self::Partition { sides, .. } => {
                sides.iter().try_for_each(|side| side.validate(scenario))?;
            }
            Self::Link { to, mbit_s, .. } => {
                ensure!(*mbit_s != Some(Quantity(0.0)), "mbit_s must be above 0");
                to.validate(scenario)?;
            }
            Self::Withhold { to } => to.validate(scenario)?,
            Self::Censor { payers, payees, .. } | Self::CensorEntry { payers, payees, .. } => {
                banks.validate_ranks("payers", *payers)?;
                banks.validate_ranks("payees", *payees)?;
            }
            Self::BankFault { payers, mode } => {
                ensure!(
                    *mode != BankFaultMode::OldIds || scenario.cluster.preloaded_id_count > 0,
                    "mode \"old_ids\" needs cluster.preloaded_id_count"
                );
                banks.validate_ranks("payers", *payers)?;
            }
            Self::Traffic(traffic) => traffic.validate(scenario)?,
            _ => {}
        }
        Ok(())
    }
}
