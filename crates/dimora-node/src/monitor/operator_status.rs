//! Combines the core's status with the node's own figures.

use std::sync::Arc;
use std::time::Instant;

use dimora_types::{Problem, ReplicaStatus};

use super::links::LinkMonitor;
use super::service::ServiceMonitor;
use crate::core_status::CoreStatus;
use crate::membership::Membership;

#[derive(Clone)]
pub struct OperatorStatus {
    pub core: Arc<CoreStatus>,
    pub membership: Arc<Membership>,
    pub service: ServiceMonitor,
    pub links: LinkMonitor,
}

impl OperatorStatus {
    /// Returns the status that operators see.
    pub fn build_status(&self) -> ReplicaStatus {
        let mut status = ReplicaStatus::clone(&self.core.get_status());
        let is_available = self.core.check_availability().is_ok();
        let service = &self.service;
        service.complete_status(&mut status, is_available, Instant::now());
        status.links = self.links.list_links();
        let directory = self.membership.directory.read();
        let former_keys = directory.nodes().former_keys();
        for node in self.membership.cluster.committee().nodes() {
            if (former_keys.iter()).any(|key| key.node == node && key.revocation.is_none()) {
                status.problems.push(Problem::UnfinishedKeyChange { node });
            }
        }
        status
    }
}
