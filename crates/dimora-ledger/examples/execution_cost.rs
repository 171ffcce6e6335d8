//! Measures decoding and execution on one core, without signature checks or an id index.
//!
//! `cargo run --release -p dimora-ledger --example execution_cost`

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_ledger::testing::TestCluster;
use dimora_ledger::{EmptyStore, Ledger, MAX_PENDING_COUNT};
use dimora_types::*;

const BLOCK_COUNT: u32 = 100;
const TIME: Timestamp = Timestamp(1_800_000_000_000);

/// Draws a bank with a weight near 1 / rank.
fn draw_bank(bank_count: u32) -> BankId {
    BankId(f64::from(bank_count).powf(rand::random()) as u32)
}

fn build_request(cluster: &TestCluster, bank_count: u32, size: u32, has_checks: bool) -> Vec<u8> {
    let payer = draw_bank(bank_count);
    let reference = Reference::new(&"r".repeat(32)).expect("the reference is valid");
    let payees = std::iter::repeat_with(|| draw_bank(bank_count)).filter(|payee| *payee != payer);
    let transfers = payees.take(size as usize).map(|payee| Transfer {
        reference: reference.clone(),
        repeat_checks: has_checks.then(draw_checks).unwrap_or_default(),
        ..Transfer::new(
            TransferId::generate(),
            payee,
            Amount(200),
            Currency::EUR,
            TIME,
        )
    });
    encode(&cluster.sign_call(payer, 0, &Operation::Transfers(transfers.collect())))
}

/// The checks of a CSV row with a text id and no date, which are the most expensive ones.
fn draw_checks() -> RepeatChecks {
    let guards = [GuardMode::AnyOutcome, GuardMode::OnSuccess];
    RepeatChecks {
        is_undated: true,
        guards: guards.map(|mode| Some(Guard::new(&rand::random::<u128>(), "", mode))),
        extra_guards: [None; 2],
        customer_digest: None,
    }
}

fn measure_workload(
    bank_count: u32,
    request_size: u32,
    block_transfer_count: u32,
    has_checks: bool,
) {
    let cluster = TestCluster::new(13, bank_count);
    let mut ledger = Ledger::new(&cluster.file);
    let (mut decode_time, mut execute_time) = (Duration::ZERO, Duration::ZERO);
    // The first block migrates the state, so it is not timed.
    let first_block = cluster.build_block(None, TIME, Vec::new());
    ledger
        .execute_block(&mut EmptyStore, &first_block)
        .expect("the height is next");
    let (mut byte_count, mut parent) = (0, Some(first_block));
    for _ in 0..BLOCK_COUNT {
        let encodings: Vec<_> = (0..block_transfer_count / request_size)
            .map(|_| build_request(&cluster, bank_count, request_size, has_checks))
            .collect();
        byte_count += encodings.iter().map(Vec::len).sum::<usize>();

        let start = Instant::now();
        let requests = encodings
            .iter()
            .map(|bytes| decode::<Arc<SignedRequest>>(bytes));
        let requests = requests
            .collect::<Result<_, _>>()
            .expect("the requests are valid");
        decode_time += start.elapsed();

        let block = cluster.build_block(parent.as_ref(), TIME, requests);
        let start = Instant::now();
        let outcomes = ledger
            .execute_block(&mut EmptyStore, &block)
            .expect("the height is next");
        execute_time += start.elapsed();

        let is_settled = |result: &TransferResult| result.status == TransferStatus::Settled;
        assert!(outcomes.iter().all(|outcome| {
            matches!(outcome, Outcome::Transfers(results) if results.iter().all(is_settled))
        }));
        parent = Some(block);
    }
    let transfer_count = BLOCK_COUNT * block_transfer_count;
    println!(
        "{bank_count} banks, {request_size} per request, {block_transfer_count} per block{}: \
         {} B, decode {:?}, execute {:?} per transfer; snapshot {} B",
        if has_checks {
            ", undated with two guards"
        } else {
            ""
        },
        byte_count / transfer_count as usize,
        decode_time / transfer_count,
        execute_time / transfer_count,
        ledger.encode_snapshot().len(),
    );
}

/// Each of `bank_count` banks reserves [`MAX_PENDING_COUNT`] transfers, with one expiry time.
fn measure_reservations(bank_count: u32) {
    let cluster = TestCluster::new(13, 2400);
    let (mut ledger, mut parent) = (Ledger::new(&cluster.file), None);
    let (mut capture_time, mut encode_time) = (Duration::ZERO, Duration::ZERO);
    let mut execute_block = |time, payer, transfers| {
        let request = cluster.sign_request(
            Submitter::Bank(BankId(payer)),
            &Operation::Transfers(transfers),
        );
        let block = cluster.build_block(parent.as_ref(), time, vec![request]);
        let start = Instant::now();
        ledger
            .execute_block(&mut EmptyStore, &block)
            .expect("the height is next");
        let block_time = start.elapsed();
        parent = Some(block);
        if payer == bank_count {
            let start = Instant::now();
            let snapshot = ledger.capture_snapshot();
            capture_time = start.elapsed();
            let start = Instant::now();
            black_box(encode(&snapshot.resolve()));
            encode_time = start.elapsed();
        }
        block_time
    };
    let build_transfer = || {
        Transfer::new(
            TransferId::generate(),
            BankId(2400),
            Amount(1),
            Currency::EUR,
            TIME,
        )
    };
    let expires_at = TIME.saturating_add(Duration::from_secs(1));
    let mut reserve_time = Duration::ZERO;
    for payer in 1..=bank_count {
        for _ in 0..MAX_PENDING_COUNT / MAX_REQUEST_TRANSFER_COUNT {
            let reservations = (0..MAX_REQUEST_TRANSFER_COUNT).map(|_| Transfer {
                is_two_phase: true,
                expires_at: Some(expires_at),
                ..build_transfer()
            });
            reserve_time += execute_block(TIME, payer, reservations.collect());
        }
    }
    let [before_expiry, after_expiry] = [TIME, expires_at].map(|time| {
        (0..BLOCK_COUNT)
            .map(|_| execute_block(time, bank_count + 1, vec![build_transfer()]))
            .collect::<Vec<_>>()
    });
    println!(
        "{bank_count} banks with {MAX_PENDING_COUNT} reservations: {:?} per reservation; \
         block of one transfer {:?}; longest block after their expiry {:?}; \
         a snapshot is captured in {capture_time:?} and encoded in {encode_time:?}",
        reserve_time / (bank_count * MAX_PENDING_COUNT as u32),
        before_expiry.iter().sum::<Duration>() / BLOCK_COUNT,
        after_expiry.into_iter().max().unwrap_or_default(),
    );
}

fn main() {
    for (bank_count, request_size, block_transfer_count) in [
        (2400, 1, 1),
        (2400, 1, 800),
        (2400, 100, 10_000),
        (24_000, 1, 1),
        (24_000, 1, 800),
    ] {
        measure_workload(bank_count, request_size, block_transfer_count, false);
    }
    measure_workload(2400, 100, 10_000, true);
    [1, 64].into_iter().for_each(measure_reservations);
}
