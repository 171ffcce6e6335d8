//! The era to which a data directory belongs.
//!
//! The file `current-era` is absent in era 0. From the installation of a record on, it keeps the node
//! from starting in any other era. The journal and the unordered batches stay until the new era has
//! started, since a replacement of the record needs them.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{ClusterFile, Digest, Era, Height, admit_proposal};

use crate::backup::restore_in_place;
use crate::commit::Sequences;
use crate::directory::DataDirectory;
use crate::disk::Disk;
use crate::error::{IoContext, Result, StorageError};
use crate::founding::{NEW_LEDGER_MARKER_NAME, write_new_ledger_marker};
use crate::identity::{Origin, Owner, Purpose, inspect_directory, write_identity};
use crate::journal::{JOURNAL_NAME, Journal};
use crate::log::{LogAppender, LogReader};
use crate::options::StoreOptions;
use crate::recovery::{DAMAGE_MARKER_NAME, LOG_DAMAGE_MARKER_NAME};
use crate::staging::Staging;

pub(crate) const ERA_NAME: &str = "current-era";

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InstalledEra {
    pub number: u32,
    pub id: Digest,
    /// Set once the node has run in the era.
    pub has_started: bool,
}

impl InstalledEra {
    pub fn read(disk: Arc<dyn Disk>, cluster: &ClusterFile) -> Result<Self> {
        Self::read_from(&DataDirectory::new(disk, *cluster.cluster_id(), 0), cluster)
    }

    /// Durably binds the directory to `owner` and to `era`, which it has not yet run in. A start would
    /// restore an unsigned directory, and so cut the blocks of the base that have no certificate.
    pub fn install(
        disk: Arc<dyn Disk>,
        cluster: &ClusterFile,
        era: &Era,
        owner: &Owner,
        options: &StoreOptions,
    ) -> Result<()> {
        let directory = DataDirectory::new(disk.clone(), *cluster.cluster_id(), options.seed);
        Staging::finish_interrupted(&directory)?;
        if inspect_directory(&directory, cluster, Some(owner))? == Origin::Copy {
            restore_in_place(&directory, cluster, options)
                .map_err(|error| StorageError::RefusedCopy(error.into()))?;
        }
        write_identity(&directory, Purpose::Data, cluster, Some(owner))?;
        // Without a block, nothing else tells this directory from a lost one.
        if era.record.base_height() == Height(0) {
            write_new_ledger_marker(&*disk).add_context("create", NEW_LEDGER_MARKER_NAME)?;
        }
        Self::write(&directory, era, false)
    }

    fn read_from(directory: &DataDirectory, cluster: &ClusterFile) -> Result<Self> {
        if directory.contains_value(ERA_NAME)? {
            return directory.read_value_or_copy(ERA_NAME);
        }
        Ok(Self {
            number: 0,
            id: *cluster.cluster_id(),
            has_started: true,
        })
    }

    fn write(directory: &DataDirectory, era: &Era, has_started: bool) -> Result<()> {
        let (number, id) = (era.record.era, era.id);
        directory.write_value_with_copy(
            ERA_NAME,
            &Self {
                number,
                id,
                has_started,
            },
        )
    }
}

/// Refuses a directory that belongs to another era than `cluster`, and starts an installed one.
pub(crate) fn enter_era(directory: &DataDirectory, cluster: &ClusterFile) -> Result<()> {
    let (installed, era) = (
        InstalledEra::read_from(directory, cluster)?,
        cluster.committee().era(),
    );
    if installed.id == era.id && installed.has_started {
        return Ok(());
    }
    let scan = LogReader::open(directory.clone(), None)?.activate_last_segment()?;
    let last_proposal = scan.as_ref().and_then(|scan| scan.last_proposal.clone());
    if installed.id != era.id {
        let (directory_era, cluster_era) = (installed.number, era.record.era);
        if directory_era >= cluster_era {
            return Err(StorageError::LaterEra {
                directory_era,
                cluster_era,
            });
        }
        // An empty or a restored directory holds no votes, so it joins like any new disk.
        let has_votes = (directory.list_files()?.iter()).any(|name| name.starts_with(JOURNAL_NAME));
        if has_votes
            || last_proposal.is_some_and(|it| admit_proposal(cluster.committee(), &it).is_err())
        {
            return Err(StorageError::EarlierEra {
                directory_era,
                cluster_era,
            });
        }
        return InstalledEra::write(directory, era, true);
    }
    let mut appender = LogAppender::create(directory, last_proposal)?;
    if let Some(scan) = scan.filter(|it| it.segment.first_height > appender.last_height()) {
        appender.copy_certificates(&scan.segment)?;
    }
    appender.publish(directory, Sequences::default())?;
    for name in directory.list_files()? {
        if name.starts_with(JOURNAL_NAME)
            || [DAMAGE_MARKER_NAME, LOG_DAMAGE_MARKER_NAME].contains(&name.as_str())
        {
            directory.remove_file(&name)?;
        }
    }
    Journal::replace(directory, &[], Sequences::default())?;
    directory.sync()?;
    InstalledEra::write(directory, era, true)
}
