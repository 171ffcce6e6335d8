//! Tells a full uplink from an entry node that reads slowly.
//!
//! The upload window follows the entry node's confirmations, so that node can throttle the bank. While large
//! requests queue for the window, f+1 nodes therefore get them in turn, and then the fastest of those.

use std::collections::BTreeMap;
use std::time::Duration;

use dimora_types::NodeId;

use crate::dispatcher::Dispatcher;

const MIN_TRIAL_DURATION: Duration = Duration::from_secs(1);
const RATE_LIFETIME: Duration = Duration::from_secs(60);
/// A node keeps the uploads unless another has been this many times faster.
const MIN_RATE_RATIO: f64 = 1.5;

#[derive(Default)]
pub(crate) struct UploadRates {
    /// The node that has confirmed every upload since that time, and their bytes.
    trial: Option<(NodeId, Duration, usize)>,
    /// Bytes per second, with the time of the measurement.
    rates: BTreeMap<NodeId, (f64, Duration)>,
}

impl Dispatcher {
    /// `node` has confirmed an upload of `byte_count` bytes.
    pub(crate) fn compare_upload_rates(&mut self, node: NodeId, byte_count: usize, now: Duration) {
        let UploadRates { trial, rates } = &mut self.upload_rates;
        if self.upload_queue.len() == 0 || self.config.entry_node.is_some() {
            *trial = None;
            return;
        }
        if node != self.router.get_entry_node() {
            return;
        }
        let Some((_, started_at, trial_bytes)) = trial.as_mut().filter(|it| it.0 == node) else {
            *trial = Some((node, now, 0));
            return;
        };
        *trial_bytes += byte_count;
        if now < *started_at + MIN_TRIAL_DURATION {
            return;
        }
        let rate = *trial_bytes as f64 / (now - *started_at).as_secs_f64();
        *trial = Some((node, now, 0));
        rates.retain(|_, (_, measured_at)| now < *measured_at + RATE_LIFETIME);
        rates.insert(node, (rate, now));
        let mut candidates = (self.router.ranking().iter().copied())
            .filter(|other| self.router.health(*other).get_failure(now).is_none());
        let next_node = if rates.len() < self.router.weak_quorum {
            candidates.find(|other| !rates.contains_key(other))
        } else {
            candidates.find(|other| {
                rates
                    .get(other)
                    .is_some_and(|it| it.0 > MIN_RATE_RATIO * rate)
            })
        };
        if let Some(next_node) = next_node {
            self.router.promote(next_node);
        }
    }
}
