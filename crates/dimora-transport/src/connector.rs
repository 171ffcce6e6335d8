//! The source of outgoing byte streams. A test replaces it to delay, throttle or cut links.

use std::any::Any;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::time::Duration;

use rand::seq::SliceRandom;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::dialer::Endpoint;
use crate::hello::Channel;
use crate::resolver::resolve_address;
use crate::tcp_options::set_tcp_options;
use crate::tcp_statistics::TcpAddresses;

/// Every address of a host name is dialled within this time, however many drop their packets.
const DIAL_SPAN: Duration = Duration::from_millis(300);

/// TCP repeats an unanswered request after 1 s or more, so a node also makes a new one this often.
const REDIAL_INTERVAL: Duration = Duration::from_millis(300);

pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin + Any {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> ByteStream for T {}

pub type BoxedStream = Box<dyn ByteStream>;

pub type ConnectFuture<'a> = Pin<Box<dyn Future<Output = io::Result<BoxedStream>> + Send + 'a>>;

/// Opens the byte stream that TLS runs over.
pub trait Connector: Send + Sync + 'static {
    fn connect<'a>(&'a self, endpoint: &'a Endpoint, channel: Channel) -> ConnectFuture<'a>;

    /// Returns the ends of the TCP connection that `stream` is. A connector that wraps one unwraps it here.
    fn find_tcp_addresses(&self, stream: &BoxedStream) -> Option<TcpAddresses> {
        let stream = (&**stream as &dyn Any).downcast_ref::<TcpStream>()?;
        Some(TcpAddresses {
            local: stream.local_addr().ok()?,
            remote: stream.peer_addr().ok()?,
        })
    }
}

/// Plain TCP without Nagle's algorithm, under BBR if the host has it. The address is resolved on every attempt.
#[derive(Clone, Copy, Debug, Default)]
pub struct TcpConnector;

impl Connector for TcpConnector {
    fn connect<'a>(&'a self, endpoint: &'a Endpoint, channel: Channel) -> ConnectFuture<'a> {
        Box::pin(async move {
            let mut addresses = resolve_address(&endpoint.address).await?;
            // An address that accepts and then fails the handshake must not win every attempt.
            addresses.shuffle(&mut rand::rng());
            let stream = tokio::select! {
                biased;
                result = connect_any(&addresses) => result?,
                stream = redial(&addresses), if channel != Channel::Client => stream,
            };
            set_tcp_options(&stream)?;
            Ok(Box::new(stream) as BoxedStream)
        })
    }
}

/// Makes one attempt per `REDIAL_INTERVAL`, so that a link returns soon after a partition. It never fails,
/// since it runs beside an attempt without a timeout.
async fn redial(addresses: &[SocketAddr]) -> TcpStream {
    sleep(REDIAL_INTERVAL).await;
    loop {
        let deadline = Instant::now() + REDIAL_INTERVAL;
        match timeout_at(deadline, connect_any(addresses)).await {
            Ok(Ok(stream)) => return stream,
            _ => sleep_until(deadline).await,
        }
    }
}

/// Starts one attempt after another without ending the earlier ones, as RFC 8305 does. Returns the
/// first connection, or the last error.
async fn connect_any(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let attempt_delay = DIAL_SPAN / addresses.len().max(1) as u32;
    let (mut addresses, mut attempts) = (addresses.iter(), JoinSet::new());
    let mut last_error = io::Error::other("the host name has no address");
    loop {
        if let Some(address) = addresses.next() {
            attempts.spawn(TcpStream::connect(*address));
        }
        match timeout(attempt_delay, attempts.join_next()).await {
            Ok(Some(result)) => match result? {
                Ok(stream) => return Ok(stream),
                Err(error) => last_error = error,
            },
            Ok(None) => return Err(last_error),
            Err(_elapsed) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    fn bind_socket() -> TcpSocket {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        socket
    }

    #[tokio::test]
    async fn address_after_a_silent_and_a_closed_one_is_reached() {
        // Linux drops the connection requests that exceed a listener's backlog.
        let silent = bind_socket().listen(0).unwrap();
        let silent_address = silent.local_addr().unwrap();
        let _backlog_entry = TcpStream::connect(silent_address).await.unwrap();
        let closed = bind_socket();
        let open = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let [closed_address, open_address] =
            [closed.local_addr(), open.local_addr()].map(Result::unwrap);

        let addresses = [silent_address, closed_address, open_address];
        let stream = timeout(Duration::from_secs(60), connect_any(&addresses)).await;
        assert_eq!(stream.unwrap().unwrap().peer_addr().unwrap(), open_address);

        let error = connect_any(&[closed_address]).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }
}
