//! How a bank records a request that is declined as overloaded.

use std::time::Duration;

use dimora_client::{Client, ClientConfig, ClusterContext, read_wall_clock};
use dimora_ledger::testing::{TestCluster, derive_test_key};
use dimora_transport::{Channel, ConnectFuture, Connector, Endpoint};
use dimora_types::{BankId, Submitter};

use super::arrivals::Arrivals;
use super::bank::BankSet;
use super::recorder::Recorder;
use super::requests::RequestBuilder;
use super::shards::plan_shards;
use crate::clock::RunClock;
use crate::deployment::BankOffset;
use crate::history::Response;
use crate::scenario::Scenario;

struct SilentConnector;

impl Connector for SilentConnector {
    fn connect<'a>(&'a self, _: &'a Endpoint, _: Channel) -> ConnectFuture<'a> {
        Box::pin(std::future::pending())
    }
}

/// Sends one payment through a client that is always overloaded, until the drain ends.
async fn record_overloaded_payment(retry_overloaded: bool) -> Response {
    let text = format!(
        "phase = [{{ duration_s = 10, transfers_per_s = 100 }}]\n\
         banks = {{ count = 2, retry_overloaded = {retry_overloaded} }}"
    );
    let scenario = Scenario::parse(&text).unwrap();
    let context = ClusterContext::new(TestCluster::new(4, 2).file);
    let clients = [1, 2].map(|bank| {
        let config = ClientConfig {
            connector: std::sync::Arc::new(SilentConnector),
            max_pending_count: 0,
            ..ClientConfig::default()
        };
        let key = derive_test_key(Submitter::Bank(BankId(bank)));
        Client::new(context.clone(), key, config).unwrap()
    });
    let recorder = Recorder::new(RunClock::start_after(Duration::ZERO));
    let builder = RequestBuilder {
        preload: None,
        settings: scenario.banks.clone(),
        offset: BankOffset(0),
        clients: clients.into(),
    };
    let shards = plan_shards(&scenario, 1, true, 2);
    let arrival = Arrivals::new(&scenario, &shards[0]).next().unwrap();
    let prepared = builder.prepare_arrival(arrival, read_wall_clock()).unwrap();
    let banks = BankSet::new(&scenario, builder, recorder.clone());
    banks.serve_arrival(prepared).unwrap();
    tokio::time::sleep(Duration::from_millis(250)).await;
    recorder.take_final_history().transfers[0].exchange.response
}

#[tokio::test]
async fn overloaded_request_is_unanswered_if_it_is_resent_and_refused_if_not() {
    assert_eq!(record_overloaded_payment(true).await, Response::Unanswered);
    assert_eq!(record_overloaded_payment(false).await, Response::Refused);
}
