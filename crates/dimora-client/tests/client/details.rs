//! Customer details and the outcome of two-phase transfers.

use dimora_client::*;
use dimora_types::*;
use tempfile::TempDir;

use crate::mock::*;

const DETAILS: &[u8] = b"Harbour Estates";

fn create_keyring(mock: &MockCluster, directory: &TempDir, bank: u32) -> DetailsKeyring {
    DetailsKeyring::new(
        mock.create_client(bank),
        directory.path().join(bank.to_string()),
    )
}

fn build_transfer(id: u128) -> Transfer {
    Transfer {
        reference: "Rent for January".parse().unwrap(),
        ..create_transfer(id, 2, 10)
    }
}

async fn send_payment(payer: &DetailsKeyring, id: u128, details: &[u8]) -> (TransferStatus, bool) {
    let payment = payer
        .seal_payment(build_transfer(id), details.to_vec())
        .await
        .unwrap();
    let result = payer.send_payments(vec![payment]).await.unwrap().value[0];
    (result.status, result.is_duplicate)
}

async fn read_details(
    mock: &MockCluster,
    keyring: &DetailsKeyring,
    bank: u32,
) -> Vec<Result<Vec<u8>, UnreadableDetails>> {
    let mut statement = mock
        .create_client(bank)
        .open_statement(Currency::EUR)
        .await
        .unwrap();
    let entries = statement.read_page(100).await.unwrap().entries;
    let items = keyring
        .read_details(&entries)
        .await
        .unwrap()
        .into_iter()
        .flatten();
    items
        .map(|item| item.map(|content| content.details))
        .collect()
}

async fn rotate_key(keyring: &DetailsKeyring) {
    let key = keyring.prepare_next_key(false).await.unwrap();
    assert_eq!(keyring.register_key(key).await.unwrap(), key);
}

#[tokio::test]
async fn both_parties_read_details_across_key_changes_and_no_node_sees_them() {
    let (mock, directory) = (MockCluster::start().await, TempDir::new().unwrap());
    let [payer, payee] = [1, 2].map(|bank| create_keyring(&mock, &directory, bank));
    payee.set_up_key().await.unwrap();
    for (id, rotating_bank) in [(1, 2), (2, 1), (3, 2)] {
        assert_eq!(
            send_payment(&payer, id, DETAILS).await,
            (TransferStatus::Settled, false)
        );
        // Another process of the bank changes the key.
        rotate_key(&create_keyring(&mock, &directory, rotating_bank)).await;
    }
    assert_eq!(
        send_payment(&payer, 1, DETAILS).await,
        (TransferStatus::Settled, true)
    );
    let conflict = TransferStatus::Conflict(FirstStatus::Settled);
    assert_eq!(
        send_payment(&payer, 1, b"Another creditor").await.0,
        conflict
    );
    for misbehavior in [Misbehavior::AlteredHistory, Misbehavior::ConcealedHistory] {
        mock.set_misbehavior(0, misbehavior);
        for (keyring, bank) in [(&payer, 1), (&payee, 2)] {
            assert_eq!(
                read_details(&mock, keyring, bank).await,
                vec![Ok(DETAILS.to_vec()); 3]
            );
        }
    }
    let ordered_bytes = encode(&mock.list_requests());
    for text in [DETAILS, b"Rent for January"] {
        assert!(!ordered_bytes.windows(text.len()).any(|bytes| bytes == text));
    }
}

#[tokio::test]
async fn resend_that_adds_or_omits_details_is_a_conflict() {
    let conflict = TransferStatus::Conflict(FirstStatus::Settled);
    for has_payee_key in [false, true] {
        let (mock, directory) = (MockCluster::start().await, TempDir::new().unwrap());
        let [payer, payee] = [1, 2].map(|bank| create_keyring(&mock, &directory, bank));
        if has_payee_key {
            payee.set_up_key().await.unwrap();
        }
        let client = mock.create_client(1);
        client.send_transfer(build_transfer(1)).await.unwrap();
        assert_eq!(send_payment(&payer, 1, DETAILS).await.0, conflict);
        send_payment(&payer, 2, DETAILS).await;
        let answer = client.send_transfers(vec![build_transfer(2)]).await;
        assert_eq!(answer.unwrap().value[0].status, conflict);
    }
}

#[tokio::test]
async fn payment_from_before_the_payee_had_a_key_is_no_conflict_with_itself() {
    let (mock, directory) = (MockCluster::start().await, TempDir::new().unwrap());
    let [payer, payee] = [1, 2].map(|bank| create_keyring(&mock, &directory, bank));
    assert!(matches!(
        payer.require_key(BankId(2)).await,
        Err(DetailsError::PayeeHasNoKey(_))
    ));
    send_payment(&payer, 2, DETAILS).await;
    payee.set_up_key().await.unwrap();
    payer.require_key(BankId(2)).await.unwrap();
    assert_eq!(
        send_payment(&payer, 2, DETAILS).await,
        (TransferStatus::Settled, true)
    );
    let conflict = TransferStatus::Conflict(FirstStatus::Settled);
    assert_eq!(
        send_payment(&payer, 2, b"Another creditor").await.0,
        conflict
    );
    assert_eq!(
        read_details(&mock, &payee, 2).await,
        [Err(UnreadableDetails::KeyMissing)]
    );
}

#[tokio::test]
async fn cached_absence_of_the_payees_key_sends_no_reference_in_clear() {
    for is_sealed_before_the_key in [false, true] {
        let (mock, directory) = (MockCluster::start().await, TempDir::new().unwrap());
        let [payer, payee] = [1, 2].map(|bank| create_keyring(&mock, &directory, bank));
        payer.prepare_keys(&[BankId(2)]).await.unwrap();
        let seal_payment = || payer.seal_payment(build_transfer(1), DETAILS.to_vec());
        let mut payment = seal_payment().await.unwrap();
        payee.set_up_key().await.unwrap();
        if !is_sealed_before_the_key {
            payment = seal_payment().await.unwrap();
        }
        let answer = payer.send_payments(vec![payment]).await.unwrap();
        assert_eq!(answer.value[0].status, TransferStatus::Settled);
        let (ordered_bytes, reference) = (encode(&mock.list_requests()), b"Rent for January");
        assert!(
            !ordered_bytes
                .windows(reference.len())
                .any(|it| it == reference)
        );
        assert_eq!(read_details(&mock, &payee, 2).await, [Ok(DETAILS.to_vec())]);
    }
}

#[tokio::test]
async fn garbage_is_delivered_as_unreadable() {
    let (mock, directory) = (MockCluster::start().await, TempDir::new().unwrap());
    let payee = create_keyring(&mock, &directory, 2);
    payee.set_up_key().await.unwrap();
    let details = SealedDetails {
        payee_key_number: 1,
        ..SealedDetails::from_random_bytes(10, |bytes| bytes.fill(7))
    };
    let transfer = Transfer {
        details: Some(details.into()),
        ..build_transfer(1)
    };
    mock.create_client(1).send_transfer(transfer).await.unwrap();
    assert_eq!(
        read_details(&mock, &payee, 2).await,
        [Err(UnreadableDetails::Invalid)]
    );
}

#[tokio::test]
async fn machine_without_the_secret_file_replaces_no_key_unless_forced() {
    let mock = MockCluster::start().await;
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    let [first, second] = [0, 1].map(|index| create_keyring(&mock, &directories[index], 1));
    first.set_up_key().await.unwrap();
    for result in [
        second.set_up_key().await,
        second.prepare_next_key(false).await,
    ] {
        assert!(matches!(
            result,
            Err(DetailsError::SecretMismatch { number: 1, .. })
        ));
    }
    assert!(!second.secret_path().exists());
    let key = second.prepare_next_key(true).await.unwrap();
    assert_eq!(second.register_key(key).await.unwrap().number, 2);
}

#[tokio::test]
async fn payer_learns_an_outcome_that_precedes_or_follows_its_feed() {
    let mock = MockCluster::start().await;
    let (payer, payee) = (mock.create_client(1), mock.create_client(2));
    let watch = OutcomeWatch::new(payer.clone());
    let reason = RejectReason::from_payee_code("AC04").unwrap();
    for id in 1..=2 {
        let key = TransferKey {
            payer: BankId(1),
            id: id.into(),
        };
        // The first subscription starts the feed after the outcome.
        let early_subscription = (id == 2).then(|| watch.subscribe(key));
        let transfer = Transfer {
            is_two_phase: true,
            ..build_transfer(id)
        };
        let pending = payer.send_transfer(transfer).await.unwrap().value;
        payee
            .resolve_transfer(key, Decision::RejectFor(reason))
            .await
            .unwrap();
        let request_count = mock.list_requests().len();
        let subscription = early_subscription.unwrap_or_else(|| watch.subscribe(key));
        let outcome = subscription.wait_for_outcome(pending).await;
        assert_eq!(outcome.status, TransferStatus::Rejected(reason));
        assert!(id == 1 || mock.list_requests().len() == request_count);
    }
}

/// The payment before the resumption is the control.
#[tokio::test]
async fn payment_settles_after_a_rollback_of_the_cached_keys() {
    let (mock, directory) = (MockCluster::start().await, TempDir::new().unwrap());
    let [payer, payee] = [1, 2].map(|bank| create_keyring(&mock, &directory, bank));
    let expected = (TransferStatus::Settled, false);
    payee.set_up_key().await.unwrap();
    assert_eq!(send_payment(&payer, 1, DETAILS).await, expected);
    mock.resume_at_genesis();
    assert_eq!(send_payment(&payer, 1, DETAILS).await, expected);

    payee.require_key(BankId(1)).await.unwrap();
    payee.set_up_key().await.unwrap();
    assert_eq!(send_payment(&payer, 2, DETAILS).await, expected);
    assert_eq!(
        read_details(&mock, &payee, 2).await,
        [Err(UnreadableDetails::KeyMissing), Ok(DETAILS.to_vec())]
    );
}
