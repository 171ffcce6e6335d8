//! Abuses the node's own lane: it replays requests that it has seen, and in the end adds one whose
//! signature is invalid, which must never be executed.

use std::sync::Arc;

use dimora_consensus::{Effect, Input};
use dimora_types::{SignedRequest, decode, encode};

use super::behavior::{Behavior, Context};

const MAX_SAMPLE_COUNT: usize = 64;
/// The probabilities per tick.
const REPLAY_PROBABILITY: f64 = 0.1;
const CORRUPTION_PROBABILITY: f64 = 0.01;

#[derive(Default)]
pub struct InvalidRequests {
    samples: Vec<Arc<SignedRequest>>,
}

fn corrupt_signature(request: &SignedRequest) -> Option<Arc<SignedRequest>> {
    let (mut bytes, signature) = (encode(request), request.signature().0);
    let offset = bytes
        .windows(signature.len())
        .position(|window| window == signature)?;
    bytes[offset + 32] ^= 1;
    decode(&bytes).ok()
}

impl Behavior for InvalidRequests {
    /// Vouches for every batch, so that only the correct nodes' checks stand in the way.
    fn filter_input(&mut self, input: Input, _: &mut Context) -> Option<Input> {
        Some(match input {
            Input::BatchVerified { batch, .. } => Input::BatchVerified {
                batch,
                is_valid: true,
            },
            input => input,
        })
    }

    fn filter_effect(&mut self, effect: Effect, _: &mut Context) -> Option<Effect> {
        if let Effect::Execute(block) = &effect {
            self.samples.extend(
                block
                    .requests()
                    .take(MAX_SAMPLE_COUNT - self.samples.len())
                    .map(SignedRequest::to_shared),
            );
        }
        Some(effect)
    }

    fn handle_tick(&mut self, context: &mut Context) {
        if self.samples.is_empty() {
            return;
        }
        let request = context.random.choose_value(&self.samples);
        if context.random.draw_bool(REPLAY_PROBABILITY) {
            context.inject_request(request);
        } else if context.random.draw_bool(CORRUPTION_PROBABILITY)
            && let Some(corrupted) = corrupt_signature(&request)
        {
            context.inject_request(corrupted);
        }
    }
}
