//! Lets tests and tools observe or alter a [`Core`] without forwarding each of its methods.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{ReplicaStatus, SignedRequest};

use crate::api::{Admission, Core, Effect, Input, Now, WindowUsage};

/// A [`Core`] that contains another. Each method that it does not override calls the inner core.
pub trait CoreWrapper: Send {
    fn inner(&self) -> &dyn Core;

    fn inner_mut(&mut self) -> &mut dyn Core;

    fn handle_input(&mut self, input: Input, now: Now) {
        self.inner_mut().handle_input(input, now);
    }

    fn submit_request(
        &mut self,
        request: Arc<SignedRequest>,
        is_resend: bool,
        now: Now,
    ) -> Admission {
        self.inner_mut().submit_request(request, is_resend, now)
    }

    fn poll_effect(&mut self, now: Now) -> Option<Effect> {
        self.inner_mut().poll_effect(now)
    }

    fn get_deadline(&self) -> Duration {
        self.inner().get_deadline()
    }

    fn get_status(&self, now: Now) -> ReplicaStatus {
        self.inner().get_status(now)
    }
}

impl<W: CoreWrapper> Core for W {
    fn handle_input(&mut self, input: Input, now: Now) {
        CoreWrapper::handle_input(self, input, now);
    }

    fn submit_request(
        &mut self,
        request: Arc<SignedRequest>,
        is_resend: bool,
        now: Now,
    ) -> Admission {
        CoreWrapper::submit_request(self, request, is_resend, now)
    }

    fn poll_effect(&mut self, now: Now) -> Option<Effect> {
        CoreWrapper::poll_effect(self, now)
    }

    fn get_deadline(&self) -> Duration {
        CoreWrapper::get_deadline(self)
    }

    fn get_status(&self, now: Now) -> ReplicaStatus {
        CoreWrapper::get_status(self, now)
    }

    fn get_window_usage(&self) -> WindowUsage {
        self.inner().get_window_usage()
    }

    fn is_awaiting_founding(&self) -> bool {
        self.inner().is_awaiting_founding()
    }
}
