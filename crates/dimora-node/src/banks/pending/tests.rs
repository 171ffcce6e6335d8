use std::sync::Arc;
use std::time::Duration;

use dimora_ledger::testing::TestCluster;
use dimora_types::{Amount, BankId, Currency, Operation, Timestamp, Transfer, TransferId};
use tokio::sync::mpsc::Receiver;

use super::*;

struct Fixture {
    cluster: TestCluster,
    metrics: Metrics,
    table: PendingTable,
    outbox: Outbox,
    responses: Receiver<NodeMessage>,
}

impl Fixture {
    fn new(capacity_bytes: usize) -> Self {
        let metrics = Metrics::new();
        let table = PendingTable::new(capacity_bytes, &metrics);
        let (outbox, responses) = Outbox::create(metrics.limits.create("outbox", 1));
        Self {
            cluster: TestCluster::new(4, 1),
            metrics,
            table,
            outbox,
            responses,
        }
    }

    fn sign_transfers(&self, payer: u32, transfer_count: usize) -> Arc<SignedRequest> {
        let create = |_| {
            Transfer::new(
                TransferId::generate(),
                BankId(1),
                Amount(1),
                Currency::EUR,
                Timestamp(1),
            )
        };
        let operation = Operation::Transfers((0..transfer_count).map(create).collect());
        self.cluster
            .sign_request(Submitter::Bank(BankId(payer)), &operation)
    }

    fn try_admit(&mut self, payer: u32, transfer_count: usize) -> bool {
        let request = self.sign_transfers(payer, transfer_count);
        self.table
            .register(&request, &self.outbox, Instant::now())
            .is_ok()
    }

    /// Offers `request_count` single transfers, and returns how many are admitted.
    fn count_admitted(&mut self, payer: u32, request_count: usize) -> usize {
        (0..request_count)
            .filter(|_| self.try_admit(payer, 1))
            .count()
    }
}

#[test]
fn congestion_refuses_the_busiest_bank_and_admits_small_ones() {
    let mut fixture = Fixture::new(1 << 20);
    assert_eq!(fixture.count_admitted(1, 400), 400);
    for delay_ms in [1000, 1100] {
        fixture.metrics.certification_delay_ms.set_usage(delay_ms);
        fixture.table.adjust_share(1.0);
    }
    assert_eq!(fixture.count_admitted(1, 10), 0);
    assert_eq!(fixture.count_admitted(2, 10), 10);
    assert!(
        fixture.try_admit(3, 8192),
        "a bank with nothing pending may exceed its share once"
    );
    assert!(!fixture.try_admit(3, 1));

    fixture.metrics.certification_delay_ms.set_usage(0);
    (0..5).for_each(|_| fixture.table.adjust_share(1.0));
    assert_eq!(fixture.count_admitted(1, 10), 10);
}

#[test]
fn each_bank_gets_half_of_what_is_free() {
    let request_bytes = Fixture::new(0).sign_transfers(1, 1).encoded_len();
    let mut fixture = Fixture::new(20 * request_bytes);
    assert_eq!(fixture.count_admitted(1, 30), 10);
    assert_eq!(fixture.count_admitted(2, 30), 5);
    assert_eq!(
        (3..30).filter(|payer| fixture.try_admit(*payer, 1)).count(),
        5
    );
}

#[test]
fn repeated_request_is_passed_on_once_and_answered_once_per_connection() {
    let mut fixture = Fixture::new(1 << 20);
    let (request, now) = (fixture.sign_transfers(1, 1), Instant::now());
    let (other, mut other_responses) = Outbox::create(fixture.metrics.limits.create("outbox", 1));
    let Fixture {
        table,
        outbox,
        responses,
        ..
    } = &mut fixture;
    assert_eq!(table.register(&request, outbox, now), Ok(Registration::New));
    assert_eq!(
        table.register(&request, outbox, now),
        Ok(Registration::Joined)
    );
    assert_eq!(
        table.register(&request, &other, now),
        Ok(Registration::Joined)
    );
    table.refuse(&request.digest(), &Refusal::NotReady);
    assert_eq!((responses.len(), other_responses.len()), (1, 1));
    assert!(
        matches!(other_responses.try_recv(), Ok(NodeMessage::Refusal { request_digest, .. })
        if request_digest == request.digest())
    );
}

#[test]
fn expiry_refuses_only_old_requests_and_releases_their_share() {
    let mut fixture = Fixture::new(1 << 20);
    let (old, new) = (fixture.sign_transfers(1, 1), fixture.sign_transfers(2, 1));
    let Fixture {
        table,
        outbox,
        responses,
        ..
    } = &mut fixture;
    let start = Instant::now();
    table.register(&old, outbox, start).unwrap();
    table
        .register(&new, outbox, start + Duration::from_secs(2))
        .unwrap();
    table.refuse_older_than(start + Duration::from_secs(1), &Refusal::NotReady);
    assert_eq!(
        (responses.len(), table.total_bytes.usage()),
        (1, new.encoded_len())
    );
    assert!(table.remove(&new.digest()).is_some());
    assert!(table.is_empty() && table.member_bytes.is_empty());
}
