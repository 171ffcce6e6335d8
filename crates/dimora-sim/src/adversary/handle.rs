//! The set of active behaviours. It outlives the core, so a hostile node stays so after a restart.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use dimora_consensus::{CutContext, CutPolicy};
use dimora_types::{Height, NodeId, StateResponse};

use super::behavior::Behavior;
use super::spec::BehaviorSpec;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BehaviorId(u64);

#[derive(Default)]
pub(super) struct ActiveSet {
    /// In order of activation, which is the order in which the hooks run.
    pub behaviors: Vec<(BehaviorId, Box<dyn Behavior>)>,
    pub colluders: Vec<NodeId>,
    started_count: u64,
}

#[derive(Clone, Default)]
pub struct AdversaryHandle(Arc<Mutex<ActiveSet>>);

impl AdversaryHandle {
    pub fn start(&self, spec: BehaviorSpec) -> BehaviorId {
        self.start_custom(spec.build_behavior())
    }

    /// Starts a behaviour that has no [`BehaviorSpec`], such as one that a single test defines.
    pub fn start_custom(&self, behavior: Box<dyn Behavior>) -> BehaviorId {
        let mut active = self.lock_active_set();
        active.started_count += 1;
        let id = BehaviorId(active.started_count);
        active.behaviors.push((id, behavior));
        id
    }

    pub fn stop(&self, id: BehaviorId) {
        self.lock_active_set()
            .behaviors
            .retain(|(other, _)| *other != id);
    }

    /// Names the other hostile nodes. While a behaviour is active, the node sends no complaint
    /// about them or about itself.
    pub fn set_colluders(&self, colluders: Vec<NodeId>) {
        self.lock_active_set().colluders = colluders;
    }

    /// Returns what the node sends in place of `response`. Its storage builds that, without the core.
    pub fn filter_state(&self, mut response: StateResponse) -> StateResponse {
        for (_, behavior) in &mut self.lock_active_set().behaviors {
            behavior.alter_state(&mut response);
        }
        response
    }

    /// Returns the policy that the wrapped core must be built with.
    pub fn create_cut_policy(&self) -> Box<dyn CutPolicy> {
        Box::new(self.clone())
    }

    /// The guard must be released before a call into the core, which locks it for the cut policy.
    pub(super) fn lock_active_set(&self) -> MutexGuard<'_, ActiveSet> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl CutPolicy for AdversaryHandle {
    fn limit_heights(&mut self, context: &CutContext<'_>, heights: &mut [Height]) {
        for (_, behavior) in &mut self.lock_active_set().behaviors {
            behavior.limit_heights(context, heights);
        }
    }
}
