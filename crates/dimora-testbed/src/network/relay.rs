//! Copies a connection's bytes across two links, in order and without loss.

use std::time::Instant;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Semaphore, mpsc};

use super::event_loop::sleep_until;
use super::link::Link;

/// The bytes in flight in one direction: the equivalent of the TCP window.
const WINDOW_BYTES: usize = 8 << 20;
const MIN_READ_BYTES: usize = 2048;

/// An empty chunk is the end of the stream.
struct Chunk {
    arrival: Instant,
    bytes: Vec<u8>,
}

/// Connects `client` to `server` until the close of either has reached the other.
pub async fn relay_connection(
    client: impl AsyncRead + AsyncWrite,
    server: impl AsyncRead + AsyncWrite,
    forward: &Link,
    backward: &Link,
) {
    let (server_reader, server_writer) = tokio::io::split(server);
    let (client_reader, client_writer) = tokio::io::split(client);
    tokio::select! {
        () = relay_stream(client_reader, server_writer, forward) => {}
        () = relay_stream(server_reader, client_writer, backward) => {}
    }
}

/// Returns once the end of `reader` has crossed the link. A write error does not end the relay,
/// because the opposite direction may still hold data and has to report the close.
async fn relay_stream(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    link: &Link,
) {
    let window = &Semaphore::new(WINDOW_BYTES);
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let read_chunks = async move {
        // The buffer follows the traffic, so that thousands of quiet connections stay small.
        let mut buffer = Vec::new();
        loop {
            let limit = link.get_chunk_bytes();
            let capacity = (buffer.len() * 2).max(MIN_READ_BYTES).min(limit);
            buffer.clear();
            buffer.reserve(capacity);
            let mut limited_reader = (&mut reader).take(limit as u64);
            let byte_count = limited_reader.read_buf(&mut buffer).await.unwrap_or(0);
            let Ok(permit) = window.acquire_many(byte_count as u32).await else {
                return;
            };
            let transmission = link.transmit_bytes(byte_count);
            let chunk = Chunk {
                arrival: transmission.arrival,
                bytes: buffer.clone(),
            };
            if sender.send((chunk, permit)).is_err() || byte_count == 0 {
                return;
            }
            sleep_until(transmission.resume_at).await;
        }
    };
    let write_chunks = async {
        let mut next = receiver.recv().await;
        while let Some((mut chunk, mut permit)) = next {
            sleep_until(chunk.arrival).await;
            if let Some(arrival) = link.wait_until_open().await {
                sleep_until(arrival).await;
            }
            // Chunks that are due together share one system call.
            let now = Instant::now();
            next = receiver.try_recv().ok();
            while let Some((due, due_permit)) = next.take_if(|(it, _)| it.arrival <= now) {
                chunk.bytes.extend(due.bytes);
                permit.merge(due_permit);
                next = receiver.try_recv().ok();
            }
            let _ = writer.write_all(&chunk.bytes).await;
            drop(permit);
            if next.is_none() {
                next = receiver.recv().await;
            }
        }
    };
    tokio::join!(read_chunks, write_chunks);
}
