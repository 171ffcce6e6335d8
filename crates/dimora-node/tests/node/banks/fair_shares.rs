//! No client can use up what the others need.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use dimora_ledger::testing::derive_test_key;
use dimora_transport::{
    Channel, ConnectFuture, Connection, Connector, Dialer, Endpoint, TcpConnector,
};
use dimora_types::{
    ActionBatch, AdminAction, Answer, BankId, ClientMessage, Currency, Digest, HistoryRange,
    MAX_CLIENT_MESSAGE_BYTES, MAX_OPERATOR_COUNT, NodeId, NodeMessage, NodeQuery, Operation,
    OperatorSignature, Query, Refusal, SecretKey, SignedCommand, SignedRequest, Submitter, encode,
    hash_value,
};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::fixture::{Cluster, RawClient, create_transfer, get_bank_key, get_node_key, wait_until};
use crate::monitoring::endpoints::read_metric;

async fn read_limit(cluster: &Cluster, metric: &str, limit: &str) -> f64 {
    let series = format!("dimora_limit_{metric}{{limit=\"{limit}\",peer=\"\"}}");
    read_metric(cluster, 0, &series).await
}

/// Sends `requests` without waiting, and returns how many the node refuses with `expected`.
async fn count_refusals(
    client: &mut RawClient,
    requests: Vec<Arc<SignedRequest>>,
    expected: Refusal,
) -> usize {
    let (mut open_count, mut refusal_count) = (requests.len(), 0);
    for request in requests {
        let is_resend = false;
        client
            .0
            .writer
            .queue_message(&ClientMessage::Submit { request, is_resend });
    }
    client.0.writer.flush().await.unwrap();
    while open_count > 0 {
        match client.receive().await.unwrap() {
            NodeMessage::Receipts { proofs, .. } => open_count -= proofs.len(),
            NodeMessage::Refusal { refusal, .. } => {
                open_count -= 1;
                refusal_count += usize::from(refusal == expected);
            }
            other => panic!("unexpected message {other:?}"),
        }
    }
    refusal_count
}

#[tokio::test]
async fn a_full_queue_of_history_queries_admits_another_bank_and_ends_with_its_connections() {
    let cluster = Cluster::start_with(|_, config, _| {
        config.bank_limits.queries_per_s = std::num::NonZeroU32::MAX;
    })
    .await;
    let transfers = (0..1000).map(|_| create_transfer(2, 1)).collect();
    let request = cluster
        .spec
        .sign_request(Submitter::Bank(BankId(1)), &Operation::Transfers(transfers));
    cluster
        .connect(0, get_bank_key(1))
        .await
        .submit(request)
        .await
        .unwrap();
    let create_query = |bank| {
        NodeQuery::History(HistoryRange {
            bank: BankId(bank),
            currency: Currency::EUR,
            first_sequence: 1,
            entry_count: 1000,
        })
    };
    let mut flood = tokio::task::JoinSet::new();
    for _ in 0..32 {
        let Connection {
            mut reader,
            mut writer,
            ..
        } = cluster.connect(0, get_bank_key(1)).await.0;
        let message = ClientMessage::Query {
            id: 1,
            query: create_query(1),
        };
        flood.spawn(async move {
            (0..16).for_each(|_| writer.queue_message(&message));
            while writer.flush().await.is_ok() && reader.read_frame().await.is_ok() {
                writer.queue_message(&message);
            }
        });
    }
    let mut other_bank = cluster.connect(0, get_bank_key(2)).await;
    wait_until("a query of the flood is evicted", async || {
        let page = other_bank.query(create_query(2)).await;
        assert!(matches!(page, Ok(Answer::History(entries)) if entries.len() == 1000));
        read_limit(&cluster, "hits_total", "disk_queries").await > 0.0
    })
    .await;
    flood.shutdown().await;
    wait_until("the queue is empty", async || {
        read_limit(&cluster, "usage", "disk_queries").await == 0.0
    })
    .await;
}

/// Drops what is written beyond a prefix, which leaves a large frame unfinished.
struct TruncatingStream {
    socket: dimora_transport::BoxedStream,
    remaining_bytes: usize,
}

impl AsyncRead for TruncatingStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<std::io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl AsyncWrite for TruncatingStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<std::io::Result<usize>> {
        let Some(limit) = std::num::NonZero::new(self.remaining_bytes) else {
            return Poll::Ready(Ok(bytes.len()));
        };
        let prefix = &bytes[..bytes.len().min(limit.get())];
        let count = std::task::ready!(Pin::new(&mut self.socket).poll_write(context, prefix))?;
        self.remaining_bytes -= count;
        Poll::Ready(Ok(count))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<std::io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<std::io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

struct TruncatingConnector;

impl Connector for TruncatingConnector {
    fn connect<'a>(&'a self, endpoint: &'a Endpoint, channel: Channel) -> ConnectFuture<'a> {
        Box::pin(async move {
            let socket = TcpConnector.connect(endpoint, channel).await?;
            let remaining_bytes = 32 << 10;
            Ok(Box::new(TruncatingStream {
                socket,
                remaining_bytes,
            }) as _)
        })
    }
}

#[tokio::test]
async fn unfinished_frames_are_bounded_and_cost_only_their_sender() {
    let cluster = Cluster::start_with(|_, config, _| {
        config.bank_limits.connection_count = std::num::NonZeroU32::MAX;
    })
    .await;
    let endpoint = Endpoint {
        node: NodeId(0),
        address: cluster.get_node(0).listen_address().to_string(),
        key: get_node_key(0).public_key(),
    };
    let cluster_id = *cluster.spec.file.cluster_id();
    let dialer = Dialer::new(
        cluster_id,
        Arc::new(get_bank_key(1)),
        Arc::new(TruncatingConnector),
    );
    let mut other_bank = cluster.connect(0, get_bank_key(2)).await;
    let (frame, mut connections) = (vec![0; MAX_CLIENT_MESSAGE_BYTES], Vec::new());
    for _ in 0..130 {
        let mut connection = dialer.connect(&endpoint, Channel::Client, 0).await.unwrap();
        connection.writer.queue_frame(&frame);
        connection.writer.flush().await.unwrap();
        connections.push(connection);
    }
    let count_evictions = async || read_limit(&cluster, "hits_total", "client_buffer_bytes").await;
    wait_until("two frames are evicted", async || {
        count_evictions().await == 2.0
    })
    .await;

    let transfers = (0..2000).map(|_| create_transfer(3, 1)).collect();
    let request = cluster
        .spec
        .sign_request(Submitter::Bank(BankId(2)), &Operation::Transfers(transfers));
    other_bank.submit(request).await.unwrap();
    assert_eq!(count_evictions().await, 3.0);
    drop(connections);
    wait_until("nothing is charged", async || {
        read_limit(&cluster, "usage", "client_buffer_bytes").await == 0.0
    })
    .await;
}

#[tokio::test]
async fn an_unregistered_key_cannot_use_up_the_queries_of_another() {
    let mut cluster = Cluster::create();
    cluster.start_node_with(0, |config, _| {
        config.bank_limits.queries_per_s = std::num::NonZeroU32::MIN
    });
    let mut flooder = cluster.connect(0, SecretKey::generate()).await;
    wait_until("the flood is refused", async || {
        flooder.query(NodeQuery::Status).await.is_err()
    })
    .await;
    let mut observer = cluster.connect(0, SecretKey::generate()).await;
    for _ in 0..20 {
        observer.query(NodeQuery::Status).await.unwrap();
    }
}

#[tokio::test]
async fn an_operator_can_submit_few_signatures_and_can_still_read() {
    let cluster = Cluster::start().await;
    let (submitter, key) = (
        Submitter::Operator(2),
        derive_test_key(Submitter::Operator(2)),
    );
    let invalid = OperatorSignature {
        public_key: key.public_key(),
        signature: key.sign(&Digest::default()),
    };
    let requests = (0..100).map(|bank| {
        let command = SignedCommand {
            signatures: vec![invalid.clone(); MAX_OPERATOR_COUNT],
            ..SignedCommand::new(1, AdminAction::ResumeBank { bank: BankId(bank) })
        };
        cluster
            .spec
            .sign_request(submitter, &Operation::Admin(command))
    });
    let mut operator = cluster.connect(0, key).await;
    assert!(count_refusals(&mut operator, requests.collect(), Refusal::RateLimited).await >= 50);
    let (nonce, query) = ([0; 16], Query::AdminSequence);
    let read = cluster
        .spec
        .sign_request(submitter, &Operation::Query { nonce, query });
    operator.submit(read).await.unwrap();
}

#[tokio::test]
async fn a_suspended_bank_can_write_little() {
    let cluster = Cluster::start().await;
    let suspension = cluster
        .spec
        .sign_command(1, AdminAction::SuspendBank { bank: BankId(1) });
    let operator_key = derive_test_key(suspension.submitter());
    cluster
        .connect(0, operator_key)
        .await
        .submit(suspension)
        .await
        .unwrap();
    for (bank, is_limited) in [(1, true), (2, false)] {
        let requests = (0..8).map(|_| {
            let operation =
                Operation::Transfers((0..2000).map(|_| create_transfer(3, 1)).collect());
            cluster
                .spec
                .sign_request(Submitter::Bank(BankId(bank)), &operation)
        });
        let mut client = cluster.connect(0, get_bank_key(bank)).await;
        let refusal_count =
            count_refusals(&mut client, requests.collect(), Refusal::RateLimited).await;
        assert_eq!(refusal_count > 0, is_limited);
    }
}

#[tokio::test]
async fn reconnecting_does_not_grow_the_debt_that_unregistered_keys_share() {
    let cluster = Cluster::start().await;
    // Each connection's burst is charged as 32 KiB, and the rate is 2 MiB/s.
    for _ in 0..500 {
        let mut client = cluster.connect(0, SecretKey::from_seed([9; 32])).await;
        (0..63).for_each(|_| client.0.writer.queue_message(&ClientMessage::Ping));
        client.0.writer.flush().await.unwrap();
        client.receive().await.unwrap();
    }
    // The bucket's capacity, one second of debt, and the last charge.
    let usage = read_limit(&cluster, "usage", "anonymous_bytes_per_s").await;
    assert!(usage <= f64::from((4 << 20) + (64 << 10)), "{usage}");
}

#[tokio::test]
async fn large_answers_on_many_connections_keep_to_the_rate_of_unregistered_keys() {
    const CONNECTION_COUNT: usize = 80;
    let cluster = Cluster::start().await;
    let change_key = |seed: u32| AdminAction::SetBankKey {
        bank: BankId(2),
        public_key: SecretKey::from_seed(hash_value("test", &seed).0).public_key(),
    };
    let batch = ActionBatch::new((0..4000).map(change_key).collect(), Digest::default());
    let command = (cluster.spec).sign_command(1, AdminAction::Batch(batch.into()));
    let operator_key = dimora_ledger::testing::derive_test_key(Submitter::Operator(0));
    let mut operator = cluster.connect(0, operator_key).await;
    operator.submit(command).await.unwrap();
    let query = NodeQuery::Updates {
        after_sequence: 0,
        includes_pending: false,
    };
    let mut bank = cluster.connect(0, get_bank_key(1)).await;
    wait_until("the node has proven the update", async || {
        matches!(bank.query(query.clone()).await, Ok(Answer::Updates(page)) if !page.is_empty())
    })
    .await;

    let started_at = Instant::now();
    let read_page = |_| async {
        let mut client = cluster.connect(0, SecretKey::from_seed([9; 32])).await;
        loop {
            if let Ok(answer) = client.query(query.clone()).await {
                return encode(&answer).len();
            }
        }
    };
    let sizes = futures::future::join_all((0..CONNECTION_COUNT).map(read_page)).await;
    // The rate is 2 MiB/s with a burst of one second, and 8 KiB of each answer are free.
    let charged_mib =
        sizes.iter().map(|it| it - (9 << 10)).sum::<usize>() as f64 / f64::from(1 << 20);
    let elapsed_s = started_at.elapsed().as_secs_f64();
    assert!(
        charged_mib <= 2.0 * (elapsed_s + 1.0),
        "{charged_mib} MiB in {elapsed_s} s"
    );
}

#[tokio::test]
async fn answer_from_the_disk_is_charged_to_the_byte_rate() {
    let cluster = Cluster::start().await;
    let transfers = Operation::Transfers((0..1000).map(|_| create_transfer(2, 1)).collect());
    let request = (cluster.spec).sign_request(Submitter::Bank(BankId(1)), &transfers);
    let mut payer = cluster.connect(0, get_bank_key(1)).await;
    payer.submit(request).await.unwrap();
    let mut payee = cluster.connect(0, get_bank_key(2)).await;
    for (entry_count, is_charged) in [(1, false), (1000, true)] {
        let query = NodeQuery::History(HistoryRange {
            bank: BankId(2),
            currency: Currency::EUR,
            first_sequence: 1,
            entry_count,
        });
        wait_until("the node answers", async || {
            payee.query(query.clone()).await.is_ok()
        })
        .await;
        let usage = read_limit(&cluster, "usage", "bank_bytes_per_s").await;
        assert_eq!(
            usage > 16_000.0,
            is_charged,
            "{entry_count} entries: {usage}"
        );
    }
}

/// Connects to a node from 127.0.0.2.
struct SecondSourceConnector(std::net::SocketAddr);

impl Connector for SecondSourceConnector {
    fn connect<'a>(&'a self, _: &'a Endpoint, _: Channel) -> ConnectFuture<'a> {
        Box::pin(async {
            let socket = tokio::net::TcpSocket::new_v4()?;
            socket.bind(([127, 0, 0, 2], 0).into())?;
            socket.set_nodelay(true)?;
            Ok(Box::new(socket.connect(self.0).await?) as _)
        })
    }
}

#[tokio::test]
async fn flood_of_unregistered_keys_evicts_no_observer_at_another_address() {
    dimora_node::raise_open_file_limit();
    let mut cluster = Cluster::create();
    cluster.start_node(0);
    let mut observer = cluster.connect(0, SecretKey::generate()).await;
    observer.query(NodeQuery::Status).await.unwrap();
    let connector = SecondSourceConnector(cluster.get_node(0).listen_address());
    let cluster_id = *cluster.spec.file.cluster_id();
    let dialer = Dialer::new(
        cluster_id,
        Arc::new(SecretKey::generate()),
        Arc::new(connector),
    );
    let endpoint = Endpoint {
        node: NodeId(0),
        address: String::new(),
        key: get_node_key(0).public_key(),
    };
    let mut connections = Vec::new();
    for _ in 0..260 {
        let connection = dialer.connect(&endpoint, Channel::Client, MAX_CLIENT_MESSAGE_BYTES);
        connections.push(connection.await.unwrap());
    }
    assert!(read_limit(&cluster, "hits_total", "anonymous_connections").await > 0.0);
    observer.query(NodeQuery::Status).await.unwrap();
}

/// Each pong takes its thread for longer than a session may wait for its turn. Every thread gets two
/// of the connections that ask for pongs.
#[tokio::test]
async fn backlog_in_a_socket_is_refused_while_the_sessions_lack_processor_time() {
    const THREAD_COUNT: usize = 3;
    let cluster = Cluster::start_with(|_, config, hooks| {
        config.client_thread_count = THREAD_COUNT.try_into().unwrap();
        hooks.response_filter = Arc::new(|response| {
            if matches!(response, NodeMessage::Pong { .. }) {
                std::thread::sleep(std::time::Duration::from_millis(300));
            }
            Some(response)
        });
    })
    .await;
    let mut bank = cluster.connect(0, get_bank_key(1)).await;
    let mut pings = tokio::task::JoinSet::new();
    for _ in 0..2 * THREAD_COUNT {
        let mut client = cluster.connect(0, get_bank_key(2)).await;
        pings.spawn(async move {
            let ping = ClientMessage::Ping;
            while client.0.writer.write_message(&ping).await.is_ok()
                && client.receive().await.is_ok()
            {}
        });
    }
    wait_until("the node refuses a part of the backlog", async || {
        let requests = (0..100).map(|_| cluster.sign_transfer(1, 2)).collect();
        count_refusals(&mut bank, requests, Refusal::Overloaded).await > 0
    })
    .await;
    assert!(read_limit(&cluster, "hits_total", "session_delay_ms").await > 0.0);
}
