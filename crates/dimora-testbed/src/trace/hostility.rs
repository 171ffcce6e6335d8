//! Makes a node on a separate machine hostile, where no runner can send it a command.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use clap::Args;
use dimora_client::read_wall_clock;
use dimora_consensus::Now;
use dimora_node::{Hooks, NodeConfig};
use dimora_sim::adversary::{Adversary, AdversaryHandle, BehaviorSpec, Identity};
use dimora_types::NodeId;

#[derive(Args)]
pub struct HostilityArguments {
    /// A hostile behaviour, such as {"kind":"throttle","ratio":0.75}. It can be repeated
    #[arg(long = "behavior", value_name = "JSON", value_parser = parse_behavior)]
    behaviors: Vec<BehaviorSpec>,
    /// The time from the node's start until the behaviours begin
    #[arg(
        long,
        value_name = "SECONDS",
        default_value_t = 0,
        requires = "behaviors"
    )]
    after_s: u64,
    /// The indexes of the other hostile nodes
    #[arg(long, value_delimiter = ',', requires = "behaviors")]
    colluders: Vec<u8>,
}

fn parse_behavior(json: &str) -> serde_json::Result<BehaviorSpec> {
    serde_json::from_str(json)
}

impl HostilityArguments {
    /// Returns the production hooks if there is no behaviour.
    pub fn build_hooks(&self, config: &NodeConfig) -> Hooks {
        if self.behaviors.is_empty() {
            return Hooks::default();
        }
        let handle = AdversaryHandle::default();
        handle.set_colluders(self.colluders.iter().copied().map(NodeId).collect());
        let (starter, behaviors) = (handle.clone(), self.behaviors.clone());
        let delay = Duration::from_secs(self.after_s);
        thread::spawn(move || {
            thread::sleep(delay);
            for behavior in behaviors {
                starter.start(behavior);
            }
        });
        let identity = Identity {
            node: config.node,
            key: config.key.clone(),
            committee: Arc::new(config.cluster.committee().clone()),
        };
        Hooks {
            cut_policy: Some(handle.create_cut_policy()),
            wrap_core: Box::new(move |core| {
                let now = Now {
                    uptime: Duration::ZERO,
                    wall: read_wall_clock(),
                };
                let seed = identity.node.0.into();
                Box::new(Adversary::new(core, identity, handle, seed, now))
            }),
            ..Hooks::default()
        }
    }
}
