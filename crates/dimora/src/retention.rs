//! The options of a retention rule, for `cluster init` and `admin create set-retention`.

use anyhow::Result;
use clap::Args;
use dimora_types::{Height, NodeId, RetentionRule};

#[derive(Args)]
pub struct RetentionOptions {
    /// A node that may delete any block; repeat it for at most f nodes
    #[arg(long = "pruning-node", value_name = "NODE")]
    pruning_nodes: Vec<u8>,
    /// Let every node delete all but the newest MIB of its log; older history is then lost for good
    #[arg(long, value_name = "MIB")]
    keep_log_mib: Option<u32>,
}

impl RetentionOptions {
    pub fn build_rule(
        mut self,
        prune_below_height: Option<Height>,
        node_count: usize,
    ) -> Result<RetentionRule> {
        self.pruning_nodes.sort_unstable();
        self.pruning_nodes.dedup();
        let rule = RetentionRule {
            pruning_nodes: self.pruning_nodes.into_iter().map(NodeId).collect(),
            prune_below_height,
            keep_log_mib: self.keep_log_mib,
        };
        // Only the ledger knows its height.
        rule.validate(node_count, Height::MAX)?;
        Ok(rule)
    }
}
