//! A UDP socket that is connected to one peer, with batched system calls.

use std::cell::RefCell;
use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::task::{Context, Poll};

use bytes::BytesMut;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// One call reads this many buffers, each of which the kernel may fill with several datagrams.
const BUFFER_COUNT: usize = 16;
const BUFFER_BYTES: usize = 64 << 10;

/// The segments of one call must fit into 64 KiB.
const MAX_SEGMENT_COUNT: usize = 32;

/// The kernel grants at most twice `net.core.rmem_max`, which is usually 416 KiB. That suffices.
const REQUESTED_RECEIVE_BYTES: usize = 1 << 20;

thread_local! {
    static RECEIVE_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; BUFFER_COUNT * BUFFER_BYTES]);
}

/// Binds a socket that shares its port with the other sockets of this process. The kernel gives a
/// datagram to the one that is connected to its sender, or else to the unconnected one.
pub(super) fn bind_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_reuse_port(address.port() != 0)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}

pub(super) struct PeerSocket {
    /// It is not polled for writing, since every completed send would then wake the thread.
    socket: AsyncFd<UdpSocket>,
    state: UdpSocketState,
    pub remote: SocketAddr,
}

impl PeerSocket {
    #[expect(
        deprecated,
        reason = "its successor is unsafe, and it is sound for an owned socket"
    )]
    pub fn connect(local: SocketAddr, remote: SocketAddr) -> io::Result<Self> {
        let socket = bind_socket(local)?;
        socket.connect(remote)?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), REQUESTED_RECEIVE_BYTES)?;
        Ok(Self {
            socket: AsyncFd::with_interest(socket, Interest::READABLE)?,
            state,
            remote,
        })
    }

    pub fn get_max_segment_count(&self) -> usize {
        self.state.max_gso_segments().min(MAX_SEGMENT_COUNT)
    }

    /// Reads at most one batch, and arranges for the task to be woken if there is or will be more.
    pub fn receive_batch(&self, context: &mut Context<'_>) -> Vec<BytesMut> {
        let mut datagrams = Vec::new();
        while let Poll::Ready(Ok(mut readiness)) = self.socket.poll_read_ready(context) {
            let result = RECEIVE_BUFFER.with_borrow_mut(|buffer| {
                let mut chunks = buffer.chunks_mut(BUFFER_BYTES);
                let mut slices: [_; BUFFER_COUNT] =
                    std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
                let mut metas = [RecvMeta::default(); BUFFER_COUNT];
                let count =
                    (self.state).recv(self.socket.get_ref().into(), &mut slices, &mut metas)?;
                for (slice, meta) in slices.iter().zip(&metas[..count]) {
                    // Between `bind` and `connect`, the socket may have received from anyone.
                    if meta.addr == self.remote {
                        let segments = slice[..meta.len].chunks(meta.stride.max(1));
                        datagrams.extend(segments.map(BytesMut::from));
                    }
                }
                io::Result::Ok(count)
            });
            match result {
                Ok(..BUFFER_COUNT) => readiness.clear_ready(),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => readiness.clear_ready(),
                result => {
                    // Any other error reports an ICMP message, which anyone can forge. It counts as an
                    // invalid datagram.
                    datagrams.extend(result.err().map(|_| BytesMut::new()));
                    context.waker().wake_by_ref();
                    break;
                }
            }
        }
        datagrams
    }

    /// Returns false if the socket's buffer is full. After any other error the datagrams count as
    /// lost.
    pub fn try_send(&self, contents: &[u8], segment_size: Option<usize>) -> bool {
        let transmit = Transmit {
            destination: self.remote,
            ecn: None,
            contents,
            segment_size,
            src_ip: None,
        };
        let result = self.state.try_send(self.socket.get_ref().into(), &transmit);
        !result.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    }
}
