//! Broadcasts traffic at a fixed rate: replays, mutated replays, expensive fetches and probes.

use std::time::Duration;

use dimora_consensus::{Input, Recipient};
use dimora_types::{BatchFilter, Fetch, FetchId, InstanceId, NodeId, PeerMessage};

use super::behavior::{Behavior, Context, Verdict};
use super::mutation::mutate_message;

const MAX_SAMPLE_COUNT: usize = 256;
/// After a stall, the messages of at most this much time are sent at once.
const MAX_BURST_DURATION: Duration = Duration::from_millis(50);

pub struct Flood {
    messages_per_s: u64,
    /// Messages that this node has sent or received, of any age.
    samples: Vec<PeerMessage>,
    last_tick: Duration,
    message_credit: f64,
}

impl Flood {
    pub fn new(messages_per_s: u64) -> Self {
        Self {
            messages_per_s,
            samples: Vec::new(),
            last_tick: Duration::ZERO,
            message_credit: 0.0,
        }
    }

    fn record_sample(&mut self, message: &PeerMessage, context: &mut Context) {
        if self.samples.len() < MAX_SAMPLE_COUNT {
            self.samples.push(message.clone());
        } else if context.random.draw_bool(0.1) {
            self.samples[context.random.draw_index(MAX_SAMPLE_COUNT)] = message.clone();
        }
    }

    fn draw_message(&self, context: &mut Context) -> Option<PeerMessage> {
        let random = &mut context.random;
        let sample = self
            .samples
            .get(random.draw_index(self.samples.len().max(1)));
        match random.draw_index(10) {
            0 => Some(PeerMessage::Fetch(Fetch::Blocks {
                id: FetchId::default(),
                first_height: 1,
                count: u16::MAX,
                filter: BatchFilter::default(),
            })),
            1 => Some(PeerMessage::Fetch(Fetch::Instance {
                instance: InstanceId::MASTER,
                progress: Default::default(),
            })),
            2 => Some(PeerMessage::Probe {
                nonce: random.draw_u64().into(),
            }),
            3..=5 => mutate_message(sample?, &context.identity, random),
            _ => sample.cloned(),
        }
    }
}

impl Behavior for Flood {
    fn filter_input(&mut self, input: Input, context: &mut Context) -> Option<Input> {
        if let Input::Message { from, message } = &input
            && !context.is_hostile(*from)
        {
            self.record_sample(message, context);
        }
        Some(input)
    }

    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, context: &mut Context) -> Verdict {
        self.record_sample(message, context);
        Verdict::Pass
    }

    fn handle_tick(&mut self, context: &mut Context) {
        let elapsed = context
            .now
            .uptime
            .saturating_sub(self.last_tick)
            .min(MAX_BURST_DURATION);
        self.last_tick = context.now.uptime;
        self.message_credit += elapsed.as_secs_f64() * self.messages_per_s as f64;
        while self.message_credit >= 1.0 {
            self.message_credit -= 1.0;
            if let Some(message) = self.draw_message(context) {
                context.send_message(Recipient::All, message);
            }
        }
    }
}
