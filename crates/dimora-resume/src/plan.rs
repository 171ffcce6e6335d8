//! Writes the record of the next era, and the ledger at its base.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use dimora_storage::{Disk, SurvivingCopy};
use dimora_types::{
    AdminAction, Cut, Era, EraRecord, Height, NodeId, SealingKey, SignedCommand, Timestamp, Tip,
};

use crate::commands::{check_commands, collect_commands, list_skipped_sequences, seal_commands};
use crate::error::{Result, ResumeError};
use crate::plan_options::PlanOptions;
use crate::pool::{Pool, get_certified_tip};
use crate::report::find_contiguous_first_height;

pub struct Plan {
    pub era: Era,
    /// Opens the record's sealed commands, for the operators who sign it.
    pub sealing_key: Option<SealingKey>,
    pub current_nodes: BTreeSet<NodeId>,
    /// The oldest block in the base's directory.
    pub first_height: Height,
    pub base_time: Timestamp,
    /// A height above the base that a certificate or a lock names, and whose data no source has.
    pub unreached_height: Option<Height>,
    /// The numbers before the last repeated command whose commands neither the base nor the record holds.
    pub skipped_sequences: Vec<RangeInclusive<u64>>,
}

/// Selects the base, and builds its ledger in the empty `target`, from which nodes can install it.
pub fn plan_era(pool: &Pool, target: Arc<dyn Disk>, options: &PlanOptions) -> Result<Plan> {
    let (cluster, current) = (&pool.cluster, pool.cluster.committee().era());
    let mut node_keys: Vec<_> = cluster.nodes().iter().map(|node| node.public_key).collect();
    for &(node, key) in &options.new_node_keys {
        *node_keys
            .get_mut(node.index())
            .ok_or(ResumeError::UnknownNode(node))? = key;
    }
    let certified = pool
        .certificates
        .values()
        .next_back()
        .map_or(Tip::GENESIS, |it| get_certified_tip(it));
    let current_nodes = pool.list_current_nodes();
    let is_held_by_node = |copy: &SurvivingCopy| {
        let first_height = find_contiguous_first_height(copy);
        pool.reports.iter().any(|(node, report)| {
            node.is_some_and(|node| current_nodes.contains(&node))
                && report.first_height <= first_height
        })
    };
    let may_omit_old_blocks = |copy: &_| !options.copies_all_blocks && is_held_by_node(copy);
    pool.restore_state(&target, certified, &options.store, may_omit_old_blocks)?;
    let (store, base) = pool.build_base(target, &options.store)?;
    let base_tip = base.get_tip();

    let (ledger, proposal) = (store.executor.ledger(), pool.find_proposal(base_tip));
    let commands = collect_commands(&store, pool, options)?;
    let (public_commands, sealed_commands) = seal_commands(&store, &commands);
    let base_view = proposal
        .as_ref()
        .map(|it| it.view.master)
        .unwrap_or_default();
    let record = EraRecord {
        era: options.era.unwrap_or(current.record.era + 1),
        previous: current.id,
        previous_update: cluster.chain().last_digest(),
        certified_height: base.chain[0].height,
        digests: base.chain.iter().map(|tip| tip.digest).collect(),
        base_cut: proposal.map_or_else(|| Cut::genesis(node_keys.len()), |it| it.cut.clone()),
        state_hash: ledger.state_hash(),
        lock_rank: base.lock_rank,
        current_disk_count: base
            .unreached_height
            .map_or(current_nodes.len() as u8, |_| 0),
        first_view: base_view
            .max(base.lock_rank.0.master)
            .max(current.record.first_view)
            .next(),
        node_keys,
        commands: public_commands,
        sealed_commands,
    };
    let last_sequence = commands
        .iter()
        .map(|it| it.sequence)
        .fold(ledger.get_next_sequence() - 1, u64::max);
    // A record gets a higher number than the one that it replaces, or a client would skip it.
    let sequence = last_sequence + u64::from(record.era.saturating_sub(current.record.era));
    let command = SignedCommand::new(sequence, AdminAction::StartEra(record.into()));
    let era = Era::from_command(&command).expect("the command starts an era");
    check_commands(&store, cluster, &era)?;
    let (first_height, base_time) = (store.reader.get_first_height(), ledger.time());
    let skipped_sequences = list_skipped_sequences(ledger.get_next_sequence(), &commands);
    let sealing_key = ledger.derive_sealing_key(&era);
    store.writer.close()?;
    Ok(Plan {
        era,
        sealing_key,
        skipped_sequences,
        current_nodes,
        first_height,
        base_time,
        unreached_height: base.unreached_height,
    })
}
