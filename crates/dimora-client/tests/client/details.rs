//! Payments and rotations while details keys change.

use std::future::poll_fn;
use std::path::Path;
use std::sync::Arc;
use std::task::Poll;

use dimora_client::{Client, ClientConfig, ClusterContext, DetailsKeyring, Payment, Signer};
use dimora_ledger::testing::derive_test_key;
use dimora_types::TransferStatus::{Rejected, Settled, Unknown};
use dimora_types::*;

use crate::mock::{MockCluster, create_transfer};

fn create_keyring(client: Client, directory: &Path) -> DetailsKeyring {
    let path = directory.join(format!("details-{}.secret", client.bank().unwrap()));
    DetailsKeyring::new(client, path, None)
}

fn build_payment(id: u128, payee: u32, amount: u64, has_details: bool) -> Payment {
    Payment {
        transfer: create_transfer(id, payee, amount),
        details: has_details.then(|| b"{}"[..].into()),
    }
}

/// Returns the number of the bank's key after `operation`.
fn execute_key_operation(mock: &MockCluster, bank: BankId, operation: Operation) -> u32 {
    let request = mock.cluster.sign_call(bank, rand::random(), &operation);
    match &mock.execute_requests(vec![request])[0] {
        Outcome::DetailsKeys(keys) => keys[0].map_or(0, |key| key.number),
        outcome => panic!("expected a key, found {outcome:?}"),
    }
}

fn read_key_number(mock: &MockCluster, bank: BankId) -> u32 {
    let (nonce, query) = (rand::random(), Query::DetailsKeys(vec![bank]));
    execute_key_operation(mock, bank, Operation::Query { nonce, query })
}

fn rotate_key(mock: &MockCluster, bank: BankId) {
    let (number, public_key) = (read_key_number(mock, bank) + 1, [9; 32]);
    let operation = Operation::SetDetailsKey(DetailsKey { number, public_key });
    assert_eq!(execute_key_operation(mock, bank, operation), number);
}

fn list_statuses(results: &[TransferResult]) -> Vec<TransferStatus> {
    results.iter().map(|result| result.status).collect()
}

#[tokio::test]
async fn payments_execute_in_order_and_under_one_receipt_after_a_change_of_keys() {
    let (mock, directory) = (MockCluster::start().await, tempfile::tempdir().unwrap());
    let payer = create_keyring(mock.create_client(1), directory.path());
    payer.get_keys(&[BankId(2)]).await.unwrap();
    rotate_key(&mock, BankId(2));
    let balance = payer.client().get_accounts().await.unwrap().value[0].balance;
    let payments = vec![
        build_payment(1, 3, 1, false),
        build_payment(2, 2, balance.0 as u64 - 1, true),
        build_payment(3, 3, 1, false),
    ];
    let answer = payer.send_payments(payments).await.unwrap();
    let expected = [Settled, Settled, Rejected(RejectReason::InsufficientFunds)];
    assert_eq!(list_statuses(&answer.value), expected);
    assert_eq!(answer.receipt.outcome(), &Outcome::Transfers(answer.value));
}

/// Bank 1's key. Bank 2 changes its details key before each signature.
struct RotatingSigner(SecretKey, Arc<MockCluster>);

impl Signer for RotatingSigner {
    fn public_key(&self) -> PublicKey {
        self.0.public_key()
    }

    fn sign(&self, message: &[u8]) -> std::io::Result<Signature> {
        rotate_key(&self.1, BankId(2));
        Ok(self.0.sign_bytes(message))
    }
}

#[tokio::test]
async fn payee_that_always_changes_its_key_holds_up_only_its_own_chains() {
    let (mock, directory) = (MockCluster::start().await, tempfile::tempdir().unwrap());
    rotate_key(&mock, BankId(3));
    let signer = RotatingSigner(derive_test_key(Submitter::Bank(BankId(1))), mock.clone());
    let context = ClusterContext::new(mock.cluster.file.clone());
    let client = Client::new(context, signer, ClientConfig::default()).unwrap();
    let payees = [(1, 3), (2, 2), (3, 3), (4, 2), (5, 3)];
    let mut payments = payees.map(|(id, payee)| build_payment(id, payee, 1, true));
    payments[2].transfer.is_linked = true;
    let payer = create_keyring(client, directory.path());
    let answer = payer.send_payments(payments.into()).await.unwrap();
    let stale = Unknown(UnknownReason::StaleDetailsKey);
    let expected = [Settled, stale, stale, stale, Settled];
    assert_eq!(list_statuses(&answer.value), expected);
}

/// Registers key 2, and drops the call before its answer.
async fn interrupt_rotation(mock: &MockCluster, keyring: DetailsKeyring) -> DetailsKey {
    keyring.set_up_key().await.unwrap();
    let prepared_key = keyring.prepare_next_key(false).await.unwrap();
    let is_registered = poll_fn(|_| match read_key_number(mock, BankId(1)) {
        2 => Poll::Ready(()),
        _ => Poll::Pending,
    });
    tokio::select! {
        biased;
        () = is_registered => prepared_key,
        result = keyring.rotate_key(false) => panic!("the rotation has ended: {result:?}"),
    }
}

#[tokio::test]
async fn repeat_of_an_unanswered_rotation_registers_no_further_key() {
    let (mock, directory) = (MockCluster::start().await, tempfile::tempdir().unwrap());
    let start_process = || create_keyring(mock.create_client(1), directory.path());
    let prepared_key = interrupt_rotation(&mock, start_process()).await;
    // The start of a gateway does not confirm the rotation.
    start_process().set_up_key().await.unwrap();
    assert_eq!(
        start_process().rotate_key(false).await.unwrap(),
        (prepared_key, true)
    );
    assert_eq!(start_process().rotate_key(false).await.unwrap().0.number, 3);
}

#[tokio::test]
async fn rotation_after_a_confirmed_one_registers_a_new_key() {
    let (mock, directory) = (MockCluster::start().await, tempfile::tempdir().unwrap());
    let start_process = || create_keyring(mock.create_client(1), directory.path());
    let current_key = interrupt_rotation(&mock, start_process()).await;
    start_process().confirm_rotation(current_key);
    let (key, is_earlier_rotation) = start_process().rotate_key(false).await.unwrap();
    assert_eq!((key.number, is_earlier_rotation), (3, false));
}

#[tokio::test]
async fn first_key_after_a_note_derives_only_from_an_unchanged_signing_key() {
    for (later_seed, is_derived) in [(1, true), (2, false)] {
        let (mock, directory) = (MockCluster::start().await, tempfile::tempdir().unwrap());
        let start_process = |file_name: &str, seed: u8| {
            let (path, key) = (
                directory.path().join(file_name),
                SecretKey::from_seed([seed; 32]),
            );
            DetailsKeyring::new(mock.create_client(1), path, Some(&key))
        };
        for file_name in ["first", "second"] {
            start_process(file_name, 1).set_up_note_cipher().unwrap();
        }
        start_process("first", later_seed)
            .set_up_key()
            .await
            .unwrap();
        // A machine that derived the key from the later signing key would have another content secret.
        for (file_name, seed) in [("second", 1), ("third", 1), ("fourth", later_seed)] {
            let result = start_process(file_name, seed).set_up_key().await;
            assert_eq!(result.is_ok(), is_derived, "{file_name}: {result:?}");
        }
    }
}
