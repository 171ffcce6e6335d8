//! The parts of the state that other threads see. Each has its own locks, and none calls another.
//!
//! Execution never reads them, so damage here stops no payment: the missing parts are refused until they
//! are rebuilt.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use dimora_types::Height;
use parking_lot::Mutex;

use super::damage_registry::DamageRegistry;
use super::history_store::HistoryStore;
use super::retention_state::RetentionState;
use crate::error::Result;
use crate::ids::PageFile;

pub(crate) struct SharedState {
    pub history: HistoryStore,
    pub damage: DamageRegistry,
    pub retention: RetentionState,
    pub checkpoint: DurableCheckpoint,
}

/// What the last durable checkpoint covers.
#[derive(Default)]
pub(crate) struct DurableCheckpoint {
    height: AtomicU64,
    page_files: Mutex<Arc<[PageFile]>>,
    is_requested: AtomicBool,
    is_unusable: AtomicBool,
}

impl SharedState {
    pub fn new(history: HistoryStore) -> Self {
        Self {
            history,
            damage: DamageRegistry::default(),
            retention: RetentionState::default(),
            checkpoint: DurableCheckpoint::default(),
        }
    }

    /// Makes the history and the evidence durable, and drops the history of pruned blocks.
    pub fn write_history_checkpoint(&self) -> Result<()> {
        (self.history).write_checkpoint(self.retention.get_pruned_below())
    }
}

impl DurableCheckpoint {
    /// A restart needs no block up to this height.
    pub fn get_height(&self) -> Height {
        self.height.load(Ordering::Acquire)
    }

    pub fn set_height(&self, height: Height) {
        self.height.store(height, Ordering::Release);
    }

    /// Asks the executor for a checkpoint.
    pub fn request(&self) {
        self.is_requested.store(true, Ordering::Relaxed);
    }

    pub fn take_request(&self) -> bool {
        self.is_requested.load(Ordering::Relaxed)
            && self.is_requested.swap(false, Ordering::Relaxed)
    }

    /// Returns true from a failure to open the checkpoint, which the log cannot replace, until a repair.
    pub fn is_unusable(&self) -> bool {
        self.is_unusable.load(Ordering::Acquire)
    }

    pub fn set_unusable(&self, is_unusable: bool) {
        self.is_unusable.store(is_unusable, Ordering::Release);
    }

    /// Returns the files of the id log and of the permanent log, by ascending id.
    pub fn list_page_files(&self) -> Arc<[PageFile]> {
        self.page_files.lock().clone()
    }

    pub fn set_page_files(&self, files: Vec<PageFile>) {
        let replaced = std::mem::replace(&mut *self.page_files.lock(), files.into());
        // Closing an expired file frees its blocks, which must not happen under the lock.
        drop(replaced);
    }
}
