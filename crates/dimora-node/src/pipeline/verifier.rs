//! The threads that check the banks' signatures.
//!
//! All jobs of a round share one batch verification. If it fails, each job is checked alone, and a
//! bank that caused the failure is kept out of shared verifications for a while. A hostile lane can
//! cause more, and its owner's links are charged for each invalid batch.

use std::sync::Arc;

use dimora_consensus::Input;
use dimora_types::{BatchVerifier, Digest, Refusal};

use super::CoreEvent;
use super::verification_queue::{Round, VerificationQueue};
use crate::banks::Shards;
use crate::config::NodeConfig;
use crate::context::Context;
use crate::error::NodeError;
use crate::lifecycle::Threads;

/// Dropping this handle ends the threads.
pub struct Verifier(Arc<VerificationQueue>);

impl Verifier {
    pub fn spawn(
        threads: &mut Threads,
        context: &Arc<Context>,
        config: &NodeConfig,
        queue: Arc<VerificationQueue>,
        shards: &Arc<Shards>,
    ) -> Result<Self, NodeError> {
        let verifier = Self(queue);
        for _ in 0..config.verifier_thread_count.get() {
            let queue = verifier.0.clone();
            let context = context.clone();
            let shards = shards.clone();
            threads.spawn("verify", move || {
                queue.process_rounds(|round| verify_round(&context, &shards, round));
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

fn verify_round(context: &Context, shards: &Shards, round: Round) {
    let cluster_id = context.cluster.cluster_id();
    let (is_round_valid, signature_count) = verify_together(cluster_id, &round);
    context
        .metrics
        .verification_round_signatures
        .observe(signature_count as f64);

    let mut submissions = round.submissions;
    submissions.retain(|submission| {
        let is_valid = (is_round_valid && !submission.is_suspect)
            || submission.request.verify_signature(cluster_id);
        if !is_valid {
            shards.refuse_request(&submission.request, &Refusal::InvalidSignature);
        }
        is_valid
    });
    if !submissions.is_empty() {
        context.send_to_core(CoreEvent::Submissions(submissions));
    }
    for batch in round.batches {
        let is_valid = is_round_valid || batch.verify_requests(cluster_id);
        context.send_input(Input::BatchVerified { batch, is_valid });
    }
}

/// Checks every signature of `round` except those of suspect banks, and returns their number too.
fn verify_together(cluster_id: &Digest, round: &Round) -> (bool, usize) {
    let submitted = round
        .submissions
        .iter()
        .filter(|submission| !submission.is_suspect);
    let requests = submitted
        .map(|submission| &submission.request)
        .chain(round.batches.iter().flat_map(|batch| batch.requests()));
    let (mut verifier, mut signature_count) = (BatchVerifier::default(), 0);
    for request in requests {
        let message = request.signing_digest(cluster_id);
        verifier.add(&request.public_key(), &message, &request.signature());
        signature_count += 1;
    }
    (signature_count == 0 || verifier.verify(), signature_count)
}
