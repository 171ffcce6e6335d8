//! The session's timer, on a paused clock.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use dimora_client::{Client, ClientConfig, ClusterContext};
use dimora_ledger::testing::{TestCluster, derive_test_key};
use dimora_transport::{Channel, ConnectFuture, Connector, Endpoint};
use dimora_types::{BankId, Submitter};
use tokio::time::{advance, sleep};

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
