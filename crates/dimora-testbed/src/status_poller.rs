//! Asks nodes for their public status, as `dimora status` does.

use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use anyhow::Result;
use dimora_client::{Client, ClientConfig, ClusterContext};
use dimora_types::{ClusterFile, NodeId, ReplicaStatus};
use tokio::runtime::{Builder, Runtime};

const STATUS_INTERVAL: Duration = Duration::from_millis(200);

pub struct StatusPoller {
    statuses: Receiver<(NodeId, ReplicaStatus)>,
    _runtime: Runtime,
}

impl StatusPoller {
    pub fn start(cluster: &ClusterFile, nodes: impl Iterator<Item = NodeId>) -> Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()?;
        let context = ClusterContext::new(cluster.clone());
        let observer =
            runtime.block_on(async { Client::new_observer(context, ClientConfig::default()) });
        let (sender, statuses) = mpsc::channel();
        for node in nodes {
            let (observer, sender) = (observer.clone(), sender.clone());
            runtime.spawn(async move {
                // The nodes are asked at different moments, so a new view is seen sooner.
                tokio::time::sleep(STATUS_INTERVAL.mul_f64(rand::random())).await;
                loop {
                    if let Ok(status) = observer.get_status(node).await {
                        let _ = sender.send((node, status));
                    }
                    tokio::time::sleep(STATUS_INTERVAL).await;
                }
            });
        }
        Ok(Self {
            statuses,
            _runtime: runtime,
        })
    }

    pub fn poll_status(&self) -> Option<(NodeId, ReplicaStatus)> {
        self.statuses.try_recv().ok()
    }
}
