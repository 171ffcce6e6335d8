//! The options of every TCP connection, on both of its sides.
//!
//! CUBIC, the default of Linux, takes each lost packet for congestion, and carries about 2 Mbit/s at
//! 1% of loss and 50 ms. BBR follows the measured bandwidth instead, so each socket requests it.
//! `journal/lossy-links.md` has the figures.

use std::io;

use tokio::net::{TcpSocket, TcpStream};

/// Call it once `stream` is connected: until then, a route's congestion control replaces the socket's.
pub(crate) fn set_tcp_options(stream: &TcpStream) -> io::Result<()> {
    // Without BBR the connection works, under the host's default. See `check_bbr_support`.
    let _ = request_bbr(stream);
    stream.set_nodelay(true)
}

/// Fails if this process cannot use BBR. Linux offers it to all users once its module is loaded.
pub fn check_bbr_support() -> io::Result<()> {
    request_bbr(TcpSocket::new_v4()?)
}

#[cfg(target_os = "linux")]
fn request_bbr(socket: impl std::os::fd::AsFd) -> io::Result<()> {
    Ok(rustix::net::sockopt::set_tcp_congestion(socket, "bbr")?)
}

#[cfg(not(target_os = "linux"))]
fn request_bbr<Socket>(_socket: Socket) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::net::sockopt::{set_tcp_congestion, tcp_congestion};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn connection_changes_to_bbr_exactly_if_the_host_supports_it() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let stream = TcpStream::connect(address).await.unwrap();
        set_tcp_congestion(&stream, "reno").unwrap();
        set_tcp_options(&stream).unwrap();
        let expected_name = check_bbr_support().map_or("reno", |()| "bbr");
        assert_eq!(tcp_congestion(&stream).unwrap(), expected_name);
        assert!(stream.nodelay().unwrap());
    }
}
