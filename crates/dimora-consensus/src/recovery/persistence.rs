//! The recovery's part of the journal. A crash at any point must neither hide a loss nor forget a floor.

use dimora_types::RecoveredState;

use super::Recovery;
use crate::agreement::{Agreement, Instance};
use crate::environment::Environment;
use crate::journal::JournalRecord;
use crate::lanes::{Lane, Lanes};

impl Recovery {
    /// Restores the floors, and compares this node's own lane in the log with its last ack of it.
    pub fn restore_records(
        &mut self,
        env: &Environment,
        recovered: &RecoveredState,
        records: &[JournalRecord],
        lanes: &mut Lanes,
        agreement: &mut Agreement,
    ) {
        let own_lane = lanes.own(env);
        let acked = own_lane.own_ack().stored;
        // The lane's chain does not reach the batches of an epoch whose origin is undelivered.
        let logged_height = (recovered.pending_batches.iter())
            .filter(|batch| batch.lane() == env.node)
            .map(|batch| batch.height())
            .fold(own_lane.store().delivered().height, u64::max);
        let lane_height = logged_height.max(acked.height);
        self.stored_lane_height = lane_height;
        for record in records {
            match record {
                JournalRecord::UnconfirmedStart { lane_height } => {
                    self.stored_lane_height = *lane_height
                }
                JournalRecord::DataLost => self.has_lost_data = true,
                JournalRecord::Floors {
                    lanes: ack_floors,
                    instances: vote_floors,
                } => {
                    lanes.restore_floors(ack_floors);
                    for (id, floor) in env.committee.instances().zip(vote_floors) {
                        agreement.set_vote_floor(id, *floor);
                    }
                }
                _ => {}
            }
        }
        let lacks_acked_batch = acked.height > logged_height && !acked.is_epoch_origin();
        if recovered.is_log_damaged || lacks_acked_batch {
            lanes.end_own_epoch(env, lane_height);
        }
    }

    pub fn build_floor_record(&self, lanes: &Lanes, agreement: &Agreement) -> JournalRecord {
        if self.has_lost_data {
            return JournalRecord::DataLost;
        }
        JournalRecord::Floors {
            lanes: lanes.iter().map(Lane::ack_floor).collect(),
            instances: agreement
                .instances()
                .iter()
                .map(Instance::vote_floor)
                .collect(),
        }
    }

    pub fn build_start_record(&self) -> Option<JournalRecord> {
        let lane_height = self.stored_lane_height;
        (!self.is_probe_complete).then_some(JournalRecord::UnconfirmedStart { lane_height })
    }

    /// Notes that the group commit which starts now is a checkpoint.
    pub fn record_checkpoint(&mut self) {
        self.is_checkpoint_in_flight = self.is_awaiting_checkpoint;
    }

    pub fn handle_durable(&mut self) {
        if self.is_checkpoint_in_flight {
            self.is_checkpoint_in_flight = false;
            self.is_awaiting_checkpoint = false;
        }
    }
}
