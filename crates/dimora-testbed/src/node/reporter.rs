//! Wraps a core without changing its behaviour, and tells the runner when it votes and changes views.

use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Duration;

use dimora_consensus::{Admission, Core, Effect, Event, Input, Now, WindowUsage};
use dimora_types::{ReplicaStatus, SignedRequest};

use super::NodeReport;

pub(super) struct Reporter<C> {
    pub core: C,
    pub reports: Sender<NodeReport>,
}

impl<C: Core> Core for Reporter<C> {
    fn handle_input(&mut self, input: Input, now: Now) {
        self.core.handle_input(input, now);
    }

    fn submit_request(
        &mut self,
        request: Arc<SignedRequest>,
        is_resend: bool,
        now: Now,
    ) -> Admission {
        self.core.submit_request(request, is_resend, now)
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

    fn get_deadline(&self) -> Duration {
        self.core.get_deadline()
    }

    fn get_window_usage(&self) -> WindowUsage {
        self.core.get_window_usage()
    }

    fn is_awaiting_founding(&self) -> bool {
        self.core.is_awaiting_founding()
    }

    fn get_status(&self, now: Now) -> ReplicaStatus {
        self.core.get_status(now)
    }
}
