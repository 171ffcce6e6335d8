//! Writes the record of the next era, and the ledger at its base.

use std::collections::BTreeSet;
use std::sync::Arc;

use dimora_ledger::Ledger;
use dimora_storage::{Disk, HeightRanges};
use dimora_types::{
    AdminAction, ClusterFile, Cut, Era, EraRecord, Height, MAX_ERA_RECORD_BYTES, NodeId, PublicKey,
    SealingKey, SignedCommand, Timestamp, Tip, measure_encoded_len,
};

use crate::commands::{check_commands, find_overdraft, list_unpublished_changes, seal_commands};
use crate::error::{Result, ResumeError};
use crate::lost_commands::LostCommands;
use crate::plan_options::{PlanOptions, SequenceSet};
use crate::pool::{Pool, get_certified_tip};
use crate::refusal::Refusal;
use crate::restore::CheckpointProof;

pub struct Plan {
    pub era: Era,
    /// Opens the record's sealed commands, for the operators who sign it.
    pub sealing_key: Option<SealingKey>,
    pub current_nodes: BTreeSet<NodeId>,
    /// The oldest block from which the base's directory has no gap.
    pub first_height: Height,
    /// The oldest block from which a node has the entries of every account, or can derive them.
    pub first_entry_height: Height,
    /// The oldest block whose outcomes a node can derive from the base. Nothing proves a copy of earlier ones.
    pub first_outcome_height: Height,
    pub base_time: Timestamp,
    /// A height above the base that a certificate, a lock or the cluster file names.
    pub unreached_height: Option<Height>,
    /// The lost numbers that the era skips, or of which it repeats only the changes of members.
    pub omitted_sequences: SequenceSet,
}

/// Selects the base, and builds its ledger in the empty `target`, from which nodes can install it.
pub fn plan_era(pool: &Pool, target: Arc<dyn Disk>, options: &PlanOptions) -> Result<Plan> {
    let (cluster, current) = (&pool.cluster, pool.cluster.committee().era());
    let node_count = cluster.nodes().len();
    let mut rekeyed_nodes = options.new_node_keys.iter().map(|(node, _)| *node);
    if let Some(node) = rekeyed_nodes.find(|node| node.index() >= node_count) {
        return Err(ResumeError::UnknownNode(node));
    }
    let certified = pool
        .certificates
        .values()
        .next_back()
        .map_or(Tip::GENESIS, |it| get_certified_tip(it));
    let current_nodes = pool.list_current_nodes();
    let proof = CheckpointProof::Sources(&options.trusted_sources);
    let faults = pool.restore_state(&target, certified, &options.store, proof)?;
    let (store, base) = pool.build_base(target, &options.store)?;
    let base_tip = base.get_tip();
    if base_tip.height == 0 {
        return Err(ResumeError::EmptyBase);
    }

    let (ledger, proposal) = (store.executor.ledger(), pool.find_proposal(base_tip));
    let mut lost = LostCommands::new(ledger, cluster, options)?;
    let has_lost_commands =
        (options.commands.iter()).any(|it| it.sequence >= ledger.get_next_sequence());
    let mut refusals = lost.add_supplied_commands();
    let mut commands = list_unpublished_changes(&store, pool, options);
    commands.extend(lost.commands.values().cloned());
    let base_view = proposal
        .as_ref()
        .map(|it| it.view.master)
        .unwrap_or_default();
    let mut record = EraRecord {
        era: options.era.unwrap_or(current.record.era + 1),
        previous: current.id,
        previous_update: cluster.chain().last_digest(),
        certified_height: base.chain[0].height,
        digests: base.chain.iter().map(|tip| tip.digest).collect(),
        base_cut: proposal.map_or_else(|| Cut::genesis(node_count), |it| it.cut.clone()),
        state_hash: ledger.state_hash(),
        lock_rank: base.lock_rank,
        current_disk_count: base
            .unreached_height
            .map_or(current_nodes.len() as u8, |_| 0),
        first_view: base_view
            .max(base.lock_rank.0.master)
            .max(current.record.first_view)
            .next(),
        node_keys: list_node_keys(cluster, &commands, options),
        commands: Vec::new(),
        sealed_commands: None,
    };
    let coverage = store.reader.get_coverage();
    let sources = (pool.extents.iter()).filter(|it| !options.partial_sources.contains(&it.name));
    for source in sources {
        let name = source.name.clone();
        let omissions = Vec::from_iter(source.list_omissions(&record, &coverage, pool));
        if faults.damaged_entries_source.as_ref() == Some(&name) {
            refusals.push(Refusal::DamagedEntries(name));
        } else if let Some(cause) = faults.causes.get(&name).filter(|_| !omissions.is_empty()) {
            let cause = cause.clone();
            refusals.push(Refusal::UnusableSource { name, cause });
        }
        refusals.extend(omissions);
    }
    let is_unknown = |era: &&Era| cluster.committee().eras().iter().all(|it| it.id != era.id);
    // A record that did not start is in no cluster file, and its replacement has a higher number.
    let mut unknown_eras = options.earlier_eras.iter().filter(is_unknown);
    if let Some(era) = unknown_eras.find(|it| it.record.era >= record.era) {
        refusals.push(Refusal::UnknownEra(era.record.era));
    }
    if options.last_sequence.is_none()
        && (has_lost_commands || record.count_tolerated_faults().is_none())
    {
        refusals.push(Refusal::UnknownLastCommand(ledger.get_next_sequence() - 1));
    }
    let sequence = match lost.select_record_sequence(record.era.saturating_sub(current.record.era))
    {
        Ok(sequence) => sequence,
        Err(refusal) => {
            refusals.push(refusal);
            return Err(ResumeError::Refused(refusals));
        }
    };
    refusals.extend(lost.list_unwaived_omissions());
    // The remaining checks would report the consequences of these.
    if !refusals.is_empty() {
        return Err(ResumeError::Refused(refusals));
    }

    add_commands(&mut record, &commands, ledger)?;
    let command = SignedCommand::new(sequence, AdminAction::StartEra(record.into()));
    let era = Era::from_command(&command).expect("the command starts an era");
    let started = check_commands(ledger, cluster, &era)?;
    let checked =
        (lost.commands.values()).filter(|it| !options.overdraft_sequences.contains(it.sequence));
    refusals.extend(checked.filter_map(|command| find_overdraft(&started, command)));
    if !refusals.is_empty() {
        return Err(ResumeError::Refused(refusals));
    }
    let first_height = coverage.blocks.find_suffix_start(coverage.end_height);
    let find_first_held_height = |heights: &HeightRanges| match first_height {
        1 => 1,
        _ => (heights.find_suffix_start(coverage.end_height)).max(first_height),
    };
    let plan = Plan {
        sealing_key: ledger.derive_sealing_key(&era),
        era,
        omitted_sequences: lost.list_incomplete_sequences().collect(),
        current_nodes,
        first_height,
        first_entry_height: find_first_held_height(&coverage.entries),
        first_outcome_height: find_first_held_height(&coverage.outcomes),
        base_time: ledger.time(),
        unreached_height: base.unreached_height,
    };
    store.writer.close()?;
    Ok(plan)
}

/// Returns the keys of `cluster`, after the `commands` that it lacks and the operators' replacements.
fn list_node_keys(
    cluster: &ClusterFile,
    commands: &[SignedCommand],
    options: &PlanOptions,
) -> Vec<PublicKey> {
    let mut keys: Vec<_> = cluster.nodes().iter().map(|node| node.public_key).collect();
    let unlisted = (commands.iter()).filter(|it| it.sequence > cluster.chain().last_sequence());
    let changes = unlisted.filter_map(|command| match command.action {
        AdminAction::SetNodeKey { node, public_key } => Some((node, public_key)),
        _ => None,
    });
    for (node, new_key) in changes.chain(options.new_node_keys.iter().copied()) {
        if let Some(key) = keys.get_mut(node.index()) {
            *key = new_key;
        }
    }
    keys
}

/// The records of lost eras are left out if they do not fit, since every party has them in its cluster
/// file. Programs of release 0.3.0 can follow only a record that includes them.
fn add_commands(record: &mut EraRecord, commands: &[SignedCommand], base: &Ledger) -> Result<()> {
    for includes_records in [true, false] {
        let included =
            (commands.iter()).filter(|it| includes_records || it.action.as_era_record().is_none());
        (record.commands, record.sealed_commands) = seal_commands(base, included);
        if measure_encoded_len(record) <= MAX_ERA_RECORD_BYTES {
            return Ok(());
        }
    }
    Err(ResumeError::OversizedRecord(measure_encoded_len(record)))
}
