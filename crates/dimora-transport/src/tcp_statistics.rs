//! The kernel's figures for one TCP connection, from Linux's socket diagnostics (`sock_diag(7)`).

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

/// The two ends of a TCP connection.
#[derive(Clone, Copy, Debug)]
pub struct TcpAddresses {
    pub local: SocketAddr,
    pub remote: SocketAddr,
}

/// The counts start with the connection, and wrap around.
#[derive(Clone, Debug, Default)]
pub struct TcpStatistics {
    /// The smoothed estimate, which includes the queues on the path.
    pub round_trip: Duration,
    /// The segments with data, retransmissions included.
    pub sent_segment_count: u32,
    pub retransmitted_segment_count: u32,
    /// The retransmission timeouts since the last acknowledgement. Each doubles the time to the next.
    pub timeout_count: u8,
    pub congestion_control: String,
}

impl TcpAddresses {
    /// Does not block. Fails if the connection has ended, or if the process may not use netlink.
    #[cfg(target_os = "linux")]
    pub fn read_statistics(self) -> io::Result<TcpStatistics> {
        use netlink_packet_sock_diag::inet::nlas::Nla;

        let mut statistics = TcpStatistics::default();
        for attribute in linux::query_socket(self)?.nlas {
            match attribute {
                Nla::TcpInfo(info) => {
                    statistics.round_trip = Duration::from_micros(info.rtt.into());
                    statistics.sent_segment_count = info.data_segs_out;
                    statistics.retransmitted_segment_count = info.total_retrans;
                    statistics.timeout_count = info.retransmits;
                }
                Nla::Congestion(name) => statistics.congestion_control = name,
                _ => {}
            }
        }
        Ok(statistics)
    }

    #[cfg(not(target_os = "linux"))]
    pub fn read_statistics(self) -> io::Result<TcpStatistics> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

#[cfg(target_os = "linux")]
mod linux {
    use std::io;

    use netlink_packet_core::{NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
    use netlink_packet_sock_diag::SockDiagMessage;
    use netlink_packet_sock_diag::constants::{AF_INET, AF_INET6, IPPROTO_TCP};
    use netlink_packet_sock_diag::inet::{
        ExtensionFlags, InetRequest, InetResponse, SocketId, StateFlags,
    };
    use rustix::net::{AddressFamily, SocketFlags, SocketType, netlink, socket_with};

    use super::TcpAddresses;

    /// Selects the socket by its addresses alone.
    const ANY_COOKIE: [u8; 8] = [0xff; 8];
    const MAX_RESPONSE_BYTES: usize = 4096;

    pub fn query_socket(TcpAddresses { local, remote }: TcpAddresses) -> io::Result<InetResponse> {
        let mut request = NetlinkMessage::from(SockDiagMessage::InetRequest(InetRequest {
            family: if local.is_ipv4() { AF_INET } else { AF_INET6 },
            protocol: IPPROTO_TCP,
            extensions: ExtensionFlags::INFO | ExtensionFlags::CONG,
            states: StateFlags::all(),
            socket_id: SocketId {
                source_address: local.ip(),
                source_port: local.port(),
                destination_address: remote.ip(),
                destination_port: remote.port(),
                interface_id: 0,
                cookie: ANY_COOKIE,
            },
        }));
        request.header.flags = NLM_F_REQUEST;
        request.finalize();
        let mut buffer = [0; MAX_RESPONSE_BYTES];
        request.serialize(&mut buffer);

        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let protocol = Some(netlink::SOCK_DIAG);
        let socket = socket_with(AddressFamily::NETLINK, SocketType::DGRAM, flags, protocol)?;
        // The kernel queues its response before the write returns.
        rustix::io::write(&socket, &buffer[..request.buffer_len()])?;
        let byte_count = rustix::io::read(&socket, &mut buffer)?;
        let response = NetlinkMessage::deserialize(&buffer[..byte_count]);
        match response.map_err(io::Error::other)?.payload {
            NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(socket)) => Ok(*socket),
            NetlinkPayload::Error(error) => Err(error.into()),
            _ => Err(io::Error::other("the socket diagnostics sent no socket")),
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn statistics_are_those_of_the_named_connection() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let remote = listener.local_addr().unwrap();
        let mut client = TcpStream::connect(remote).unwrap();
        let (mut server, local) = listener.accept().unwrap();
        rustix::net::sockopt::set_tcp_congestion(&client, "reno").unwrap();
        for _ in 0..3 {
            client.write_all(b"a").unwrap();
            server.read_exact(&mut [0]).unwrap();
        }

        let sent = TcpAddresses { local, remote }.read_statistics().unwrap();
        assert_eq!(sent.congestion_control, "reno");
        assert_eq!(
            sent.sent_segment_count - sent.retransmitted_segment_count,
            3
        );
        assert!(!sent.round_trip.is_zero());
        let reversed = TcpAddresses {
            local: remote,
            remote: local,
        };
        assert_eq!(reversed.read_statistics().unwrap().sent_segment_count, 0);
        let unconnected = TcpAddresses {
            local,
            remote: local,
        };
        assert_eq!(
            unconnected.read_statistics().unwrap_err().kind(),
            io::ErrorKind::NotFound
        );
    }
}
