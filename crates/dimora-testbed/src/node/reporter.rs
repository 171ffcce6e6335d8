//! Wraps a core without changing its behaviour, and tells the runner when it votes and changes views.

use std::sync::mpsc::Sender;

use dimora_consensus::{Core, CoreWrapper, Effect, Event, Now};

use super::NodeReport;

pub(super) struct Reporter<C> {
    pub core: C,
    pub reports: Sender<NodeReport>,
}

impl<C: Core> CoreWrapper for Reporter<C> {
    fn inner(&self) -> &dyn Core {
        &self.core
    }

    fn inner_mut(&mut self) -> &mut dyn Core {
        &mut self.core
    }

    fn poll_effect(&mut self, now: Now) -> Option<Effect> {
        let effect = self.core.poll_effect(now);
        let report = match &effect {
            Some(Effect::Event(Event::ReplacementVoted { view, .. })) => NodeReport::Voted(*view),
            Some(Effect::Event(Event::ViewEntered { view, .. })) => {
                NodeReport::Entered(view.master)
            }
            _ => return effect,
        };
        let _ = self.reports.send(report);
        effect
    }
}
