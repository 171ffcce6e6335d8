//! Chooses the thread of each connection between nodes.
//!
//! Bulk connections have threads of their own, which encrypt, decrypt, decode and hash the batches. So
//! no vote waits for that work. Control connections are on the core's thread, because a vote that
//! crossed two threads would cost a second wake-up.

use std::future::pending;

use dimora_transport::Channel;
use dimora_types::NodeId;
use tokio::runtime::Handle;

use crate::config::NodeConfig;
use crate::error::NodeError;
use crate::lifecycle::Threads;

pub struct LinkThreads {
    core_runtime: Handle,
    bulk_runtimes: Vec<Handle>,
}

impl LinkThreads {
    pub fn spawn(
        threads: &mut Threads,
        config: &NodeConfig,
        core_runtime: Handle,
    ) -> Result<Self, NodeError> {
        let bulk_runtimes = (0..config.link_thread_count.get())
            .map(|_| threads.spawn_runtime("links", config.wake_interval, pending()))
            .collect::<Result<_, _>>()?;
        Ok(Self {
            core_runtime,
            bulk_runtimes,
        })
    }

    pub fn select_runtime(&self, peer: NodeId, channel: Channel) -> &Handle {
        match channel {
            Channel::Bulk => &self.bulk_runtimes[peer.index() % self.bulk_runtimes.len()],
            _ => &self.core_runtime,
        }
    }
}
