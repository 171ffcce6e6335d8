//! Who may read the ledger, and extracts from nodes that lie.

use std::sync::Arc;

use dimora_client::NodeFailure;
use dimora_ledger::{CertifiedExtract, read_extract_height};
use dimora_types::{
    Answer, BankId, Currency, Digest, HistoryRange, LedgerAnswer, LedgerQuery, NodeMessage,
    NodeQuery, Refusal, SecretKey, TransferId,
};

use crate::fixture::{Cluster, get_bank_key, get_node_key, get_operator_keys, wait_until};

#[tokio::test]
async fn only_an_operator_reads_the_ledger_and_other_banks_entries() {
    let cluster = Cluster::start().await;
    let mut payer = cluster.connect(0, get_bank_key(1)).await;
    let request = cluster.sign_transfer(1, 2);
    payer.submit(request).await.unwrap();
    let extract = NodeQuery::Ledger(LedgerQuery::Extract {
        day: None,
        min_height: 1,
        page_index: 0,
    });
    let payers = NodeQuery::Ledger(LedgerQuery::Payers {
        id: TransferId([1; 16]),
        first_payer: BankId(0),
        min_height: 1,
    });
    let history = NodeQuery::History(HistoryRange {
        bank: BankId(2),
        currency: Currency::EUR,
        first_sequence: 1,
        entry_count: 1,
    });
    let command = NodeQuery::Ledger(LedgerQuery::Command {
        height: 1,
        digest: Digest::default(),
    });
    for (key, expected) in [
        (get_bank_key(1), Refusal::NotAuthorized),
        (get_node_key(1), Refusal::NotAuthorized),
        (SecretKey::generate(), Refusal::UnknownKey),
    ] {
        let mut client = cluster.connect(0, key).await;
        for query in [&extract, &payers, &history, &command] {
            let mut refusal = Refusal::NotReady;
            wait_until("the node is ready", async || {
                refusal = client.query(query.clone()).await.unwrap_err();
                !refusal.is_transient()
            })
            .await;
            assert_eq!(refusal, expected, "{query:?}");
        }
    }
    let [key, _] = get_operator_keys();
    let mut operator = cluster.connect(0, key).await;
    for query in [extract, payers, history] {
        let is_answered = async || operator.query(query.clone()).await.is_ok();
        wait_until("the operator gets an answer", is_answered).await;
    }
}

#[tokio::test]
async fn one_correct_node_suffices_for_an_extract() {
    let cluster = Cluster::start_with(|index, _, hooks| {
        hooks.response_filter = Arc::new(move |mut message| {
            if let NodeMessage::Answer { result, .. } = &mut message
                && let Ok(Answer::Ledger(LedgerAnswer::ExtractPage(page))) = result
            {
                match index {
                    0 => return None,
                    // The highest byte of the height, which no certificate will cover.
                    1 => page[8] = 1,
                    2 => *page.last_mut().unwrap() ^= 1,
                    _ => {}
                }
            }
            Some(message)
        });
    })
    .await;
    let [key, _] = get_operator_keys();
    let client = cluster.create_client_with_key(key);
    let verify = async |bytes: Vec<u8>| {
        let height = read_extract_height(&bytes).unwrap();
        let certificate = client.wait_for_certificate(height).await.unwrap();
        CertifiedExtract::verify(bytes, certificate, &cluster.spec.file)
            .map_err(|error| NodeFailure::Misbehaving(error.to_string()))
    };
    let extract = client.fetch_extract(None, 1, verify).await.unwrap();
    assert_eq!(extract.positions().accounts.len(), 3);
}
