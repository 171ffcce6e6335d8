//! The threads that check the banks' signatures.
//!
//! All jobs of a round share one batch verification. If it fails, each lane and each group of
//! submissions is checked alone, and then each member of a failed lane or group. A bank that caused the
//! failure is kept out of shared verifications for a while. A hostile lane can cause more,
//! and its owner's links are charged for each invalid batch.

use std::sync::Arc;

use dimora_consensus::Input;
use dimora_service::Submission;
use dimora_types::{Digest, Refusal, SignedBatch, SignedRequest};

use super::CoreEvent;
use super::simd_verifier::{SignatureCheck, verify_signatures};
use super::verification_jobs::{Round, SHARE_SIGNATURE_COUNT};
use super::verification_queue::VerificationQueue;
use crate::banks::Shards;
use crate::config::NodeConfig;
use crate::context::Context;
use crate::error::NodeError;
use crate::lifecycle::Threads;

/// A single check costs as much as four in a group, so a failed round must not check all submissions singly.
const GROUP_SUBMISSION_COUNT: usize = 32;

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
    let era_id = context.cluster.era_id();
    let batched = round.batches.iter().flat_map(|batch| batch.requests());
    let requests = list_unsuspected(&round.submissions).chain(batched);
    let signature_count = requests.clone().count();
    (context.metrics.verification_round_signatures).observe(signature_count as f64);
    let is_round_valid = verify_together(era_id, requests);

    let mut submissions = round.submissions;
    for invalid in take_invalid_submissions(era_id, &mut submissions, is_round_valid) {
        shards.refuse_request(&invalid.request, &Refusal::InvalidSignature);
    }
    if !submissions.is_empty() {
        context.send_to_core(CoreEvent::Submissions(submissions));
    }
    for (batch, is_valid) in verify_batches(era_id, round.batches, is_round_valid) {
        context.send_input(Input::BatchVerified { batch, is_valid });
    }
    if signature_count >= SHARE_SIGNATURE_COUNT {
        context.wake_core();
    }
}

/// Returns each batch with its validity. `is_round_valid` is the result of a check that has covered all.
fn verify_batches(
    era_id: &Digest,
    mut batches: Vec<Arc<SignedBatch>>,
    is_round_valid: bool,
) -> Vec<(Arc<SignedBatch>, bool)> {
    batches.sort_by_key(|batch| batch.lane());
    let mut verdicts = Vec::with_capacity(batches.len());
    for lane in batches.chunk_by(|left, right| left.lane() == right.lane()) {
        let requests = lane.iter().flat_map(|batch| batch.requests());
        let is_lane_valid = is_round_valid || verify_together(era_id, requests);
        verdicts.extend((lane.iter()).map(|batch| is_lane_valid || batch.verify_requests(era_id)));
    }
    batches.into_iter().zip(verdicts).collect()
}

/// `is_round_valid` is the result of a check that has covered all but the suspect submissions.
fn take_invalid_submissions(
    era_id: &Digest,
    submissions: &mut Vec<Submission>,
    is_round_valid: bool,
) -> Vec<Submission> {
    let mut verdicts = Vec::with_capacity(submissions.len());
    for group in submissions.chunks(GROUP_SUBMISSION_COUNT) {
        let is_group_valid = is_round_valid || verify_together(era_id, list_unsuspected(group));
        verdicts.extend(group.iter().map(|submission| {
            (is_group_valid && !submission.is_suspect)
                || submission.request.verify_signature(era_id)
        }));
    }
    let mut verdicts = verdicts.into_iter();
    submissions
        .extract_if(.., |_| verdicts.next() != Some(true))
        .collect()
}

fn list_unsuspected(submissions: &[Submission]) -> impl Iterator<Item = &SignedRequest> + Clone {
    let unsuspected = submissions.iter().filter(|it| !it.is_suspect);
    unsuspected.map(|submission| &*submission.request)
}

fn verify_together<'a>(era_id: &Digest, requests: impl Iterator<Item = &'a SignedRequest>) -> bool {
    verify_signatures(requests.map(|request| SignatureCheck {
        key: request.public_key(),
        message: request.signing_digest(era_id),
        signature: request.signature(),
    }))
}

#[cfg(test)]
mod tests {
    use dimora_ledger::testing::TestCluster;
    use dimora_types::{BankId, Operation, Query, Submitter};

    use super::super::verification_jobs::tests::{create_batch, create_cluster_batch};
    use super::*;

    #[test]
    fn failed_round_finds_exactly_the_invalid_batches_in_the_order_of_each_lane() {
        let forge_batch = |lane, count| create_cluster_batch(&TestCluster::new(4, 2), lane, count);
        let batches = vec![
            create_batch(2, 10),
            forge_batch(1, 11),
            create_batch(1, 12),
            create_batch(2, 13),
            forge_batch(0, 14),
        ];
        let verdicts = verify_batches(TestCluster::new(4, 1).file.era_id(), batches, false);
        let verdicts: Vec<_> = (verdicts.iter())
            .map(|(batch, is_valid)| (batch.requests().len(), *is_valid))
            .collect();
        let expected = [(14, false), (11, false), (12, true), (10, true), (13, true)];
        assert_eq!(verdicts, expected);
    }

    #[test]
    fn exactly_the_invalid_submissions_are_taken_and_the_others_keep_their_order() {
        let cluster = TestCluster::new(4, 1);
        let other_cluster = TestCluster::new(4, 2);
        let era_id = cluster.file.era_id();
        let is_suspect = |index: u8| index.is_multiple_of(10);
        // The second case has only suspects' invalid signatures, so that the round is valid.
        for invalid_indexes in [&[0, 31, 32, 70, 99][..], &[10, 90]] {
            let create_submission = |index| {
                let signer = if invalid_indexes.contains(&index) {
                    &other_cluster
                } else {
                    &cluster
                };
                let operation = Operation::Query {
                    nonce: [index; 16],
                    query: Query::Accounts,
                };
                Submission {
                    request: signer.sign_request(Submitter::Bank(BankId(1)), &operation),
                    is_resend: false,
                    is_suspect: is_suspect(index),
                }
            };
            let list_digests =
                |items: &[Submission]| Vec::from_iter(items.iter().map(|it| it.request.digest()));
            let mut submissions: Vec<_> = (0..100).map(create_submission).collect();
            let is_round_valid = verify_together(era_id, list_unsuspected(&submissions));
            assert_eq!(
                is_round_valid,
                invalid_indexes.iter().copied().all(is_suspect)
            );
            let mut expected_valid = list_digests(&submissions);
            let expected_invalid: Vec<_> = (invalid_indexes.iter())
                .map(|index| expected_valid[usize::from(*index)])
                .collect();
            expected_valid.retain(|digest| !expected_invalid.contains(digest));
            let invalid = take_invalid_submissions(era_id, &mut submissions, is_round_valid);
            assert_eq!(list_digests(&invalid), expected_invalid);
            assert_eq!(list_digests(&submissions), expected_valid);
        }
    }
}
