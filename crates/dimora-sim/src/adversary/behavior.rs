//! The hooks through which a behaviour acts. Every hook defaults to acting correctly.

use std::collections::VecDeque;
use std::sync::Arc;

use dimora_consensus::{CutContext, Effect, Envelope, Input, Now, Recipient};
use dimora_types::{
    Committee, Height, NodeId, PeerMessage, SecretKey, Signable, Signed, SignedRequest,
    StateResponse, View,
};

use crate::random::Random;

pub trait Behavior: Send {
    /// Returns the input that the core receives instead of `input`, if any.
    fn filter_input(&mut self, input: Input, _context: &mut Context) -> Option<Input> {
        Some(input)
    }

    /// Returns false to keep `request` from the core. The bank is told that it was accepted.
    fn filter_request(&mut self, _request: &Arc<SignedRequest>, _context: &mut Context) -> bool {
        true
    }

    /// Decides what `peer` receives when the core sends it `message`.
    fn filter_send(
        &mut self,
        _peer: NodeId,
        _message: &PeerMessage,
        _context: &mut Context,
    ) -> Verdict {
        Verdict::Pass
    }

    /// Returns the effect that the driver receives instead of `effect`, which is not a send.
    fn filter_effect(&mut self, effect: Effect, _context: &mut Context) -> Option<Effect> {
        Some(effect)
    }

    /// Lowers the heights of the next cut, in an instance that this node leads.
    fn limit_heights(&mut self, _context: &CutContext<'_>, _heights: &mut [Height]) {}

    /// Called about every 20 ms.
    fn handle_tick(&mut self, _context: &mut Context) {}

    /// May change a response with state for a peer.
    fn alter_state(&mut self, _response: &mut StateResponse) {}
}

pub enum Verdict {
    Pass,
    Drop,
    Replace(PeerMessage),
}

#[derive(Clone)]
pub struct Identity {
    pub node: NodeId,
    pub key: SecretKey,
    pub committee: Arc<Committee>,
}

impl std::fmt::Debug for Identity {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "key of node {}", self.node)
    }
}

impl Identity {
    pub fn sign<T: Signable>(&self, content: T) -> Arc<Signed<T>> {
        Arc::new(Signed::sign(
            content,
            self.node,
            &self.key,
            self.committee.era_id(),
        ))
    }

    /// Returns every other node.
    pub fn peers(&self) -> impl Iterator<Item = NodeId> + use<> {
        let node = self.node;
        self.committee.nodes().filter(move |peer| *peer != node)
    }
}

/// What a behaviour knows and can do.
pub struct Context {
    pub identity: Identity,
    pub now: Now,
    /// The master's view at this node.
    pub view: View,
    /// The other hostile nodes.
    pub colluders: Vec<NodeId>,
    pub random: Random,
    pub(super) effects: VecDeque<Effect>,
    pub(super) inputs: Vec<Input>,
    pub(super) requests: Vec<Arc<SignedRequest>>,
}

impl Context {
    pub fn is_hostile(&self, node: NodeId) -> bool {
        node == self.identity.node || self.colluders.contains(&node)
    }

    /// Sends `message` without passing it through any behaviour.
    pub fn send_message(&mut self, recipient: Recipient, message: PeerMessage) {
        self.effects
            .push_back(Effect::Send(Envelope { recipient, message }));
    }

    /// Gives `input` to the core without passing it through any behaviour.
    pub fn inject_input(&mut self, input: Input) {
        self.inputs.push(input);
    }

    /// Adds `request` to this node's lane without passing it through any behaviour.
    pub fn inject_request(&mut self, request: Arc<SignedRequest>) {
        self.requests.push(request);
    }
}
