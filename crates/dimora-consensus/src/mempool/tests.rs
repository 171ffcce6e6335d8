use dimora_types::{
    BankId, Cut, Decision, InstanceId, InstanceView, Operation, Proposal, Query, Resolution,
    RuleVersion, Submitter, Timestamp, Tip, TransferKey,
};

use super::*;
use crate::outbox::Outbox;
use crate::testing::{create_environment, sign_as};

const OTHER_OWNER: NodeId = NodeId(1);

struct Fixture {
    env: Environment,
    lanes: Lanes,
    mempool: Mempool,
}

impl Fixture {
    fn new() -> Self {
        let env = create_environment(NodeId(0), 4);
        Self {
            lanes: Lanes::new(&env, &Cut::genesis(4), None, None),
            mempool: Mempool::new(&env),
            env,
        }
    }

    fn sign_request(&self, bank: u32) -> Arc<SignedRequest> {
        let operation = Operation::Query {
            query: Query::AdminSequence,
            nonce: [0; 16],
        };
        let submitter = Submitter::Bank(BankId(bank));
        let request = SignedRequest::sign(
            self.env.committee.era_id(),
            submitter,
            &self.env.key,
            &operation,
        );
        Arc::new(request.unwrap())
    }

    /// Returns the cut that holds only the new batch.
    fn store_foreign_batch(&mut self, requests: Vec<Arc<SignedRequest>>) -> Cut {
        let batch = Batch::new(OTHER_OWNER, Tip::GENESIS, Timestamp::default(), requests);
        let batch = sign_as(&self.env, OTHER_OWNER, batch);
        let mut cut = Cut::genesis(4);
        cut.0[OTHER_OWNER.index()] = batch.tip();
        let _ = self.lanes.restore_batch(&self.env, batch);
        cut
    }

    fn admit_request(&mut self, request: Arc<SignedRequest>, is_resend: bool) -> Admission {
        self.mempool
            .admit_request(&self.env, request, is_resend, &self.lanes)
    }

    /// Returns the number of requests in this node's next batch.
    fn seal_batch(&mut self) -> usize {
        let _ = self
            .mempool
            .seal_batches(&self.env, &mut self.lanes, &[], &mut Outbox::default());
        let lane = self.lanes.own(&self.env);
        lane.store().find(lane.tip()).unwrap().requests().len()
    }
}

/// L5
#[test]
fn only_the_own_lane_counts_against_the_budget() {
    let mut fixture = Fixture::new();
    let request_bytes = fixture.sign_request(1).encoded_len();
    fixture.store_foreign_batch((10..20).map(|bank| fixture.sign_request(bank)).collect());
    fixture.env.config.lane_budget_bytes = request_bytes;
    let admissions = [1, 2, 3].map(|bank| fixture.admit_request(fixture.sign_request(bank), false));
    assert_eq!(
        admissions,
        [
            Admission::Accepted,
            Admission::Accepted,
            Admission::Overloaded
        ]
    );
}

#[test]
fn resend_gets_a_copy_unless_its_batch_is_certified_in_time() {
    for (is_certified, copy_count) in [(true, 0), (false, 1)] {
        let mut fixture = Fixture::new();
        let request = fixture.sign_request(1);
        let cut = fixture.store_foreign_batch(vec![request.clone()]);
        assert_eq!(fixture.admit_request(request, true), Admission::Accepted);
        if is_certified {
            fixture.lanes.mark_committed(&cut);
        }
        fixture
            .mempool
            .release_held_resends(&fixture.env, &fixture.lanes);
        assert_eq!(fixture.seal_batch(), copy_count);
    }
}

#[test]
fn resend_of_a_large_stored_request_is_held_for_1_ms_per_kb() {
    let mut fixture = Fixture::new();
    let resolution = Resolution {
        key: TransferKey {
            payer: BankId(2),
            id: 7.into(),
        },
        decision: Decision::Accept,
        created_at: Timestamp(0),
    };
    let request = SignedRequest::sign(
        fixture.env.committee.era_id(),
        Submitter::Bank(BankId(1)),
        &fixture.env.key,
        &Operation::Resolve(vec![resolution; 4000]),
    );
    let request = Arc::new(request.unwrap());
    let hold_ms = request.encoded_len() as u64 / 1000;
    fixture.store_foreign_batch(vec![request.clone()]);
    fixture.admit_request(request, true);
    for (elapsed_ms, copy_count) in [(hold_ms - 1, 0), (1, 1)] {
        fixture.env.now.uptime += std::time::Duration::from_millis(elapsed_ms);
        (fixture.mempool).release_held_resends(&fixture.env, &fixture.lanes);
        assert_eq!(fixture.seal_batch(), copy_count);
    }
}

/// R4
#[test]
fn abandoned_batch_of_another_lane_is_queued_only_for_the_awaited_resends() {
    let mut fixture = Fixture::new();
    let requests = [1, 2].map(|bank| fixture.sign_request(bank));
    let cut = fixture.store_foreign_batch(requests.to_vec());
    fixture.lanes.mark_committed(&cut);
    assert_eq!(
        fixture.admit_request(requests[0].clone(), true),
        Admission::AlreadyCertified
    );
    let batch = fixture.lanes[OTHER_OWNER.index()].store().get(1).unwrap();
    fixture.mempool.requeue_requests(&fixture.env, batch);
    assert_eq!(fixture.seal_batch(), 1);
}

#[test]
fn resend_is_found_until_its_block_has_a_certificate() {
    let mut fixture = Fixture::new();
    let request = fixture.sign_request(1);
    let cut = fixture.store_foreign_batch(vec![request.clone()]);
    fixture.lanes.mark_committed(&cut);
    let batches = (fixture.lanes).deliver_cut(&fixture.env, &cut, &mut Outbox::default());
    let proposal = Proposal {
        rule_version: RuleVersion::CURRENT,
        instance: InstanceId::MASTER,
        view: InstanceView::default(),
        parent: Tip::GENESIS,
        cut: cut.clone(),
        time: Some(Timestamp::default()),
    };
    let block = Block::assemble(fixture.env.sign(proposal), batches);
    fixture.mempool.record_block(&block);
    fixture.lanes.drop_delivered(&cut);
    assert_eq!(
        fixture.admit_request(request.clone(), true),
        Admission::AlreadyCertified
    );
    fixture.mempool.record_execution();
    assert_eq!(
        fixture.admit_request(request.clone(), true),
        Admission::AlreadyCertified
    );
    fixture
        .mempool
        .resends
        .forget_answered_blocks(block.height());
    assert_eq!(fixture.admit_request(request, true), Admission::Accepted);
    assert_eq!(fixture.seal_batch(), 1);
}

/// L3: the index still points at the height and the row that the request had in the fork.
#[test]
fn resend_in_a_replaced_fork_gets_a_copy() {
    let mut fixture = Fixture::new();
    let [forked, certified] = [1, 2].map(|bank| fixture.sign_request(bank));
    fixture.store_foreign_batch(vec![forked.clone()]);
    assert_eq!(
        fixture.admit_request(forked.clone(), true),
        Admission::Accepted
    );
    let cut = fixture.store_foreign_batch(vec![certified.clone()]);
    fixture.lanes.mark_committed(&cut);
    fixture.store_foreign_batch(vec![certified.clone()]);
    assert_eq!(
        fixture.admit_request(certified, true),
        Admission::AlreadyCertified
    );
    (fixture.mempool).release_held_resends(&fixture.env, &fixture.lanes);
    assert_eq!(fixture.seal_batch(), 1);
    assert_eq!(fixture.admit_request(forked, true), Admission::Accepted);
}
