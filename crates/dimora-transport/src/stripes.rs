//! Spreads one sequence of frames over several TCP connections, which are called stripes.
//!
//! Without BBR, packet loss limits each connection to a few Mbit/s, so several carry a multiple of that.
//! A link starts with one connection, whose frames are unchanged. After a [`START_FRAME`] on it, each frame
//! is cut into chunks, and chunk `n` travels on stripe `n % STRIPE_COUNT`. A chunk that is shorter than
//! [`CHUNK_BYTES`] ends its frame, so the frames keep their order and need no header.

use futures::future::try_join_all;

use crate::error::TransportError;
use crate::frame::{FrameReader, FrameWriter};

/// The connections of a striped link, its first one included.
pub const STRIPE_COUNT: usize = 7;

/// With its length and the overhead of TLS, a chunk fits in two packets.
pub const CHUNK_BYTES: usize = 2800;

/// It is no valid encoding of a message between peers.
pub const START_FRAME: &[u8] = &[0xff];

pub struct StripedWriter {
    writers: Vec<FrameWriter>,
    next_index: usize,
}

impl StripedWriter {
    pub fn new(writer: FrameWriter) -> Self {
        Self {
            writers: vec![writer],
            next_index: 0,
        }
    }

    /// Call it at most once. The other side must have admitted `writers`, which are in the order of their indexes.
    pub fn start_striping(&mut self, writers: Vec<FrameWriter>) {
        self.queue_frame(START_FRAME);
        self.writers.extend(writers);
    }

    pub fn queue_frame(&mut self, payload: &[u8]) {
        if let [writer] = &mut self.writers[..] {
            return writer.queue_frame(payload);
        }
        let full_chunks = payload.chunks_exact(CHUNK_BYTES);
        let last_chunk = full_chunks.remainder();
        for chunk in full_chunks.chain([last_chunk]) {
            self.writers[self.next_index].queue_frame(chunk);
            self.next_index = (self.next_index + 1) % self.writers.len();
        }
    }

    pub fn queued_bytes(&self) -> usize {
        self.writers.iter().map(FrameWriter::queued_bytes).sum()
    }

    /// The stripes are written concurrently, since the reader takes them in turn.
    pub async fn flush(&mut self) -> Result<(), TransportError> {
        if let [writer] = &mut self.writers[..] {
            return writer.flush().await;
        }
        try_join_all(self.writers.iter_mut().map(FrameWriter::flush)).await?;
        Ok(())
    }
}

pub struct StripedReader {
    readers: Vec<FrameReader>,
    next_index: usize,
    max_frame_bytes: usize,
    frame: Vec<u8>,
}

impl StripedReader {
    pub fn new(reader: FrameReader, max_frame_bytes: usize) -> Self {
        Self {
            readers: vec![reader],
            next_index: 0,
            max_frame_bytes,
            frame: Vec::new(),
        }
    }

    /// Call it after reading a [`START_FRAME`], with the further stripes in the order of their indexes.
    pub fn start_striping(&mut self, readers: Vec<FrameReader>) {
        self.readers.truncate(1);
        self.readers[0].set_max_frame_bytes(CHUNK_BYTES);
        self.readers.extend(readers);
        self.next_index = 0;
    }

    /// Calls `report_progress` whenever bytes have arrived. Cancellation loses a part of the frame.
    pub async fn read_frame(
        &mut self,
        report_progress: impl Fn(),
    ) -> Result<&[u8], TransportError> {
        if self.readers.len() == 1 {
            return (self.readers[0].read_frame_with_progress(report_progress)).await;
        }
        self.frame.clear();
        loop {
            let index = self.next_index;
            self.next_index = (index + 1) % self.readers.len();
            let chunk = (self.readers[index].read_frame_with_progress(&report_progress)).await?;
            let frame_bytes = self.frame.len() + chunk.len();
            if frame_bytes > self.max_frame_bytes {
                return Err(TransportError::FrameTooLarge {
                    frame_bytes,
                    max_frame_bytes: self.max_frame_bytes,
                });
            }
            self.frame.extend_from_slice(chunk);
            if chunk.len() < CHUNK_BYTES {
                return Ok(&self.frame);
            }
        }
    }
}
