//! The limits of one bank or operator, which all of its connections share.

use std::time::Duration;

use dimora_types::{Operation, Refusal, SignedRequest, TokenBucket};

use crate::config::BankLimits;
use crate::gauge::Gauge;

/// The rate of requests other than reads from a suspended bank, an operator or a node. The first
/// moves no money, and execution checks the signatures inside the others on its one thread.
const RESTRICTED_BYTES_PER_S: usize = 64 << 10;

/// The tokens for each byte of an operator or a node: about 40 signatures per second.
const COMMAND_BYTE_COST: usize = 16;

/// A command's signatures fit in this size. The rest lists actions, and costs a token per 16 bytes.
const MAX_SIGNATURE_BYTES: usize = 4 << 10;
const ACTION_BYTES_PER_TOKEN: usize = 16;

/// No ordered read is larger, so a larger request need not be decoded.
const MAX_READ_BYTES: usize = 512;

/// The tags of a lookup that cost as much as one request.
const TAGS_PER_WRITE: usize = 16;

/// For this long after an invalid signature, a member's requests are verified one by one.
const SUSPICION_DURATION: Duration = Duration::from_secs(30);

/// The tokens that such a request takes. It costs three times the CPU, and is likely worthless.
const SUSPECT_REQUEST_COST: usize = 20;

/// Each shows the usage of the member that was served last.
pub struct MemberGauges {
    pub restricted_bytes: Gauge,
    pub writes: Gauge,
    pub reads: Gauge,
}

impl MemberGauges {
    pub fn new(limits: BankLimits) -> Self {
        Self {
            restricted_bytes: Gauge::new("restricted_bytes_per_s", RESTRICTED_BYTES_PER_S),
            writes: Gauge::new("bank_writes_per_s", limits.writes_per_s.get() as usize),
            reads: Gauge::new("bank_reads_per_s", limits.reads_per_s.get() as usize),
        }
    }
}

/// A bucket that refills its gauge's capacity once per second.
#[derive(Default)]
struct Bucket(Option<TokenBucket<Duration>>);

impl Bucket {
    fn take(&mut self, amount: usize, gauge: &mut Gauge, now: Duration) -> Result<(), Refusal> {
        let capacity = gauge.capacity as f64;
        let bucket = self
            .0
            .get_or_insert(TokenBucket::new(capacity, capacity, now));
        let is_allowed = bucket.try_take(amount as f64, now);
        gauge.usage = bucket.used_tokens().min(capacity) as usize;
        gauge.hit_count += u64::from(!is_allowed);
        is_allowed.then_some(()).ok_or(Refusal::Overloaded)
    }
}

#[derive(Default)]
pub struct Member {
    restricted_bytes: Bucket,
    writes: Bucket,
    reads: Bucket,
    suspect_until: Duration,
}

impl Member {
    pub fn record_invalid_signature(&mut self, now: Duration) {
        self.suspect_until = now + SUSPICION_DURATION;
    }

    pub fn is_suspect(&self, now: Duration) -> bool {
        now < self.suspect_until
    }

    /// The further charge for a request of anyone but a bank that may pay.
    pub fn charge_restricted(
        &mut self,
        request: &SignedRequest,
        gauges: &mut MemberGauges,
        now: Duration,
    ) -> Result<(), Refusal> {
        let is_read = request.encoded_len() <= MAX_READ_BYTES
            && matches!(request.decode_operation(), Operation::Query { .. });
        if is_read {
            return Ok(());
        }
        let byte_count = request.encoded_len();
        let cost = match request.submitter().as_bank() {
            Some(_) => byte_count,
            None => {
                COMMAND_BYTE_COST * byte_count.min(MAX_SIGNATURE_BYTES)
                    + byte_count / ACTION_BYTES_PER_TOKEN
            }
        };
        self.restricted_bytes
            .take(cost, &mut gauges.restricted_bytes, now)
    }

    pub fn charge_request(
        &mut self,
        request: &SignedRequest,
        gauges: &mut MemberGauges,
        now: Duration,
    ) -> Result<(), Refusal> {
        let cost = if self.is_suspect(now) {
            SUSPECT_REQUEST_COST
        } else {
            1
        };
        let (rate, gauge) = if request.transfer_count() > 0 {
            (&mut self.writes, &mut gauges.writes)
        } else {
            (&mut self.reads, &mut gauges.reads)
        };
        rate.take(cost, gauge, now)
    }

    /// A lookup can make the node seal a batch, so it counts as a write.
    pub fn charge_lookup(
        &mut self,
        tag_count: usize,
        gauges: &mut MemberGauges,
        now: Duration,
    ) -> Result<(), Refusal> {
        self.writes
            .take(1 + tag_count / TAGS_PER_WRITE, &mut gauges.writes, now)
    }
}
