//! Outgoing peer connections whose undelivered data can be discarded.
//!
//! A correct node reads a link that carries invalid messages at only a few messages a second. The
//! sockets therefore hold minutes of an attack that has ended, ahead of the sender's votes.

use std::any::Any;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use dimora_transport::{
    BoxedStream, Channel, ConnectFuture, Connector, Endpoint, TcpAddresses, TcpConnector,
};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// An old socket stays open until its successor has replaced it, so the peer sees no outage.
const CLOSE_DELAY: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
pub(super) struct ResettableConnector {
    reset_count: Arc<AtomicU64>,
}

struct ResettableStream {
    /// `None` after a reset.
    stream: Option<BoxedStream>,
    connector: ResettableConnector,
    initial_reset_count: u64,
}

impl ResettableConnector {
    /// Makes every open stream fail. The node then clears its send queues and connects again.
    pub fn reset_links(&self) {
        self.reset_count.fetch_add(1, Ordering::Relaxed);
    }

    fn get_reset_count(&self) -> u64 {
        self.reset_count.load(Ordering::Relaxed)
    }
}

impl Connector for ResettableConnector {
    fn connect<'a>(&'a self, endpoint: &'a Endpoint, channel: Channel) -> ConnectFuture<'a> {
        Box::pin(async move {
            Ok(Box::new(ResettableStream {
                stream: Some(TcpConnector.connect(endpoint, channel).await?),
                connector: self.clone(),
                initial_reset_count: self.get_reset_count(),
            }) as BoxedStream)
        })
    }

    fn find_tcp_addresses(&self, stream: &BoxedStream) -> Option<TcpAddresses> {
        let resettable = (&**stream as &dyn Any).downcast_ref::<ResettableStream>()?;
        TcpConnector.find_tcp_addresses(resettable.stream.as_ref()?)
    }
}

impl ResettableStream {
    fn get_stream(&mut self) -> io::Result<Pin<&mut BoxedStream>> {
        let is_reset = self.connector.get_reset_count() != self.initial_reset_count;
        if let Some(stream) = self.stream.take_if(|_| is_reset) {
            tokio::spawn(async move {
                tokio::time::sleep(CLOSE_DELAY).await;
                drop(stream);
            });
        }
        let stream = self.stream.as_mut().map(Pin::new);
        stream.ok_or_else(|| io::Error::other("the testbed has reset the link after an attack"))
    }
}

impl AsyncRead for ResettableStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for ResettableStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_stream()?.poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_shutdown(context)
    }
}
