//! Neither bad responses nor a flood of fetches may stop a node, or cost more than their share.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use dimora_consensus::{Input, measure_size};
use dimora_sim::adversary::{
    Behavior, BehaviorSpec, Context, ResponseFault, Verdict, build_largest_fetch,
};
use dimora_sim::{CrashKind, Load, Simulation, SimulationConfig};
use dimora_types::{InstanceId, Need, NodeId, PeerMessage, Role};

use crate::support::*;

/// The hostile nodes are the first sources that the node asks.
#[test]
fn node_catches_up_beside_each_kind_of_bad_response() -> TestResult {
    let (node, hostile_nodes) = (NodeId(6), [NodeId(0), NodeId(1)]);
    for fault in ResponseFault::ALL {
        let mut simulation =
            Simulation::new(SimulationConfig::new(1, 7).with_interval(from_ms(10)));
        simulation.start_load(Load::new(200.0));
        simulation.crash_node(node, CrashKind::Kill);
        for peer in hostile_nodes {
            simulation.mark_faulty(peer);
            simulation
                .get_adversary(peer)
                .start(BehaviorSpec::Misserve { fault });
        }
        simulation.run_for(from_s(8))?;
        let target_height = get_block_height(&simulation, NodeId(2));
        simulation.start_node(node);
        let has_caught_up = |it: &Simulation| get_block_height(it, node) >= target_height;
        assert!(simulation.run_until(from_s(2), has_caught_up)?, "{fault:?}");
        let status = simulation.get_status(node).unwrap();
        let invalid_count: u64 = status.nodes.iter().map(|it| it.invalid_message_count).sum();
        assert_eq!(
            invalid_count > 0,
            fault == ResponseFault::Oversized,
            "{fault:?}"
        );
    }
    Ok(())
}

/// Sums the sizes of the messages for `peer` that `is_selected` picks.
struct CountSentBytes {
    peer: NodeId,
    is_selected: fn(&PeerMessage) -> bool,
    byte_count: Arc<AtomicUsize>,
}

impl CountSentBytes {
    fn attach(
        simulation: &Simulation,
        node: NodeId,
        peer: NodeId,
        is_selected: fn(&PeerMessage) -> bool,
    ) -> Arc<AtomicUsize> {
        let byte_count = Arc::<AtomicUsize>::default();
        add_behavior(
            simulation,
            node,
            Self {
                peer,
                is_selected,
                byte_count: byte_count.clone(),
            },
        );
        byte_count
    }
}

impl Behavior for CountSentBytes {
    fn filter_send(&mut self, peer: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        if peer == self.peer && (self.is_selected)(message) {
            self.byte_count
                .fetch_add(measure_size(message), Ordering::Relaxed);
        }
        Verdict::Pass
    }
}

#[test]
fn flood_of_fetches_is_served_within_one_burst() -> TestResult {
    let (mut simulation, _) = start_cluster(SimulationConfig::new(1, 4))?;
    let (server, peer) = (NodeId(0), NodeId(3));
    let is_served = |message: &PeerMessage| {
        matches!(
            message,
            PeerMessage::CommitCertificate(_) | PeerMessage::PrepareCertificate(_)
        )
    };
    let byte_count = CountSentBytes::attach(&simulation, server, peer, is_served);
    let message = build_largest_fetch(Need::Instance {
        instance: InstanceId::MASTER,
        progress: Default::default(),
    });
    add_behavior(
        &simulation,
        server,
        InjectInputs(vec![
            Input::Message {
                from: peer,
                message
            };
            20_000
        ]),
    );
    simulation.check_progress(from_s(2))?;
    // The burst is 8 MB, and a byte of a certificate counts four times.
    let byte_count = byte_count.load(Ordering::Relaxed);
    assert!((1..2_000_000).contains(&byte_count), "{byte_count} bytes");
    Ok(())
}

#[test]
fn node_that_is_far_behind_gets_no_live_batches_until_it_has_caught_up() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(1, 4))?;
    let (owner, node) = (NodeId(0), NodeId(3));
    let handle = simulation.get_adversary(node).clone();
    let filter = handle.start_custom(Box::new(DropInputs(PeerMessage::is_bulk)));
    simulation.run_for(from_s(8))?;
    assert_eq!(simulation.get_status(node).unwrap().role, Role::CatchingUp);
    // The node fetches only from disks now, and the hooks do not see those responses.
    let byte_count = CountSentBytes::attach(&simulation, owner, node, |it| {
        matches!(it, PeerMessage::Batch(_))
    });
    let request = simulation.submit_direct_read(owner);
    assert!(simulation.run_until(from_s(2), |it| !it.is_pending(&request))?);
    assert_eq!(byte_count.load(Ordering::Relaxed), 0);
    handle.stop(filter);
    check_bare_quorum(&mut simulation, node, from_s(10))
}
