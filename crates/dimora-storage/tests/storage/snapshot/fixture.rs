//! Three peers that serve a snapshot, and the checks of its installation.

use std::sync::Arc;
use std::time::Duration;

use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::*;

use crate::script::{Script, create_options, list_files};

pub const NODE: NodeId = NodeId(3);
/// The first peer that the node asks for pages.
pub const FIRST_PEER: NodeId = NodeId(0);
/// Of equal offers the node takes this peer's.
pub const LAST_PEER: NodeId = NodeId(2);
const STEP_DURATION: Duration = Duration::from_millis(100);

pub type Filter<'a> = &'a dyn Fn(NodeId, StateResponse) -> Option<StateResponse>;

pub fn pass_response(_: NodeId, response: StateResponse) -> Option<StateResponse> {
    Some(response)
}

/// Its memtable holds all ids, so that a start does not write every shard of an index.
pub fn open_store(script: &Script, disk: &SimulatedDisk) -> Result<Store, StorageError> {
    let options = StoreOptions {
        id_memtable_record_count: 10_000,
        ..create_options()
    };
    Store::open(Arc::new(disk.clone()), &script.cluster.file, options)
}

/// Three peers with equal stores.
pub struct Peers<'a> {
    pub script: &'a Script,
    pub store: Store,
    pub server: StateServer,
    pub report: LagReport,
    pub now: Duration,
    pub served_page_count: usize,
    /// The peers' last block that a commit certificate covers.
    pub agreed_height: Height,
}

impl<'a> Peers<'a> {
    pub fn start(script: &'a Script, height: Height) -> Self {
        let store = script.open_store(&SimulatedDisk::default()).unwrap();
        let mut peers = Self {
            script,
            server: StateServer::new(store.reader.clone()),
            store,
            report: LagReport {
                target_height: 0,
                is_next_block_unavailable: false,
                confirmed_keys: Some(Arc::new(script.cluster.file.committee().clone())),
            },
            now: Duration::ZERO,
            served_page_count: 0,
            agreed_height: Height::MAX,
        };
        peers.advance(height);
        peers
    }

    pub fn advance(&mut self, height: Height) {
        self.script.advance_store(&mut self.store, height);
        let group = GroupCommit {
            certificates: vec![self.script.get_step(height).certificate.clone()],
            ..GroupCommit::default()
        };
        self.store.writer.commit(&group).unwrap();
        self.store.executor.write_checkpoint().unwrap();
        self.report.target_height = height;
    }

    pub fn serve_request(&mut self, request: StateRequest) -> Option<StateResponse> {
        let response = self.server.serve_request(NODE, request, self.now).unwrap();
        response.or_else(|| Some(self.server.take_agreed_response(self.agreed_height)?.1))
    }

    /// Returns true if the snapshot is complete within `duration_s`.
    pub fn serve_fetcher(
        &mut self,
        fetcher: &mut SnapshotFetcher,
        duration_s: u64,
        filter: Filter,
    ) -> Result<bool, StorageError> {
        let deadline = self.now + Duration::from_secs(duration_s);
        while self.now < deadline && !fetcher.is_complete() {
            self.now += STEP_DURATION;
            fetcher.record_lag(self.report.clone(), self.now);
            for (peer, request) in fetcher.poll_requests(self.now)? {
                let response = self.serve_request(request);
                if let Some(StateResponse::Pages { pages, .. }) = &response {
                    self.served_page_count += pages.0.len();
                }
                if let Some(response) = response.and_then(|it| filter(peer, it)) {
                    fetcher.handle_response(peer, &response, self.now)?;
                }
            }
        }
        Ok(fetcher.is_complete())
    }

    pub fn fetch_snapshot(
        &mut self,
        disk: &SimulatedDisk,
        filter: Filter,
    ) -> Result<bool, StorageError> {
        let store = open_store(self.script, disk)?;
        self.serve_fetcher(&mut SnapshotFetcher::new(store.reader, NODE, 0), 15, filter)
    }
}

/// Each transfer has a permanent marker, and later blocks repeat earlier ids.
pub fn create_script() -> Script {
    Script::generate_undated(60, 8)
}

/// Requires the state at `height`, the right results of the later blocks, and then the whole history.
pub fn check_installation(script: &Script, disk: &SimulatedDisk, height: Height) {
    let mut store = open_store(script, disk).unwrap();
    assert_eq!(store.executor.ledger().height(), height);
    assert_eq!(store.reader.get_last_height(), height);
    assert!(store.reader.is_history_incomplete() || store.reader.get_first_height() > height);
    assert!(!(list_files(disk, "").iter()).any(|name| name.starts_with("snapshot-")));
    script.advance_store(&mut store, script.last_height());
    script.repair_store(&store.reader);
    script.check_reads(&store.reader);
    assert!(!store.reader.lacks_history());
    store.writer.close().unwrap();
    drop(store.executor);
    assert_eq!(script.verify_disk(disk).unwrap().first_height, 1);
}
