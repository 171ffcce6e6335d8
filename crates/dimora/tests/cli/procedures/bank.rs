//! Bank A pays Bank B throughout, keeps each receipt, and takes no step in any procedure.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::Duration;

use dimora_client::{Client, ClientConfig, ClusterContext, Verified, read_wall_clock};
use dimora_types::{
    Amount, ClusterFile, Currency, SecretKey, Transfer, TransferId, TransferResult, TransferStatus,
};
use tokio::runtime::Runtime;

use super::machine::Machine;
use crate::fixture::wait_until;

const PAYMENT_INTERVAL: Duration = Duration::from_millis(40);
/// These write more than the 1 MiB of log that a pruning node keeps.
const INITIAL_REQUEST_COUNT: usize = 40;
const INITIAL_TRANSFERS_PER_REQUEST: usize = 400;

type Payment = (Vec<Transfer>, Verified<Vec<TransferResult>>);

pub struct Payer {
    client: Client,
    runtime: Runtime,
    payments: Vec<Payment>,
}

impl Payer {
    pub fn list_ids(&self) -> Vec<TransferId> {
        let transfers = self.payments.iter().flat_map(|it| &it.0);
        transfers.map(|transfer| transfer.id).collect()
    }

    /// Checks that f+1 nodes sign the header of each receipt again, under their current keys.
    pub fn check_renewals(&self) {
        for (_, answer) in &self.payments {
            let header = answer.receipt.certificate.header;
            wait_until(&format!("block {} is signed again", header.height), || {
                let request = self.client.fetch_certificate(header.height);
                (self.runtime.block_on(request)).is_ok_and(|it| it.header == header)
            });
        }
    }

    fn send_until_answered(&self, transfers: &[Transfer]) -> Verified<Vec<TransferResult>> {
        let mut answer = None;
        wait_until("the bank has a receipt", || {
            let request = self.client.send_transfers(transfers.to_vec());
            match self.runtime.block_on(request) {
                Err(error) if error.is_retryable() => println!("the bank retries: {error}"),
                result => answer = Some(result.unwrap()),
            }
            answer.is_some()
        });
        answer.unwrap()
    }

    fn pay_cents(&mut self, transfer_count: usize) {
        let payee = self
            .client
            .cluster()
            .directory()
            .find_bank("Bank B")
            .unwrap()
            .id;
        let amount = Amount::parse_positive("0.01", Currency::EUR).unwrap();
        let create_transfer = |_| Transfer {
            reference: "x".repeat(64).parse().unwrap(),
            ..Transfer::new(
                TransferId::generate(),
                payee,
                amount,
                Currency::EUR,
                read_wall_clock(),
            )
        };
        let transfers: Vec<_> = (0..transfer_count).map(create_transfer).collect();
        let answer = self.send_until_answered(&transfers);
        for result in &answer.value {
            assert_eq!(result.status, TransferStatus::Settled);
        }
        self.payments.push((transfers, answer));
    }
}

/// Dropping it ends the payments.
pub struct Load {
    stop_signal: Sender<()>,
    thread: JoinHandle<Payer>,
}

impl Load {
    pub fn start(machine: &Machine) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let cluster = ClusterFile::from_toml(&machine.read_file("cluster.toml")).unwrap();
        let key = SecretKey::from_text(&machine.read_file("bank-a.key")).unwrap();
        let context = ClusterContext::new(cluster);
        let client = runtime.block_on(async { Client::new(context, key, ClientConfig::default()) });
        let mut payer = Payer {
            client: client.unwrap(),
            runtime,
            payments: Vec::new(),
        };
        for _ in 0..INITIAL_REQUEST_COUNT {
            payer.pay_cents(INITIAL_TRANSFERS_PER_REQUEST);
        }
        let (stop_signal, stop) = mpsc::channel();
        let thread = std::thread::spawn(move || {
            while stop.recv_timeout(PAYMENT_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                payer.pay_cents(1);
            }
            payer
        });
        Self {
            stop_signal,
            thread,
        }
    }

    /// Checks that the ledger has each payment in the block of its receipt.
    pub fn stop_and_check(self) -> Payer {
        drop(self.stop_signal);
        let payer = self.thread.join().unwrap();
        assert!(payer.payments.len() > INITIAL_REQUEST_COUNT);
        let payments = || payer.payments.iter();
        let transfers: Vec<_> = payments().flat_map(|it| it.0.clone()).collect();
        let results: Vec<_> = payments().flat_map(|it| it.1.value.clone()).collect();
        let repeats = transfers
            .chunks(1000)
            .flat_map(|chunk| payer.send_until_answered(chunk).value);
        for (result, repeat) in results.iter().zip(repeats) {
            let expected = TransferResult {
                is_duplicate: true,
                ..*result
            };
            assert_eq!(repeat, expected);
        }

        let cluster = payer.client.cluster();
        for (_, answer) in payments() {
            let result = answer.to_receipt_file().verify(&cluster);
            assert!(result.err().is_none_or(|error| error.is_revoked_key()));
        }
        payer
    }
}

/// Checks that the statement of Bank B, whose key is on `machine`, has exactly `expected_ids`.
pub fn check_statement(machine: &Machine, expected_ids: &[TransferId]) {
    let script = "dimora account statement --format csv --cluster cluster.toml --key bank-b.key";
    let statement = machine.run(script).expect_code(0).stdout;
    let ids = statement
        .lines()
        .skip(1)
        .map(|row| row.split(',').nth(4).unwrap());
    let ids: Vec<TransferId> = ids.map(|id| id.parse().unwrap()).collect();
    assert_eq!(ids.len(), expected_ids.len());
    assert!(
        ids == expected_ids,
        "the statement has other ids, or another order"
    );
}
