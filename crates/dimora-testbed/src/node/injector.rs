//! Applies the runner's commands to the node's core, disk, clock and answers.

use std::collections::BTreeMap;
use std::io::stdin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};

use anyhow::Result;
use dimora_client::read_wall_clock;
use dimora_sim::adversary::{AdversaryHandle, BehaviorId, BehaviorSpec};
use dimora_storage::Disk;
use dimora_types::{Answer, NodeMessage, Timestamp};
use parking_lot::Mutex;
use rustix::process::{Signal, getpid, kill_process};

use super::disk::{DiskFaults, FaultDisk};
use super::links::ResettableConnector;
use super::protocol::{NodeCommand, NodeFaults};
use crate::child::read_message;

#[derive(Default)]
struct State {
    /// `None` until the node has opened its data directory.
    disk: Option<FaultDisk>,
    disk_faults: DiskFaults,
    /// By occurrence index.
    behaviors: BTreeMap<usize, BehaviorId>,
}

#[derive(Default)]
pub(super) struct FaultInjector {
    pub adversary: AdversaryHandle,
    pub connector: ResettableConnector,
    clock_offset_ms: AtomicI64,
    is_forging: AtomicBool,
    state: Mutex<State>,
}

impl FaultInjector {
    /// Returns when standard input is closed.
    pub fn serve_commands(&self) -> Result<()> {
        while let Ok(command) = read_message(&mut stdin()) {
            match command {
                NodeCommand::SetFaults(faults) => self.set_faults(faults)?,
                NodeCommand::ResetLinks => self.connector.reset_links(),
                NodeCommand::CutPower { seed } => {
                    let state = self.state.lock();
                    let count = state
                        .disk
                        .as_ref()
                        .map_or(Ok(0), |disk| disk.cut_power(seed))?;
                    eprintln!("testbed: power loss, {count} unsynced changes dropped");
                    kill_process(getpid(), Signal::KILL)?;
                }
            }
        }
        Ok(())
    }

    pub fn set_faults(&self, faults: NodeFaults) -> Result<()> {
        let mut state = self.state.lock();
        state.disk_faults = faults.disk;
        state
            .disk
            .iter()
            .for_each(|disk| disk.set_faults(faults.disk));
        self.clock_offset_ms
            .store(faults.clock_offset_ms, Ordering::Relaxed);
        self.adversary.set_colluders(faults.colluders);
        for (_, id) in state
            .behaviors
            .extract_if(.., |index, _| !faults.behaviors.contains_key(index))
        {
            self.adversary.stop(id);
        }
        let mut is_forging = false;
        for (index, json) in faults.behaviors {
            let spec: BehaviorSpec = serde_json::from_str(&json)?;
            is_forging |= spec == BehaviorSpec::Forge;
            state
                .behaviors
                .entry(index)
                .or_insert_with(|| self.adversary.start(spec));
        }
        self.is_forging.store(is_forging, Ordering::Relaxed);
        Ok(())
    }

    pub fn wrap_disk(&self, disk: Arc<dyn Disk>, can_lose_power: bool) -> Arc<dyn Disk> {
        let (mut state, disk) = (self.state.lock(), FaultDisk::new(disk, can_lose_power));
        disk.set_faults(state.disk_faults);
        Arc::new(state.disk.insert(disk).clone())
    }

    /// Unlocks the data directory of a node that has stopped.
    pub fn release_disk(&self) {
        self.state.lock().disk = None;
    }

    pub fn read_clock(&self) -> Timestamp {
        let offset_ms = self.clock_offset_ms.load(Ordering::Relaxed);
        Timestamp(read_wall_clock().0.saturating_add_signed(offset_ms))
    }

    /// Forges statement pages. Balances and sequence numbers stay consistent, and all forging nodes
    /// return the same false page, so only the comparison of f+1 answers can reveal it.
    pub fn filter_response(&self, mut message: NodeMessage) -> NodeMessage {
        if let NodeMessage::Answer {
            result: Ok(Answer::History(entries)),
            ..
        } = &mut message
            && self.is_forging.load(Ordering::Relaxed)
        {
            entries.iter_mut().for_each(|entry| entry.id.0.reverse());
        }
        message
    }
}
