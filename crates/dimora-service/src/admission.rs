//! A request's way from its connection, through the fair queue and the window, to its certificate.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Digest, Height, NodeMessage, Refusal, RequestStage, SignedBatch, SignedRequest, Submitter,
};

use crate::api::{ConnectionId, ServiceEffect, Submission};
use crate::index::get_request_key;
use crate::pending::{PendingRequest, State};
use crate::service::BankService;

/// A request that has waited this long for the window is refused, before its signature check.
pub const MAX_QUEUE_DELAY: Duration = Duration::from_millis(200);

/// The work of one certified batch. It returns once the executor has finished the blocks that it had
/// then, so a queue there counts like any other. A stalled master leaves the executor idle.
pub struct Delivery {
    executing_height: Height,
    /// `None` for a batch that an earlier process has sealed.
    baseline: Option<Duration>,
    /// The member, the work and the time of admission of each request.
    requests: Vec<(Submitter, u64, Duration)>,
}

impl BankService {
    /// Authenticates `request`, and charges it to the credit of `connection`.
    pub(crate) fn count_submission(
        &mut self,
        connection: ConnectionId,
        request: &SignedRequest,
        now: Duration,
    ) -> Result<(), Refusal> {
        let (submitter, key) = (request.submitter(), request.public_key());
        (self.directory.authenticate(submitter, &key)).map_err(|_| Refusal::UnknownKey)?;
        // Otherwise anyone could use up a bank's limits, or replay its read and see the outcome.
        let session = self
            .connections
            .get_mut(&connection)
            .filter(|it| it.key == key);
        session.ok_or(Refusal::NotAuthorized)?.submitter = Some(submitter);
        (self.credit).record_submission(submitter, connection, request.compute_work(), now);
        Ok(())
    }

    /// Unless this refuses, `connection` gets its answer later.
    pub(crate) fn accept_request(
        &mut self,
        connection: ConnectionId,
        request: Arc<SignedRequest>,
        is_resend: bool,
        now: Duration,
    ) -> Result<(), Refusal> {
        self.count_submission(connection, &request, now)?;
        let submitter = request.submitter();
        if let Err(refusal) = &self.availability {
            self.credit.request_announcement(submitter, connection);
            return Err(refusal.clone());
        }
        let member = self.members.entry(submitter).or_default();
        let bank = submitter
            .as_bank()
            .and_then(|id| self.directory.get_bank(id));
        if bank.is_none_or(|bank| bank.is_suspended) {
            member.charge_restricted(&request, &mut self.member_gauges, now)?;
        }
        member.charge_request(&request, &mut self.member_gauges, now)?;
        if let Some(PendingRequest { waiters, .. }) = self.pending.get_mut(&request.digest()) {
            waiters.retain(|other| *other != connection && self.connections.contains_key(other));
            waiters.push(connection);
        } else if let Some(receipt) = self.index.find_receipt(&request) {
            self.send_message(connection, receipt);
        } else {
            self.insert_request(connection, request, is_resend, now)?;
        }
        Ok(())
    }

    fn insert_request(
        &mut self,
        connection: ConnectionId,
        request: Arc<SignedRequest>,
        is_resend: bool,
        now: Duration,
    ) -> Result<(), Refusal> {
        let is_watched =
            self.index.get_stage(&get_request_key(&request)) == RequestStage::Certified;
        // A client overshoots its credit by what is on the way.
        if !is_watched
            && self.credit.get_holding(request.submitter()) >= 2 * self.credit.max_level()
        {
            self.credit_hit_count += 1;
            return Err(Refusal::Overloaded);
        }
        let digest = request.digest();
        self.pending.insert(PendingRequest {
            request,
            waiters: vec![connection],
            received_at: now,
            state: State::Watched,
        })?;
        if !is_watched {
            self.queue_request(digest, is_resend, now);
        }
        Ok(())
    }

    pub(crate) fn queue_request(&mut self, digest: Digest, is_resend: bool, now: Duration) {
        if let Some(pending) = self.pending.get_mut(&digest) {
            (pending.state, pending.received_at) = (State::Queued, now);
            let submitter = pending.request.submitter();
            (self.credit).charge_work(submitter, pending.request.compute_work());
            self.queue.push_request(submitter, digest, is_resend);
        }
    }

    /// Passes requests on to their signature check while the window has room.
    pub(crate) fn admit_requests(&mut self, now: Duration) {
        let mut queue = std::mem::take(&mut self.queue);
        while self.lookups.has_passed_fence(self.resume_fence)
            && self.window.has_room()
            && queue.serve_next(|digest| self.admit_request(digest, now))
        {}
        self.queue = queue;
    }

    /// Returns the work that was admitted. The request may have been answered while it was queued.
    fn admit_request(&mut self, digest: Digest, now: Duration) -> u64 {
        let Some(pending) = self.pending.get_mut(&digest) else {
            return 0;
        };
        if pending.state != State::Queued {
            return 0;
        }
        let request = pending.request.clone();
        let (submitter, work) = (request.submitter(), request.compute_work());
        if self.index.get_stage(&get_request_key(&request)) == RequestStage::Certified {
            pending.state = State::Watched;
            self.credit.release_work(submitter, work);
            return 0;
        }
        pending.state = State::Admitted { admitted_at: now };
        self.window.take_work(work);
        let is_suspect = self
            .members
            .get(&submitter)
            .is_some_and(|it| it.is_suspect(now));
        self.effects.push_back(ServiceEffect::Verify(Submission {
            request,
            is_suspect,
        }));
        work
    }

    pub(crate) fn refuse_late_requests(&mut self, now: Duration) {
        let (mut late, mut max_delay) = (Vec::new(), Duration::ZERO);
        self.queue
            .retain_requests(|digest| match self.pending.get_mut(digest) {
                Some(PendingRequest {
                    state: State::Queued,
                    received_at,
                    ..
                }) => {
                    let delay = now - *received_at;
                    max_delay = max_delay.max(delay);
                    late.extend((delay >= MAX_QUEUE_DELAY).then_some(*digest));
                    delay < MAX_QUEUE_DELAY
                }
                _ => false,
            });
        self.queue_delay_ms.usage = max_delay.as_millis() as usize;
        self.queue_delay_ms.hit_count += late.len() as u64;
        for digest in late {
            self.refuse_request(digest, &Refusal::Overloaded, now);
        }
    }

    pub(crate) fn record_batch(&mut self, batch: &Arc<SignedBatch>) {
        if !self.index.add_batch(batch) {
            return;
        }
        let work = batch.requests().iter().map(|it| it.compute_work()).sum();
        self.fair_share.record_work(batch.lane(), work);
        if Some(batch.lane()) != self.node {
            return;
        }
        let mut delivery = Delivery {
            executing_height: self
                .index
                .get_executing_heights()
                .map_or(Height(0), |it| *it.end()),
            baseline: self.baselines.remove(&batch.height()),
            requests: Vec::with_capacity(batch.requests().len()),
        };
        self.baselines = self.baselines.split_off(&batch.height());
        for request in batch.requests() {
            if let Some(pending) = self.pending.get_mut(&request.digest())
                && let State::Admitted { admitted_at } = pending.state
            {
                pending.state = State::Certified;
                delivery
                    .requests
                    .push((request.submitter(), request.compute_work(), admitted_at));
            }
        }
        if !delivery.requests.is_empty() {
            self.deliveries.push_back(delivery);
        }
    }

    pub(crate) fn return_credit(&mut self, now: Duration) {
        let executing = self.index.get_executing_heights();
        let is_due = |it: &mut Delivery| {
            (executing.as_ref()).is_none_or(|heights| it.executing_height < *heights.start())
        };
        while let Some(delivery) = self.deliveries.pop_front_if(is_due) {
            let (mut total_work, mut newest) = (0, Duration::ZERO);
            for (submitter, work, admitted_at) in delivery.requests {
                self.credit.release_work(submitter, work);
                total_work += work;
                newest = newest.max(admitted_at);
            }
            let due_at = delivery.baseline.map_or(now, |baseline| newest + baseline);
            (self.window).record_delivery(total_work, now.saturating_sub(due_at), now);
        }
    }

    /// Removes a request from the table, and from what it is charged to.
    pub(crate) fn remove_request(&mut self, digest: &Digest) -> Option<PendingRequest> {
        let pending = self.pending.remove(digest)?;
        let work = pending.request.compute_work();
        if let State::Admitted { .. } = pending.state {
            self.window.cancel_work(work);
        }
        if let State::Queued | State::Admitted { .. } = pending.state {
            self.credit.release_work(pending.request.submitter(), work);
        }
        Some(pending)
    }

    /// Removes the request, if it is pending, and tells its waiters why.
    pub(crate) fn refuse_request(&mut self, digest: Digest, refusal: &Refusal, now: Duration) {
        let Some(pending) = self.remove_request(&digest) else {
            return;
        };
        if *refusal == Refusal::InvalidSignature {
            let member = self.members.entry(pending.request.submitter()).or_default();
            member.record_invalid_signature(now);
        }
        self.send_refusals(pending.waiters, digest, refusal);
    }

    pub(crate) fn send_refusals(
        &mut self,
        waiters: Vec<ConnectionId>,
        request_digest: Digest,
        refusal: &Refusal,
    ) {
        for waiter in waiters {
            let refusal = refusal.clone();
            self.send_message(
                waiter,
                NodeMessage::Refusal {
                    request_digest,
                    refusal,
                },
            );
        }
    }
}
