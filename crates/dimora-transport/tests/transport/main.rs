//! Handshakes and framing over loopback sockets.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use dimora_transport::{
    Acceptor, CHUNK_BYTES, Channel, Connection, Dialer, Endpoint, FrameReader, FrameWriter,
    HandshakeSigner, Incoming, Refusal, START_FRAME, STRIPE_COUNT, StripedReader, StripedWriter,
    TcpConnector, TransportError, VersionRange,
};
use dimora_types::{Digest, NodeId, PublicKey, SecretKey, Signature};
use futures::stream::FuturesUnordered;
use futures::{FutureExt as _, StreamExt as _};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

const CLUSTER_ID: Digest = Digest([7; 32]);
const MAX_FRAME_BYTES: usize = 1 << 20;

fn make_key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

fn make_dialer(cluster_id: Digest, signer: impl HandshakeSigner) -> Dialer {
    Dialer::new(cluster_id, Arc::new(signer), Arc::new(TcpConnector))
}

type AcceptTask = JoinHandle<Result<Incoming, TransportError>>;

/// Accepts one connection with `signer`. The endpoint pins the key that `signer` claims.
async fn start_server(signer: impl HandshakeSigner) -> (Endpoint, AcceptTask) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let endpoint = Endpoint {
        node: NodeId(0),
        address,
        key: signer.public_key(),
    };
    let acceptor = Acceptor::new(CLUSTER_ID, Arc::new(signer));
    let task = tokio::spawn(async move {
        acceptor
            .accept(listener.accept().await.unwrap().0, async {})
            .await
    });
    (endpoint, task)
}

async fn connect_pair(dialer: Dialer, channel: Channel) -> (Connection, Connection) {
    let (endpoint, server) = start_server(make_key(1)).await;
    let admit = async {
        let incoming = server.await.unwrap().unwrap();
        assert_eq!(
            (incoming.key, incoming.channel),
            (make_key(2).public_key(), channel)
        );
        incoming.admit(MAX_FRAME_BYTES).await.unwrap()
    };
    let (client, server) = tokio::join!(dialer.connect(&endpoint, channel, MAX_FRAME_BYTES), admit);
    (client.unwrap(), server)
}

async fn expect_connect_error(dialer: Dialer, endpoint: &Endpoint) -> TransportError {
    let result = dialer
        .connect(endpoint, Channel::Client, MAX_FRAME_BYTES)
        .await;
    result.err().expect("the handshake must fail")
}

/// Claims one key and signs with another.
struct MismatchedSigner;

impl HandshakeSigner for MismatchedSigner {
    fn public_key(&self) -> PublicKey {
        make_key(1).public_key()
    }

    fn sign_handshake(&self, message: &[u8]) -> io::Result<Signature> {
        Ok(make_key(9).sign_bytes(message))
    }
}

#[tokio::test]
async fn frames_arrive_intact_and_in_order_on_every_channel() {
    let sizes = [0, 1, 4095, 16_384, 70_000, MAX_FRAME_BYTES, 3];
    let make_payload = |size: usize| {
        (0..size)
            .map(|index| (index % 251) as u8)
            .collect::<Vec<_>>()
    };
    for channel in [Channel::Control, Channel::Bulk, Channel::Client] {
        let (mut client, mut server) =
            connect_pair(make_dialer(CLUSTER_ID, make_key(2)), channel).await;
        let send = async move {
            sizes
                .iter()
                .for_each(|size| client.writer.queue_frame(&make_payload(*size)));
            client.writer.flush().await.unwrap();
            drop(client);
        };
        let receive = async {
            for size in sizes {
                assert_eq!(
                    server.reader.read_frame().await.unwrap(),
                    make_payload(size)
                );
            }
            assert!(matches!(
                server.reader.read_frame().await,
                Err(TransportError::Closed)
            ));
        };
        tokio::join!(send, receive);
    }
}

#[tokio::test]
async fn cancelled_reads_and_flushes_lose_no_data() {
    let (mut client, mut server) =
        connect_pair(make_dialer(CLUSTER_ID, make_key(2)), Channel::Client).await;
    let frame_count = 24;
    (0..frame_count).for_each(|index| client.writer.queue_frame(&vec![index; MAX_FRAME_BYTES]));
    let mut received_count = 0;
    while received_count < frame_count {
        let _ = tokio::time::timeout(Duration::ZERO, client.writer.flush()).await;
        if let Ok(frame) = tokio::time::timeout(Duration::ZERO, server.reader.read_frame()).await {
            assert_eq!(frame.unwrap(), vec![received_count; MAX_FRAME_BYTES]);
            received_count += 1;
        }
    }
}

#[tokio::test]
async fn oversized_frame_is_refused_with_its_size() {
    let (mut client, mut server) =
        connect_pair(make_dialer(CLUSTER_ID, make_key(2)), Channel::Client).await;
    client.writer.queue_frame(&vec![0; MAX_FRAME_BYTES + 1]);
    tokio::spawn(async move { client.writer.flush().await });
    let error = server.reader.read_frame().await.unwrap_err();
    assert_eq!(
        error.to_string(),
        "a frame has 1048577 bytes, and the limit is 1048576"
    );
}

#[tokio::test]
async fn server_with_unpinned_key_is_rejected() {
    let (endpoint, _server) = start_server(make_key(1)).await;
    let endpoint = Endpoint {
        key: make_key(3).public_key(),
        ..endpoint
    };
    let error = expect_connect_error(make_dialer(CLUSTER_ID, make_key(2)), &endpoint).await;
    assert!(
        matches!(error, TransportError::KeyMismatch { expected, actual }
        if expected == endpoint.key && actual == make_key(1).public_key())
    );
}

#[tokio::test]
async fn server_without_the_secret_key_is_rejected() {
    let (endpoint, _server) = start_server(MismatchedSigner).await;
    let error = expect_connect_error(make_dialer(CLUSTER_ID, make_key(2)), &endpoint).await;
    assert!(error.to_string().contains("BadSignature"), "{error}");
}

#[tokio::test]
async fn client_without_the_secret_key_is_rejected() {
    let (endpoint, server) = start_server(make_key(4)).await;
    expect_connect_error(make_dialer(CLUSTER_ID, MismatchedSigner), &endpoint).await;
    let error = server.await.unwrap().err().unwrap();
    assert!(error.to_string().contains("BadSignature"), "{error}");
}

#[tokio::test]
async fn other_cluster_is_refused_by_name() {
    let (endpoint, _server) = start_server(make_key(1)).await;
    let offered = Digest([8; 32]);
    let error = expect_connect_error(make_dialer(offered, make_key(2)), &endpoint).await;
    let expected_refusal = Refusal::WrongCluster {
        offered,
        expected: CLUSTER_ID,
    };
    assert!(matches!(error, TransportError::Refused(refusal) if refusal == expected_refusal));
}

#[tokio::test]
async fn newer_dialer_negotiates_the_common_version() {
    let versions = VersionRange {
        oldest: 1,
        newest: 9,
    };
    let dialer = make_dialer(CLUSTER_ID, make_key(2)).with_versions(versions);
    let (client, server) = connect_pair(dialer, Channel::Control).await;
    let newest = VersionRange::PEER.newest;
    assert_eq!((client.version, server.version), (newest, newest));
}

#[tokio::test]
async fn unknown_version_is_refused_by_name() {
    let (endpoint, _server) = start_server(make_key(1)).await;
    let versions = VersionRange {
        oldest: 8,
        newest: 9,
    };
    let dialer = make_dialer(CLUSTER_ID, make_key(2)).with_versions(versions);
    let error = expect_connect_error(dialer, &endpoint).await;
    assert!(
        error.to_string().contains("offers wire versions 8 to 9"),
        "{error}"
    );
}

#[tokio::test]
async fn client_version_1_is_refused_by_name() {
    let (endpoint, _server) = start_server(make_key(1)).await;
    let versions = VersionRange {
        oldest: 1,
        newest: 1,
    };
    let dialer = make_dialer(CLUSTER_ID, make_key(2)).with_versions(versions);
    let error = expect_connect_error(dialer, &endpoint).await.to_string();
    assert!(
        error.contains("versions 1 to 1, and the node supports 2 to 5"),
        "{error}"
    );
}

#[tokio::test]
async fn authorization_refusal_reaches_the_dialer() {
    let (endpoint, server) = start_server(make_key(1)).await;
    let refuse = async {
        server
            .await
            .unwrap()
            .unwrap()
            .refuse(Refusal::UnknownNodeKey)
            .await
    };
    let connect = expect_connect_error(make_dialer(CLUSTER_ID, make_key(2)), &endpoint);
    let (error, _) = tokio::join!(connect, refuse);
    assert!(matches!(
        error,
        TransportError::Refused(Refusal::UnknownNodeKey)
    ));
}

#[tokio::test]
async fn plaintext_client_is_rejected() {
    let (endpoint, server) = start_server(make_key(1)).await;
    let mut socket = TcpStream::connect(&endpoint.address).await.unwrap();
    socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert!(matches!(server.await.unwrap(), Err(TransportError::Io(_))));
}

#[tokio::test]
async fn only_clients_wait_for_their_turn() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let endpoint = Endpoint {
        node: NodeId(0),
        address,
        key: make_key(1).public_key(),
    };
    let acceptor = Acceptor::new(CLUSTER_ID, Arc::new(make_key(1)));
    for channel in [Channel::Control, Channel::Bulk, Channel::Client] {
        let mut has_waited = false;
        let accept = async {
            let socket = listener.accept().await.unwrap().0;
            let incoming = acceptor
                .accept(socket, async { has_waited = true })
                .await
                .unwrap();
            incoming.admit(MAX_FRAME_BYTES).await.unwrap()
        };
        let dialer = make_dialer(CLUSTER_ID, make_key(2));
        tokio::join!(dialer.connect(&endpoint, channel, MAX_FRAME_BYTES), accept)
            .0
            .unwrap();
        assert_eq!(has_waited, channel == Channel::Client);
    }
}

#[tokio::test]
async fn node_at_two_addresses_gets_one_connection() {
    let (first, first_server) = start_server(make_key(1)).await;
    let (second, second_server) = start_server(make_key(1)).await;
    let (dialer, endpoints) = (make_dialer(CLUSTER_ID, make_key(2)), [first, second]);
    let connect = dialer.connect_any(&endpoints, Channel::Control, 0);
    let count_hellos = async {
        // The answer to the first hello is late, as on a long link, so the next address is due.
        tokio::time::sleep(Duration::from_secs(1)).await;
        let servers = FuturesUnordered::from_iter([first_server, second_server]);
        let mut hellos = servers.filter_map(|result| std::future::ready(result.unwrap().ok()));
        let incoming = hellos.next().await.unwrap();
        let has_second_hello = hellos.next().now_or_never().flatten().is_some();
        (incoming.admit(0).await, has_second_hello)
    };
    let (client, (server, has_second_hello)) = tokio::join!(connect, count_hellos);
    assert!(client.is_ok() && server.is_ok() && !has_second_hello);
}

/// Returns the two ends of a link, and the further stripes of each.
async fn connect_stripes(
    max_frame_bytes: usize,
) -> (
    StripedWriter,
    Vec<FrameWriter>,
    StripedReader,
    Vec<FrameReader>,
) {
    let connect = |channel| connect_pair(make_dialer(CLUSTER_ID, make_key(2)), channel);
    let (client, server) = connect(Channel::Bulk).await;
    let (mut writers, mut readers) = (Vec::new(), Vec::new());
    for index in 1..STRIPE_COUNT as u8 {
        let (client, server) = connect(Channel::Bulk.get_stripe(index)).await;
        writers.push(client.writer);
        readers.push(server.reader);
    }
    let reader = StripedReader::new(server.reader, max_frame_bytes);
    (StripedWriter::new(client.writer), writers, reader, readers)
}

#[tokio::test]
async fn frames_keep_their_order_when_a_link_starts_striping() {
    let sizes = [
        0,
        1,
        CHUNK_BYTES - 1,
        CHUNK_BYTES,
        3 * CHUNK_BYTES,
        MAX_FRAME_BYTES,
        0,
        3,
    ];
    let payloads = sizes.map(|size| Vec::from_iter((0..size).map(|index| (index % 251) as u8)));
    let (mut writer, writers, mut reader, readers) = connect_stripes(MAX_FRAME_BYTES).await;
    payloads.iter().for_each(|it| writer.queue_frame(it));
    writer.start_striping(writers);
    payloads.iter().for_each(|it| writer.queue_frame(it));
    let receive = async {
        for payload in &payloads {
            assert_eq!(reader.read_frame(|| {}).await.unwrap(), payload);
        }
        assert_eq!(reader.read_frame(|| {}).await.unwrap(), START_FRAME);
        reader.start_striping(readers);
        for payload in &payloads {
            assert_eq!(reader.read_frame(|| {}).await.unwrap(), payload);
        }
    };
    tokio::join!(writer.flush(), receive).0.unwrap();
}

#[tokio::test]
async fn striped_frame_over_the_limit_is_refused() {
    let max_frame_bytes = 2 * CHUNK_BYTES;
    let (mut writer, writers, mut reader, readers) = connect_stripes(max_frame_bytes).await;
    writer.start_striping(writers);
    writer.queue_frame(&vec![0; max_frame_bytes + 1]);
    writer.flush().await.unwrap();
    assert_eq!(reader.read_frame(|| {}).await.unwrap(), START_FRAME);
    reader.start_striping(readers);
    let error = reader.read_frame(|| {}).await.unwrap_err();
    assert!(
        matches!(error, TransportError::FrameTooLarge { .. }),
        "{error}"
    );
}
