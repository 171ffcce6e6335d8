//! Reads the messages of one stream. It takes no byte of the next message, so what is not read stays
//! under QUIC's flow control, and it allocates only for bytes that have arrived.

use dimora_types::MAX_PEER_MESSAGE_BYTES;
use quinn_proto::{ReadError, RecvStream};

use crate::error::TransportError;

pub(super) enum Reading {
    Message(Vec<u8>),
    Blocked,
    Ended,
}

#[derive(Default)]
pub(super) struct StreamReader {
    /// `None` while `buffer` collects the length prefix.
    message_bytes: Option<usize>,
    pub buffer: Vec<u8>,
}

impl StreamReader {
    pub fn read_message(&mut self, mut stream: RecvStream<'_>) -> Result<Reading, TransportError> {
        let Ok(mut chunks) = stream.read(true) else {
            return Ok(Reading::Ended);
        };
        loop {
            let missing_bytes = self.message_bytes.unwrap_or(size_of::<u32>()) - self.buffer.len();
            if missing_bytes > 0 {
                match chunks.next(missing_bytes) {
                    Ok(Some(chunk)) => self.buffer.extend_from_slice(&chunk.bytes),
                    Err(ReadError::Blocked) => return Ok(Reading::Blocked),
                    Ok(None) | Err(ReadError::Reset(_)) => return Ok(Reading::Ended),
                }
            } else if self.message_bytes.take().is_some() {
                return Ok(Reading::Message(std::mem::take(&mut self.buffer)));
            } else {
                let frame_bytes = dimora_types::decode::<u32>(&self.buffer)? as usize;
                if frame_bytes > MAX_PEER_MESSAGE_BYTES {
                    return Err(TransportError::FrameTooLarge {
                        frame_bytes,
                        max_frame_bytes: MAX_PEER_MESSAGE_BYTES,
                    });
                }
                self.buffer.clear();
                self.message_bytes = Some(frame_bytes);
            }
        }
    }
}
