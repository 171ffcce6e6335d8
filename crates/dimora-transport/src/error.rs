//! The ways in which a connection fails.

use std::io;

use dimora_types::{DecodeError, PublicKey};

use crate::hello::Refusal;
use crate::tls::KeyMismatch;

#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    #[error("{0}")]
    Io(io::Error),
    #[error("the connection was closed by the other side")]
    Closed,
    #[error("the server has key {actual}, and the cluster file pins {expected}")]
    KeyMismatch {
        expected: PublicKey,
        actual: PublicKey,
    },
    #[error("the connection was refused: {0}")]
    Refused(Refusal),
    #[error("a frame has {frame_bytes} bytes, and the limit is {max_frame_bytes}")]
    FrameTooLarge {
        frame_bytes: usize,
        max_frame_bytes: usize,
    },
    #[error(transparent)]
    Malformed(#[from] DecodeError),
}

impl From<io::Error> for TransportError {
    fn from(error: io::Error) -> Self {
        if let Some(&KeyMismatch { expected, actual }) = KeyMismatch::find_in(&error) {
            return Self::KeyMismatch { expected, actual };
        }
        // Frames delimit themselves, so a missing TLS close_notify cannot truncate a message.
        match error.kind() {
            io::ErrorKind::UnexpectedEof => Self::Closed,
            _ => Self::Io(error),
        }
    }
}
