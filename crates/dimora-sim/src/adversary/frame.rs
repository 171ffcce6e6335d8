//! Routes the traffic between a core and its driver through the active behaviours.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{
    Admission, Core, CoreWrapper, Effect, Envelope, Event, Input, Now, Recipient,
};
use dimora_types::{PeerMessage, SignedRequest};

use super::behavior::{Behavior, Context, Identity, Verdict};
use super::handle::AdversaryHandle;
use crate::random::Random;

const TICK_INTERVAL: Duration = Duration::from_millis(20);

pub struct Adversary<C> {
    core: C,
    handle: AdversaryHandle,
    context: Context,
    /// The messages of the group commit in flight. The behaviours see them once it is durable.
    unsent_envelopes: Vec<Envelope>,
    next_tick: Duration,
}

impl<C: Core> Adversary<C> {
    /// `core` must have been built with [`AdversaryHandle::create_cut_policy`] of `handle`.
    pub fn new(core: C, identity: Identity, handle: AdversaryHandle, seed: u64, now: Now) -> Self {
        let context = Context {
            identity,
            now,
            view: core.get_status(now).view,
            colluders: Vec::new(),
            random: Random::new(seed),
            effects: VecDeque::new(),
            inputs: Vec::new(),
            requests: Vec::new(),
        };
        Self {
            core,
            handle,
            context,
            unsent_envelopes: Vec::new(),
            next_tick: now.uptime,
        }
    }

    pub fn core(&self) -> &C {
        &self.core
    }

    fn is_active(&self) -> bool {
        !self.handle.lock_active_set().behaviors.is_empty()
    }

    /// Passes `value` through `hook` of each behaviour, until one of them returns `None`.
    fn apply_hook<T>(
        &mut self,
        value: T,
        mut hook: impl FnMut(&mut dyn Behavior, T, &mut Context) -> Option<T>,
    ) -> Option<T> {
        let mut active = self.handle.lock_active_set();
        self.context.colluders.clone_from(&active.colluders);
        let mut behaviors = active.behaviors.iter_mut();
        behaviors.try_fold(value, |value, entry| {
            hook(entry.1.as_mut(), value, &mut self.context)
        })
    }

    fn send_envelope(&mut self, envelope: Envelope) {
        let peers: Vec<_> = match envelope.recipient {
            Recipient::All => self.context.identity.peers().collect(),
            Recipient::Node(peer) => vec![peer],
        };
        if let PeerMessage::Complaint { complaint, .. } = &envelope.message {
            let primary = self
                .context
                .identity
                .committee
                .get_master_primary(complaint.view);
            if self.context.is_hostile(primary) {
                return;
            }
        }
        let mut is_altered = false;
        let mut filtered = Vec::new();
        for peer in peers {
            let message =
                self.apply_hook(envelope.message.clone(), |behavior, message, context| {
                    let verdict = behavior.filter_send(peer, &message, context);
                    is_altered |= !matches!(verdict, Verdict::Pass);
                    match verdict {
                        Verdict::Pass => Some(message),
                        Verdict::Drop => None,
                        Verdict::Replace(replacement) => Some(replacement),
                    }
                });
            filtered.extend(message.map(|message| (peer, message)));
        }
        if is_altered {
            for (peer, message) in filtered {
                self.context.send_message(Recipient::Node(peer), message);
            }
        } else {
            // A broadcast stays one effect, so that the driver encodes it once.
            self.context.effects.push_back(Effect::Send(envelope));
        }
    }

    fn route_effect(&mut self, mut effect: Effect) {
        match &mut effect {
            Effect::Send(envelope) => return self.send_envelope(envelope.clone()),
            Effect::Persist { then_send, .. } => self.unsent_envelopes = mem::take(then_send),
            _ => {}
        }
        let effect = self.apply_hook(effect, |behavior, effect, context| {
            behavior.filter_effect(effect, context)
        });
        self.context.effects.extend(effect);
    }

    fn deliver_injections(&mut self, now: Now) {
        for input in self.context.inputs.drain(..) {
            self.core.handle_input(input, now);
        }
        for request in self.context.requests.drain(..) {
            self.core.submit_request(request, false, now);
        }
    }
}

impl<C: Core> CoreWrapper for Adversary<C> {
    fn inner(&self) -> &dyn Core {
        &self.core
    }

    fn inner_mut(&mut self) -> &mut dyn Core {
        &mut self.core
    }

    fn handle_input(&mut self, input: Input, now: Now) {
        self.context.now = now;
        if matches!(input, Input::Durable) {
            for envelope in mem::take(&mut self.unsent_envelopes) {
                self.send_envelope(envelope);
            }
        }
        let input = self.apply_hook(input, |behavior, input, context| {
            behavior.filter_input(input, context)
        });
        if let Some(input) = input {
            self.core.handle_input(input, now);
        }
    }

    fn submit_request(
        &mut self,
        request: Arc<SignedRequest>,
        is_resend: bool,
        now: Now,
    ) -> Admission {
        self.context.now = now;
        let request = self.apply_hook(request, |behavior, request, context| {
            behavior
                .filter_request(&request, context)
                .then_some(request)
        });
        match request {
            Some(request) => self.core.submit_request(request, is_resend, now),
            None => Admission::Accepted,
        }
    }

    fn poll_effect(&mut self, now: Now) -> Option<Effect> {
        self.context.now = now;
        if now.uptime >= self.next_tick {
            self.next_tick = now.uptime + TICK_INTERVAL;
            self.apply_hook((), |behavior, (), context| {
                behavior.handle_tick(context);
                Some(())
            });
        }
        loop {
            if let Some(effect) = self.context.effects.pop_front() {
                return Some(effect);
            }
            self.deliver_injections(now);
            let effect = self.core.poll_effect(now)?;
            if let Effect::Event(Event::ViewEntered { view, .. }) = &effect {
                self.context.view = self.context.view.max(view.master);
            }
            if !self.is_active() {
                return Some(effect);
            }
            self.route_effect(effect);
        }
    }

    fn get_deadline(&self) -> Duration {
        let deadline = self.core.get_deadline();
        if self.is_active() {
            deadline.min(self.next_tick)
        } else {
            deadline
        }
    }
}
