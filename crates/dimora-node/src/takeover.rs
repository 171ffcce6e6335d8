//! Dates the end of a view by the next primary's first block, since only complaints carry a time.

use dimora_storage::{Reader, StorageError};
use dimora_types::{Height, Timestamp, View};

pub struct Takeover {
    /// The first held block of a later view.
    pub height: Height,
    /// `None` for the oldest block of a pruned log, since the takeover may be long before it.
    pub time: Option<Timestamp>,
}

/// Returns `None` while the node holds no block of a later view than `view`. It reads the disk.
pub fn find_takeover(reader: &Reader, view: View) -> Result<Option<Takeover>, StorageError> {
    let first_height = reader.get_first_retained_height();
    let (mut low, mut high) = (first_height, reader.get_last_height() + 1);
    let mut first_proposal = None;
    while low < high {
        let middle = low.midpoint(high);
        match reader.read_proposal(middle)? {
            Some(proposal) if proposal.view.master > view => {
                high = middle;
                first_proposal = Some(proposal);
            }
            Some(_) => low = middle + 1,
            None => return Ok(None),
        }
    }
    let Some(proposal) = first_proposal else {
        return Ok(None);
    };
    let height = proposal.height();
    let time = match proposal.time {
        _ if height > 1 && height == first_height => None,
        Some(time) => Some(time),
        // A proposal of rule version 1 has no time.
        None => reader.read_certificate(height)?.map(|it| it.header.time),
    };
    Ok(Some(Takeover { height, time }))
}
