//! The era to which a data directory belongs.
//!
//! The file `current-era` is absent in era 0. From the installation of a record on, it keeps the node
//! from starting in any other era. The journal and the unordered batches stay until the new era has
//! started, since a replacement of the record needs them.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{ClusterFile, Digest, Era, ReplySignature, admit_proposal};

use crate::backup::restore_in_place;
use crate::commit::Sequences;
use crate::directory::DataDirectory;
use crate::disk::Disk;
use crate::error::{Result, StorageError, catch_damage};
use crate::identity::{Origin, Purpose, inspect_directory, write_identity};
use crate::journal::Journal;
use crate::layout::{
    DAMAGE_MARKER_NAME, ERA_NAME, JOURNAL_NAME, LOG_DAMAGE_MARKER_NAME, SNAPSHOT_PREFIX,
};
use crate::log::{LogAppender, LogReader};
use crate::options::StoreOptions;
use crate::owner::Owner;
use crate::staging::Staging;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InstalledEra {
    pub number: u32,
    pub id: Digest,
    /// Set once the node has run in the era.
    pub has_started: bool,
    /// What the installation has given to the operators. Each installation has another one.
    pub confirmation: Option<ReplySignature>,
}

impl InstalledEra {
    pub fn read(disk: Arc<dyn Disk>, cluster: &ClusterFile) -> Result<Self> {
        Self::read_file(&DataDirectory::new(disk, *cluster.cluster_id(), 0), cluster)
    }

    /// Returns true if the era's start in `cluster` lists this installation. The node then cannot have voted
    /// in the era on another disk, and needs no peer that has.
    pub fn is_founder(&self, cluster: &ClusterFile) -> bool {
        (self.confirmation).is_some_and(|it| cluster.list_era_confirmations().contains(&it))
    }

    /// Durably binds the directory to `owner` and to `era`, which it has not yet run in. A start would
    /// restore an unsigned directory, and so cut the blocks of the base that have no certificate.
    /// `is_restored` says that the caller has just restored the directory, so that it needs no check.
    /// Returns the confirmation, which is the same if the installation is repeated on this directory.
    pub fn install(
        disk: Arc<dyn Disk>,
        cluster: &ClusterFile,
        era: &Era,
        owner: &Owner,
        is_restored: bool,
        options: &StoreOptions,
    ) -> Result<ReplySignature> {
        let directory = DataDirectory::new(disk, *cluster.cluster_id(), options.seed);
        Staging::finish_interrupted(&directory)?;
        if !is_restored && inspect_directory(&directory, cluster, Some(owner))? == Origin::Copy {
            restore_in_place(&directory, cluster, options)
                .map_err(|error| StorageError::RefusedCopy(error.into()))?;
        }
        write_identity(&directory, Purpose::Data, cluster, Some(owner))?;
        let previous = Self::read_file(&directory, cluster)?;
        let confirmation = (previous.confirmation)
            .filter(|_| previous.id == era.id && !previous.has_started)
            .unwrap_or_else(|| era.sign_start(owner.node, &owner.key));
        let installed = Self {
            number: era.record.era,
            id: era.id,
            has_started: false,
            confirmation: Some(confirmation),
        };
        directory.write_value_with_copy(ERA_NAME, &installed)?;
        Ok(confirmation)
    }

    fn read_file(directory: &DataDirectory, cluster: &ClusterFile) -> Result<Self> {
        if directory.contains_value(ERA_NAME)? {
            return read_era_file(directory);
        }
        Ok(Self {
            number: 0,
            id: *cluster.cluster_id(),
            has_started: true,
            confirmation: None,
        })
    }
}

/// Gives `target` the era of `source`, whose votes it takes over.
pub(crate) fn copy_era(source: &DataDirectory, target: &DataDirectory) -> Result<()> {
    if !source.contains_value(ERA_NAME)? {
        return Ok(());
    }
    target.write_value_with_copy(ERA_NAME, &read_era_file(source)?)
}

/// Nothing else tells the era of the journal, or whether the node has promised to leave it.
fn read_era_file(directory: &DataDirectory) -> Result<InstalledEra> {
    catch_damage(directory.read_value_or_copy(ERA_NAME))?
        .map_err(|cause| StorageError::DamagedEra(Box::new(cause)))
}

/// Refuses a directory that belongs to another era than `cluster`, and starts an installed one.
pub(crate) fn enter_era(directory: &DataDirectory, cluster: &ClusterFile) -> Result<()> {
    let installed = InstalledEra::read_file(directory, cluster)?;
    let era = cluster.committee().era();
    let is_installed = installed.id == era.id;
    if is_installed && installed.has_started {
        return Ok(());
    }
    let (directory_era, cluster_era) = (installed.number, era.record.era);
    if !is_installed && directory_era >= cluster_era {
        return Err(StorageError::LaterEra {
            directory_era,
            cluster_era,
        });
    }
    let scan = LogReader::open(directory.clone(), None)?.activate_last_segment()?;
    let last_proposal = scan.as_ref().and_then(|scan| scan.last_proposal.clone());
    let is_rolled_back =
        (last_proposal.as_ref()).is_some_and(|it| admit_proposal(cluster.committee(), it).is_err());
    let mut journal_names = directory.list_files()?;
    journal_names.retain(|name| name.starts_with(JOURNAL_NAME));
    // An empty or a restored directory holds no votes, so it joins like any new disk.
    if is_rolled_back || !(is_installed || journal_names.is_empty()) {
        return Err(StorageError::EarlierEra {
            directory_era,
            cluster_era,
        });
    }
    // The era may have rolled back the block of a snapshot that no start has installed.
    directory.with_prefix(SNAPSHOT_PREFIX).remove_all_files()?;
    if is_installed {
        let mut appender = LogAppender::create(directory, last_proposal)?;
        if let Some(scan) = scan.filter(|it| it.segment.first_height > appender.last_height()) {
            appender.copy_certificates(&scan.segment)?;
        }
        appender.publish(directory, Sequences::default())?;
        let names = journal_names.iter().map(String::as_str);
        for name in names.chain([DAMAGE_MARKER_NAME, LOG_DAMAGE_MARKER_NAME]) {
            directory.remove_file(name)?;
        }
        Journal::replace(directory, &[], Sequences::default())?;
        directory.sync()?;
    }
    let started = InstalledEra {
        number: cluster_era,
        id: era.id,
        has_started: true,
        confirmation: installed.confirmation.filter(|_| is_installed),
    };
    directory.write_value_with_copy(ERA_NAME, &started)
}
