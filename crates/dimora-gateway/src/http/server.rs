//! Accepts HTTP/1.1 connections, within limits, and drains them on shutdown.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Router;
use dimora_client::DetailsKeyring;
use hyper::server::conn::http1;
use hyper::service::{Service as _, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use hyper_util::service::TowerToHyperService;
use rustix::net::sockopt::set_tcp_user_timeout;
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;

use super::connection_slots::{ConnectionSlot, ConnectionSlots};
use super::routes::build_router;
use super::state::{Gateway, ServerOptions};

/// Further connections are closed at once. In the listen backlog they would wait for
/// `IDLE_TIMEOUT` behind idle ones.
const MAX_CONNECTION_COUNT: usize = 16_384;
/// The descriptors of the runtime, the log, the secret files and the temporary files of imports and exports.
const RESERVED_FILE_COUNT: usize = 128;
/// A client dials each address of a node, and compares the node's updates on a connection of their own.
const RESERVED_FILES_PER_NODE: usize = 4;
const LISTEN_BACKLOG: u32 = 4096;
/// A connection that sends no complete request header for this long is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
/// A connection whose caller accepts none of a waiting response for this long is closed, which
/// frees the permits of its request.
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_CONNECTION_BUFFER_BYTES: usize = 64 * 1024;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    set_tcp_user_timeout(&socket, WRITE_TIMEOUT.as_millis() as u32)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Callers never hold the descriptors that the gateway needs to reconnect to the nodes.
fn compute_connection_limit(node_count: usize) -> usize {
    let file_limit = getrlimit(Resource::Nofile).current;
    let file_limit = file_limit.map_or(usize::MAX, |limit| limit as usize);
    let reserved_count = RESERVED_FILE_COUNT + RESERVED_FILES_PER_NODE * node_count;
    let limit = MAX_CONNECTION_COUNT.min(file_limit - reserved_count.min(file_limit / 2));
    if limit < MAX_CONNECTION_COUNT {
        tracing::warn!(
            file_limit,
            limit,
            "the limit on open files lowers the limit on connections"
        );
    }
    limit
}

/// Serves until `shutdown` completes, and then gives the requests in progress the client's timeout
/// to finish, counted from the end of the last import or export.
pub async fn serve(
    listener: TcpListener,
    keyring: DetailsKeyring,
    mut options: ServerOptions,
    shutdown: impl Future<Output = ()>,
) {
    let drain_timeout = keyring.client().timeout() + Duration::from_secs(1);
    let (shutdown_sender, shutdown_receiver) = watch::channel(());
    let tls = options.tls.take();
    let gateway = Arc::new(Gateway::new(keyring, options, shutdown_receiver));
    let router = build_router(gateway.clone());
    let connections = GracefulShutdown::new();
    let connection_limit = compute_connection_limit(gateway.client().cluster().nodes().len());
    let mut slots = ConnectionSlots::new(connection_limit);
    let mut shutdown = pin!(shutdown);
    loop {
        let accepted = tokio::select! {
            () = &mut shutdown => break,
            accepted = listener.accept() => accepted,
        };
        let stream = match accepted {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let Some(slot) = slots.acquire_slot().await else {
            tracing::warn!(
                limit = connection_limit,
                "closing a connection beyond the limit"
            );
            continue;
        };
        let (tls, gateway, router) = (tls.clone(), gateway.clone(), router.clone());
        let watcher = connections.watcher();
        tokio::spawn(async move {
            let connection = serve_connection(stream, tls, &gateway, &slot, router, watcher);
            if let Some(Err(error)) = slot.eviction_signal.run_until_cancelled(connection).await {
                tracing::debug!(%error, "connection failed");
            }
        });
    }
    drop((listener, shutdown_sender));
    let wait_for_deadline = async {
        while gateway.has_long_response() {
            tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
        }
        tokio::time::sleep(drain_timeout).await;
    };
    tokio::select! {
        () = connections.shutdown() => {}
        () = wait_for_deadline => tracing::warn!(
            ?drain_timeout,
            "closing connections whose requests have not finished"
        ),
    }
}

async fn serve_connection(
    stream: TcpStream,
    tls: Option<TlsAcceptor>,
    gateway: &Gateway,
    slot: &ConnectionSlot,
    router: Router,
    watcher: Watcher,
) -> io::Result<()> {
    let peer = stream.peer_addr()?;
    let stream = match tls {
        Some(tls) => {
            let handshake = tokio::time::timeout(HANDSHAKE_TIMEOUT, tls.accept(stream));
            Either::Left(Box::new(handshake.await??))
        }
        None => Either::Right(stream),
    };
    let router = TowerToHyperService::new(router);
    let has_token = AtomicBool::new(false);
    let service = service_fn(move |mut request: hyper::Request<hyper::body::Incoming>| {
        if !has_token.load(Relaxed) && gateway.tokens.find_access(request.headers()).is_some() {
            has_token.store(true, Relaxed);
            slot.exempt_from_eviction();
        }
        request.extensions_mut().insert(peer);
        router.call(request)
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(MAX_CONNECTION_BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    watcher.watch(connection).await.map_err(io::Error::other)
}
