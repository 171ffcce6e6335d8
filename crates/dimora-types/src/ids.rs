//! Identifiers and time.

use std::fmt;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

macro_rules! define_number {
    ($(#[$documentation:meta])* $name:ident($inner:ty)) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_number! {
    /// A node's index in the cluster file. It also names the lane that the node owns.
    NodeId(u8)
}
define_number! {
    /// A member bank.
    BankId(u32)
}
define_number! {
    /// One of the f+1 agreement instances.
    InstanceId(u8)
}
define_number! {
    /// The master's view: the number of replacements since genesis.
    View(u64)
}
define_number! {
    /// Milliseconds since the Unix epoch, on a wall clock or in ledger time.
    Timestamp(u64)
}

/// The position of a batch in its lane, of a proposal in its instance, or of a block in the
/// ledger. The first element has height 1.
pub type Height = u64;

impl NodeId {
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

impl InstanceId {
    /// The instance whose order is executed.
    pub const MASTER: Self = Self(0);

    pub fn index(self) -> usize {
        usize::from(self.0)
    }

    pub fn is_master(self) -> bool {
        self == Self::MASTER
    }
}

impl View {
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl Timestamp {
    pub fn saturating_add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(convert_to_ms(duration)))
    }

    pub fn saturating_sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(convert_to_ms(duration)))
    }

    /// Returns the time from `earlier` to `self`, or zero if `earlier` is later.
    pub fn duration_since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

/// Converts to whole milliseconds, saturating at `u64::MAX`.
pub fn convert_to_ms(duration: Duration) -> u64 {
    u64::try_from(duration.as_millis()).unwrap_or(u64::MAX)
}

/// The view of one instance. A backup changes its primary within a master view by increasing
/// `rotation`. The master keeps its primary in every rotation.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct InstanceView {
    pub master: View,
    pub rotation: u32,
}

impl InstanceView {
    pub fn next_rotation(self) -> Self {
        Self {
            rotation: self.rotation.saturating_add(1),
            ..self
        }
    }
}

impl From<View> for InstanceView {
    fn from(master: View) -> Self {
        Self {
            master,
            rotation: 0,
        }
    }
}

/// Orders prepared proposals: a later view wins, and within a view a greater height wins.
pub type Rank = (InstanceView, Height);
