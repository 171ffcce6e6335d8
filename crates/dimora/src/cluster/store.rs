//! Keeps a cluster file on disk in step with the updates that the nodes supply.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context as _, Result, ensure};
use dimora_client::{ClusterContext, lock_file};
use dimora_types::{ClusterFile, ClusterSpec, ClusterUpdate, parse_toml};
use serde::Serialize;

use crate::files::{OutputFile, read_text_file};
use crate::output::print_diagnostic;

/// Returns a context that writes each new update to the file at `path`, which holds `cluster`.
pub fn follow_cluster_file(cluster: ClusterFile, path: &Path) -> Arc<ClusterContext> {
    let path = path.to_owned();
    ClusterContext::with_update_callback(cluster, move |cluster| {
        if let Err(error) = store_updates(cluster, &path) {
            print_diagnostic(format_args!(
                "warning: {error:#}; this command uses the nodes' updates, but the file is out of \
                 date until its owner runs `dimora cluster update`"
            ));
        }
    })
}

/// Adds the updates of `cluster` to the file at `path`, unless that is as new already. Its
/// addresses stay, and its owner and mode where the caller can assign them. So do its comments,
/// unless it had updates without receipts.
pub fn store_updates(cluster: &ClusterFile, path: &Path) -> Result<()> {
    let write = || {
        let path = path.canonicalize()?;
        // Otherwise a process with fewer updates could replace the file last.
        let locked_file = lock_file(&path)?;
        let metadata = locked_file.metadata()?;
        let text = read_text_file(&path, "cluster file")?;
        let stored: ClusterSpec = parse_toml(&text)?;
        let last_stored = stored.split_updates(cluster.accepted_count()).0.last();
        if last_stored.map_or(0, |it| it.command.sequence) >= cluster.chain().last_sequence() {
            return Ok(());
        }
        ensure!(
            cluster.is_extension_of(&stored),
            "the new updates do not extend it"
        );
        ensure!(!metadata.permissions().readonly(), "it is read-only");
        let file = OutputFile::create_replacement(&path)?;
        file.commit(format_file(text, stored, cluster)?.as_bytes())
    };
    write().with_context(|| format!("cannot update {}", path.display()))
}

/// Returns `text`, whose content is `stored`, with the updates of `cluster`.
fn format_file(text: String, mut stored: ClusterSpec, cluster: &ClusterFile) -> Result<String> {
    #[derive(Serialize)]
    struct Tables<'a> {
        update: &'a [ClusterUpdate],
    }
    let updates = &cluster.spec().updates;
    let (proven, unproven) = stored.split_updates(cluster.accepted_count());
    let (update, is_appendable) = (&updates[proven.len()..], unproven.is_empty());
    stored.updates.truncate(proven.len());
    stored.updates.extend_from_slice(update);
    Ok(match is_appendable {
        true => text + "\n" + &toml::to_string(&Tables { update })?,
        false => toml::to_string(&stored)?,
    })
}
