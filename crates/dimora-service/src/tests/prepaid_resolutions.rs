//! Resolutions that go ahead because their payers were charged, and what a hostile bank gets from that.

use std::sync::Arc;

use dimora_types::{
    BankId, Decision, NodeId, Operation, RESOLUTION_BARRIER_FLAG, Resolution, SignedRequest,
    Submitter, TransferKey,
};

use super::fixture::{BANK_COUNT, LEDGER_TIME};
use super::queue_fixture::{QueueFixture, list_banks};
use crate::{FinishedBlock, Submission};

/// The payee of all of the fixture's transfers.
const PAYEE: u32 = BANK_COUNT;

impl QueueFixture {
    fn execute_requests(&mut self, requests: &[&Arc<SignedRequest>]) {
        let block = self.service.create_certified_block(requests);
        self.queue.handle_block(&FinishedBlock::Certified(block));
    }

    /// Executes a request that reserves `count` transfers, and returns it with an acceptance of each.
    fn reserve_transfers(
        &mut self,
        payer: u32,
        count: usize,
    ) -> (Arc<SignedRequest>, Vec<Arc<SignedRequest>>) {
        let Operation::Transfers(mut transfers) = self.service.create_transfers(count) else {
            unreachable!("it creates transfers")
        };
        transfers.iter_mut().for_each(|it| it.is_two_phase = true);
        let sign_request = |bank, operation| {
            (self.service.cluster).sign_request(Submitter::Bank(BankId(bank)), &operation)
        };
        let acceptances = transfers.iter().map(|transfer| {
            let resolution = Resolution {
                key: TransferKey {
                    payer: BankId(payer),
                    id: transfer.id,
                },
                decision: Decision::Accept,
                created_at: LEDGER_TIME,
            };
            sign_request(PAYEE, Operation::Resolve(vec![resolution]))
        });
        let acceptances = acceptances.collect();
        let request = sign_request(payer, Operation::Transfers(transfers));
        self.execute_requests(&[&request]);
        (request, acceptances)
    }

    fn push_all(&mut self, requests: &[Arc<SignedRequest>]) {
        assert!(requests.iter().all(|it| self.push_request(it.clone())));
    }

    /// Gives each of the banks 1 to 20 a backlog.
    fn push_backlogs(&mut self) {
        (1..=20).for_each(|bank| _ = self.push_requests(bank, 60));
    }
}

fn count_resolutions(submissions: &[Submission]) -> usize {
    submissions.iter().map(Submission::count_resolutions).sum()
}

#[test]
fn prepaid_resolutions_take_three_quarters_and_overtake_their_banks_payments() {
    let mut fixture = QueueFixture::new();
    let (_, acceptances) = fixture.reserve_transfers(30, 400);
    fixture.push_backlogs();
    fixture.push_requests(PAYEE, 60);
    fixture.push_all(&acceptances);
    let served = fixture.serve_requests(200);
    assert!((145..=160).contains(&count_resolutions(&served)));
    fixture.push_requests(31, 1);
    assert!(list_banks(&fixture.serve_requests(5)).contains(&31));
}

/// Returns how many resolutions are among 400 served requests, if each round's are executed.
fn count_served_resolutions(fixture: &mut QueueFixture, requests: &[Arc<SignedRequest>]) -> usize {
    fixture.push_backlogs();
    fixture.push_all(requests);
    let serve_round = |_| {
        let served = fixture.serve_requests(40);
        fixture.execute_requests(&Vec::from_iter(served.iter().map(|it| &it.request)));
        count_resolutions(&served)
    };
    (0..10).map(serve_round).sum()
}

/// One of 21 fair shares is 19 requests.
#[test]
fn only_new_reservations_and_their_ends_in_the_own_lane_earn_credit() {
    let count_served = |prepare: &dyn Fn(&mut QueueFixture, &Arc<SignedRequest>)| {
        let mut fixture = QueueFixture::new();
        let (request, acceptances) = fixture.reserve_transfers(30, 240);
        prepare(&mut fixture, &request);
        count_served_resolutions(&mut fixture, &acceptances)
    };
    assert_eq!(count_served(&|_, _| {}), 240);

    let expire_credit =
        |fixture: &mut QueueFixture| (0..150).for_each(|_| _ = fixture.finish_period());
    assert!(count_served(&|fixture, _| expire_credit(fixture)) <= 30);
    let replayed_count = count_served(&|fixture, request| {
        expire_credit(fixture);
        fixture.execute_requests(&[request]);
    });
    assert!(replayed_count <= 30, "{replayed_count}");

    // Two credits per reservation, at 4 per resolution, are 120 resolutions.
    let copied_count = count_served(&|fixture, _| {
        fixture.service.status.node = NodeId(3);
        fixture.finish_period();
    });
    assert!((110..=140).contains(&copied_count), "{copied_count}");
}

#[test]
fn resolutions_that_end_nothing_get_no_refund() {
    let mut fixture = QueueFixture::new();
    let (_, acceptances) = fixture.reserve_transfers(30, 90);
    let repeats = vec![acceptances[0].clone(); 300];
    let served_count = count_served_resolutions(&mut fixture, &repeats);
    assert!((45..=65).contains(&served_count), "{served_count}");
}

#[test]
fn payer_is_charged_for_the_resolution_and_the_payee_is_not() {
    let mut fixture = QueueFixture::new();
    for bank in [1, 2, PAYEE] {
        fixture.push_requests(bank, 100);
    }
    fixture.serve_requests(30);
    let (_, acceptances) = fixture.reserve_transfers(1, 40);
    fixture.push_all(&acceptances[..20]);
    let mut served = fixture.serve_requests(29);
    assert_eq!(count_resolutions(&served), 20);
    let resolutions = served.iter().filter(|it| it.count_resolutions() > 0);
    fixture.execute_requests(&Vec::from_iter(resolutions.map(|it| &it.request)));
    served.extend(fixture.serve_requests(141));
    served.retain(|it| it.count_resolutions() == 0);
    let banks = list_banks(&served);
    let counts = [1, 2, PAYEE].map(|bank| banks.iter().filter(|it| **it == bank).count());
    assert!(counts[1].abs_diff(counts[2]) <= 1, "{counts:?}");
    // The reservations count as 80 requests. As 40, they would leave each bank 50.
    assert!((10..=14).contains(&counts[0]), "{counts:?}");
}

#[test]
fn barrier_with_the_flag_waits_for_the_resolutions_only() {
    let mut fixture = QueueFixture::new();
    let (_, acceptances) = fixture.reserve_transfers(30, 10);
    fixture.push_requests(PAYEE, 10);
    fixture.push_all(&acceptances[..2]);
    fixture.push_barrier(PAYEE, 1);
    fixture.push_barrier(PAYEE, RESOLUTION_BARRIER_FLAG);
    fixture.serve_requests(2);
    assert_eq!(fixture.returned_offsets, [RESOLUTION_BARRIER_FLAG]);
    fixture.serve_requests(10);
    assert_eq!(fixture.returned_offsets, [RESOLUTION_BARRIER_FLAG, 1]);
}

#[test]
fn acceptances_of_old_reservations_count_in_all_lanes() {
    let mut fixture = QueueFixture::new();
    let (_, acceptances) = fixture.reserve_transfers(30, 100);
    (0..150).for_each(|_| _ = fixture.finish_period());
    fixture.push_requests(1, 100);
    fixture.execute_requests(&Vec::from_iter(&acceptances[..80]));
    fixture.push_all(&acceptances[80..]);
    assert_eq!(list_banks(&fixture.serve_requests(40)), [1; 40]);
}
