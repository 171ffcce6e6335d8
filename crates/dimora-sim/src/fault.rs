//! The faults that last from `Simulation::start_fault` to `Simulation::stop_fault`.

use std::time::Duration;

use dimora_types::NodeId;

use crate::adversary::coalition::Strategy;
use crate::adversary::{BehaviorSpec, Collusion, Identity};
use crate::network::LinkConditions;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FaultId(pub(crate) u64);

#[derive(Clone, Debug)]
pub enum Fault {
    /// The process runs nothing. Its clocks go on, and its sockets fill.
    Pause { node: NodeId },
    /// Every group commit takes `delay` longer.
    SlowDisk { node: NodeId, delay: Duration },
    /// Receiving a message, verifying a batch and executing a block each take `delay` longer.
    SlowCpu { node: NodeId, delay: Duration },
    /// The messages from all peers share one queue, which drains at `bytes_per_s`.
    SlowDownlink { node: NodeId, bytes_per_s: f64 },
    /// The wall clock steps by `step_ms`, and steps back when the fault stops.
    ClockStep { node: NodeId, step_ms: i64 },
    /// Applies to each link from one of `sources` to one of `targets`.
    Link {
        sources: Vec<NodeId>,
        targets: Vec<NodeId>,
        conditions: LinkConditions,
    },
    /// Nodes on different sides cannot reach each other. A real client is on the side of its bank's
    /// home node, and an imitated one reaches every node.
    Partition { sides: Vec<Vec<NodeId>> },
    /// No real client reaches any node. Imitated ones are not affected.
    BanksOffline,
    /// The node counts as faulty from then on, even after the behaviour stops.
    Hostile {
        node: NodeId,
        behavior: BehaviorSpec,
    },
    /// The members follow `strategy` together, and count as faulty from then on.
    Coalition {
        members: Vec<NodeId>,
        strategy: Strategy,
    },
    /// The members run `collusion` with the keys of `signers`, and count as faulty from then on.
    Collusion {
        members: Vec<NodeId>,
        signers: Vec<Identity>,
        collusion: Collusion,
    },
    /// A second process runs with the node's key and a copy of its disk. It exchanges data and
    /// votes with the nodes in `side`, and the first process with the others. The node counts as
    /// faulty from then on.
    Twin { node: NodeId, side: Vec<NodeId> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CrashKind {
    /// The process dies. Its unsynced writes stay in the page cache, and its connections close.
    Kill,
    /// Unsynced writes are lost or torn, the index is lost, and connections time out.
    PowerLoss,
}

/// Damage to data that had been synced. A node that suffers it counts as one of the f faults.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskDamage {
    Wipe,
    /// Goes back to the image of the last `Simulation::copy_disk`, or to an empty disk.
    Rollback,
    FlipBits {
        bit_count: usize,
    },
}

/// How a node's disk is replaced with a copy of the disk of `source`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Restore {
    pub source: NodeId,
    pub forgery: Option<BackupForgery>,
    /// If true, the copy holds the checkpoint and the later blocks only.
    pub is_snapshot: bool,
    /// If true, the owner skips `backup restore` and starts the node on the copy.
    pub is_in_place: bool,
}

/// All but `Cut` leave the checksums valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackupForgery {
    /// Blocks that one node has signed follow the log, and the checkpoint covers them.
    Tail,
    /// One bit of the checkpoint differs.
    Checkpoint,
    /// One bit of the account history differs.
    History,
    /// One file is truncated.
    Cut,
}
