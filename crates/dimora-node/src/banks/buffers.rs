//! Charges the memory of one connection's large frames and answers to its key.

use std::sync::Arc;

use dimora_transport::{FrameReader, TransportError};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::quota::{Holder, Lease, Quota};

/// The large frames and answers of all connections.
pub const MAX_BUFFER_BYTES: usize = 256 << 20;

/// Every connection may hold a frame of this size without a charge.
const MAX_UNCHARGED_BYTES: usize = 16 << 10;

/// An eviction closes the connection. Clones belong to the same connection.
#[derive(Clone)]
pub struct BufferAccount {
    quota: Quota,
    holder: Holder,
    close_signal: CancellationToken,
    answer_leases: Arc<Mutex<Vec<Lease>>>,
}

impl BufferAccount {
    pub fn new(quota: Quota, holder: Holder, close_signal: CancellationToken) -> Self {
        Self {
            quota,
            holder,
            close_signal,
            answer_leases: Arc::default(),
        }
    }

    pub fn charge(&self, byte_count: usize) -> Option<Lease> {
        let acquire = || {
            self.quota
                .acquire(self.holder, byte_count, &self.close_signal)
        };
        (byte_count > MAX_UNCHARGED_BYTES).then(acquire)
    }

    /// Charges an answer that waits in the outbox, until [`Self::release_answers`].
    pub fn charge_answer(&self, byte_count: usize) {
        self.answer_leases.lock().extend(self.charge(byte_count));
    }

    pub fn release_answers(&self) {
        self.answer_leases.lock().clear();
    }
}

/// Charges a frame as soon as its length is known, and for as long as the buffer keeps that size.
pub struct ChargedReader {
    reader: FrameReader,
    account: BufferAccount,
    lease: Option<Lease>,
}

impl ChargedReader {
    pub fn new(reader: FrameReader, account: BufferAccount) -> Self {
        Self {
            reader,
            account,
            lease: None,
        }
    }

    pub fn set_max_frame_bytes(&mut self, max_frame_bytes: usize) {
        self.reader.set_max_frame_bytes(max_frame_bytes);
    }

    pub fn has_buffered_frame(&self) -> bool {
        self.reader.has_buffered_frame()
    }

    /// Cancellation loses no data.
    pub async fn read_frame(&mut self) -> Result<&[u8], TransportError> {
        if self.lease.is_some() && self.reader.shrink_buffer() {
            self.lease = None;
        }
        let frame_bytes = self.reader.peek_frame_length().await?;
        if frame_bytes > self.lease.as_ref().map_or(0, |lease| lease.amount) {
            self.lease = None;
            self.lease = self.account.charge(frame_bytes);
        }
        self.reader.read_frame().await
    }
}
