//! The limits on the requests of one bank or operator, which all of its connections share.

use std::time::{Duration, Instant};

use dimora_types::{Operation, Refusal, SignedRequest, Submitter};

use crate::limits::ServiceLimits;
use crate::old_ids::OldIdLimit;
use crate::traffic::RateLimit;

/// The tokens for each byte of an operator or a node: about 40 signatures per second.
const COMMAND_BYTE_COST: usize = 16;

/// An operator's command has at most this many bytes of signatures. The rest is only hashed.
const MAX_COMMAND_SIGNATURE_BYTES: usize = 4 << 10;

/// No ordered read is larger, so a larger request need not be decoded.
const MAX_READ_BYTES: usize = 512;

/// For this long after an invalid signature, a member's requests are verified one by one.
const SUSPICION_DURATION: Duration = Duration::from_secs(30);

/// The least tokens that such a request takes, and the greatest rate that it may have. It costs several
/// times the CPU, and is likely worthless.
const MIN_SUSPECT_COST: usize = 20;
const MAX_SUSPECT_REQUESTS_PER_S: usize = 2500;

pub struct Member {
    restricted_bytes: RateLimit,
    writes: RateLimit,
    reads: RateLimit,
    pub old_ids: OldIdLimit,
    last_invalid_signature_at: Option<Instant>,
}

impl Member {
    pub fn new(limits: &ServiceLimits, now: Instant) -> Self {
        Self {
            restricted_bytes: RateLimit::new(&limits.restricted_bytes, now),
            writes: RateLimit::new(&limits.writes, now),
            reads: RateLimit::new(&limits.reads, now),
            old_ids: OldIdLimit::new(&limits.old_id_us, now),
            last_invalid_signature_at: None,
        }
    }

    pub fn record_invalid_signature(&mut self, now: Instant) {
        self.last_invalid_signature_at = Some(now);
    }

    pub fn is_suspect(&self, now: Instant) -> bool {
        self.last_invalid_signature_at
            .is_some_and(|time| now < time + SUSPICION_DURATION)
    }

    /// The further charge for a request of anyone but a bank that may pay.
    pub fn charge_restricted(
        &mut self,
        request: &SignedRequest,
        now: Instant,
    ) -> Result<(), Refusal> {
        let is_read = request.encoded_len() <= MAX_READ_BYTES
            && matches!(request.decode_operation(), Operation::Query { .. });
        if is_read {
            return Ok(());
        }
        let size_bytes = request.encoded_len();
        let signature_bytes = match request.submitter() {
            Submitter::Bank(_) => 0,
            Submitter::Operator(_) => size_bytes.min(MAX_COMMAND_SIGNATURE_BYTES),
            Submitter::Node(_) => size_bytes,
        };
        let token_count = size_bytes + (COMMAND_BYTE_COST - 1) * signature_bytes;
        (self.restricted_bytes.take_tokens(token_count as f64, now)).or(Err(Refusal::RateLimited))
    }

    pub fn charge_request(&mut self, request: &SignedRequest, now: Instant) -> Result<(), Refusal> {
        let is_suspect = self.is_suspect(now);
        let (rate, refusal) = if request.item_count() > 0 {
            (&mut self.writes, Refusal::Overloaded)
        } else {
            (&mut self.reads, Refusal::RateLimited)
        };
        let token_count = match is_suspect {
            true => MIN_SUSPECT_COST.max(rate.get_tokens_per_s() / MAX_SUSPECT_REQUESTS_PER_S),
            false => 1,
        };
        rate.take_tokens(token_count as f64, now).or(Err(refusal))
    }
}
