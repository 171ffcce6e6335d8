//! The session's timer and the connect timeout.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use dimora_client::{Client, ClientConfig, ClientError, ClusterContext};
use dimora_ledger::testing::{TestCluster, derive_test_key};
use dimora_transport::{Channel, ConnectFuture, Connector, Endpoint, TcpConnector};
use dimora_types::{BankId, Submitter, TransferStatus};
use futures::FutureExt as _;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{advance, sleep, timeout};

use crate::mock::{Lie, MockCluster, create_transfer};

#[derive(Default)]
struct SilentConnector {
    dial_count: AtomicUsize,
}

impl Connector for SilentConnector {
    fn connect<'a>(&'a self, _: &'a Endpoint, _: Channel) -> ConnectFuture<'a> {
        self.dial_count.fetch_add(1, Ordering::Relaxed);
        Box::pin(std::future::pending())
    }
}

#[tokio::test(start_paused = true)]
async fn handshake_times_out_at_a_timely_tick_and_not_at_a_late_one() {
    let connector = Arc::new(SilentConnector::default());
    let config = ClientConfig {
        connector: connector.clone(),
        resend_delay: Duration::from_secs(5),
        ..ClientConfig::default()
    };
    let context = ClusterContext::new(TestCluster::new(4, 1).file.clone());
    let key = derive_test_key(Submitter::Bank(BankId(1)));
    let client = Client::new(context, key, config).unwrap();
    tokio::spawn(async move { client.get_accounts().await });
    sleep(Duration::from_millis(10)).await;

    // The process is paused until 1 s after the connect timeout.
    advance(Duration::from_secs(3)).await;
    sleep(Duration::from_millis(10)).await;
    assert_eq!(connector.dial_count.load(Ordering::Relaxed), 1);
    sleep(Duration::from_millis(100)).await;
    assert_eq!(connector.dial_count.load(Ordering::Relaxed), 2);
}

#[tokio::test(start_paused = true)]
async fn request_times_out_although_another_duration_is_unlimited() {
    let setters: [fn(&mut ClientConfig); 5] = [
        |config| config.unavailable_timeout = Some(Duration::MAX),
        |config| config.resend_delay = Duration::MAX,
        |config| config.connect_timeout = Duration::MAX,
        |config| config.idle_timeout = Duration::MAX,
        |config| config.probe_interval = Some(Duration::MAX),
    ];
    for (index, set_duration) in setters.into_iter().enumerate() {
        let mut config = ClientConfig {
            connector: Arc::new(SilentConnector::default()),
            unavailable_timeout: None,
            ..ClientConfig::default()
        };
        set_duration(&mut config);
        let context = ClusterContext::new(TestCluster::new(4, 1).file.clone());
        let key = derive_test_key(Submitter::Bank(BankId(1)));
        let client = Client::new(context, key, config).unwrap();
        // At time zero, no sum overflows.
        sleep(Duration::from_secs(1)).await;
        let result = timeout(Duration::from_secs(11), client.get_accounts()).await;
        assert!(
            matches!(
                result,
                Ok(Err(
                    ClientError::Timeout { .. } | ClientError::NoQuorum { .. }
                ))
            ),
            "setter {index}: {result:?}"
        );
    }
}

/// Delays each of a connection's first three round trips: TCP, TLS and the hello.
pub struct DistantConnector {
    pub round_trip: Duration,
}

impl Connector for DistantConnector {
    fn connect<'a>(&'a self, endpoint: &'a Endpoint, channel: Channel) -> ConnectFuture<'a> {
        let round_trip = self.round_trip;
        Box::pin(async move {
            sleep(round_trip).await;
            let socket = TcpConnector.connect(endpoint, channel).await?;
            let (mut reader, mut writer) = tokio::io::split(socket);
            let (stream, relay) = tokio::io::duplex(1 << 16);
            let (mut relay_reader, mut relay_writer) = tokio::io::split(relay);
            tokio::spawn(async move { tokio::io::copy(&mut relay_reader, &mut writer).await });
            tokio::spawn(async move {
                let mut buffer = vec![0; 1 << 16];
                for _ in 0..2 {
                    sleep(round_trip).await;
                    let byte_count = reader.read(&mut buffer).await?;
                    relay_writer.write_all(&buffer[..byte_count]).await?;
                }
                tokio::io::copy(&mut reader, &mut relay_writer).await
            });
            Ok(Box::new(stream) as _)
        })
    }
}

#[tokio::test]
async fn handshake_that_advances_beyond_the_connect_timeout_is_no_lost_quorum() {
    let round_trip = Duration::from_secs(4);
    let config = ClientConfig {
        connector: Arc::new(DistantConnector { round_trip }),
        // One round trip fits with a margin for a busy machine, and two do not.
        connect_timeout: Duration::from_millis(7900),
        timeout: Duration::from_secs(120),
        ..ClientConfig::default()
    };
    let client = MockCluster::start().await.create_client_with(1, config);
    let transfer = create_transfer(1, 2, 1);
    client.send_transfer(transfer).await.unwrap();
}

/// The nodes admit a request of old ids only after a debt that can last several timeouts.
#[tokio::test]
async fn client_of_an_import_waits_for_a_rate_limit_that_outlasts_the_timeout() {
    let mock = MockCluster::start().await;
    (0..4).for_each(|index| mock.set_lie(index, Lie::RateLimited));
    let client = mock.create_client(1).with_overload_retries(true);
    let import_client = client.with_overload_retries_for(60 * client.timeout());
    let import = tokio::spawn(async move { import_client.get_accounts().await });
    let result = client.get_accounts().await;
    assert!(
        matches!(result, Err(ClientError::Overloaded { .. })),
        "{result:?}"
    );
    sleep(Duration::from_secs(2)).await;
    (0..4).for_each(|index| mock.clear_lie(index));
    import.await.unwrap().unwrap();
}

/// All connections share an uplink of 250 kB/s.
#[derive(Default)]
struct SlowUplinkConnector(Arc<tokio::sync::Mutex<()>>);

impl Connector for SlowUplinkConnector {
    fn connect<'a>(&'a self, endpoint: &'a Endpoint, channel: Channel) -> ConnectFuture<'a> {
        let uplink = self.0.clone();
        Box::pin(async move {
            let socket = TcpConnector.connect(endpoint, channel).await?;
            let (mut reader, mut writer) = tokio::io::split(socket);
            let (stream, relay) = tokio::io::duplex(1 << 13);
            let (mut relay_reader, mut relay_writer) = tokio::io::split(relay);
            tokio::spawn(async move { tokio::io::copy(&mut reader, &mut relay_writer).await });
            tokio::spawn(async move {
                let mut buffer = vec![0; 1 << 13];
                while let byte_count @ 1.. = relay_reader.read(&mut buffer).await? {
                    let _guard = uplink.lock().await;
                    sleep(Duration::from_micros(4 * byte_count as u64)).await;
                    writer.write_all(&buffer[..byte_count]).await?;
                }
                std::io::Result::Ok(())
            });
            Ok(Box::new(stream) as _)
        })
    }
}

/// The requests need at least twice the timeout, and a busy machine only delays the last one further.
#[tokio::test]
async fn queued_request_of_a_dropped_future_is_not_sent_after_the_timeout() {
    const REQUEST_COUNT: u128 = 50;
    const TRANSFER_COUNT: u128 = 1000;
    let mock = MockCluster::start().await;
    let config = ClientConfig {
        connector: Arc::new(SlowUplinkConnector::default()),
        timeout: Duration::from_secs(3),
        ..ClientConfig::default()
    };
    let client = mock.create_client_with(1, config);
    for index in 0..REQUEST_COUNT {
        let ids = (1..=TRANSFER_COUNT).map(|it| index * TRANSFER_COUNT + it);
        let transfers = ids.map(|id| create_transfer(id, 2, 1)).collect();
        assert!(client.send_transfers(transfers).now_or_never().is_none());
    }
    assert_eq!(
        client.get_statistics().pending_count,
        REQUEST_COUNT as usize
    );
    while client.get_statistics().pending_count > 0 {
        sleep(Duration::from_millis(50)).await;
    }
    // Another amount conflicts with a transfer that has executed.
    let transfer = create_transfer(REQUEST_COUNT * TRANSFER_COUNT, 2, 2);
    let answer = mock.create_client(1).send_transfer(transfer).await.unwrap();
    assert_eq!(answer.value.status, TransferStatus::Settled);
}
