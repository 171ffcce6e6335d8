//! Installs a record on one node, and starts its era once 2f+1 nodes have done so.

use std::sync::Arc;

use dimora_storage::{Disk, InstalledEra, Owner, Store, StoreOptions, SurvivingCopy};
use dimora_types::{
    ClusterFile, ClusterUpdate, Era, EraRecord, NodeId, Phase, ReplySignature, SecretKey,
    SignedCommand, Tip, UpdateError, get_rank,
};

use crate::commands::check_commands;
use crate::error::{Result, ResumeError};
use crate::omissions::{is_kept, is_rolled_back};
use crate::pool::Pool;
use crate::report::{DiskReport, MAX_BLOCK_COUNT};
use crate::restore::CheckpointProof;
use crate::state::get_restored_tip;

/// Brings the data directory `target`, which may be empty, to the base of the record in `command`, and
/// returns the node's signature for the start. After an interruption it can be called again.
///
/// `cluster` is the node's, and may have the era already. That of `pool` should end before the era.
pub fn install_era(
    cluster: &ClusterFile,
    pool: &Pool,
    command: &SignedCommand,
    target: Arc<dyn Disk>,
    key: &SecretKey,
    options: &StoreOptions,
) -> Result<ReplySignature> {
    let era = Era::from_command(command).ok_or(UpdateError::InvalidEra("it is missing"))?;
    if *cluster.era_id() != era.id {
        // The first check refuses a record that replaces the file's era, in which the node may have run.
        cluster.chain().preview_era(command)?;
        cluster.chain().enter_era(command)?;
    }
    let index = (era.record.node_keys.iter()).position(|it| *it == key.public_key());
    // A node that installs late can have got a new key in the era.
    let later_node =
        (cluster.committee().find_node(&key.public_key())).filter(|_| *cluster.era_id() == era.id);
    let node = (index.map(|index| NodeId(index as u8)).or(later_node))
        .ok_or(ResumeError::UnlistedKey(key.public_key()))?;
    let installed = InstalledEra::read(target.clone(), cluster)?;
    if installed.id == era.id && installed.has_started {
        return Ok((installed.confirmation).unwrap_or_else(|| era.sign_start(node, key)));
    }
    let is_listed = cluster
        .committee()
        .eras()
        .iter()
        .any(|it| it.id == installed.id);
    if installed.id != era.id
        && (installed.number >= era.record.era || (installed.has_started && !is_listed))
    {
        return Err(ResumeError::OtherRecord(installed.number));
    }
    let copy = SurvivingCopy::open(target.clone(), cluster)?;
    if let Some(found) = copy.node.filter(|found| *found != node) {
        return Err(ResumeError::ForeignDirectory {
            found,
            expected: node,
        });
    }
    check_later_data(&copy, &era.record, cluster)?;
    if copy.is_empty {
        let proof = CheckpointProof::Record(&era.record);
        pool.restore_state(&target, era.record.base_tip(), options, proof)?;
    } else {
        let last_proposal = copy.read_proposal(*copy.get_heights().end());
        let tip = last_proposal.map_or(Tip::GENESIS, |proposal| proposal.tip());
        check_distance(pool, tip, &era.record)?;
    }
    // This precedes the blocks, which the earlier era may never have committed.
    let owner = Owner {
        node,
        key: key.clone(),
        list_journal_writers: dimora_consensus::list_journal_writers,
    };
    let confirmation = InstalledEra::install(
        target.clone(),
        cluster,
        &era,
        &owner,
        copy.is_empty,
        options,
    )?;
    let mut store = Store::open(target, cluster, options.clone())?;
    if !copy.is_empty {
        // Damage can leave the checkpoint beyond the log, and so the ledger beyond the base.
        check_distance(pool, get_restored_tip(&store), &era.record)?;
    }
    pool.extend_ledger(&mut store, era.record.base_tip())?;
    store.executor.write_checkpoint()?;
    if store.executor.ledger().state_hash() != era.record.state_hash {
        return Err(ResumeError::WrongState(era.record.base_height()));
    }
    if *cluster.era_id() != era.id {
        check_commands(store.executor.ledger(), cluster, &era)?;
    }
    store.writer.close()?;
    Ok(confirmation)
}

/// Refuses a directory that the pool's blocks do not extend to the base, or that a restore fills sooner.
fn check_distance(pool: &Pool, tip: Tip, record: &EraRecord) -> Result<()> {
    let is_near = record.base_height().saturating_sub(tip.height) <= MAX_BLOCK_COUNT
        && (pool.find_complete_chain(tip, record.base_tip(), false))
            .is_some_and(|chain| chain.last() == Some(&record.base_tip()));
    is_near
        .then_some(())
        .ok_or(ResumeError::OutdatedDirectory(tip.height))
}

/// Refuses a record that omits a block of the log, or a lock that the operators have not seen.
fn check_later_data(copy: &SurvivingCopy, record: &EraRecord, cluster: &ClusterFile) -> Result<()> {
    let committee = cluster.committee();
    let locks = DiskReport::read(copy, committee).locks.into_iter();
    let unseen = locks
        .filter(|it| get_rank(Some(it)) > record.lock_rank && it.verify(Phase::Prepare, committee));
    let last_proposal = copy.read_proposal(*copy.get_heights().end());
    match unseen
        .map(|lock| lock.proposal.clone())
        .chain(last_proposal)
        .find(|proposal| !is_kept(proposal, record, committee))
    {
        // The node has missed an earlier resumption, so no plan could keep that block.
        Some(proposal) if is_rolled_back(&proposal, committee) => {
            Err(ResumeError::OutdatedDirectory(proposal.height()))
        }
        Some(proposal) => Err(ResumeError::LaterData {
            height: proposal.height(),
            base_height: record.base_height(),
        }),
        None => Ok(()),
    }
}

/// Returns `cluster` in the era of `command`, given the signatures of 2f+1 installations.
pub fn start_era(
    cluster: &ClusterFile,
    command: SignedCommand,
    mut replies: Vec<ReplySignature>,
) -> Result<ClusterFile> {
    let record = command
        .action
        .as_era_record()
        .ok_or(UpdateError::InvalidEra("it is missing"))?;
    replies.sort_by_key(|reply| reply.node);
    replies.dedup();
    let receipt = Some(record.build_receipt(replies));
    Ok(cluster.extend_trusting_operators(&[ClusterUpdate { command, receipt }])?)
}
