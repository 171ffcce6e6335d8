//! The banks' applications, which call their clients and wait for verified receipts.
//!
//! After an error an application submits the same request again, so a refusal counts as a wait.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use dimora_dispatch::ClientError;
use dimora_types::{
    AdminAction, BankId, Digest, NodeId, Operation, Receipt, SignedRequest, Submitter,
};

use super::{Simulation, Step};
use crate::banks::{Load, LoadId, PendingRequest};
use crate::record::{Attempt, Completion};
use crate::violation::{CheckResult, require};

impl Simulation {
    pub fn start_load(&mut self, load: Load) -> LoadId {
        self.last_id += 1;
        let id = LoadId(self.last_id);
        let time = self.now + self.random.draw_interval(load.requests_per_s);
        self.queue.push(time, Step::GenerateRequest(id));
        self.loads.insert(id, load);
        id
    }

    pub fn stop_load(&mut self, id: LoadId) {
        self.loads.remove(&id);
    }

    /// Sends one request, with failover, and returns its digest.
    pub fn submit_operation(&mut self, bank: BankId, operation: &Operation) -> Digest {
        let request = self.workload.sign_request(Submitter::Bank(bank), operation);
        self.submit_request(request, None)
    }

    /// Has the operators execute `action` after their pending command.
    pub(super) fn submit_action(&mut self, action: AdminAction) {
        self.workload.queue_action(action);
        self.submit_queued_action();
    }

    fn submit_queued_action(&mut self) {
        if let Some(request) = self.workload.sign_queued_action() {
            self.submit_request(request, None);
        }
    }

    pub fn is_pending(&self, request: &Digest) -> bool {
        self.pending_requests.contains_key(request)
    }

    pub fn pending_request_count(&self) -> usize {
        self.pending_requests.len()
    }

    /// Returns the longest wait of any request, answered or not.
    pub fn get_longest_wait(&self) -> Duration {
        self.get_longest_wait_since(Duration::ZERO)
    }

    /// Like [`Self::get_longest_wait`], for the requests that were first sent at `start` or later.
    pub fn get_longest_wait_since(&self, start: Duration) -> Duration {
        let periods = self.list_waits().map(|(_, period)| period);
        let waits = periods
            .filter(|it| it.start >= start)
            .map(|it| it.end - it.start);
        waits.max().unwrap_or_default()
    }

    /// Lists each request's bank and the period of its wait. That of a pending request ends now.
    pub fn list_waits(&self) -> impl Iterator<Item = (Option<BankId>, Range<Duration>)> {
        let completions = self.record.completions.iter();
        let answered = completions.map(|it| (it.bank, it.submitted_at..it.completed_at));
        let pending = (self.pending_requests.values())
            .map(|it| (it.request.submitter().as_bank(), it.submitted_at..self.now));
        answered.chain(pending)
    }

    pub(super) fn generate_request(&mut self, id: LoadId) {
        let wall_time = self.wall_time();
        if let Some(load) = self.loads.get(&id) {
            let time = self.now + self.random.draw_interval(load.requests_per_s);
            self.queue.push(time, Step::GenerateRequest(id));
            let request = self.workload.draw_request(load, wall_time);
            if let Some(node) = load.injected_node {
                self.inject_request(request.clone(), node);
            }
            self.submit_request(request, None);
        }
    }

    /// With `direct_node`, the request goes to that node alone.
    pub(super) fn submit_request(
        &mut self,
        request: Arc<SignedRequest>,
        direct_node: Option<NodeId>,
    ) -> Digest {
        let digest = request.digest();
        self.history.trust_signature(&request);
        let pending = PendingRequest {
            request,
            submitted_at: self.now,
            saved_height: self.saved_height,
            direct_node,
            attempt_started_at: None,
        };
        self.pending_requests.insert(digest, pending);
        self.start_attempt(digest);
        digest
    }

    pub(super) fn start_attempt(&mut self, digest: Digest) {
        let Some(pending) = self.pending_requests.get_mut(&digest) else {
            return;
        };
        pending.attempt_started_at = Some(self.now);
        match (pending.request.clone(), pending.direct_node) {
            (request, Some(node)) => self.send_direct_read(request, node),
            (request, None) => self.call_client(request),
        }
    }

    pub(super) fn finish_attempt(
        &mut self,
        digest: Digest,
        result: Result<Receipt, ClientError>,
    ) -> CheckResult {
        let Some(pending) = self.pending_requests.get(&digest) else {
            return Ok(());
        };
        let (submitter, key) = (pending.request.submitter(), pending.request.public_key());
        self.record.attempts.push(Attempt {
            bank: submitter.as_bank(),
            started_at: pending.attempt_started_at.unwrap_or(pending.submitted_at),
            finished_at: self.now,
            error: result.as_ref().err().map(ClientError::reason),
        });
        let error = match result {
            Ok(receipt) => return self.accept_receipt(&receipt),
            Err(error) => error,
        };
        self.print_trace(format_args!("{submitter:?}: {error}"));
        // No node admits a request whose key the operators have replaced meanwhile.
        let directory = self.history.reference().0.directory();
        let has_current_key = directory.authenticate(submitter, &key).is_ok();
        match self.config.retry_delay.filter(|_| has_current_key) {
            Some(delay) => {
                let time = self.now + delay / 2 + self.random.draw_up_to(delay);
                self.queue.push(time, Step::StartAttempt(digest));
            }
            None => _ = self.pending_requests.remove(&digest),
        }
        Ok(())
    }

    /// `receipt` has been verified.
    pub(super) fn accept_receipt(&mut self, receipt: &Receipt) -> CheckResult {
        let view = self.history.check_receipt(receipt)?;
        let Some(pending) = self.pending_requests.remove(&receipt.request_digest()) else {
            return Ok(());
        };
        let (height, lane, bank) = (
            receipt.height(),
            receipt.lane(),
            pending.request.submitter().as_bank(),
        );
        require!(
            Receipt,
            height > pending.saved_height,
            "{:?} was sent after block {} was saved, and is answered from block {height}",
            pending.request,
            pending.saved_height
        );
        self.saved_height = self.saved_height.max(height);
        self.workload
            .record_outcome(&pending.request, receipt.outcome());
        self.submit_queued_action();
        let (submitted_at, completed_at) = (pending.submitted_at, self.now);
        self.record.completions.push(Completion {
            bank,
            submitted_at,
            completed_at,
            height,
            view,
            lane,
            transfer_count: pending.request.transfer_count(),
        });
        Ok(())
    }
}
