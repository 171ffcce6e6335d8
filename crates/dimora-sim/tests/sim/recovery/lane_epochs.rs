//! Lanes that restart in a new epoch, because the owner has lost data or is hostile.

use std::collections::HashSet;
use std::sync::Arc;

use dimora_consensus::{CutContext, Event, Input};
use dimora_sim::adversary::{Behavior, BehaviorSpec, Context, Verdict};
use dimora_sim::{CrashKind, DiskDamage, Fault, Simulation, Violation};
use dimora_types::{
    Ack, BankId, Digest, Height, NodeId, Operation, PeerMessage, Query, SignedBatch, SignedRequest,
    View, get_epoch_origin, get_next_epoch_origin,
};

use crate::support::*;

const OWNER: NodeId = NodeId(2);

fn start_idle_cluster(seed: u64) -> Result<Simulation, Violation> {
    let (mut simulation, load) = start_cluster(build_small_config(seed, 4))?;
    simulation.stop_load(load);
    simulation.check_progress(from_s(5))?;
    Ok(simulation)
}

pub fn count_epoch_changes(simulation: &Simulation, lane: NodeId) -> usize {
    let heights = simulation
        .history()
        .blocks()
        .map(|block| block.proposal.cut.0[lane.index()].height);
    let origins: HashSet<_> = heights.map(get_epoch_origin).collect();
    origins.len() - 1
}

/// Withholds the owner's next batch from the node. If `delivers_late`, that batch arrives just
/// before the first other one.
struct DelayLostBatch {
    delivers_late: bool,
    lost: Option<Arc<SignedBatch>>,
}

impl Behavior for DelayLostBatch {
    fn filter_input(&mut self, input: Input, _: &mut Context) -> Option<Input> {
        let Input::Message {
            from,
            message: PeerMessage::Batch(batch),
        } = &input
        else {
            return Some(input);
        };
        if batch.lane() != OWNER {
            return Some(input);
        }
        let lost = self.lost.get_or_insert_with(|| batch.clone());
        if lost == batch {
            None
        } else if std::mem::take(&mut self.delivers_late) {
            Some(Input::Message {
                from: *from,
                message: PeerMessage::Batch(lost.clone()),
            })
        } else {
            Some(input)
        }
    }
}

fn split_peers(simulation: &Simulation, late_peers: &[u8]) {
    for index in [0, 1, 3] {
        let delivers_late = late_peers.contains(&index);
        add_behavior(
            simulation,
            NodeId(index),
            DelayLostBatch {
                delivers_late,
                lost: None,
            },
        );
    }
}

/// Ignores resends, so that a request is ordered only if the node keeps it.
#[derive(Default)]
struct AdmitOnce(HashSet<Digest>);

impl Behavior for AdmitOnce {
    fn filter_request(&mut self, request: &Arc<SignedRequest>, _: &mut Context) -> bool {
        self.0.insert(request.digest())
    }
}

#[test]
fn lane_resumes_although_a_lost_batch_arrives_after_the_recovery() -> TestResult {
    let mut simulation = start_idle_cluster(1)?;
    split_peers(&simulation, &[0]);
    simulation.submit_probe(OWNER);
    simulation.run_for(from_ms(200))?;
    simulation.damage_disk(OWNER, DiskDamage::Wipe);
    simulation.start_node(OWNER);
    check_bare_quorum(&mut simulation, OWNER, from_s(20))?;
    assert_eq!(count_epoch_changes(&simulation, OWNER), 1);
    Ok(())
}

/// Passes only the messages that `is_passed` accepts.
struct FilterSends(fn(&PeerMessage) -> bool);

impl Behavior for FilterSends {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        if self.0(message) {
            Verdict::Pass
        } else {
            Verdict::Drop
        }
    }
}

#[test]
fn lane_that_forks_after_an_unnoticed_rollback_resumes_and_keeps_its_requests() -> TestResult {
    let mut simulation = start_idle_cluster(2)?;
    let handle = simulation.get_adversary(OWNER).clone();
    let filter = FilterSends(|message| matches!(message, PeerMessage::Batch(_)));
    let behavior = handle.start_custom(Box::new(filter));
    simulation.run_for(from_ms(50))?;
    simulation.copy_disk(OWNER);
    split_peers(&simulation, &[0, 1]);
    let request = simulation.submit_probe(OWNER);
    simulation.run_for(from_ms(200))?;
    simulation.damage_disk(OWNER, DiskDamage::Rollback);
    handle.stop(behavior);
    simulation.start_node(OWNER);
    // The resend at 500 ms starts the fork, and is the last one that the owner sees.
    simulation.run_for(from_ms(600))?;
    handle.start_custom(Box::new(RefuseRequest(request)));
    assert!(simulation.run_until(from_s(5), |s| !s.is_pending(&request))?);
    assert!(!has_reported_loss(&simulation, OWNER));
    assert_eq!(count_epoch_changes(&simulation, OWNER), 1);
    check_bare_quorum(&mut simulation, OWNER, from_s(5))
}

struct RefuseRequest(Digest);

impl Behavior for RefuseRequest {
    fn filter_request(&mut self, request: &Arc<SignedRequest>, _: &mut Context) -> bool {
        request.digest() != self.0
    }
}

/// As a primary, orders nothing more of the owner's first epoch.
struct HoldFirstEpoch;

impl Behavior for HoldFirstEpoch {
    fn limit_heights(&mut self, context: &CutContext<'_>, heights: &mut [Height]) {
        let height = &mut heights[OWNER.index()];
        if get_epoch_origin(*height).height == 0 {
            *height = context.parent.0[OWNER.index()].height;
        }
    }
}

/// Asks for the second epoch, and adds no batch to it.
pub struct EndFirstEpoch;

impl Behavior for EndFirstEpoch {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, context: &mut Context) -> Verdict {
        match message {
            PeerMessage::Batch(_) => Verdict::Drop,
            PeerMessage::VoteVector(vote_vector) => {
                let mut content = vote_vector.content().clone();
                let stored = get_next_epoch_origin(0).expect("a second epoch exists");
                content.acks[context.identity.node.index()] = Ack {
                    stored,
                    verified_height: stored.height,
                };
                Verdict::Replace(PeerMessage::VoteVector(context.identity.sign(content)))
            }
            _ => Verdict::Pass,
        }
    }
}

/// Shows its acks to one node only.
struct HideAcks(NodeId);

impl Behavior for HideAcks {
    fn filter_send(&mut self, peer: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        match message {
            PeerMessage::VoteVector(_) if peer != self.0 => Verdict::Drop,
            _ => Verdict::Pass,
        }
    }
}

#[test]
fn owner_cannot_abandon_a_batch_whose_certificate_has_spread() -> TestResult {
    let mut simulation = Simulation::new(build_small_config(3, 4));
    simulation.check_progress(from_s(5))?;
    simulation.mark_faulty(OWNER);
    let holds: Vec<_> = (simulation.committee().nodes())
        .map(|node| {
            let handle = simulation.get_adversary(node).clone();
            (handle.start_custom(Box::new(HoldFirstEpoch)), handle)
        })
        .collect();
    let request = simulation.submit_probe(OWNER);
    simulation.run_for(from_ms(400))?;
    for node in simulation.committee().nodes() {
        add_behavior(&simulation, node, RefuseRequest(request));
    }
    add_behavior(&simulation, OWNER, EndFirstEpoch);
    simulation.run_for(from_ms(800))?;
    assert_eq!(count_epoch_changes(&simulation, OWNER), 0);
    holds.iter().for_each(|(id, handle)| handle.stop(*id));
    assert!(simulation.run_until(from_s(2), |s| count_epoch_changes(s, OWNER) == 1)?);
    let mut blocks = simulation.history().blocks();
    assert!(blocks.any(|block| block.requests().any(|it| it.digest() == request)));
    Ok(())
}

/// A node does not queue the resend of a request that it holds in a certified batch. Only `witness`
/// knows the certificate, so the others follow the owner to its next epoch.
#[test]
fn resend_is_ordered_although_a_hostile_owner_abandons_its_certified_batch() -> TestResult {
    let mut simulation = Simulation::new(build_small_config(3, 4));
    simulation.check_progress(from_s(5))?;
    simulation.run_for(from_ms(200))?;
    simulation.mark_faulty(OWNER);
    let mut correct_nodes = simulation.get_correct_nodes();
    let (witness, bystander) = (correct_nodes.remove(2), correct_nodes[1]);
    for node in simulation.committee().nodes() {
        add_behavior(&simulation, node, HoldFirstEpoch);
        add_behavior(&simulation, node, AdmitOnce::default());
        let filter = DropInputs(|message| matches!(message, PeerMessage::CutCertificate(_)));
        add_behavior(&simulation, node, filter);
    }
    let filter =
        DropInputs(|message| matches!(message, PeerMessage::Batch(it) if it.lane() == OWNER));
    add_behavior(&simulation, bystander, filter);
    let owner_handle = simulation.get_adversary(OWNER).clone();
    let hidden_acks = owner_handle.start_custom(Box::new(HideAcks(witness)));
    let operation = Operation::Query {
        nonce: [1; 16],
        query: Query::Accounts,
    };
    let request = simulation.submit_operation(BankId(OWNER.0.into()), &operation);
    for node in correct_nodes {
        add_behavior(&simulation, node, RefuseRequest(request));
    }
    simulation.run_for(from_ms(1700))?;
    assert!(simulation.is_pending(&request));
    for node in simulation.committee().nodes() {
        add_behavior(&simulation, node, RefuseRequest(request));
    }
    add_behavior(&simulation, OWNER, EndFirstEpoch);
    owner_handle.stop(hidden_acks);
    assert!(simulation.run_until(from_s(2), |s| !s.is_pending(&request))?);
    assert_eq!(count_epoch_changes(&simulation, OWNER), 1);
    Ok(())
}

#[test]
fn owners_that_keep_changing_epochs_do_not_unseat_the_master() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(4, 7))?;
    let master = simulation.get_master_primary();
    let others = simulation
        .committee()
        .nodes()
        .filter(|node| *node != master);
    let owners: Vec<_> = others.take(2).collect();
    for &node in &owners {
        for behavior in [BehaviorSpec::AbandonEpochs, BehaviorSpec::Accuse] {
            simulation.start_fault(Fault::Hostile { node, behavior });
        }
    }
    simulation.run_for(from_s(30))?;
    simulation.check_progress(from_s(5))?;
    assert!(
        owners
            .iter()
            .all(|owner| count_epoch_changes(&simulation, *owner) >= 10)
    );
    assert_eq!(simulation.get_view(), View(0));
    simulation.audit_stores()
}

/// Hides the results of execution from the core.
struct StallExecution;

impl Behavior for StallExecution {
    fn filter_input(&mut self, input: Input, _: &mut Context) -> Option<Input> {
        (!matches!(input, Input::Executed(_))).then_some(input)
    }
}

/// The execution backlog keeps the owner from acking its new batches and from delivering the origin.
#[test]
fn restart_before_the_origin_is_delivered_reports_no_loss() -> TestResult {
    let mut config = build_small_config(5, 4);
    config.consensus.lane_budget_bytes = 32 << 10;
    let mut simulation = Simulation::new(config);
    simulation.check_progress(from_s(5))?;
    for _ in 0..3 {
        for _ in 0..20 {
            simulation.submit_probe(OWNER);
        }
        simulation.run_for(from_ms(400))?;
    }
    simulation.damage_disk(OWNER, DiskDamage::Wipe);
    let handle = simulation.get_adversary(OWNER).clone();
    let behavior = handle.start_custom(Box::new(StallExecution));
    simulation.start_node(OWNER);
    assert!(simulation.run_until(from_s(20), |s| count_epoch_changes(s, OWNER) == 1)?);
    // The lane's share of execution falls below its backlog.
    simulation.run_for(from_s(3))?;
    simulation.submit_probe(OWNER);
    simulation.run_for(from_ms(400))?;
    let last_block = simulation.history().blocks().last().expect("blocks exist");
    assert!(!last_block.proposal.cut.0[OWNER.index()].is_epoch_origin());

    simulation.restart_node(OWNER, CrashKind::Kill, from_ms(10));
    handle.stop(behavior);
    simulation.run_for(from_s(2))?;
    let events = simulation.record().events.iter();
    let losses = events.filter(|(_, _, event)| matches!(event, Event::DiskOutdated { .. }));
    assert_eq!(losses.count(), 1, "only the wipe is a loss of data");
    check_bare_quorum(&mut simulation, OWNER, from_s(20))
}

/// A node with a slow disk serves a lane's certificate during a group commit.
#[test]
fn certificate_of_an_origin_holds_no_ack_before_its_sync() -> TestResult {
    for (node, delay_ms) in [(0, 300), (0, 700), (1, 300), (1, 700), (1, 1500)] {
        let (mut simulation, _) = start_cluster(build_small_config(0, 4))?;
        let owner = NodeId(2);
        simulation.start_fault(Fault::Hostile {
            node: owner,
            behavior: BehaviorSpec::AbandonEpochs,
        });
        simulation.start_fault(Fault::SlowDisk {
            node: NodeId(node),
            delay: from_ms(delay_ms),
        });
        simulation.run_for(from_s(20))?;
        assert!(count_epoch_changes(&simulation, owner) > 0);
    }
    Ok(())
}
