//! One simulated machine, and the node process on it.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{Envelope, Input, Now, Replica};
use dimora_storage::{
    ExecutedBlock, Executor, LogWriter, Maintenance, Reader, SnapshotFetcher, StateServer,
};
use dimora_types::{
    Block, ClusterFile, Committee, Digest, GroupCommit, Height, NodeId, PeerMessage, PublicKey,
    SignedRequest, Timestamp, View,
};

use super::real_banks::{NodeService, ServiceTask};
use crate::adversary::{Adversary, AdversaryHandle};
use crate::checker::{SignedMessages, UnnoticedLoss, UnsyncedVotes};
use crate::disk::{DiskImage, SimulatedDisk};
use crate::fault::CrashKind;

/// The wall clock at the start of every simulation: 2027-01-15.
const START_TIME: Timestamp = Timestamp(1_800_000_000_000);

pub fn convert_to_wall_time(time: Duration) -> Timestamp {
    START_TIME.saturating_add(time)
}

/// Work for a process. It is dropped if the process is not running when it is due.
pub enum Task {
    Input(Input),
    /// A message on a connection that its sender opened with `key`.
    Receive {
        from: NodeId,
        key: PublicKey,
        message: PeerMessage,
    },
    Poll,
    Maintain,
    PollFetcher,
    Commit {
        writes: Box<GroupCommit>,
        then_send: Vec<Envelope>,
    },
    Execute(Arc<Block>),
    Submit {
        request: Arc<SignedRequest>,
        is_resend: bool,
    },
    Service(ServiceTask),
}

/// The sum of the faults that are active on a host.
#[derive(Clone, Debug, Default)]
pub struct HostConditions {
    pub is_paused: bool,
    pub disk_delay: Duration,
    pub cpu_delay: Duration,
    pub clock_offset_ms: i64,
    /// For a twin, the peers that it exchanges data and votes with.
    pub twin_side: Option<Vec<NodeId>>,
}

#[derive(Default)]
pub struct Host {
    pub node: NodeId,
    pub process: Option<Process>,
    /// Counts starts and crashes, which invalidate the tasks that were scheduled before.
    pub incarnation: u64,
    pub conditions: HostConditions,
    pub adversary: AdversaryHandle,
    /// Nothing is checked on a faulty host.
    pub is_faulty: bool,
    pub disk: SimulatedDisk,
    pub saved_image: DiskImage,
    /// The cluster file, once it has an update.
    pub cluster: Option<ClusterFile>,
    /// How the process ends when its disk fails, and how long it then stays down.
    pub planned_crash: Option<(CrashKind, Duration)>,
    /// Until this time the peers have not noticed that the process is gone.
    pub appears_alive_until: Duration,
    /// Set for good once synced data has been damaged.
    pub has_lost_data: bool,
    /// Set for good once a start may install a fetched snapshot, after which blocks and entries are missing.
    pub may_have_snapshot: bool,
    /// Present from the damage until the node reports it, or votes without having noticed.
    pub unnoticed_loss: Option<UnnoticedLoss>,
    /// The height of the last block that the store has reported durable.
    pub durable_height: Height,
    pub signed_messages: SignedMessages,
    /// The view and the time of the last complaint that the node has sent.
    pub last_complaint: Option<(View, Duration)>,
}

pub struct Process {
    pub core: Adversary<Replica>,
    /// The keys that the process knows.
    pub committee: Arc<Committee>,
    /// The senders of the messages that the core has read under old keys since its last poll.
    pub senders_under_old_keys: BTreeSet<NodeId>,
    pub writer: LogWriter,
    pub unsynced_votes: UnsyncedVotes,
    pub executor: Executor,
    pub reader: Reader,
    pub maintenance: Maintenance,
    pub state_server: StateServer,
    pub fetcher: Option<SnapshotFetcher>,
    pub started_at: Duration,
    /// The time of the earliest scheduled [`Task::Poll`].
    pub next_poll: Duration,
    /// The time at which the last scheduled block is executed.
    pub executor_busy_until: Duration,
    pub connected_peers: Vec<bool>,
    /// The tasks that became due during a pause.
    pub deferred_tasks: Vec<Task>,
    /// Blocks that are due. They stay here while execution waits for the repair of an earlier one.
    pub unexecuted_blocks: std::collections::VecDeque<Arc<Block>>,
    /// Executed blocks that hold a request of `waiting_requests` and lack a certificate.
    pub uncertified_blocks: BTreeMap<Height, (Arc<Block>, ExecutedBlock)>,
    pub waiting_requests: HashSet<Digest>,
    /// The uptime until which the imitated banks are refused at the admission window.
    pub window_enforced_until: Duration,
    /// Present with real banks.
    pub service: Option<NodeService>,
}

impl Host {
    pub fn read_clocks(&self, time: Duration) -> Now {
        let started_at = self
            .process
            .as_ref()
            .map_or(time, |process| process.started_at);
        let wall = convert_to_wall_time(time)
            .0
            .saturating_add_signed(self.conditions.clock_offset_ms);
        Now {
            uptime: time - started_at,
            wall: Timestamp(wall),
        }
    }
}
