//! What this node remembers about the times of the master's proposals in the current view.

use std::collections::BTreeMap;
use std::time::Duration;

use dimora_types::{Digest, Height, InstanceProgress, InstanceView, Tip};

use super::instance::Instance;
use crate::environment::Environment;
use crate::peers::Peers;

#[derive(Debug, Default)]
pub struct AcceptedTimes {
    view: InstanceView,
    checked_height: Height,
    /// The highest proposal of `view` that was backdated when this node accepted it.
    backdated_height: Height,
    /// The digest that the primary has first announced for each height above `checked_height`, and when.
    announced: BTreeMap<Height, (Digest, Duration)>,
}

impl AcceptedTimes {
    pub fn backdated_height(&self) -> Height {
        self.backdated_height
    }

    /// Takes the primary's announcement. At most one entry per height of a window is kept.
    pub fn record_announcement(&mut self, env: &Environment, progress: &InstanceProgress) {
        let heights = self.checked_height + 1..=self.checked_height + env.config.proposal_window;
        if progress.view == self.view
            && let Some(height) = progress.proposed_height.filter(|it| heights.contains(it))
        {
            let entry = self.announced.entry(height);
            entry.or_insert((progress.proposed_digest, env.uptime()));
        }
    }

    /// Returns the time since the primary announced `tip`, or 0 if it has not.
    pub fn measure_delay(&self, tip: Tip, uptime: Duration) -> Duration {
        (self.announced.get(&tip.height))
            .filter(|(digest, _)| *digest == tip.digest)
            .map_or(Duration::ZERO, |(_, announced_at)| uptime - *announced_at)
    }

    /// Notes which of the proposals that `master` has accepted since the last call were backdated.
    pub fn check_accepted(&mut self, env: &Environment, master: &Instance, peers: &Peers) {
        if self.view != master.view() {
            *self = Self {
                view: master.view(),
                ..Self::default()
            };
        }
        let accepted_height = master.accepted_height();
        if self.checked_height >= accepted_height {
            return;
        }
        let clocks = peers.read_clocks(env);
        self.backdated_height = (master.get_proposals_above(self.checked_height))
            .take_while(|proposal| proposal.height() <= accepted_height)
            .filter(|proposal| proposal.time.is_some_and(|time| clocks.is_backdated(time)))
            .last()
            .map_or(self.backdated_height, |proposal| proposal.height());
        self.checked_height = accepted_height;
        self.announced.retain(|height, _| *height > accepted_height);
    }
}
