//! The files of a stopped node, which its owner reports and brings to an era's base.

use std::fs::{self, File};
use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context as _, Result, ensure};
use dimora_node::{NodeFile, load_updates, store_updates};
use dimora_resume::{DiskReport, Pool, install_era};
use dimora_storage::{
    Disk, FileDisk, InstalledEra, StoreOptions, SurvivingCopy, is_kept_by_restore,
};
use dimora_types::{
    ClusterFile, Height, NodeId, ReplySignature, SecretKey, SignedCommand, parse_toml,
};

use crate::files::{
    OutputFile, get_parent_directory, read_cluster_file, read_key_file, read_text_file,
};
use crate::output::print_diagnostic;

/// A node's files, with its data directory locked. Its key need not be in the cluster file yet.
pub struct StoppedNode {
    pub cluster: ClusterFile,
    key: SecretKey,
    pub data_directory: PathBuf,
    disk: Arc<dyn Disk>,
}

impl StoppedNode {
    pub fn open(config_path: &Path) -> Result<Self> {
        let file = parse_toml::<NodeFile>(&read_text_file(config_path, "configuration file")?);
        let file =
            file.with_context(|| format!("invalid configuration file {}", config_path.display()))?;
        let parent = get_parent_directory(config_path);
        let mut cluster = read_cluster_file(&parent.join(file.cluster_file))?;
        if let Some(digest) = &file.accept_updates {
            cluster = cluster.accept_updates(digest)?;
        }
        let key = read_key_file(&parent.join(file.key_file))?;
        let data_directory = parent.join(file.data_directory);
        let disk = FileDisk::open_exclusive(&data_directory).with_context(|| {
            format!(
                "cannot lock {}, whose node must be stopped",
                data_directory.display()
            )
        })?;
        Ok(Self {
            // The file may still list operators that the node knows to be removed.
            cluster: load_updates(&cluster, &data_directory),
            key,
            data_directory,
            disk: Arc::new(disk),
        })
    }

    /// Returns the number of the last record that the node has installed, unless that is unreadable.
    pub fn read_era(&self) -> Option<u32> {
        Some(
            InstalledEra::read(self.disk.clone(), &self.cluster)
                .ok()?
                .number,
        )
    }

    pub fn read_report(&self) -> Result<(NodeId, DiskReport)> {
        let committee = self.cluster.committee();
        let node = committee.find_node(&self.key.public_key()).context("the cluster file does not list the node's key, so give the operators the data directory instead of a report")?;
        let copy = SurvivingCopy::open(self.disk.clone(), &self.cluster)?;
        ensure!(
            copy.node.is_none_or(|owner| owner == node),
            "the data directory is not that of node {node}"
        );
        Ok((
            node,
            DiskReport::read_own(&copy, node, &self.key, committee),
        ))
    }

    /// Returns the heights from the node's oldest block to its last certified one.
    pub fn export_report(&self, path: &Path) -> Result<RangeInclusive<Height>> {
        let (node, report) = self.read_report()?;
        let heights = report.first_height..=report.get_certified_height();
        OutputFile::create_private(path)?.commit(&report.export(node, &self.key, &self.cluster))?;
        Ok(heights)
    }

    /// Fills the directory anew if it is damaged or far behind, and with `is_record_final` also if it
    /// contradicts the record. Its files then move to a subdirectory.
    pub fn install_era(
        &self,
        command: &SignedCommand,
        pool: &Pool,
        is_record_final: bool,
    ) -> Result<ReplySignature> {
        let options = StoreOptions::default();
        // A node that has run in the era since an interruption has new votes in its files.
        let installed = InstalledEra::read(self.disk.clone(), &self.cluster);
        if !installed.is_ok_and(|era| era.id == command.compute_digest() && era.has_started) {
            self.finish_move(command.sequence)?;
        }
        let install = || {
            install_era(
                &self.cluster,
                pool,
                command,
                self.disk.clone(),
                &self.key,
                &options,
            )
        };
        let reply = match install() {
            Err(error)
                if error.is_directory_incomplete()
                    || is_record_final && error.is_contradiction() =>
            {
                print_diagnostic(format_args!("warning: {error}"));
                fs::create_dir(self.get_unfinished_path(command.sequence)).with_context(|| {
                    format!("cannot write to {}", self.data_directory.display())
                })?;
                self.finish_move(command.sequence)?;
                install()?
            }
            result => result?,
        };
        store_updates(&self.cluster, &self.data_directory).context("cannot store the updates")?;
        Ok(reply)
    }

    /// The subdirectory that exists from the decision to discard the node's files until all have moved.
    fn get_unfinished_path(&self, sequence: u64) -> PathBuf {
        (self.data_directory).join(format!("rolled-back-{sequence}-unfinished"))
    }

    /// Moves the ledger's files to the unfinished subdirectory, if that exists, and gives it its final name.
    fn finish_move(&self, sequence: u64) -> Result<()> {
        let unfinished = self.get_unfinished_path(sequence);
        if !unfinished.is_dir() {
            return Ok(());
        }
        let find_unused_path = |directory: &Path, prefix: &str| {
            let mut paths = (1..).map(|number| directory.join(format!("{prefix}{number}")));
            (paths.find(|path| !path.exists())).expect("the range has no end")
        };
        let directory = find_unused_path(&self.data_directory, &format!("rolled-back-{sequence}-"));
        let move_files = || -> io::Result<()> {
            self.disk.sync_directory()?;
            let mut names = self.disk.list_files()?;
            names.retain(|name| !is_kept_by_restore(name));
            for name in names {
                // A start of the node after an interruption can have written a second file of that name.
                let target = Some(unfinished.join(&name)).filter(|path| !path.exists());
                let target =
                    target.unwrap_or_else(|| find_unused_path(&unfinished, &format!("{name}.")));
                fs::rename(self.data_directory.join(&name), target)?;
            }
            File::open(&unfinished)?.sync_all()?;
            self.disk.sync_directory()?;
            fs::rename(&unfinished, &directory)?;
            self.disk.sync_directory()
        };
        let path = directory.display();
        move_files().with_context(|| format!("cannot move the node's files to {path}"))?;
        print_diagnostic(format_args!("warning: the node's files are now in {path}"));
        Ok(())
    }
}
