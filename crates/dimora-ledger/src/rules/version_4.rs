//! Rule version 4. Its blocks can have several results: see `variants.rs`.

use super::{CURRENT, Rules};

pub(super) const RULES: Rules = Rules {
    keeps_guard_retention: false,
    numbers_postings: false,
    counts_guard_holders: false,
    keeps_commands_across_eras: false,
    frees_expired_cover: false,
    paces_compaction: false,
    defers_stale_requests: false,
    separates_future_times: false,
    defers_after_closed_time: false,
    updates_pending_conflicts: false,
    ..CURRENT
};
