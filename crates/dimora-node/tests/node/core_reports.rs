//! Records when a node's core reports too few voters, so that a test can tell a true `NoQuorum` from one
//! that the rest of the node has made up.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use dimora_consensus::{Admission, Core, CoreWrapper, Now};
use dimora_node::Hooks;
use dimora_types::{ReplicaStatus, SignedRequest};

#[derive(Default)]
pub struct CoreReports {
    status_count: AtomicU64,
    /// The value of `status_count` when the core last lacked a quorum or refused a request.
    last_shortage_index: AtomicU64,
}

impl CoreReports {
    /// Observes the core that `hooks` builds.
    pub fn attach(hooks: &mut Hooks) -> Arc<Self> {
        let reports = Arc::<Self>::default();
        let wrap_core = std::mem::replace(&mut hooks.wrap_core, Hooks::default().wrap_core);
        let shared = reports.clone();
        hooks.wrap_core = Box::new(|replica| Box::new(ObservedCore(wrap_core(replica), shared)));
        reports
    }

    pub fn count_statuses(&self) -> u64 {
        self.status_count.load(Ordering::SeqCst)
    }

    /// Includes the status before `status_count`, since the node may not have published the last one yet.
    pub fn has_shortage_since(&self, status_count: u64) -> bool {
        self.last_shortage_index.load(Ordering::SeqCst) + 1 >= status_count
    }

    fn record_shortage(&self) {
        (self.last_shortage_index).store(self.count_statuses(), Ordering::SeqCst);
    }
}

struct ObservedCore(Box<dyn Core>, Arc<CoreReports>);

impl CoreWrapper for ObservedCore {
    fn inner(&self) -> &dyn Core {
        &*self.0
    }

    fn inner_mut(&mut self) -> &mut dyn Core {
        &mut *self.0
    }

    fn submit_request(
        &mut self,
        request: Arc<SignedRequest>,
        is_resend: bool,
        now: Now,
    ) -> Admission {
        let admission = self.0.submit_request(request, is_resend, now);
        if matches!(admission, Admission::Unavailable { .. }) {
            self.1.record_shortage();
        }
        admission
    }

    fn get_status(&self, now: Now) -> ReplicaStatus {
        let status = self.0.get_status(now);
        self.1.status_count.fetch_add(1, Ordering::SeqCst);
        if status.voting_node_count < status.quorum {
            self.1.record_shortage();
        }
        status
    }
}
