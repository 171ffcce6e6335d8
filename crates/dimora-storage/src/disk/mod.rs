//! The lowest layer: a directory of files, and the wrappers that the store puts around one.

mod call_runner;
#[cfg(target_os = "linux")]
mod direct_write;
mod directory_sync;
mod file;
mod operations;
mod prefixed;
mod restoring;
mod retrying;
mod space;
mod timeout;
mod tracked_file;
mod traits;

pub use file::{FileDisk, inherit_owner};
pub(crate) use operations::{contains_file, copy_content, quarantine_file, remove_file};
pub(crate) use prefixed::PrefixedDisk;
pub(crate) use restoring::RestoringDisk;
pub(crate) use retrying::RetryingDisk;
pub use space::LOW_SPACE_PERCENT;
pub(crate) use space::check_space;
pub(crate) use timeout::TimeoutDisk;
pub use traits::{Disk, DiskFile, DiskSpace};
