//! Wraps a core without changing its behaviour, and tells the runner of its votes, views and blocks.

use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Duration;

use dimora_consensus::{Admission, Core, Effect, Event, Input, Now};
use dimora_types::{ReplicaStatus, SignedRequest};

use super::NodeReport;
use crate::duplicates::sample_requests;

pub(super) struct Reporter<C> {
    pub core: C,
    pub reports: Sender<NodeReport>,
}

impl<C: Core> Core for Reporter<C> {
    fn handle_input(&mut self, input: Input, now: Now) {
        self.core.handle_input(input, now);
    }

    fn submit_request(&mut self, request: Arc<SignedRequest>, now: Now) -> Admission {
        self.core.submit_request(request, now)
    }

    fn poll_effect(&mut self, now: Now) -> Option<Effect> {
        let effect = self.core.poll_effect(now);
        let report = match &effect {
            Some(Effect::Event(Event::ReplacementVoted { view, .. })) => NodeReport::Voted(*view),
            Some(Effect::Event(Event::ViewEntered { view, .. })) => {
                NodeReport::Entered(view.master)
            }
            Some(Effect::Execute(block)) => NodeReport::Block {
                height: block.height(),
                chain_hash: block.proposal.digest(),
                view: block.proposal.view.master,
                samples: sample_requests(block),
            },
            _ => return effect,
        };
        let _ = self.reports.send(report);
        effect
    }

    fn get_deadline(&self) -> Duration {
        self.core.get_deadline()
    }

    fn get_status(&self, now: Now) -> ReplicaStatus {
        self.core.get_status(now)
    }
}
