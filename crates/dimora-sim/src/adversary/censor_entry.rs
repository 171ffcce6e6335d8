//! Accepts the requests of some banks as their entry node, and adds them to its lane late or never.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::SignedRequest;

use super::behavior::{Behavior, Context};
use super::censor::Targets;

/// At the limit, further requests are dropped.
const MAX_HELD_REQUEST_COUNT: usize = 65_536;

pub struct CensorEntry {
    targets: Targets,
    /// `None` holds for ever.
    delay: Option<Duration>,
    /// With their release times.
    held_requests: VecDeque<(Duration, Arc<SignedRequest>)>,
}

impl CensorEntry {
    pub fn new(targets: Targets, delay: Option<Duration>) -> Self {
        Self {
            targets,
            delay,
            held_requests: VecDeque::new(),
        }
    }
}

impl Behavior for CensorEntry {
    fn filter_request(&mut self, request: &Arc<SignedRequest>, context: &mut Context) -> bool {
        if !self.targets.matches(request) {
            return true;
        }
        if let Some(delay) = self
            .delay
            .filter(|_| self.held_requests.len() < MAX_HELD_REQUEST_COUNT)
        {
            self.held_requests
                .push_back((context.now.uptime + delay, request.clone()));
        }
        false
    }

    fn handle_tick(&mut self, context: &mut Context) {
        let now = context.now.uptime;
        while let Some((_, request)) = self.held_requests.pop_front_if(|held| held.0 <= now) {
            context.inject_request(request);
        }
    }
}
