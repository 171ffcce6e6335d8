//! Dates a transfer by its input, so that a repeat after the id window does not pay again.
//!
//! The ledger remembers an id for one id window after its creation time, and executes no transfer
//! that is older. So a creation time that is the same in every attempt makes each repeat safe.

use std::time::Duration;

use dimora_types::{Timestamp, TransferId};
use uuid::{Uuid, Variant, Version};

/// An id whose time is further ahead is random bits that resemble a version 7 UUID.
const MAX_ID_TIME_LEAD: Duration = Duration::from_secs(24 * 60 * 60);

/// Returns the `created_at` of a transfer: the earlier of `stated_time` and the time in a version 7
/// `id`, or `now` if there is neither.
pub fn choose_creation_time(
    id: TransferId,
    stated_time: Option<Timestamp>,
    now: Timestamp,
) -> Timestamp {
    let times = stated_time.into_iter().chain(get_id_time(id, now));
    times.min().unwrap_or(now)
}

fn get_id_time(id: TransferId, now: Timestamp) -> Option<Timestamp> {
    let uuid = Uuid::from_bytes(id.0);
    let is_version_7 =
        uuid.get_version() == Some(Version::SortRand) && uuid.get_variant() == Variant::RFC4122;
    // The first 48 bits are milliseconds since 1970.
    let time = Timestamp(uuid.as_u64_pair().0 >> 16);
    (is_version_7 && time <= now.saturating_add(MAX_ID_TIME_LEAD)).then_some(time)
}
