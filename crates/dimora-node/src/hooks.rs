//! The parts of a node that a test can replace. [`crate::run`] always uses the defaults, so no
//! configuration makes the production binary misbehave.

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use dimora_consensus::{Core, CutPolicy, Replica};
use dimora_storage::Disk;
use dimora_transport::{Connector, TcpConnector};
use dimora_types::{NodeMessage, StateResponse, Timestamp, convert_to_ms};

pub type WallClock = Arc<dyn Fn() -> Timestamp + Send + Sync>;

/// Receives each message that is about to be sent to a client, and returns what to send instead.
pub type ResponseFilter = Arc<dyn Fn(NodeMessage) -> Option<NodeMessage> + Send + Sync>;

/// Receives each response with state for a peer, and returns what to send instead.
pub type StateFilter = Arc<dyn Fn(StateResponse) -> StateResponse + Send + Sync>;

pub type DiskWrapper = Box<dyn FnOnce(Arc<dyn Disk>) -> Arc<dyn Disk> + Send>;

pub struct Hooks {
    pub wrap_core: Box<dyn FnOnce(Replica) -> Box<dyn Core> + Send>,
    pub cut_policy: Option<Box<dyn CutPolicy>>,
    /// Receives the locked data directory.
    pub wrap_disk: DiskWrapper,
    /// Receives the locked archive directory.
    pub wrap_archive: DiskWrapper,
    pub wall_clock: WallClock,
    /// Opens the connections to other nodes.
    pub connector: Arc<dyn Connector>,
    pub response_filter: ResponseFilter,
    pub state_filter: StateFilter,
}

impl Default for Hooks {
    fn default() -> Self {
        Self {
            wrap_core: Box::new(|replica| Box::new(replica)),
            cut_policy: None,
            wrap_disk: Box::new(|disk| disk),
            wrap_archive: Box::new(|disk| disk),
            wall_clock: Arc::new(read_system_clock),
            connector: Arc::new(TcpConnector),
            response_filter: Arc::new(Some),
            state_filter: Arc::new(|response| response),
        }
    }
}

fn read_system_clock() -> Timestamp {
    Timestamp(convert_to_ms(
        SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default(),
    ))
}
