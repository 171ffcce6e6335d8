//! The liveness check, for a cluster whose benign faults have healed.

use std::fmt::Write as _;
use std::time::Duration;

use dimora_types::{
    Amount, BankId, Currency, Digest, NodeId, Operation, Outcome, Role, Submitter, Transfer,
    TransferId,
};

use super::{CONDITION_INTERVAL, Simulation};
use crate::violation::{Property, Violation};

impl Simulation {
    /// Requires that within `timeout` every request sent so far gets a receipt, and that each
    /// running correct node votes, holds every saved block and carries a request on its own lane.
    pub fn check_progress(&mut self, timeout: Duration) -> Result<(), Violation> {
        let deadline = self.now + timeout;
        self.run_for(Duration::ZERO)?;
        let started_at = self.now;
        for node in self.list_running_correct_nodes() {
            self.submit_probe(node);
        }
        let mut requests: Vec<_> = self.pending_requests.keys().copied().collect();
        let are_answered = self.run_until(timeout, |simulation| {
            requests.retain(|request| simulation.is_pending(request));
            requests.is_empty()
        })?;
        if !are_answered {
            let entry_nodes = requests
                .iter()
                .map(|request| self.pending_requests[request].first_node);
            let entry_nodes: std::collections::BTreeSet<_> = entry_nodes.collect();
            let count = requests.len();
            return Err(self.describe_stall(format!(
                "{count} requests via {entry_nodes:?} lack a receipt"
            )));
        }
        // This includes the nodes that have started meanwhile.
        let mut nodes = self.list_running_correct_nodes();
        self.await_lanes(nodes.clone(), started_at, deadline)?;
        let (saved_height, owners) = (self.saved_height, nodes.clone());
        let is_current = |simulation: &Self, node: &NodeId| {
            let status = simulation.get_status(*node);
            status.is_some_and(|status| {
                status.role == Role::Voting
                    && !status
                        .recovering_lanes
                        .iter()
                        .any(|lane| owners.contains(lane))
                    && status.block_height >= saved_height
            })
        };
        self.run_until(deadline.saturating_sub(self.now), |simulation| {
            nodes.retain(|node| !is_current(simulation, node));
            nodes.is_empty()
        })?;
        if !nodes.is_empty() {
            return Err(
                self.describe_stall(format!("{nodes:?} do not vote at block {saved_height}"))
            );
        }
        Ok(())
    }

    /// Requires that `node` has `role` within `timeout`.
    pub fn await_role(
        &mut self,
        node: NodeId,
        role: Role,
        timeout: Duration,
    ) -> Result<(), Violation> {
        let has_role = |it: &Self| {
            it.get_status(node)
                .is_some_and(|status| status.role == role)
        };
        match self.run_until(timeout, has_role)? {
            true => Ok(()),
            false => Err(self.describe_stall(format!("node {node} is not {role:?}"))),
        }
    }

    /// Requires that within `timeout` a new transfer gets an outcome that does not blame its times.
    pub fn check_payment(&mut self, timeout: Duration) -> Result<(), Violation> {
        let (now, id) = (self.wall_time(), TransferId(self.random.draw_bytes()));
        let mut transfer = Transfer::new(id, BankId(2), Amount(1), Currency::EUR, now);
        transfer.expires_at = Some(now.saturating_add(timeout));
        let operation = Operation::Transfers(vec![transfer]);
        let request = self.submit_under_current_key(BankId(1), &operation, timeout)?;
        let reason = match self.find_outcome(&request) {
            Some(Outcome::Transfers(results)) => results[0].status.reason(),
            Some(_) => None,
            None => Some("unanswered"),
        };
        match reason {
            Some(
                reason @ ("unanswered" | "expired" | "created_too_long_ago" | "created_in_future"),
            ) => Err(self.describe_stall(format!("a new transfer is {reason}"))),
            _ => Ok(()),
        }
    }

    /// Submits `operation`, waits for up to `timeout`, and returns the digest of the last request. If the
    /// nodes refuse a request because the operators have replaced its key, the bank signs it again.
    fn submit_under_current_key(
        &mut self,
        bank: BankId,
        operation: &Operation,
        timeout: Duration,
    ) -> Result<Digest, Violation> {
        let deadline = self.now + timeout;
        loop {
            let signed = self.workload.sign_request(Submitter::Bank(bank), operation);
            let key = signed.public_key();
            let request = self.submit_request(signed, None);
            self.run_until(deadline - self.now, |it| !it.is_pending(&request))?;
            let directory = self.history.reference().0.directory();
            let is_key_valid = directory.authenticate(Submitter::Bank(bank), &key).is_ok();
            if is_key_valid || self.now >= deadline || self.find_outcome(&request).is_some() {
                return Ok(request);
            }
            self.run_for(CONDITION_INTERVAL.min(deadline - self.now))?;
        }
    }

    fn find_outcome(&self, request: &Digest) -> Option<&Outcome> {
        let requests = self.history.blocks().flat_map(|block| block.requests());
        (requests.zip(self.history.outcomes()))
            .find_map(|(it, outcome)| (it.digest() == *request).then_some(outcome))
    }

    /// Requires that within `timeout` every lane orders a new request, whatever its owner has done before.
    pub fn check_all_lanes(&mut self, timeout: Duration) -> Result<(), Violation> {
        self.await_lanes(
            self.committee.nodes().collect(),
            self.now,
            self.now + timeout,
        )
    }

    /// Waits until each of `lanes` has carried a request that was first sent at `start` or later. A
    /// receipt of a probe does not show that, since another lane may have copied the probe.
    fn await_lanes(
        &mut self,
        mut lanes: Vec<NodeId>,
        start: Duration,
        deadline: Duration,
    ) -> Result<(), Violation> {
        loop {
            let completions = self.record.completions.iter().rev();
            for completion in completions.take_while(|it| it.completed_at >= start) {
                lanes.retain(|lane| *lane != completion.lane || completion.submitted_at < start);
            }
            if lanes.is_empty() {
                return Ok(());
            }
            if self.now >= deadline {
                return Err(
                    self.describe_stall(format!("the lanes {lanes:?} order no new request"))
                );
            }
            let probes: Vec<_> = lanes.iter().map(|lane| self.submit_probe(*lane)).collect();
            self.run_until(deadline - self.now, |simulation| {
                !probes.iter().any(|probe| simulation.is_pending(probe))
            })?;
        }
    }

    fn list_running_correct_nodes(&self) -> Vec<NodeId> {
        let mut nodes = self.get_correct_nodes();
        nodes.retain(|node| self.hosts[node.index()].process.is_some());
        nodes
    }

    fn describe_stall(&self, mut detail: String) -> Violation {
        for status in self
            .committee
            .nodes()
            .filter_map(|node| self.get_status(node))
        {
            let instances = status.instances.iter();
            let instances: Vec<_> = instances
                .map(|instance| {
                    (
                        instance.view.master.0,
                        instance.view.rotation,
                        instance.committed_height,
                    )
                })
                .collect();
            let (node, role, height) = (status.node, status.role, status.block_height);
            let mark = if self.hosts[node.index()].is_faulty {
                " (faulty)"
            } else {
                ""
            };
            let _ = write!(
                detail,
                "\n  node {node}{mark}: {role:?}, block {height}, instances {instances:?}, acks{}, recovering lanes {:?}",
                self.hosts[node.index()].signed_messages.format_acks(),
                status.recovering_lanes
            );
        }
        Violation {
            property: Property::Progress,
            at: self.now,
            detail,
        }
    }
}
