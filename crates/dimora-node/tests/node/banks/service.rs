//! What one node answers to correct and incorrect clients.

use std::num::NonZeroU32;
use std::sync::Arc;

use dimora_transport::{TransportError, VersionRange};
use dimora_types::{
    AdminAction, Answer, BankId, ClientMessage, Currency, DetailsKey, DetailsRequest, HistoryRange,
    NodeMessage, NodeQuery, Operation, Refusal, SealedDetails, SecretKey, Signature, SignedRequest,
    Submitter, Transfer, UnsignedRequest,
};
use tokio::time::timeout;

use crate::fixture::{
    Cluster, TEST_TIMEOUT, create_transfer, get_bank_key, get_node_key, wait_until,
};
use crate::monitoring::endpoints::read_metric;

const BANK_1: Submitter = Submitter::Bank(BankId(1));

fn create_unsigned_transfer(key: &SecretKey) -> UnsignedRequest {
    let operation = Operation::Transfers(vec![create_transfer(2, 1)]);
    UnsignedRequest::new(BANK_1, key.public_key(), &operation).unwrap()
}

fn sign_with_key(cluster: &Cluster, key: &SecretKey) -> Arc<SignedRequest> {
    let request = create_unsigned_transfer(key);
    let signature = key.sign(&request.signing_digest(cluster.spec.file.cluster_id()));
    Arc::new(request.with_signature(signature))
}

pub fn create_history_query(bank: u32, entry_count: u32) -> NodeQuery {
    let (bank, currency) = (BankId(bank), Currency::EUR);
    NodeQuery::History(HistoryRange {
        bank,
        currency,
        first_sequence: 1,
        entry_count,
    })
}

#[tokio::test]
async fn refusals_name_their_cause() {
    let cluster = Cluster::start().await;
    let (bank_key, unknown_key) = (get_bank_key(1), SecretKey::from_seed([9; 32]));
    let mut bank = cluster.connect(0, bank_key.clone()).await;
    let mut stranger = cluster.connect(0, unknown_key.clone()).await;

    let forged = create_unsigned_transfer(&bank_key).with_signature(Signature([1; 64]));
    assert_eq!(
        bank.submit(forged.into()).await,
        Err(Refusal::InvalidSignature)
    );
    assert_eq!(
        bank.submit(cluster.sign_transfer(2, 1)).await,
        Err(Refusal::NotAuthorized)
    );
    let request = sign_with_key(&cluster, &unknown_key);
    assert_eq!(stranger.submit(request).await, Err(Refusal::UnknownKey));
    assert_eq!(
        stranger.submit(cluster.sign_transfer(1, 2)).await,
        Err(Refusal::NotAuthorized)
    );

    let request = cluster.sign_transfer(1, 2);
    let receipt = bank.submit(request.clone()).await.unwrap();
    assert_eq!(receipt.request_digest(), request.digest());
    receipt.verify(cluster.spec.file.committee()).unwrap();
}

#[tokio::test]
async fn invalid_signatures_do_not_affect_requests_in_the_same_round() {
    let cluster = Cluster::start().await;
    let mut faulty_bank = cluster.connect(0, get_bank_key(1)).await;
    let mut correct_bank = cluster.connect(0, get_bank_key(2)).await;
    for _ in 0..10 {
        let forged = create_unsigned_transfer(&get_bank_key(1)).with_signature(Signature([1; 64]));
        let (refusal, receipt) = tokio::join!(
            faulty_bank.submit(forged.into()),
            correct_bank.submit(cluster.sign_transfer(2, 3))
        );
        assert_eq!(refusal, Err(Refusal::InvalidSignature));
        receipt.unwrap();
    }
}

/// A node cannot tell a committed block in its log from one that a revoked key has certified.
#[tokio::test]
async fn history_is_served_only_from_blocks_that_a_commit_certificate_covers() {
    let mut cluster = Cluster::start().await;
    let mut bank = cluster.connect(1, get_bank_key(1)).await;
    bank.submit(cluster.sign_transfer(1, 2)).await.unwrap();
    (0..4).for_each(|index| cluster.stop_node(index));
    cluster.start_node(1);
    let mut bank = cluster.connect(1, get_bank_key(1)).await;
    let time_query = NodeQuery::EntryTime {
        bank: BankId(1),
        currency: Currency::EUR,
        sequence: 1,
    };
    for query in [create_history_query(1, 1), time_query] {
        assert_eq!(bank.query(query).await.unwrap_err(), Refusal::NotReady);
    }
    [0, 2]
        .into_iter()
        .for_each(|index| cluster.start_node(index));
    wait_until("node 1 serves the page", async || {
        bank.query(create_history_query(1, 1)).await.is_ok()
    })
    .await;
}

#[tokio::test]
async fn details_are_served_only_to_their_payer_and_payee() {
    let cluster = Cluster::start().await;
    let key = DetailsKey {
        number: 1,
        public_key: [7; 32],
    };
    let details = Arc::new(SealedDetails {
        payee_key_number: 1,
        ..SealedDetails::from_random_bytes(10, |bytes| bytes.fill(5))
    });
    let transfer = Transfer {
        details: Some(details.clone()),
        ..create_transfer(2, 1)
    };
    for (bank, operation) in [
        (2, Operation::SetDetailsKey(key)),
        (1, Operation::Transfers(vec![transfer])),
    ] {
        let request = cluster
            .spec
            .sign_request(Submitter::Bank(BankId(bank)), &operation);
        let mut connection = cluster.connect(1, get_bank_key(bank)).await;
        connection.submit(request).await.unwrap();
    }
    let mut payee = cluster.connect(1, get_bank_key(2)).await;
    let Ok(Answer::History(entries)) = payee.query(create_history_query(2, 1)).await else {
        panic!("the payee has no entry");
    };
    let position = entries[0].extras.details.unwrap().position;
    for (key_owner, bank, expected) in [
        (1, 1, Ok(vec![Some(details.clone())])),
        (2, 2, Ok(vec![Some(details.clone())])),
        (3, 3, Ok(vec![None])),
        (3, 2, Err(Refusal::NotAuthorized)),
    ] {
        let query = NodeQuery::Details(DetailsRequest {
            bank: BankId(bank),
            positions: vec![position],
        });
        let mut connection = cluster.connect(1, get_bank_key(key_owner)).await;
        let items = connection.query(query).await.map(|answer| match answer {
            Answer::Details(items) => items,
            other => panic!("{other:?}"),
        });
        assert_eq!(
            items, expected,
            "the key of bank {key_owner} for bank {bank}"
        );
    }
}

#[tokio::test]
async fn history_is_served_only_to_its_bank() {
    let cluster = Cluster::start().await;
    let mut bank = cluster.connect(1, get_bank_key(1)).await;
    bank.submit(cluster.sign_transfer(1, 2)).await.unwrap();
    let page = bank.query(create_history_query(1, 1)).await;
    assert!(matches!(page, Ok(Answer::History(entries)) if entries.len() == 1));
    assert_eq!(
        bank.query(create_history_query(1, 9)).await.unwrap_err(),
        Refusal::NotReady
    );
    assert_eq!(
        bank.query(create_history_query(2, 1)).await.unwrap_err(),
        Refusal::NotAuthorized
    );
    assert!(matches!(
        bank.query(create_history_query(1, 1001)).await,
        Err(Refusal::Malformed(_))
    ));

    let mut observer = cluster.connect(1, SecretKey::generate()).await;
    assert_eq!(
        observer
            .query(create_history_query(1, 1))
            .await
            .unwrap_err(),
        Refusal::UnknownKey
    );
    assert!(matches!(
        observer.query(NodeQuery::Status).await,
        Ok(Answer::Status(_))
    ));
}

#[tokio::test]
async fn entries_have_extras_only_for_a_client_that_decodes_them() {
    let cluster = Cluster::start().await;
    let mut transfer = create_transfer(2, 1);
    transfer.is_two_phase = true;
    transfer.expires_at = Some(transfer.created_at.saturating_add(TEST_TIMEOUT));
    let operation = Operation::Transfers(vec![transfer.clone()]);
    let mut payer = cluster.connect(1, get_bank_key(1)).await;
    (payer
        .submit(cluster.spec.sign_request(BANK_1, &operation))
        .await)
        .unwrap();
    for (version, expected) in [(2, None), (3, transfer.expires_at)] {
        let versions = VersionRange {
            oldest: version,
            newest: version,
        };
        let mut payee = cluster
            .connect_with_versions(1, get_bank_key(2), versions)
            .await;
        let Ok(Answer::History(entries)) = payee.query(create_history_query(2, 1)).await else {
            panic!("a client of version {version} got no entries");
        };
        assert_eq!(entries[0].extras.expires_at, expected);
    }
}

#[tokio::test]
async fn status_omits_the_problems_that_the_wire_version_lacks() {
    let mut cluster = Cluster::create();
    (0..4).for_each(|index| cluster.start_node(index));
    let list_problem_kinds = async |version| {
        let versions = VersionRange {
            oldest: version,
            newest: version,
        };
        let mut client = (cluster.connect_with_versions(0, get_bank_key(1), versions)).await;
        let Ok(Answer::Status(status)) = client.query(NodeQuery::Status).await else {
            panic!("a client of version {version} got no status");
        };
        Vec::from_iter(status.problems.iter().map(|problem| problem.kind()))
    };
    let awaits_founding = async || list_problem_kinds(3).await == ["awaiting_founding"];
    wait_until("the node awaits a founding", awaits_founding).await;
    assert!(list_problem_kinds(2).await.is_empty());
}

#[tokio::test]
async fn only_the_owner_can_request_a_handover() {
    let cluster = Cluster::start().await;
    let primary = cluster.get_node(0).get_status().master_primary;
    for key in [
        get_bank_key(1),
        get_node_key(primary.0 + 1),
        SecretKey::generate(),
    ] {
        let answer = cluster
            .connect(primary.0, key)
            .await
            .query(NodeQuery::Handover)
            .await;
        assert_eq!(answer.unwrap_err(), Refusal::NotAuthorized);
    }
    let mut owner = cluster.connect(primary.0, get_node_key(primary.0)).await;
    assert!(matches!(
        owner.query(NodeQuery::Handover).await,
        Ok(Answer::Handover)
    ));
    wait_until("the handover", async || {
        cluster.get_node(0).get_status().master_primary != primary
    })
    .await;
}

#[tokio::test]
async fn connection_from_before_a_registration_takes_large_requests() {
    let cluster = Cluster::start().await;
    let key = SecretKey::from_seed([5; 32]);
    let mut connection = cluster.connect(0, key.clone()).await;
    let refusal = connection.submit(sign_with_key(&cluster, &key)).await;
    assert_eq!(refusal, Err(Refusal::UnknownKey));
    let action = AdminAction::SetBankKey {
        bank: BankId(1),
        public_key: key.public_key(),
    };
    let command = cluster.spec.sign_command(1, action);
    let operator_key = dimora_ledger::testing::derive_test_key(command.submitter());
    let mut operator = cluster.connect(0, operator_key).await;
    operator.submit(command).await.unwrap();

    let operation = Operation::Transfers((0..4000).map(|_| create_transfer(2, 1)).collect());
    let cluster_id = *cluster.spec.file.committee().cluster_id();
    let request = SignedRequest::sign(&cluster_id, BANK_1, &key, &operation).unwrap();
    assert!(request.encoded_len() > 64 << 10);
    connection.submit(Arc::new(request)).await.unwrap();
}

#[tokio::test]
async fn replaced_key_loses_its_rights_on_an_open_connection() {
    let cluster = Cluster::start().await;
    let new_key = SecretKey::from_seed([5; 32]);
    let mut old_connection = cluster.connect(0, get_bank_key(1)).await;
    let action = AdminAction::SetBankKey {
        bank: BankId(1),
        public_key: new_key.public_key(),
    };
    let command = cluster.spec.sign_command(1, action);
    let operator_key = dimora_ledger::testing::derive_test_key(command.submitter());
    cluster
        .connect(0, operator_key)
        .await
        .submit(command)
        .await
        .unwrap();

    assert_eq!(
        old_connection.submit(cluster.sign_transfer(1, 2)).await,
        Err(Refusal::UnknownKey)
    );
    let page = old_connection.query(create_history_query(1, 1)).await;
    assert_eq!(page.unwrap_err(), Refusal::UnknownKey);
    let request = sign_with_key(&cluster, &new_key);
    cluster
        .connect(0, new_key)
        .await
        .submit(request)
        .await
        .unwrap();
}

#[tokio::test]
async fn bank_over_its_rate_is_refused_and_others_are_served() {
    let cluster = Cluster::start_with(|_, config, _| {
        config.bank_limits.writes_per_s = NonZeroU32::MIN;
    })
    .await;
    let mut flooder = cluster.connect(0, get_bank_key(1)).await;
    for _ in 0..100 {
        let request = cluster.sign_transfer(1, 2);
        flooder.0.writer.queue_message(&ClientMessage::Submit {
            request,
            is_resend: false,
        });
    }
    flooder.0.writer.flush().await.unwrap();
    let mut refusal_count = 0;
    while refusal_count < 50 {
        if let NodeMessage::Refusal { refusal, .. } = flooder.receive().await.unwrap() {
            assert_eq!(refusal, Refusal::Overloaded);
            refusal_count += 1;
        }
    }
    cluster
        .connect(0, get_bank_key(2))
        .await
        .submit(cluster.sign_transfer(2, 1))
        .await
        .unwrap();
}

#[tokio::test]
async fn malformed_frame_is_reported_and_closes_the_connection() {
    let mut cluster = Cluster::create();
    cluster.start_node(0);
    let mut bank = cluster.connect(0, get_bank_key(1)).await;
    bank.0.writer.queue_frame(&[0xff; 8]);
    bank.0.writer.flush().await.unwrap();
    let response = bank.receive().await.unwrap();
    assert!(
        matches!(response, NodeMessage::ProtocolError { cause } if cause.contains("malformed"))
    );
    assert!(matches!(bank.receive().await, Err(TransportError::Closed)));
}

#[tokio::test]
async fn further_connection_of_a_bank_closes_its_oldest() {
    let mut cluster = Cluster::create();
    cluster.start_node_with(0, |config, _| {
        config.bank_limits.connection_count = NonZeroU32::MIN
    });
    let mut first = cluster.connect(0, get_bank_key(1)).await;
    let mut other_bank = cluster.connect(0, get_bank_key(2)).await;
    let mut second = cluster.connect(0, get_bank_key(1)).await;
    assert!(matches!(first.receive().await, Err(TransportError::Closed)));
    second.query(NodeQuery::Status).await.unwrap();
    other_bank.query(NodeQuery::Status).await.unwrap();
}

#[tokio::test]
async fn client_that_does_not_read_is_disconnected_and_its_outbox_stays_small() {
    let mut cluster = Cluster::create();
    cluster.start_node_with(0, |config, _| {
        config.bank_limits.queries_per_s = NonZeroU32::MAX
    });
    let mut slow_bank = cluster.connect(0, get_bank_key(1)).await;
    let query = ClientMessage::Query {
        id: 0,
        query: NodeQuery::Status,
    };
    let flood = async {
        while slow_bank.0.writer.flush().await.is_ok() {
            (0..1000).for_each(|_| slow_bank.0.writer.queue_message(&query));
        }
    };
    timeout(TEST_TIMEOUT, flood).await.unwrap();
    let series = "dimora_limit_usage{limit=\"client_outbox_messages\",peer=\"\"}";
    assert!(read_metric(&cluster, 0, series).await <= 64.0);
    cluster
        .connect(0, get_bank_key(2))
        .await
        .query(NodeQuery::Status)
        .await
        .unwrap();
}

#[tokio::test]
async fn flood_from_an_unregistered_key_is_throttled() {
    let mut cluster = Cluster::create();
    cluster.start_node(0);
    let mut stranger = cluster.connect(0, SecretKey::generate()).await.0;
    tokio::spawn(async move {
        while stranger.writer.flush().await.is_ok() {
            (0..1000).for_each(|_| stranger.writer.queue_message(&ClientMessage::Ping));
        }
    });
    let series = "dimora_limit_hits_total{limit=\"anonymous_bytes_per_s\",peer=\"\"}";
    wait_until("the limit is hit", async || {
        read_metric(&cluster, 0, series).await > 0.0
    })
    .await;
    cluster
        .connect(0, get_bank_key(1))
        .await
        .query(NodeQuery::Status)
        .await
        .unwrap();
    assert_eq!(
        read_metric(&cluster, 0, &series.replace("anonymous", "bank")).await,
        0.0
    );
}

#[tokio::test]
async fn resend_of_an_executed_request_gets_its_first_receipt() {
    let cluster = Cluster::start().await;
    let request = cluster.sign_transfer(1, 2);
    let mut other_node = cluster.connect(1, get_bank_key(1)).await;
    let mut entry_node = cluster.connect(0, get_bank_key(1)).await;
    let first = entry_node.submit(request.clone()).await.unwrap();
    let series = "dimora_limit_usage{limit=\"recent_outcomes\",peer=\"\"}";
    wait_until("node 1 has certified the block", async || {
        read_metric(&cluster, 1, series).await > 0.0
    })
    .await;
    // The answer was lost for 3 s, and a further block has made node 1 drop what is too old.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    other_node
        .submit(cluster.sign_transfer(1, 3))
        .await
        .unwrap();
    let (resend, is_resend) = (request.clone(), true);
    let message = ClientMessage::Submit {
        request: resend,
        is_resend,
    };
    other_node.0.writer.write_message(&message).await.unwrap();
    assert_eq!(
        other_node.receive_receipt().await.unwrap().proof,
        first.proof
    );
    assert!(other_node.submit(request).await.unwrap().height() > first.height());
}

#[tokio::test]
async fn node_that_has_missed_a_key_change_judges_neither_key() {
    let mut cluster = Cluster::start().await;
    let mut bank = cluster.connect(3, get_bank_key(1)).await;
    bank.submit(cluster.sign_transfer(1, 2)).await.unwrap();
    cluster.stop_node(3);
    let new_key = SecretKey::from_seed([5; 32]);
    let action = AdminAction::SetBankKey {
        bank: BankId(1),
        public_key: new_key.public_key(),
    };
    let command = cluster.spec.sign_command(1, action);
    let operator_key = dimora_ledger::testing::derive_test_key(command.submitter());
    let mut operator = cluster.connect(0, operator_key).await;
    wait_until("the command executes", async || {
        operator.submit(command.clone()).await.is_ok()
    })
    .await;
    (0..3).for_each(|index| cluster.stop_node(index));
    cluster.start_node(3);

    let query = create_history_query(1, 1);
    for key in [get_bank_key(1), new_key.clone()] {
        let answer = cluster.connect(3, key).await.query(query.clone()).await;
        assert_eq!(answer.unwrap_err(), Refusal::NotReady);
    }
    let request = sign_with_key(&cluster, &new_key);
    let refusal = cluster.connect(3, new_key).await.submit(request).await;
    assert!(refusal.unwrap_err().is_transient());
}

#[tokio::test]
async fn node_judges_no_key_of_a_client_that_has_a_later_update() {
    let cluster = Cluster::start().await;
    let key = SecretKey::from_seed([5; 32]);
    let mut bank = cluster.connect(0, key.clone()).await;
    let message = ClientMessage::FollowUpdates { after_sequence: 1 };
    bank.0.writer.write_message(&message).await.unwrap();
    let request = sign_with_key(&cluster, &key);
    assert_eq!(bank.submit(request).await, Err(Refusal::NotReady));
}

#[tokio::test]
async fn missing_updates_arrive_in_order_and_in_small_messages() {
    const UPDATE_COUNT: u64 = 20;
    let cluster = Cluster::start().await;
    let operator_key = dimora_ledger::testing::derive_test_key(Submitter::Operator(0));
    let mut operator = cluster.connect(0, operator_key).await;
    for sequence in 1..=UPDATE_COUNT {
        let action = AdminAction::SetBankKey {
            bank: BankId(2),
            public_key: SecretKey::from_seed([100 + sequence as u8; 32]).public_key(),
        };
        let command = cluster.spec.sign_command(sequence, action);
        wait_until("the operator's rate admits the command", async || {
            operator.submit(command.clone()).await.is_ok()
        })
        .await;
    }
    // The first connection waits until the node has proven all of them.
    for _ in 0..2 {
        let mut bank = cluster.connect(0, get_bank_key(1)).await;
        let message = ClientMessage::FollowUpdates { after_sequence: 0 };
        bank.0.writer.write_message(&message).await.unwrap();
        let mut sequences = Vec::new();
        while sequences.len() < UPDATE_COUNT as usize {
            let NodeMessage::Updates(updates) = bank.receive().await.unwrap() else {
                panic!("expected updates");
            };
            assert!(updates.len() <= 16, "{} updates", updates.len());
            sequences.extend(updates.iter().map(|it| it.command.sequence));
        }
        assert_eq!(sequences, Vec::from_iter(1..=UPDATE_COUNT));
    }
}

#[tokio::test]
async fn node_tells_only_a_bank_whether_a_block_holds_its_request() {
    let cluster = Cluster::start().await;
    let request = cluster.sign_transfer(1, 2);
    let mut payer = cluster.connect(0, get_bank_key(1)).await;
    let mut payee = cluster.connect(0, get_bank_key(2)).await;
    let height = payer.submit(request.clone()).await.unwrap().height();
    let later_height = payer
        .submit(cluster.sign_transfer(1, 2))
        .await
        .unwrap()
        .height();
    let ask = async |client: &mut crate::fixture::RawClient, bank, height| loop {
        let query = NodeQuery::FirstOperations {
            bank: BankId(bank),
            height,
            request_digest: request.digest(),
        };
        match client.query(query).await {
            Ok(Answer::FirstOperations(flags)) => return Ok(flags == [true]),
            Err(refusal) if refusal.is_transient() => {}
            result => return Err(result.unwrap_err()),
        }
    };
    assert_eq!(ask(&mut payer, 1, height).await, Ok(true));
    assert_eq!(ask(&mut payer, 1, later_height).await, Ok(false));
    assert_eq!(ask(&mut payee, 2, height).await, Ok(false));
    assert_eq!(
        ask(&mut payee, 1, height).await,
        Err(Refusal::NotAuthorized)
    );
}
