//! Limits that decide outcomes and state hashes, so every node needs the same ones.

use std::time::Duration;

/// How far a bank's clock may be ahead of ledger time, or behind it when it resolves a transfer.
pub const MAX_CLOCK_SKEW: Duration = Duration::from_secs(5 * 60);

/// How long a two-phase transfer without an expiry stays pending.
pub const DEFAULT_PENDING_TIMEOUT: Duration = Duration::from_secs(60 * 60);

pub const MAX_PENDING_TIMEOUT: Duration = Duration::from_secs(24 * 60 * 60);

/// A block compacts at most this many pages of the id log.
pub(crate) const MAX_COMPACTED_PAGE_COUNT: usize = 16;

/// A block compacts no further page after this many lookups, each of which may read the disk.
pub(crate) const MAX_COMPACTION_LOOKUP_COUNT: usize = 32;

/// The limit on one payer's pending transfers, which are held in memory.
pub const MAX_PENDING_COUNT: usize = 16_384;
