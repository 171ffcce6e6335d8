//! The operators' choices for a plan.

use dimora_storage::StoreOptions;
use dimora_types::{NodeId, PublicKey, SealingKey, SignedCommand};

#[derive(Clone, Default)]
pub struct PlanOptions {
    /// The era's number, if it is not the next one.
    pub era: Option<u32>,
    pub new_node_keys: Vec<(NodeId, PublicKey)>,
    /// Commands that may be lost. Those that the base holds are ignored.
    pub commands: Vec<SignedCommand>,
    /// The keys from the records of eras that may be lost as a whole.
    pub sealing_keys: Vec<SealingKey>,
    /// Continues without the sealed commands of a lost era if no key opens them.
    pub omits_sealed_commands: bool,
    /// Copies every block to the base, even if a node with a current disk can supply the old ones later.
    pub copies_all_blocks: bool,
    pub store: StoreOptions,
}
