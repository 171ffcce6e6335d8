//! Derives everything that follows from the recorded inputs, in the order of a transfer's path.

use dimora_types::InstanceId;

use super::Replica;

impl Replica {
    pub(super) fn advance(&mut self) {
        self.needs_advance = false;
        self.advance_lanes();
        self.advance_views();
        for id in self.env.committee.instances() {
            self.advance_instance(id);
        }
        self.deliver_blocks();
    }

    fn advance_lanes(&mut self) {
        let master_lock = self.agreement.master().lock().map(AsRef::as_ref);
        let notices = self.lanes.advance(&self.env, master_lock, &mut self.outbox);
        self.dispatch(notices);
    }

    fn advance_views(&mut self) {
        let Self { env, outbox, .. } = self;
        let notices = (self.agreement).advance_views(env, &self.lanes, &self.peers, outbox);
        self.dispatch(notices);
    }

    /// The notices are handled before the vote, since a commit of the master can end a backup's suspension.
    fn advance_instance(&mut self, id: InstanceId) {
        let excess_latency = self.replacement.get_excess_latency();
        let notices = self.agreement.advance_instance(
            &self.env,
            id,
            excess_latency,
            &self.lanes,
            &self.peers,
            &mut self.outbox,
        );
        self.dispatch(notices);
        if !(self.replacement).are_votes_suspended(&self.env, id, &self.lanes, &self.agreement) {
            self.agreement.cast_votes(&self.env, id, &mut self.outbox);
        }
    }

    fn deliver_blocks(&mut self) {
        let Self { lanes, outbox, .. } = self;
        let notices = (self.execution).record_stored_ancestors(&self.agreement, lanes, outbox);
        self.dispatch(notices);
        let Self { lanes, outbox, .. } = self;
        let notices = (self.execution).deliver_blocks(&self.env, lanes, &self.peers, outbox);
        self.dispatch(notices);
    }
}
