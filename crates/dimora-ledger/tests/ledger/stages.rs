//! Blocks that are prepared early and sealed late give the results of blocks executed one by one.

use std::sync::Arc;
use std::time::Duration;

use dimora_ledger::{Ledger, MemoryStore, PreparedBlock};
use dimora_types::*;

use crate::fixture::{Fixture, build_key};

/// A block, and what executing it alone has given.
struct Step {
    block: Block,
    outcomes: Vec<Outcome>,
    state_hash: Digest,
    snapshot: Vec<u8>,
}

/// Each block settles, reserves, repeats and resolves transfers, and lets some reservations expire.
fn build_requests(fixture: &Fixture, number: u128) -> Vec<Arc<SignedRequest>> {
    let first_id = 10 * number;
    let reserve = |id| Transfer {
        is_two_phase: true,
        expires_at: Some(fixture.time.saturating_add(Duration::from_secs(3))),
        ..fixture.build_transfer(id, 2, 1)
    };
    let transfers = vec![
        fixture.build_transfer(first_id, 3, 2),
        fixture.build_transfer(first_id - 10, 3, 2),
        reserve(first_id + 1),
        reserve(first_id + 2),
    ];
    let resolution = Resolution {
        key: build_key(1, first_id - 9),
        decision: Decision::Accept,
        created_at: fixture.time,
    };
    let operations = [
        (1, Operation::Transfers(transfers)),
        (2, Operation::Resolve(vec![resolution])),
    ];
    let sign = |(bank, operation)| fixture.cluster.sign_call(BankId(bank), 0, &operation);
    operations.map(sign).into()
}

/// Executes 12 blocks under each of `versions`.
fn execute_steps(versions: &[RuleVersion]) -> (ClusterFile, Vec<Step>) {
    let (mut fixture, mut steps) = (Fixture::new(), Vec::new());
    for version in versions.iter().flat_map(|version| [*version; 12]) {
        fixture.cluster.rule_version = version;
        fixture.advance_time(Duration::from_secs(1));
        let outcomes = fixture.execute_block(build_requests(&fixture, steps.len() as u128 + 1));
        steps.push(Step {
            block: fixture.last_block.clone().unwrap(),
            outcomes,
            state_hash: fixture.ledger.state_hash(),
            snapshot: fixture.ledger.encode_snapshot(),
        });
    }
    assert!(fixture.ledger.count_pending_transfers() > 0);
    (fixture.cluster.file, steps)
}

#[test]
fn a_result_and_a_snapshot_keep_their_height_while_later_blocks_are_applied() {
    use RuleVersion::{V1, V2, V3, V4, V5};
    let (cluster, steps) = execute_steps(&[V1, V2, V3, V4, V5]);
    let (mut ledger, mut store) = (Ledger::new(&cluster), MemoryStore::default());
    let mut results = Vec::new();
    for Step { block, .. } in &steps {
        let prepared = PreparedBlock::new(block);
        let result = ledger.apply_block(&mut store, block, &prepared, |results, state_hash| {
            let outcomes = results.outcomes.into_iter().map(|it| it.into_outcome());
            (Vec::from_iter(outcomes), state_hash)
        });
        results.push((result.unwrap(), ledger.capture_snapshot()));
    }
    std::thread::scope(|scope| {
        for (step, (result, snapshot)) in steps.iter().zip(results).rev() {
            scope.spawn(move || {
                assert_eq!(encode(&snapshot.resolve()), step.snapshot);
                assert_eq!(result.resolve(), (step.outcomes.clone(), step.state_hash));
            });
        }
    });
}

#[test]
fn a_block_that_names_earlier_rules_writes_the_fingerprints_of_the_ledgers_rules() {
    let mut fixture = Fixture::new();
    fixture.execute_block(Vec::new());
    fixture.cluster.rule_version = RuleVersion::V1;
    let transfer = fixture.build_transfer(1, 2, 5);
    fixture.send_transfer(1, &transfer);
    assert!(
        fixture
            .store
            .get_newest_record(&build_key(1, 1))
            .unwrap()
            .details
            .fingerprint
            .is_long()
    );
}
