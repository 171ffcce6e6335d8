//! The opening of a view: its first proposals, up to the one that covers every height that the view
//! changes prove certified (I3).
//!
//! No receipt of a block leaves before all of it is executed, so a successor spreads the backlog over
//! several proposals, and sends them together. A node accepts them only together, so a hostile
//! successor cannot go on holding the same batch.

use std::sync::Arc;

use dimora_types::{Height, SignedProposal};

use super::Instance;

/// The most proposals in an opening. They count as one against the rate limit.
const MAX_OPENING_LENGTH: Height = 16;

impl Instance {
    /// If the proposal after `parent_height` belongs to the opening, returns the heights that the
    /// opening must cover.
    pub fn get_required_heights(&self, parent_height: Height) -> Option<Vec<Height>> {
        let parent_depth = parent_height.checked_sub(self.get_base_height()?)?;
        if parent_depth >= MAX_OPENING_LENGTH {
            return None;
        }
        let mut heights = vec![0; self.committee.node_count()];
        for view_change in &self.new_view.as_ref()?.view_changes {
            for (height, claimed) in heights.iter_mut().zip(&view_change.certified_heights) {
                *height = (*height).max(*claimed);
            }
        }
        let is_covered = parent_depth > 0 && self.get_cut(parent_height)?.covers(&heights);
        (!is_covered).then_some(heights)
    }

    /// Returns how many proposals above `parent_height` the opening and the depth limit have room for.
    pub fn count_opening_slots(&self, parent_height: Height) -> Height {
        let base_height = self.get_base_height().unwrap_or(0);
        let last_height = self.get_depth_limit().min(base_height + MAX_OPENING_LENGTH);
        last_height.saturating_sub(parent_height)
    }

    /// Returns the proposal after `parent_height`, and the rest of the opening if it belongs to that.
    /// Returns `None` if the chain lacks one of them, or if the opening is too long.
    pub(super) fn list_next_proposals(
        &self,
        parent_height: Height,
    ) -> Option<Vec<&Arc<SignedProposal>>> {
        let last_height = match self.get_required_heights(parent_height) {
            None => parent_height + 1,
            Some(required_heights) => {
                let is_covering = |height: &Height| {
                    (self.get_cut(*height)).is_some_and(|cut| cut.covers(&required_heights))
                };
                (parent_height + 1..=self.get_base_height()? + MAX_OPENING_LENGTH)
                    .find(is_covering)?
            }
        };
        (parent_height + 1..=last_height)
            .map(|height| self.get_proposal(height))
            .collect()
    }

    /// Returns the whole opening, once its first proposal is accepted.
    pub fn list_accepted_opening(&self) -> Option<Vec<&Arc<SignedProposal>>> {
        let base_height = (self.get_base_height()).filter(|it| *it < self.accepted_height)?;
        self.list_next_proposals(base_height)
    }
}
