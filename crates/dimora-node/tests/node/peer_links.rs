//! A node's treatment of connections that claim to be from its peers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dimora_ledger::testing::derive_test_key;
use dimora_transport::{
    Channel, ConnectFuture, Connector, Dialer, Endpoint, Refusal, TransportError,
};
use dimora_types::{
    AdminAction, BankId, BatchFilter, Fetch, FetchId, NodeId, PeerMessage, SecretKey, Submitter,
    decode,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, sleep_until, timeout};

use crate::banks::settlement::settle_transfer;
use crate::fixture::{Cluster, TEST_TIMEOUT, get_bank_key, get_node_key, wait_until};
use crate::membership::key_changes::BrokenLink;
use crate::monitoring::endpoints::read_metric;

#[tokio::test]
async fn only_other_nodes_can_open_peer_channels() {
    let mut cluster = Cluster::create();
    cluster.start_node(0);
    for channel in [Channel::Control, Channel::Bulk] {
        for key in [get_bank_key(1), get_node_key(0)] {
            let error = cluster.dial(0, key, channel).await.err().unwrap();
            assert!(matches!(
                error,
                TransportError::Refused(Refusal::UnknownNodeKey)
            ));
        }
        cluster.dial(0, get_node_key(1), channel).await.unwrap();
    }
}

/// Takes as long as the three round trips of a connection on a link with 1.2 s.
struct SlowConnector(Arc<dyn Connector>);

impl Connector for SlowConnector {
    fn connect<'a>(&'a self, endpoint: &'a Endpoint, channel: Channel) -> ConnectFuture<'a> {
        Box::pin(async move {
            tokio::time::sleep(Duration::from_millis(3600)).await;
            self.0.connect(endpoint, channel).await
        })
    }
}

#[tokio::test]
async fn node_connects_to_a_peer_with_a_round_trip_of_over_a_second() {
    let mut cluster = Cluster::create();
    cluster.start_node_with(0, |_, hooks| {
        hooks.connector = Arc::new(SlowConnector(hooks.connector.clone()));
    });
    let link = timeout(TEST_TIMEOUT, cluster.accept_bulk_link(1, 0)).await;
    assert!(link.is_ok(), "every attempt has timed out");
}

/// Delays the bytes of each direction by half of the round trip in its second field.
pub struct DistantConnector(pub Arc<dyn Connector>, pub Duration);

const ROUND_TRIP: Duration = Duration::from_secs(4);

async fn copy_with_delay(
    mut source: impl AsyncRead + Unpin,
    mut target: impl AsyncWrite + Unpin,
    delay: Duration,
) {
    let (sender, mut chunks) = tokio::sync::mpsc::unbounded_channel();
    let read = async move {
        let mut buffer = [0; 4096];
        while let Ok(byte_count @ 1..) = source.read(&mut buffer).await {
            let due_at = Instant::now() + delay;
            sender.send((due_at, buffer[..byte_count].to_vec())).ok();
        }
    };
    let write = async {
        while let Some((due_at, chunk)) = chunks.recv().await {
            sleep_until(due_at).await;
            target.write_all(&chunk).await?;
        }
        target.shutdown().await
    };
    let _ = tokio::join!(read, write);
}

impl Connector for DistantConnector {
    fn connect<'a>(&'a self, endpoint: &'a Endpoint, channel: Channel) -> ConnectFuture<'a> {
        Box::pin(async move {
            let (reader, writer) = tokio::io::split(self.0.connect(endpoint, channel).await?);
            let (stream, relay) = tokio::io::duplex(1 << 16);
            let (relay_reader, relay_writer) = tokio::io::split(relay);
            tokio::spawn(copy_with_delay(relay_reader, writer, self.1 / 2));
            tokio::spawn(copy_with_delay(reader, relay_writer, self.1 / 2));
            Ok(Box::new(stream) as _)
        })
    }
}

/// The dialer needs 8 s, and its hello arrives 6 s after the peer has accepted the socket.
#[tokio::test]
async fn peer_receives_messages_over_a_round_trip_of_four_seconds() {
    let mut cluster = Cluster::create();
    cluster.start_node(1);
    cluster.start_node_with(0, |_, hooks| {
        hooks.connector = Arc::new(DistantConnector(hooks.connector.clone(), ROUND_TRIP));
    });
    wait_until("node 1 has received a message", async || {
        read_metric(&cluster, 1, "dimora_peer_received_bytes_total").await > 0.0
    })
    .await;
}

/// The first frame arrives 11 s after the node has admitted the link, as if it needed a second TCP window.
#[tokio::test]
async fn inbound_link_outlasts_a_silence_of_under_two_round_trips() {
    let mut cluster = Cluster::create();
    cluster.start_node(0);
    let connector = DistantConnector(cluster.get_connector(), Duration::from_secs(9));
    let key = Arc::new(get_node_key(1));
    let dialer = Dialer::new(*cluster.spec.file.cluster_id(), key, Arc::new(connector));
    let endpoints = Endpoint::list_for_node(&cluster.spec.file, NodeId(0));
    let link = dialer.connect(&endpoints[0], Channel::Control, 0);
    let mut link = link.await.unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    let message = PeerMessage::EndOfAnswer(FetchId::default());
    link.writer.write_message(&message).await.unwrap();
    wait_until("node 0 has received the message", async || {
        read_metric(&cluster, 0, "dimora_peer_received_bytes_total").await > 0.0
    })
    .await;
}

/// Forwards 2 kB per 250 ms to the node.
struct NarrowConnector(Arc<dyn Connector>);

impl Connector for NarrowConnector {
    fn connect<'a>(&'a self, endpoint: &'a Endpoint, channel: Channel) -> ConnectFuture<'a> {
        Box::pin(async move {
            let (reader, mut writer) = tokio::io::split(self.0.connect(endpoint, channel).await?);
            let (stream, relay) = tokio::io::duplex(1 << 16);
            let (mut relay_reader, relay_writer) = tokio::io::split(relay);
            tokio::spawn(copy_with_delay(reader, relay_writer, Duration::ZERO));
            tokio::spawn(async move {
                let mut buffer = [0; 2000];
                while let Ok(byte_count @ 1..) = relay_reader.read(&mut buffer).await
                    && writer.write_all(&buffer[..byte_count]).await.is_ok()
                {
                    tokio::time::sleep(Duration::from_millis(250)).await;
                }
            });
            Ok(Box::new(stream) as _)
        })
    }
}

/// The frame takes 12.5 s, and each of its TLS records 2 s. The node counts it before decoding it.
#[tokio::test]
async fn inbound_link_is_not_silent_while_a_frame_arrives() {
    let mut cluster = Cluster::create();
    cluster.start_node(0);
    let connector = Arc::new(NarrowConnector(cluster.get_connector()));
    let key = Arc::new(get_node_key(1));
    let dialer = Dialer::new(*cluster.spec.file.cluster_id(), key, connector);
    let endpoints = Endpoint::list_for_node(&cluster.spec.file, NodeId(0));
    let link = dialer.connect(&endpoints[0], Channel::Bulk, 0);
    let mut link = link.await.unwrap();
    link.writer.queue_frame(&vec![0; 100_000]);
    link.writer.flush().await.unwrap();
    wait_until("node 0 has received the frame", async || {
        read_metric(&cluster, 0, "dimora_peer_received_bytes_total").await > 0.0
    })
    .await;
}

/// Refuses every channel but the bulk one.
struct BulkConnector(DistantConnector);

impl Connector for BulkConnector {
    fn connect<'a>(&'a self, endpoint: &'a Endpoint, channel: Channel) -> ConnectFuture<'a> {
        match channel {
            Channel::Bulk => self.0.connect(endpoint, channel),
            _ => Box::pin(async { Err(std::io::ErrorKind::ConnectionRefused.into()) }),
        }
    }
}

/// The node's own keep-alives measure the time: 11 take 5.5 s, in which it receives none.
#[tokio::test]
async fn outbound_link_outlasts_a_silence_of_under_two_round_trips() {
    let mut cluster = Cluster::create();
    cluster.start_node_with(0, |_, hooks| {
        let connector = DistantConnector(hooks.connector.clone(), ROUND_TRIP);
        hooks.connector = Arc::new(BulkConnector(connector));
    });
    let mut link = cluster.accept_bulk_link(1, 0).await;
    for _ in 0..11 {
        let frame = link.reader.read_frame().await;
        assert_eq!(frame.expect("the node has closed the link").len(), 0);
    }
}

/// The first page arrives after 12 s. Node 0 cannot dial node 3, like a peer whose key node 3 lacks.
#[tokio::test]
async fn node_fetches_updates_over_a_round_trip_of_four_seconds() {
    let mut cluster = Cluster::start().await;
    let [source_path, target_path] = [0, 3].map(|index| {
        let data_directory = cluster.build_config(index).data_directory;
        data_directory.join("cluster-updates")
    });
    cluster.stop_node(3);
    cluster.wait_until_ready().await;
    let action = AdminAction::SetBankKey {
        bank: BankId(1),
        public_key: SecretKey::from_seed([9; 32]).public_key(),
    };
    let operator_key = derive_test_key(Submitter::Operator(0));
    let mut operator = cluster.connect(0, operator_key).await;
    let command = cluster.spec.sign_command(1, action);
    operator.submit(command).await.unwrap();
    wait_until("node 0 stores the update", async || source_path.exists()).await;
    (0..3).for_each(|index| cluster.stop_node(index));
    assert!(!target_path.exists());

    cluster.start_node_with(0, |_, hooks| {
        hooks.connector = Arc::new(BrokenLink(hooks.connector.clone(), NodeId(3)));
    });
    cluster.start_node_with(3, |_, hooks| {
        hooks.connector = Arc::new(DistantConnector(hooks.connector.clone(), ROUND_TRIP));
    });
    wait_until("node 3 stores the update", async || target_path.exists()).await;
}

#[tokio::test]
async fn malformed_message_closes_the_link() {
    let mut cluster = Cluster::create();
    cluster.start_node(0);
    let mut link = cluster
        .dial(0, get_node_key(1), Channel::Control)
        .await
        .unwrap();
    link.writer.queue_frame(&[0xff; 8]);
    link.writer.flush().await.unwrap();
    // The node would close a silent link too, so this side stays active.
    let keep_alive = async {
        while link.reader.read_frame().await.is_ok() {
            link.writer.queue_frame(&[]);
            let _ = link.writer.flush().await;
        }
    };
    timeout(TEST_TIMEOUT, keep_alive).await.unwrap();
    cluster
        .dial(0, get_node_key(1), Channel::Control)
        .await
        .unwrap();
}

#[tokio::test]
async fn bare_quorum_settles_while_a_peer_floods_it() {
    let mut cluster = Cluster::start().await;
    cluster.stop_node(3);
    for index in 0..3 {
        for channel in [Channel::Control, Channel::Bulk] {
            let mut link = cluster.dial(index, get_node_key(3), channel).await.unwrap();
            let message = PeerMessage::Fetch(Fetch::Blocks {
                id: FetchId::default(),
                first_height: 1,
                count: 8,
                filter: BatchFilter::default(),
            });
            tokio::spawn(async move {
                while link.writer.flush().await.is_ok() {
                    (0..10_000).for_each(|_| link.writer.queue_message(&message));
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            });
        }
    }
    let client = cluster.create_client(1);
    for _ in 0..20 {
        settle_transfer(&client, 1).await;
    }
}

#[tokio::test]
async fn empty_ranges_neither_overtake_nor_displace_others() {
    let mut cluster =
        Cluster::start_with(|_, config, _| config.catch_up_bytes_per_s = 20_000).await;
    let client = cluster.create_client(1);
    cluster.stop_node(3);
    for _ in 0..8 {
        settle_transfer(&client, 1).await;
    }
    let count_blocks = async {
        let mut answers = cluster.accept_bulk_link(3, 0).await;
        let mut fetches = cluster.dial(0, get_node_key(3), Channel::Control).await?;
        for (id, count) in [
            [(101, 2), (102, 2)].as_slice(),
            &[(102, 0); 20],
            &[(103, 1)],
        ]
        .concat()
        {
            fetches
                .writer
                .queue_message(&PeerMessage::Fetch(Fetch::Blocks {
                    id: FetchId(id),
                    first_height: 1,
                    count,
                    filter: BatchFilter::default(),
                }));
        }
        fetches.writer.flush().await?;
        let (mut block_count, mut counts_by_id) = (0, BTreeMap::new());
        while !counts_by_id.contains_key(&103) {
            match decode(answers.reader.read_frame().await?) {
                Ok(PeerMessage::Block { .. }) => block_count += 1,
                Ok(PeerMessage::EndOfAnswer(id)) => {
                    counts_by_id.entry(id.0).or_insert(block_count);
                }
                // An empty frame keeps the link open.
                _ => answers.writer.queue_frame(&[]),
            }
            answers.writer.flush().await?;
        }
        Ok::<_, TransportError>(counts_by_id)
    };
    let counts_by_id = timeout(TEST_TIMEOUT, count_blocks).await.unwrap().unwrap();
    assert_eq!(counts_by_id, [(101, 2), (102, 4), (103, 5)].into());
}
