//! Loss of the quorum, and failures of a node's own resources.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use dimora_node::{Hooks, Node, NodeError};
use dimora_storage::{Disk, DiskFile};
use dimora_types::Refusal;
use tokio::time::timeout;

use crate::fixture::{Cluster, TEST_TIMEOUT, get_bank_key};
use crate::settlement::settle_transfer;

/// A disk or a file whose syncs fail once `has_failed` is set.
struct Faulty<T> {
    inner: T,
    has_failed: Arc<AtomicBool>,
}

impl Faulty<Arc<dyn Disk>> {
    fn wrap_file(&self, inner: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        Arc::new(Faulty {
            inner,
            has_failed: self.has_failed.clone(),
        })
    }
}

impl Disk for Faulty<Arc<dyn Disk>> {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(self.inner.create_file(name)?))
    }
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(self.inner.open_file(name)?))
    }
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }
    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        self.inner.rename_file(source, target)
    }
    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name)
    }
    fn sync_directory(&self) -> io::Result<()> {
        self.inner.sync_directory()
    }
}

impl DiskFile for Faulty<Arc<dyn DiskFile>> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.inner.read_at(offset, buffer)
    }
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.inner.write_at(offset, bytes)
    }
    fn get_size(&self) -> io::Result<u64> {
        self.inner.get_size()
    }
    fn set_size(&self, size: u64) -> io::Result<()> {
        self.inner.set_size(size)
    }
    fn sync(&self) -> io::Result<()> {
        if self.has_failed.load(Ordering::Relaxed) {
            return Err(io::Error::other("injected sync failure"));
        }
        self.inner.sync()
    }
}

#[tokio::test]
async fn failed_sync_stops_the_node_and_the_others_go_on() {
    let has_failed = Arc::new(AtomicBool::new(false));
    let mut cluster = Cluster::start_with(|index, _, hooks| {
        if index == 2 {
            let has_failed = has_failed.clone();
            hooks.wrap_disk = Box::new(|inner| Arc::new(Faulty { inner, has_failed }));
        }
    })
    .await;
    let mut bank = cluster.connect(2, get_bank_key(1)).await;
    has_failed.store(true, Ordering::Relaxed);

    let node = cluster.take_node(2);
    timeout(TEST_TIMEOUT, node.wait_for_stop()).await.unwrap();
    assert!(bank.receive().await.is_err());
    let error = node.stop().unwrap_err();
    assert!(matches!(error, NodeError::Storage(_)));
    assert!(
        error.to_string().contains("injected sync failure"),
        "{error}"
    );
    settle_transfer(&cluster.create_client(1), 1).await;
}

#[tokio::test]
async fn pending_request_is_refused_when_the_quorum_is_lost() {
    let mut cluster = Cluster::start().await;
    let mut bank = cluster.connect(0, get_bank_key(1)).await;
    let request = cluster.sign_transfer(1, 2);
    cluster.stop_node(2);
    cluster.stop_node(3);
    let expected = Err(Refusal::NoQuorum {
        voting_node_count: 2,
        quorum: 3,
    });
    assert_eq!(bank.submit(request.clone()).await, expected);
    assert_eq!(bank.submit(request.clone()).await, expected);

    cluster.start_node(3);
    cluster.wait_until_ready().await;
    assert_eq!(
        bank.submit(request.clone()).await.unwrap().request_digest(),
        request.digest()
    );
}

#[tokio::test]
async fn data_directory_and_address_cannot_be_used_twice() {
    let mut cluster = Cluster::create();
    cluster.start_node(0);
    let error = Node::start(cluster.build_config(0), Hooks::default())
        .err()
        .unwrap();
    assert!(matches!(error, NodeError::DataDirectory { .. }), "{error}");

    let mut config = cluster.build_config(1);
    config.listen_address = cluster.get_node(0).listen_address().to_string();
    let error = Node::start(config, Hooks::default()).err().unwrap();
    assert!(matches!(error, NodeError::Listen { .. }), "{error}");
}
