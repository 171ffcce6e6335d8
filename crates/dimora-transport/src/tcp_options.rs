//! The socket options of every TCP connection, and the kernel's measurements of one.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use nix::sys::socket::{getsockopt, setsockopt};
use nix::{getsockopt_impl, libc, setsockopt_impl, sockopt_impl};
use socket2::SockRef;
use tokio::net::TcpStream;

use crate::hello::Channel;
use crate::link::PathStatistics;

/// The prefix of `struct tcp_info` that every kernel since 4.2 fills, and indexes into it.
type TcpInfoWords = [u32; 36];
const ROUND_TRIP_US_INDEX: usize = 17;
const RETRANSMITTED_SEGMENTS_INDEX: usize = 25;
const SENT_SEGMENTS_INDEX: usize = 34;

sockopt_impl!(
    TcpInfo,
    GetOnly,
    libc::IPPROTO_TCP,
    libc::TCP_INFO,
    TcpInfoWords
);

/// Linux has it since 6.15, and `libc` does not name it.
const TCP_RTO_MIN_US: libc::c_int = 45;

/// Just above the other side's delay of an acknowledgement, which is 40 ms. The default is 200 ms.
const MIN_RETRANSMISSION_TIMEOUT_US: libc::c_int = 50_000;

sockopt_impl!(
    MinRetransmissionTimeout,
    SetOnly,
    libc::IPPROTO_TCP,
    TCP_RTO_MIN_US,
    libc::c_int
);

/// Most connections have too few packets in flight for a later one to reveal a loss, so they depend on
/// the retransmission timeout. These options shorten it, and keep it from doubling.
pub(crate) fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    // A kernel that lacks an option only recovers more slowly.
    let _ = SockRef::from(socket).set_tcp_thin_linear_timeouts(true);
    let _ = setsockopt(
        socket,
        MinRetransmissionTimeout,
        &MIN_RETRANSMISSION_TIMEOUT_US,
    );
    Ok(())
}

/// Limits the unsent bytes in the kernel, which can be neither prioritized nor dropped there. By
/// default they reach 4 MiB.
pub(crate) fn limit_unsent_bytes(socket: &TcpStream, channel: Channel) -> io::Result<()> {
    let byte_count = match channel {
        Channel::Control | Channel::Client => 16 << 10,
        Channel::Bulk => 64 << 10,
    };
    SockRef::from(socket).set_tcp_notsent_lowat(byte_count)
}

pub(crate) fn read_tcp_statistics(socket: &impl AsFd) -> Option<PathStatistics> {
    let words = getsockopt(socket, TcpInfo).ok()?;
    Some(PathStatistics {
        round_trip: Duration::from_micros(words[ROUND_TRIP_US_INDEX].into()),
        sent_packet_count: words[SENT_SEGMENTS_INDEX].into(),
        lost_packet_count: words[RETRANSMITTED_SEGMENTS_INDEX].into(),
    })
}

#[cfg(all(test, target_env = "gnu"))]
mod tests {
    use std::mem::offset_of;

    use super::*;

    #[test]
    fn indexes_match_the_system_header() {
        let offsets = [
            offset_of!(libc::tcp_info, tcpi_rtt),
            offset_of!(libc::tcp_info, tcpi_total_retrans),
            offset_of!(libc::tcp_info, tcpi_segs_out),
        ];
        let indexes = [
            ROUND_TRIP_US_INDEX,
            RETRANSMITTED_SEGMENTS_INDEX,
            SENT_SEGMENTS_INDEX,
        ];
        assert_eq!(offsets, indexes.map(|index| index * size_of::<u32>()));
    }
}
