//! The path of a request: from a bank through an entry node, and back as a verified receipt.
//!
//! Unless `real_banks` takes the request, an imitation of the client library resends it through a
//! second node after a timeout or a refusal, and through f+1 soon after. It moves to the node whose lane
//! carried its request.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{Admission, Core};
use dimora_types::{
    AdminAction, BankId, BlockCertificate, Digest, NodeId, Operation, Query, Receipt,
    SignedRequest, Submitter,
};

use super::host::Task;
use super::{Simulation, Step};
use crate::banks::{Load, LoadId, PendingRequest};
use crate::record::Completion;
use crate::violation::{CheckResult, require};

const RESEND_INTERVAL: Duration = Duration::from_millis(500);
/// The time from the first resend until f+1 nodes have the request.
const SPREAD_DELAY: Duration = Duration::from_millis(300);
/// The interval once every node has been tried.
const BACKOFF_INTERVAL: Duration = Duration::from_secs(2);
const WINDOW_DURATION: Duration = Duration::from_secs(10);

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

    /// Sends one read through `node` alone, and returns its digest.
    pub fn submit_probe(&mut self, node: NodeId) -> Digest {
        let operation = self.workload.build_query(Query::Accounts);
        let request = self
            .workload
            .sign_request(Submitter::Bank(BankId(1)), &operation);
        self.submit_request(request, Some(node))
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
        let pending = (self.pending_requests.values()).map(|it| (it.submitted_at, self.now));
        let answered =
            (self.record.completions.iter()).map(|it| (it.submitted_at, it.completed_at));
        let periods = answered.chain(pending).filter(|period| period.0 >= start);
        let waits = periods.map(|(submitted_at, end)| end - submitted_at);
        waits.max().unwrap_or_default()
    }

    /// Returns the thousandths of the requests that were first sent in `period` and have no receipt within
    /// `max_wait`. Real banks must not retry, or each failed attempt counts as a request.
    pub fn compute_lost_per_mille(&self, period: Range<Duration>, max_wait: Duration) -> usize {
        let completions = self.record.completions.iter();
        let completions = completions.filter(|it| period.contains(&it.submitted_at));
        let failed_times = self.record.failed_attempts.iter().map(|it| it.started_at);
        let pending_times = self.pending_requests.values().map(|it| it.submitted_at);
        let unanswered_times = failed_times.chain(pending_times);
        let unanswered_count = unanswered_times.filter(|it| period.contains(it)).count();
        let late_count = (completions.clone().filter(|it| it.wait() > max_wait)).count();
        1000 * (unanswered_count + late_count) / (unanswered_count + completions.count()).max(1)
    }

    pub(super) fn generate_request(&mut self, id: LoadId) {
        let wall_time = self.wall_time();
        if let Some(load) = self.loads.get(&id) {
            let time = self.now + self.random.draw_interval(load.requests_per_s);
            self.queue.push(time, Step::GenerateRequest(id));
            let request = self.workload.draw_request(load, wall_time);
            self.submit_request(request, None);
        }
    }

    pub(super) fn submit_request(
        &mut self,
        request: Arc<SignedRequest>,
        only_node: Option<NodeId>,
    ) -> Digest {
        let (digest, bank) = (request.digest(), request.submitter().as_bank());
        self.history.trust_signature(&request);
        let entry_node = self.entry_nodes.get(&bank).copied();
        let pending = PendingRequest {
            request,
            submitted_at: self.now,
            saved_height: self.saved_height,
            first_node: only_node.or(entry_node).unwrap_or(self.get_home_node(bank)),
            fails_over: only_node.is_none(),
            attempt_count: 0,
        };
        self.pending_requests.insert(digest, pending);
        if self.config.real_banks.is_none() || bank.is_none() || only_node.is_some() {
            self.send_attempt(digest, 0);
        } else if let Err((property, detail)) = self.submit_to_client(digest) {
            self.queue.push(self.now, Step::Fail(property, detail));
        }
        digest
    }

    /// A bank is in the region of its home node, which is also its first entry node.
    pub(super) fn get_home_node(&self, bank: Option<BankId>) -> NodeId {
        NodeId((bank.map_or(0, |bank| bank.0 as usize) % self.committee.node_count()) as u8)
    }

    fn get_request_delay(&self, request: &SignedRequest, node: NodeId) -> Duration {
        self.get_bank_delay(request.submitter().as_bank(), node)
    }

    pub(super) fn get_bank_delay(&self, bank: Option<BankId>, node: NodeId) -> Duration {
        let topology = &self.config.topology;
        let home = self.get_home_node(bank);
        topology.get_delay(topology.node_regions[home.index()], node) + topology.bank_rtt / 2
    }

    /// Makes the next attempt, unless the request has a receipt or has had more attempts than
    /// `attempt_count` by now.
    pub(super) fn send_attempt(&mut self, digest: Digest, attempt_count: usize) {
        let (node_count, max_faulty) = (self.committee.node_count(), self.committee.max_faulty());
        let pending = self.pending_requests.get_mut(&digest);
        let Some(pending) = pending.filter(|pending| pending.attempt_count == attempt_count) else {
            return;
        };
        pending.attempt_count += 1;
        let offset = if pending.fails_over { attempt_count } else { 0 };
        let (host, request) = (
            (pending.first_node.index() + offset) % node_count,
            pending.request.clone(),
        );
        let timeout = match offset {
            0 => RESEND_INTERVAL,
            1 if offset < max_faulty => SPREAD_DELAY,
            _ if offset < max_faulty => Duration::ZERO,
            _ if offset < node_count => RESEND_INTERVAL,
            _ => BACKOFF_INTERVAL,
        };
        let resend = Step::Resend {
            request: digest,
            attempt_count: attempt_count + 1,
        };
        self.queue.push(self.now + timeout, resend);
        let arrival = self.now + self.get_request_delay(&request, self.hosts[host].node);
        if self.hosts[host].process.is_none() && self.now >= self.hosts[host].appears_alive_until {
            return self.send_refusal(host, &request);
        }
        let host = self.choose_host(self.hosts[host].node);
        let task = Task::Submit {
            request,
            is_resend: attempt_count > 0,
        };
        self.queue.push(
            arrival,
            Step::Task {
                host,
                incarnation: None,
                task,
            },
        );
    }

    /// Returns the host that a bank reaches at the address of `node`, which may be a twin.
    pub(super) fn choose_host(&mut self, node: NodeId) -> usize {
        let twins = (0..self.hosts.len()).filter(|other| self.hosts[*other].node == node);
        let running: Vec<_> = twins
            .filter(|other| self.hosts[*other].process.is_some())
            .collect();
        if running.len() > 1 {
            self.random.choose_value(&running)
        } else {
            node.index()
        }
    }

    /// A refusal makes the bank fail over at once, until f+1 nodes have refused.
    fn send_refusal(&mut self, host: usize, request: &SignedRequest) {
        let pending = self.pending_requests.get(&request.digest());
        let pending = pending.filter(|pending| pending.fails_over);
        let attempt_count = pending.map_or(usize::MAX, |pending| pending.attempt_count);
        if attempt_count <= self.committee.max_faulty() {
            let time = self.now + self.get_request_delay(request, self.hosts[host].node);
            self.queue.push(
                time,
                Step::Resend {
                    request: request.digest(),
                    attempt_count,
                },
            );
        }
    }

    pub(super) fn admit_request(
        &mut self,
        host: usize,
        request: Arc<SignedRequest>,
        is_resend: bool,
    ) {
        let now = self.hosts[host].read_clocks(self.now);
        let is_full = self.is_window_full(host, now.uptime);
        let process = self.get_process(host);
        let admission = match is_full {
            true => Admission::Overloaded,
            false => process.core.submit_request(request.clone(), is_resend, now),
        };
        match admission {
            Admission::Accepted | Admission::AlreadyCertified => {
                process.waiting_requests.insert(request.digest());
            }
            Admission::Overloaded | Admission::Unavailable { .. } => {
                self.record.refusal_count += 1;
                self.send_refusal(host, &request);
            }
        }
    }

    /// Without the service no queue absorbs a burst, so the admission window applies only once a long delay
    /// has reduced it below its initial size, and until it has refused nothing for `WINDOW_DURATION`.
    fn is_window_full(&mut self, host: usize, uptime: Duration) -> bool {
        let node_count = self.committee.node_count();
        let initial_bytes = self.config.consensus.get_initial_window_bytes(node_count);
        let process = self.get_process(host);
        let window = process.core.get_window_usage();
        let is_enforced =
            window.limit_bytes < initial_bytes || uptime < process.window_enforced_until;
        let is_full = is_enforced && window.used_bytes >= window.limit_bytes;
        if is_full {
            process.window_enforced_until = uptime + WINDOW_DURATION;
        }
        is_full
    }

    pub(super) fn send_receipts(&mut self, host: usize, certificate: &Arc<BlockCertificate>) {
        let height = certificate.header.height;
        let Some((block, executed)) = self.get_process(host).uncertified_blocks.remove(&height)
        else {
            return;
        };
        for (index, request) in block.requests().enumerate() {
            if self
                .get_process(host)
                .waiting_requests
                .remove(&request.digest())
                && let Some(proof) = executed.build_proof(index)
            {
                let time = self.now + self.get_request_delay(request, self.hosts[host].node);
                let receipt = Receipt {
                    certificate: certificate.clone(),
                    proof,
                };
                self.queue
                    .push(time, Step::DeliverReceipt(Box::new(receipt)));
            }
        }
    }

    pub(super) fn accept_receipt(&mut self, receipt: &Receipt) -> CheckResult {
        let digest = receipt.request_digest();
        if !self.is_pending(&digest) {
            return Ok(());
        }
        if !self.history.verify_receipt(receipt) {
            self.record.invalid_receipt_count += 1;
            return Ok(());
        }
        self.complete_request(receipt)
    }

    /// Ends the request of a receipt that its bank has verified.
    pub(super) fn complete_request(&mut self, receipt: &Receipt) -> CheckResult {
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
        if pending.fails_over && lane != pending.first_node {
            self.entry_nodes.insert(bank, lane);
        }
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
        });
        Ok(())
    }
}
