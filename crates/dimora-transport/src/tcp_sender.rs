//! Sends to a peer over two TCP connections, so that votes never queue behind large batches.

use std::net::TcpStream;
use std::task::Context;

use crate::error::TransportError;
use crate::frame::FrameWriter;
use crate::link::{LinkSender, PathStatistics, TrafficClass};
use crate::tcp_options::read_tcp_statistics;

/// A new batch up to this size shares one write with the votes. It delays the next votes by under
/// 1 ms at 1 Gbit/s and 12 peers, and saves each side a system call.
const MAX_INLINE_BATCH_BYTES: usize = 8 << 10;

/// One write takes no further message beyond this size.
const TARGET_WRITE_BYTES: usize = 64 << 10;

pub struct TcpSender {
    control: Output,
    bulk: Output,
    control_socket: Option<TcpStream>,
}

struct Output {
    writer: FrameWriter,
    /// The socket has not accepted all of the last write.
    is_blocked: bool,
    /// No message has been queued since the last keep-alive was due.
    is_idle: bool,
}

impl TcpSender {
    /// The statistics are those of `control_socket`, which [`crate::Connection::clone_socket`] gives.
    pub fn new(control: FrameWriter, bulk: FrameWriter, control_socket: Option<TcpStream>) -> Self {
        let [control, bulk] = [control, bulk].map(|writer| Output {
            writer,
            is_blocked: false,
            is_idle: true,
        });
        Self {
            control,
            bulk,
            control_socket,
        }
    }

    /// Queues an empty frame on each connection that has carried nothing since the last call.
    pub fn queue_keep_alives(&mut self) {
        for output in [&mut self.control, &mut self.bulk] {
            if output.is_idle && !output.is_blocked {
                output.writer.queue_frame(&[]);
            }
            output.is_idle = true;
        }
    }
}

impl LinkSender for TcpSender {
    fn try_queue_message(&mut self, class: TrafficClass, message: &[u8]) -> bool {
        let output = match class {
            TrafficClass::Vote => &mut self.control,
            TrafficClass::Live if message.len() <= MAX_INLINE_BATCH_BYTES => &mut self.control,
            TrafficClass::Live | TrafficClass::CatchUp => &mut self.bulk,
        };
        let has_room = !output.is_blocked && output.writer.queued_bytes() < TARGET_WRITE_BYTES;
        if has_room {
            output.writer.queue_frame(message);
            output.is_idle = false;
        }
        has_room
    }

    fn transmit(&mut self, context: &mut Context<'_>) -> Result<(), TransportError> {
        for output in [&mut self.control, &mut self.bulk] {
            if output.is_blocked || output.writer.queued_bytes() > 0 {
                output.is_blocked = output.writer.poll_flush(context)?.is_pending();
            }
        }
        Ok(())
    }

    fn read_statistics(&self) -> Option<PathStatistics> {
        read_tcp_statistics(self.control_socket.as_ref()?)
    }
}
