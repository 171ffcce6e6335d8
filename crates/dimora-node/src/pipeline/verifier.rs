//! The threads that check the banks' signatures.
//!
//! All jobs of a round share one batch verification. If it fails, each job is checked alone, and a
//! bank that caused the failure is kept out of shared verifications for a while. A hostile lane can
//! cause more, and its owner's links are charged for each invalid batch.

use std::sync::Arc;

use dimora_consensus::Input;
use dimora_types::Digest;

use super::request_verifier::RequestVerifier;
use super::verification_queue::{Round, VerificationQueue};
use crate::config::NodeConfig;
use crate::core_inbox::{CoreEvent, CoreInbox};
use crate::core_priority::CorePriority;
use crate::error::NodeError;
use crate::lifecycle::Threads;
use crate::monitor::metrics::Metrics;

/// Dropping this handle ends the threads.
pub struct Verifier(Arc<VerificationQueue>);

impl Verifier {
    pub fn spawn(
        threads: &mut Threads,
        core: &CoreInbox,
        priority: &Arc<CorePriority>,
        metrics: &Arc<Metrics>,
        config: &NodeConfig,
    ) -> Result<Self, NodeError> {
        let lane_count = config.cluster.committee().node_count();
        let delay = metrics.verification_delay_ms.clone();
        let queue = VerificationQueue::new(lane_count, config.verify_interval, delay);
        let verifier = Self(Arc::new(queue));
        for _ in 0..config.verifier_thread_count.get() {
            let (queue, core, metrics) = (verifier.0.clone(), core.clone(), metrics.clone());
            let (era_id, priority) = (*config.cluster.era_id(), priority.clone());
            threads.spawn("verify", move || {
                queue.process_rounds(|round| {
                    priority.yield_to_core();
                    verify_round(&era_id, &core, &metrics, round);
                });
                Ok(())
            })?;
        }
        Ok(verifier)
    }

    pub fn queue(&self) -> &Arc<VerificationQueue> {
        &self.0
    }
}

impl Drop for Verifier {
    fn drop(&mut self) {
        self.0.close();
    }
}

fn verify_round(era_id: &Digest, core: &CoreInbox, metrics: &Metrics, round: Round) {
    let (is_round_valid, signature_count) = verify_together(era_id, &round);
    metrics
        .verification_round_signatures
        .observe(signature_count as f64);

    let mut results = Vec::with_capacity(round.submissions.len());
    for submission in round.submissions {
        let is_valid = (is_round_valid && !submission.is_suspect)
            || submission.request.verify_signature(era_id);
        results.push((submission, is_valid));
    }
    if !results.is_empty() {
        core.send_event(CoreEvent::Submissions(results));
    }
    for batch in round.batches {
        let is_valid = is_round_valid || batch.verify_requests(era_id);
        core.send_input(Input::BatchVerified { batch, is_valid });
    }
}

/// Checks every signature of `round` except those of suspect banks, and returns their number too.
fn verify_together(era_id: &Digest, round: &Round) -> (bool, usize) {
    let submitted = round
        .submissions
        .iter()
        .filter(|submission| !submission.is_suspect);
    let requests = submitted
        .map(|submission| &submission.request)
        .chain(round.batches.iter().flat_map(|batch| batch.requests()));
    let (mut verifier, mut signature_count) = (RequestVerifier::default(), 0);
    for request in requests {
        let message = request.signing_digest(era_id);
        verifier.add(&request.public_key(), &message, &request.signature());
        signature_count += 1;
    }
    (signature_count == 0 || verifier.verify(), signature_count)
}
