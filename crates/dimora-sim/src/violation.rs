//! A broken promise. The first one ends a simulation.

use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Property {
    /// Correct nodes commit the same blocks and compute the same results (P2, P5).
    Agreement,
    /// A block holds exactly the batches of its cut, validly signed, at a plausible time.
    BlockValidity,
    /// A transfer takes effect once, and balances are the sum of the outcomes.
    ExactlyOnce,
    /// A verified receipt states the true outcome, at a position after all earlier receipts.
    Receipt,
    /// A crash loses nothing that was reported durable (P1).
    Durability,
    /// A correct node never signs two messages that conflict, and sends no invalid message.
    CorrectMessages,
    /// A correct node neither halts nor panics, and its store opens.
    NoHalt,
    /// Once faults have healed, every request gets a receipt and every correct node takes part.
    Progress,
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
