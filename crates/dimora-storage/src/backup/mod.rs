//! Backups: their creation, the manifest that makes one complete, and the restore.

mod create;
mod divergence;
mod earlier;
mod earlier_blocks;
mod execution;
mod manifest;
mod options;
mod previous;
mod restore;
mod segments;
mod source;
mod state_files;

pub use create::{BackupReport, create_backup, record_backup_time};
pub use divergence::{Divergence, VoidResult};
pub(crate) use execution::CheckedExecution;
pub use manifest::Completeness;
pub(crate) use manifest::{Manifest, check_completeness, is_original_backup};
pub use options::{BackupOptions, BackupScope};
pub(crate) use restore::restore_in_place;
pub use restore::{DeferredWork, RestoreOptions, RestoreReport, restore_backup};
