//! Which entries and details a node serves, and to whom.

use std::sync::Arc;

use dimora_transport::VersionRange;
use dimora_types::{
    Answer, BankId, Currency, DetailsKey, DetailsRequest, HistoryRange, NodeQuery, Operation,
    Refusal, SealedDetails, SecretKey, Submitter, Transfer,
};

use crate::banks::service::BANK_1;
use crate::fixture::{Cluster, TEST_TIMEOUT, create_transfer, get_bank_key, wait_until};

pub fn create_history_query(bank: u32, entry_count: u32) -> NodeQuery {
    let (bank, currency) = (BankId(bank), Currency::EUR);
    NodeQuery::History(HistoryRange {
        bank,
        currency,
        first_sequence: 1,
        entry_count,
    })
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
