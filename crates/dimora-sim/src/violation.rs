//! A broken promise. The first one ends a simulation.

use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
#[value(rename_all = "snake_case")]
pub enum Property {
    /// Correct nodes commit the same blocks and compute the same results (P2, P5).
    Agreement,
    /// A block holds exactly the batches of its cut, validly signed, at a plausible time.
    BlockValidity,
    /// A transfer takes effect once, and balances are the sum of the outcomes.
    ExactlyOnce,
    /// A verified receipt states the true outcome, at a position after all earlier receipts.
    Receipt,
    /// The ledger's evidence names a cause for which a correct node left the view (R5).
    Evidence,
    /// A crash loses nothing that was reported durable (P1).
    Durability,
    /// A correct node never signs two messages that conflict, and sends no invalid message.
    CorrectMessages,
    /// A correct node neither halts nor panics, and its store opens.
    NoHalt,
    /// Once faults have healed, every request gets a receipt and every correct node takes part.
    Progress,
    /// f+1 correct nodes hold each height up to the highest lock.
    Retention,
    /// A lock is at most a window, and one height per view, above the highest commit.
    Depth,
    /// What a correct node holds in memory is within its limits (T4).
    Memory,
    /// Under attack, what one correct node accepts, all accept or refute (W7).
    OneChain,
    /// Under attack, every correct node complains about an overdue batch (W6).
    Complaints,
    /// Under attack, every correct node votes and sees a quorum (W8).
    Participation,
    /// Under attack, no request waits longer than its bound.
    Wait,
    /// Under attack, no correct primary is replaced (P4).
    CorrectPrimary,
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{property:?} is violated at {at:.3?}: {detail}")]
pub struct Violation {
    pub property: Property,
    pub at: Duration,
    pub detail: String,
}

/// A violation before the simulation has added the time.
pub(crate) type CheckResult<T = ()> = Result<T, (Property, String)>;

/// Returns a violation of `$property` from the enclosing function unless `$condition` holds.
macro_rules! require {
    ($property:ident, $condition:expr, $($detail:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err(($crate::violation::Property::$property, format!($($detail)+)));
        }
    };
}
pub(crate) use require;
