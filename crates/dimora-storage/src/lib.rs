//! The durable state of a Dimora node. `docs/storage.md` describes the files.
//!
//! [`Store::open`] recovers a data directory and returns three parts: the [`LogWriter`] makes
//! group commits durable, the [`Executor`] turns durable blocks into outcomes, and the [`Reader`]
//! serves blocks, history and evidence. All calls are synchronous, and all I/O goes through
//! [`Disk`], so the simulator runs this code under injected faults.

mod backup;
mod commit;
mod copy;
mod coverage;
mod directory;
mod disk;
mod era;
mod error;
mod executed_block;
mod executor;
mod file_monitor;
mod headers;
mod height_ranges;
mod identity;
mod ids;
mod index;
mod journal;
mod layout;
mod log;
mod maintenance;
mod options;
mod outcomes;
mod owner;
mod owner_key;
mod reader;
mod record;
mod recovery;
mod replay_stages;
mod snapshot;
mod staging;
mod state;
mod store;
mod surviving_copy;
pub mod testing;
mod unconfirmed;
mod verify;
mod worker;
mod writer;

pub use backup::{
    BackupOptions, BackupReport, BackupScope, Completeness, DeferredWork, Divergence,
    RestoreOptions, RestoreReport, VoidResult, create_backup, record_backup_time, restore_backup,
};
pub use copy::{CopyScope, LedgerCopy};
pub use coverage::Coverage;
pub use dimora_ledger::ID_PAGE_BYTES;
pub use dimora_ledger::PackedOutcome;
pub use dimora_ledger::{Deferred, list_request_keys};
pub use disk::{Disk, DiskFile, DiskSpace, FileDisk, LOW_SPACE_PERCENT, inherit_owner};
pub use era::InstalledEra;
pub use error::StorageError;
pub use executed_block::{ExecutedBlock, RequestOutcome, hash_many};
pub use executor::Executor;
pub use file_monitor::FileMonitor;
pub use height_ranges::HeightRanges;
pub use layout::is_kept_by_restore;
pub use log::SenderCache;
pub use maintenance::{
    Archiver, DamagedPages, Maintenance, PageRepair, PageSource, RepairError, RepairSource,
    Retention, ScrubStep,
};
pub use options::StoreOptions;
pub use outcomes::BlockRecord;
pub use owner::Owner;
pub use reader::{HistoryPage, Reader};
pub use snapshot::{SnapshotFetcher, StateServer};
pub use state::{BlockPreparer, Preparation};
pub use store::Store;
pub use surviving_copy::SurvivingCopy;
pub use verify::{
    LedgerReport, VerifyError, VerifyOptions, verify_ledger, verify_ledger_directory,
};
pub use worker::lower_thread_priority;
pub use writer::LogWriter;
