//! Tells, without writing, whose directory this is and whether its content has been checked (T1).
//!
//! The file `identity` names the node. Its proof is the node's signature, which survives a move to
//! another disk, or the file's creation id, which a restore can supply without the key. Nobody else
//! can make either. A directory of format 1 has no such file, and its journal shows the signer.

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{
    ClusterFile, Digest, NodeId, PublicKey, Signature, compute_signing_digest, hash_value,
};

use crate::backup::is_original_backup;
use crate::commit::Sequences;
use crate::directory::DataDirectory;
use crate::error::{IoContext, Result, StorageError, is_media_error, tolerate_damage};
use crate::journal::Journal;
use crate::layout::{
    CHECKPOINT_NAME, COPY_SUFFIX, DAMAGED_SUFFIX, IDENTITY_NAME, JOURNAL_NAME, MANIFEST_NAME,
    SEGMENT_NAMES, is_kept_by_restore, is_store_file,
};
use crate::owner::Owner;
use crate::staging::is_uncommitted;

const MAX_IDENTITY_BYTES: u64 = 512;

/// Files that say nothing about a directory's use.
const HARMLESS_PREFIXES: [&str; 3] = [".", IDENTITY_NAME, "backup-"];

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Purpose {
    Data,
    Archive,
}

#[derive(PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Identity {
    purpose: Purpose,
    /// `None` until a node has started on the directory.
    claim: Option<Claim>,
    creation_id: Option<u128>,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Claim {
    node: NodeId,
    key: PublicKey,
    signature: Signature,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// Empty, or written or checked by this node.
    Own,
    /// The same, for a directory of format 1.
    OwnUnnamed,
    /// Anyone may have written it.
    Copy,
}

/// Covers `purpose`, because an archive may go to another owner with its identity.
fn compute_claim_digest(cluster: &ClusterFile, node: NodeId, purpose: Purpose) -> Digest {
    let content = hash_value("dimora/directory/1", &(node, purpose));
    compute_signing_digest(cluster.cluster_id(), &content)
}

fn read_creation_id(directory: &DataDirectory) -> Result<Option<u128>> {
    let file = directory.disk.open_file(IDENTITY_NAME);
    let id = file.and_then(|file| file.get_creation_id());
    Ok(tolerate_damage(id.add_context("open", IDENTITY_NAME))?.flatten())
}

/// Refuses the directory of another cluster, version, purpose or node.
fn read_identity(
    directory: &DataDirectory,
    purpose: Purpose,
    owner: Option<&Owner>,
) -> Result<Option<Identity>> {
    directory.read_newest_version()?;
    if !directory.contains_value(IDENTITY_NAME)? {
        return Ok(None);
    }
    let identity = tolerate_damage(directory.read_value_or_copy::<Identity>(IDENTITY_NAME))?;
    let Some(identity) = identity else {
        return Ok(None);
    };
    match (purpose, identity.purpose) {
        (Purpose::Data, Purpose::Archive) => return Err(StorageError::ArchiveAsDataDirectory),
        (Purpose::Archive, Purpose::Data) => return Err(StorageError::NotAnArchive),
        _ => {}
    }
    if let (Some(claim), Some(owner)) = (identity.claim, owner) {
        check_node(purpose, &[claim.node], owner)?;
    }
    Ok(Some(identity))
}

fn check_node(purpose: Purpose, possible_nodes: &[NodeId], owner: &Owner) -> Result<()> {
    match possible_nodes.first() {
        Some(&found) if !possible_nodes.contains(&owner.node) => Err(StorageError::ForeignNode {
            directory: match purpose {
                Purpose::Data => "data",
                Purpose::Archive => "archive",
            },
            found,
            expected: owner.node,
        }),
        _ => Ok(()),
    }
}

pub(crate) fn inspect_archive(archive: &DataDirectory, owner: Option<&Owner>) -> Result<()> {
    read_identity(archive, Purpose::Archive, owner)?;
    if archive.contains_file(JOURNAL_NAME)? || archive.contains_file(MANIFEST_NAME)? {
        return Err(StorageError::NotAnArchive);
    }
    Ok(())
}

/// Without an `owner`, as in a tool, no proof is required.
pub(crate) fn inspect_directory(
    directory: &DataDirectory,
    cluster: &ClusterFile,
    owner: Option<&Owner>,
) -> Result<Origin> {
    let identity = read_identity(directory, Purpose::Data, owner)?;
    let names = directory.list_files()?;
    if !names.iter().any(|name| is_store_file(name)) {
        return check_unused(&names).map(|()| Origin::Own);
    }
    if is_original_backup(directory)? {
        return Err(StorageError::BackupAsDataDirectory);
    }
    let journal_writers = match owner {
        Some(owner) if identity.as_ref().is_none_or(|it| it.claim.is_none()) => {
            let content = tolerate_damage(Journal::read(directory, Sequences::default(), false))?;
            let writers = content.map(|it| (owner.list_journal_writers)(&it.records));
            check_node(Purpose::Data, writers.as_deref().unwrap_or_default(), owner)?;
            writers
        }
        _ => None,
    };
    // A checkpoint of version 1 beside the copy of a later one is from a backup of format 1.
    let has_foreign_checkpoint = names.contains(&format!("{CHECKPOINT_NAME}{COPY_SUFFIX}"))
        && (directory.open_file(CHECKPOINT_NAME)).is_ok_and(|file| file.version == 1);
    if has_foreign_checkpoint || directory.contains_file(MANIFEST_NAME)? {
        return Ok(Origin::Copy);
    }
    if let Some(identity) = identity {
        let is_proved = owner.map_or(Ok(true), |owner| {
            is_proved(&identity, directory, cluster, owner)
        })?;
        return Ok(if is_proved { Origin::Own } else { Origin::Copy });
    }
    if has_damaged_identity(directory, cluster, owner)? {
        return Ok(Origin::Own);
    }
    let shows_owner = match journal_writers {
        Some(writers) => !writers.is_empty() || !has_blocks(directory)?,
        None => owner.is_none() && names.iter().any(|name| name.starts_with(JOURNAL_NAME)),
    };
    // The identity is written before any file of a later version.
    let is_own = shows_owner && directory.read_newest_version()? <= 1;
    Ok(if is_own {
        Origin::OwnUnnamed
    } else {
        Origin::Copy
    })
}

/// Returns true if a copy of the identity still has most of the owner's signature. Signatures are
/// deterministic, and half of one is as hard to guess as the whole.
fn has_damaged_identity(
    directory: &DataDirectory,
    cluster: &ClusterFile,
    owner: Option<&Owner>,
) -> Result<bool> {
    let Some(owner) = owner else {
        return directory.contains_value(IDENTITY_NAME);
    };
    let digest = compute_claim_digest(cluster, owner.node, Purpose::Data);
    let expected = owner.key.sign(&digest).0;
    let is_similar = |window: &[u8]| {
        let pairs = window.iter().zip(&expected);
        pairs.filter(|(found, expected)| found == expected).count() > expected.len() / 2
    };
    let read_start = |name: &str| {
        let file = directory.disk.open_file(name)?;
        let mut bytes = vec![0; file.get_size()?.min(MAX_IDENTITY_BYTES) as usize];
        file.read_at(0, &mut bytes).map(|()| bytes)
    };
    for name in directory.list_files()? {
        if name.starts_with(IDENTITY_NAME) {
            let bytes = match read_start(&name) {
                Err(error) if is_media_error(&error) => continue,
                result => result.add_context("read", &name)?,
            };
            if bytes.windows(expected.len()).any(is_similar) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Accepts a directory without any file of a store, unless it has other uses.
fn check_unused(names: &[String]) -> Result<()> {
    if names.iter().any(|name| is_uncommitted(name)) {
        return Err(StorageError::InterruptedRestore);
    }
    let is_harmless = |name: &&String| {
        name.ends_with(DAMAGED_SUFFIX)
            || is_kept_by_restore(name)
            || HARMLESS_PREFIXES.iter().any(|it| name.starts_with(it))
    };
    let other_name = names.iter().find(|name| !is_harmless(name));
    other_name.map_or(Ok(()), |name| Err(StorageError::ForeignFile(name.clone())))
}

fn has_blocks(directory: &DataDirectory) -> Result<bool> {
    let log = crate::log::LogReader::open(directory.clone(), None)?;
    let has_scan = log.activate_last_segment()?.is_some();
    Ok(log.get_last_height() > 0
        || directory.contains_value(CHECKPOINT_NAME)? && !has_scan
        || directory.list_numbers(SEGMENT_NAMES)?.len() > 1)
}

fn is_proved(
    identity: &Identity,
    directory: &DataDirectory,
    cluster: &ClusterFile,
    owner: &Owner,
) -> Result<bool> {
    if let Some(Claim {
        node,
        key,
        signature,
    }) = identity.claim
    {
        let committee = cluster.committee();
        let is_current = key == owner.key.public_key();
        if !is_current
            && !(committee.with_all_keys().get_accepted_keys(node)).any(|known| *known == key)
        {
            return Err(StorageError::UnknownOwnerKey(key));
        }
        if (is_current || committee.get_accepted_keys(node).any(|known| *known == key))
            && key.verify(
                &compute_claim_digest(cluster, node, Purpose::Data),
                &signature,
            )
        {
            return Ok(true);
        }
    }
    Ok(identity.creation_id.is_some() && identity.creation_id == read_creation_id(directory)?)
}

/// Returns the node that has signed the directory's identity under any of its keys.
pub(crate) fn read_proven_node(
    directory: &DataDirectory,
    cluster: &ClusterFile,
) -> Result<Option<NodeId>> {
    let claim = read_identity(directory, Purpose::Data, None)?.and_then(|it| it.claim);
    let is_signed = |claim: &Claim| {
        let digest = compute_claim_digest(cluster, claim.node, Purpose::Data);
        let committee = cluster.committee().with_all_keys();
        (committee.get_accepted_keys(claim.node)).any(|key| key.verify(&digest, &claim.signature))
    };
    Ok(claim.filter(is_signed).map(|claim| claim.node))
}

/// Gives `target` the claim of `source`, if that has one, so that no other node takes its votes.
pub(crate) fn copy_identity(source: &DataDirectory, target: &DataDirectory) -> Result<()> {
    let identity = read_identity(source, Purpose::Data, None)?;
    identity.map_or(Ok(()), |it| target.write_value(IDENTITY_NAME, &it))
}

/// Names the directory, unless both copies of its identity are current. Without an `owner` an
/// existing claim stays.
pub(crate) fn write_identity(
    directory: &DataDirectory,
    purpose: Purpose,
    cluster: &ClusterFile,
    owner: Option<&Owner>,
) -> Result<()> {
    let copy_name = format!("{IDENTITY_NAME}{COPY_SUFFIX}");
    let stored =
        [IDENTITY_NAME, &copy_name].map(|name| directory.read_value::<Identity>(name).ok());
    let claim = owner.map(|owner| Claim {
        node: owner.node,
        key: owner.key.public_key(),
        signature: (owner.key).sign(&compute_claim_digest(cluster, owner.node, purpose)),
    });
    let claim = claim.or(stored.iter().flatten().find_map(|identity| identity.claim));
    let build_identity = |creation_id| Identity {
        purpose,
        claim,
        creation_id,
    };
    if stored[0].is_some() {
        let expected = Some(build_identity(read_creation_id(directory)?));
        if stored.iter().all(|identity| *identity == expected) {
            return Ok(());
        }
    }
    let file = directory.create_file(IDENTITY_NAME)?;
    let identity = build_identity(file.get_creation_id()?);
    directory.publish_value(&file, &identity)?;
    directory.write_value(&copy_name, &identity)
}
