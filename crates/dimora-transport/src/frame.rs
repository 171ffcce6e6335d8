//! Framing: a little-endian `u32` length, then that many bytes.
//!
//! The reader refuses a length above its limit, and allocates only for bytes that have arrived.

use std::any::Any;
use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::connector::BoxedStream;
use crate::error::TransportError;
use crate::hello::{Channel, MAX_HELLO_BYTES};
use crate::tcp_statistics::TcpAddresses;

const LENGTH_BYTES: usize = size_of::<u32>();

/// The free space that the reader ensures before each read.
const MIN_READ_BYTES: usize = 2 << 10;

/// The capacity that an empty buffer keeps. A node has thousands of client connections.
const CLIENT_RETAINED_BYTES: usize = 16 << 10;
const PEER_RETAINED_BYTES: usize = 512 << 10;

/// rustls reads 4 KiB per system call, so the bulk channel buffers the socket below TLS.
const BULK_SOCKET_BUFFER_BYTES: usize = 128 << 10;

type Stream = TlsStream<BoxedStream>;

/// An established connection. The halves can be moved to different tasks, and the connection
/// closes when both are dropped.
pub struct Connection {
    pub reader: FrameReader,
    pub writer: FrameWriter,
    /// The negotiated wire version.
    pub version: u16,
    /// The duration of one step of the handshake, which the other side can prolong. It is zero for
    /// the dialer, except after [`Dialer::connect_any`](crate::Dialer::connect_any).
    pub round_trip: Duration,
    /// `None` for the acceptor, and if the byte stream is not a TCP connection.
    pub tcp_addresses: Option<TcpAddresses>,
}

impl Connection {
    /// Wraps `stream` for the exchange of the hello frames.
    pub(crate) fn new(stream: Stream) -> Self {
        let (read_half, write_half) = tokio::io::split(stream);
        let retained_bytes = CLIENT_RETAINED_BYTES;
        Self {
            reader: FrameReader {
                stream: read_half,
                buffer: Vec::new(),
                consumed_bytes: 0,
                max_frame_bytes: MAX_HELLO_BYTES,
                retained_bytes,
            },
            writer: FrameWriter {
                stream: write_half,
                buffer: Vec::new(),
                written_bytes: 0,
                retained_bytes,
            },
            version: 0,
            round_trip: Duration::ZERO,
            tcp_addresses: None,
        }
    }

    /// Applies the result of the hello exchange.
    pub(crate) fn establish(
        mut self,
        version: u16,
        channel: Channel,
        max_frame_bytes: usize,
    ) -> io::Result<Self> {
        self.version = version;
        self.reader.max_frame_bytes = max_frame_bytes;
        if matches!(channel, Channel::Control | Channel::Bulk) {
            self.reader.retained_bytes = PEER_RETAINED_BYTES;
            self.writer.retained_bytes = PEER_RETAINED_BYTES;
        }
        if channel != Channel::Bulk {
            return Ok(self);
        }
        self.replace_socket(|socket| {
            Ok(Box::new(BufReader::with_capacity(
                BULK_SOCKET_BUFFER_BYTES,
                socket,
            )))
        })
    }

    /// Makes the close of a TCP connection drop its unsent bytes, which the kernel would go on sending.
    pub fn discard_unsent_on_close(self) -> io::Result<Self> {
        self.replace_socket(|socket| {
            if let Some(stream) = (&*socket as &dyn Any).downcast_ref::<TcpStream>() {
                stream.set_zero_linger()?;
            }
            Ok(socket)
        })
    }

    /// Replaces the byte stream below TLS.
    pub(crate) fn replace_socket(
        mut self,
        convert: impl FnOnce(BoxedStream) -> io::Result<BoxedStream>,
    ) -> io::Result<Self> {
        let mut stream = self.reader.stream.unsplit(self.writer.stream);
        let socket = stream.get_mut().0;
        *socket = convert(std::mem::replace(socket, Box::new(tokio::io::empty())))?;
        (self.reader.stream, self.writer.stream) = tokio::io::split(stream);
        Ok(self)
    }
}

pub struct FrameReader {
    stream: ReadHalf<Stream>,
    buffer: Vec<u8>,
    /// The length of the prefix of `buffer` that has been returned to the caller.
    consumed_bytes: usize,
    max_frame_bytes: usize,
    retained_bytes: usize,
}

impl FrameReader {
    /// Also applies to a frame that has just been refused as too large.
    pub fn set_max_frame_bytes(&mut self, max_frame_bytes: usize) {
        self.max_frame_bytes = max_frame_bytes;
    }

    /// Returns the next frame's payload. Cancellation loses no data.
    pub async fn read_frame(&mut self) -> Result<&[u8], TransportError> {
        self.read_frame_with_progress(|| {}).await
    }

    /// Like [`Self::read_frame`], and calls `report_progress` whenever bytes have arrived.
    pub async fn read_frame_with_progress(
        &mut self,
        report_progress: impl Fn(),
    ) -> Result<&[u8], TransportError> {
        loop {
            if let Some(frame_bytes) = self.find_buffered_frame()? {
                let start = self.consumed_bytes + LENGTH_BYTES;
                self.consumed_bytes = start + frame_bytes;
                return Ok(&self.buffer[start..self.consumed_bytes]);
            }
            self.fill_buffer().await?;
            report_progress();
        }
    }

    /// Returns the next frame's payload length, before the payload has to arrive. Cancellation
    /// loses no data.
    pub async fn peek_frame_length(&mut self) -> Result<usize, TransportError> {
        loop {
            if let Some(frame_bytes) = self.find_frame_length()? {
                return Ok(frame_bytes);
            }
            self.fill_buffer().await?;
        }
    }

    /// Waits until the next frame is complete, or `min_bytes` more of it have arrived. In that case it returns
    /// their number. Cancellation loses no data.
    pub async fn read_frame_part(
        &mut self,
        min_bytes: usize,
    ) -> Result<Option<usize>, TransportError> {
        let start_bytes = self.buffer.len() - self.consumed_bytes;
        while self.find_buffered_frame()?.is_none() {
            let byte_count = self.buffer.len() - self.consumed_bytes - start_bytes;
            if byte_count >= min_bytes {
                return Ok(Some(byte_count));
            }
            self.fill_buffer().await?;
        }
        Ok(None)
    }

    /// Releases the memory of earlier frames. Returns false if a large frame still needs it.
    pub fn shrink_buffer(&mut self) -> bool {
        let next_frame_bytes = self.find_frame_length().ok().flatten().unwrap_or(0);
        let unread_bytes = self.buffer.len() - self.consumed_bytes;
        if next_frame_bytes.max(unread_bytes) > self.retained_bytes {
            return false;
        }
        self.buffer
            .drain(..std::mem::take(&mut self.consumed_bytes));
        self.buffer.shrink_to(self.retained_bytes);
        true
    }

    async fn fill_buffer(&mut self) -> Result<(), TransportError> {
        self.buffer.drain(..self.consumed_bytes);
        self.consumed_bytes = 0;
        if self.buffer.is_empty() {
            self.buffer.shrink_to(self.retained_bytes);
        }
        self.buffer.reserve(MIN_READ_BYTES);
        match self.stream.read_buf(&mut self.buffer).await? {
            0 => Err(TransportError::Closed),
            _ => Ok(()),
        }
    }

    /// Reads and decodes the next frame. Cancellation loses no data.
    pub async fn read_message<T: BorshDeserialize>(&mut self) -> Result<T, TransportError> {
        Ok(dimora_types::decode(self.read_frame().await?)?)
    }

    /// Returns true if the next read returns a frame without waiting.
    pub fn has_buffered_frame(&self) -> bool {
        matches!(self.find_buffered_frame(), Ok(Some(_)))
    }

    /// Returns the payload length of the next frame if all of it is in the buffer.
    fn find_buffered_frame(&self) -> Result<Option<usize>, TransportError> {
        let unread_bytes = self.buffer.len() - self.consumed_bytes;
        let frame_bytes = self.find_frame_length()?;
        Ok(frame_bytes.filter(|frame_bytes| LENGTH_BYTES + frame_bytes <= unread_bytes))
    }

    fn find_frame_length(&self) -> Result<Option<usize>, TransportError> {
        let Some(length) = self.buffer[self.consumed_bytes..].first_chunk() else {
            return Ok(None);
        };
        let frame_bytes = u32::from_le_bytes(*length) as usize;
        if frame_bytes > self.max_frame_bytes {
            let max_frame_bytes = self.max_frame_bytes;
            return Err(TransportError::FrameTooLarge {
                frame_bytes,
                max_frame_bytes,
            });
        }
        Ok(Some(frame_bytes))
    }
}

/// Collects frames, so that one [`FrameWriter::flush`] sends many with one system call. The caller
/// bounds the buffer through [`FrameWriter::queued_bytes`].
pub struct FrameWriter {
    stream: WriteHalf<Stream>,
    buffer: Vec<u8>,
    /// The length of the prefix of `buffer` that TLS has accepted.
    written_bytes: usize,
    retained_bytes: usize,
}

impl FrameWriter {
    pub fn queue_frame(&mut self, payload: &[u8]) {
        self.queue_with(|buffer| buffer.extend_from_slice(payload));
    }

    pub fn queue_message<T: BorshSerialize>(&mut self, message: &T) {
        self.queue_with(|buffer| {
            message
                .serialize(buffer)
                .expect("writing to a Vec cannot fail")
        });
    }

    fn queue_with(&mut self, append_payload: impl FnOnce(&mut Vec<u8>)) {
        let start = self.buffer.len() + LENGTH_BYTES;
        self.buffer.resize(start, 0);
        append_payload(&mut self.buffer);
        // A saturated length exceeds every reader's limit, so the reader closes the connection.
        let length = u32::try_from(self.buffer.len() - start).unwrap_or(u32::MAX);
        self.buffer[start - LENGTH_BYTES..start].copy_from_slice(&length.to_le_bytes());
    }

    pub fn queued_bytes(&self) -> usize {
        self.buffer.len() - self.written_bytes
    }

    /// Sends every queued frame. After cancellation, the next call continues the same frames.
    pub async fn flush(&mut self) -> Result<(), TransportError> {
        while self.queued_bytes() > 0 {
            match self
                .stream
                .write(&self.buffer[self.written_bytes..])
                .await?
            {
                0 => return Err(io::Error::from(io::ErrorKind::WriteZero).into()),
                accepted_bytes => self.written_bytes += accepted_bytes,
            }
        }
        self.buffer.clear();
        self.buffer.shrink_to(self.retained_bytes);
        self.written_bytes = 0;
        Ok(self.stream.flush().await?)
    }

    /// Queues `message` and flushes.
    pub async fn write_message<T: BorshSerialize>(
        &mut self,
        message: &T,
    ) -> Result<(), TransportError> {
        self.queue_message(message);
        self.flush().await
    }
}
