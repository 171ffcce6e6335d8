//! Bank A pays Bank B throughout, keeps each receipt, and takes no step in any procedure.

use std::collections::BTreeSet;
use std::fs;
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
const VERIFIED_RECEIPT_COUNT: usize = 10;

type Payment = (Vec<Transfer>, Verified<Vec<TransferResult>>);

struct Payer {
    client: Client,
    runtime: Runtime,
    payments: Vec<Payment>,
}

impl Payer {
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

    /// Checks that the ledger has each payment once, in the block of its receipt, and returns their
    /// number. `machine` holds the keys of both banks.
    pub fn stop_and_check(self, machine: &Machine) -> usize {
        drop(self.stop_signal);
        let payer = self.thread.join().unwrap();
        assert!(payer.payments.len() > INITIAL_REQUEST_COUNT + VERIFIED_RECEIPT_COUNT);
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

        let statement =
            "dimora account statement --format csv --cluster cluster.toml --key bank-b.key";
        let statement = machine.run(statement).expect_code(0).stdout;
        let ids = statement
            .lines()
            .skip(1)
            .map(|row| row.split(',').nth(4).unwrap());
        let ids: Vec<TransferId> = ids.map(|id| id.parse().unwrap()).collect();
        assert_eq!(ids.len(), transfers.len());
        let expected_ids: BTreeSet<_> = transfers.iter().map(|transfer| transfer.id).collect();
        assert!(expected_ids == ids.into_iter().collect());

        let step = payer.payments.len() / VERIFIED_RECEIPT_COUNT;
        for (_, answer) in payments().step_by(step) {
            let receipt = serde_json::to_vec(&answer.to_receipt_file()).unwrap();
            fs::write(machine.get_path("receipt.json"), receipt).unwrap();
            for command in ["receipt renew", "verify receipt"] {
                let script = format!("dimora {command} receipt.json --cluster cluster.toml");
                machine.run(&script).expect_code(0);
            }
        }
        transfers.len()
    }
}
