//! Backups: their creation, the manifest that makes one complete, and the restore.

mod create;
mod execution;
mod manifest;
mod restore;
mod source;
mod space;

pub use create::{BackupOptions, BackupReport, BackupScope, create_backup, record_backup_time};
pub use manifest::Completeness;
pub(crate) use manifest::{MANIFEST_NAME, check_completeness};
pub(crate) use restore::restore_in_place;
pub use restore::{RestoreOptions, RestoreReport, restore_backup};
pub use space::LOW_SPACE_PERCENT;
pub(crate) use space::check_space;
