//! The assumptions in "A missed revocation" of `docs/threat-model.md`, each with the run that exceeds it.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use dimora_consensus::Input;
use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_sim::{CrashKind, Fault, Property, Violation};
use dimora_types::*;

use super::{
    RecordReplies, build_branch, build_certificate, build_inputs, hide_locks_in_two_views,
};
use crate::support::*;

/// How node 6 misses a key's revocation.
#[derive(Clone, Copy, PartialEq)]
enum Absence {
    StopsAfterReplacement,
    StopsBeforeReplacement,
    /// It runs, but is cut off from before the replacement.
    IsPartitioned,
}

/// Sends the node the announcements of `peers`, which know no replacement and echo each of the
/// node's own after `delay`.
struct ConfirmOldKeys {
    node: NodeId,
    peers: Vec<NodeId>,
    delay: Duration,
    announcements: VecDeque<Arc<Progress>>,
}

impl Behavior for ConfirmOldKeys {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        if let PeerMessage::Progress(progress) = message {
            self.announcements.push_back(progress.clone());
        }
        Verdict::Pass
    }

    fn handle_tick(&mut self, context: &mut Context) {
        let uptime = context.now.uptime;
        let is_due = |it: &mut Arc<Progress>| from_ms(it.uptime_ms) + self.delay <= uptime;
        while let Some(own) = self.announcements.pop_front_if(is_due) {
            let mut progress = Progress {
                replaced_key_count: 0,
                era: 0,
                ..(*own).clone()
            };
            progress.echoes[self.node.index()] = own.compute_echo();
            for &from in &self.peers {
                let message = PeerMessage::Progress(Arc::new(progress.clone()));
                context.inject_input(Input::Message { from, message });
            }
        }
    }
}

/// Node 6 misses a key's revocation, and reaches only the first `peer_count` nodes, with `delay`: the f
/// hostile ones, the thief of the key, and correct ones that have missed it too. It receives a commit
/// certificate for a proposal outside the ledger, from f hostile nodes, the revoked key and f correct
/// nodes, whose votes are scripted. Returns true if its reply completes a false block certificate.
fn certify_abandoned_proposal(
    absence: Absence,
    peer_count: u8,
    delay: Duration,
) -> Result<bool, Violation> {
    let (mut simulation, _) = start_cluster(build_small_config(15, 7))?;
    let signers = [0, 1, 2, 3, 4].map(|index| simulation.get_identity(NodeId(index)));
    let (hostile, revoked, node) = (&signers[..2], signers[2].node, NodeId(6));
    if absence == Absence::StopsAfterReplacement {
        simulation.submit_key_change(revoked);
        assert!(simulation.run_until(from_s(10), |it| !it.has_queued_command())?);
        simulation.check_progress(from_s(10))?;
    }
    let sides = vec![(0..6).map(NodeId).collect(), vec![node]];
    simulation.start_fault(Fault::Partition { sides });
    if absence != Absence::IsPartitioned {
        simulation.crash_node(node, CrashKind::Kill);
    }
    simulation.mark_faulty(node);
    simulation.replace_node_key(revoked, from_s(30))?;
    if absence != Absence::IsPartitioned {
        simulation.start_node(node);
    }
    let (peers, announcements) = ((0..peer_count).map(NodeId).collect(), VecDeque::new());
    add_behavior(
        &simulation,
        node,
        ConfirmOldKeys {
            node,
            peers,
            delay,
            announcements,
        },
    );
    let lease_duration = from_s(if absence == Absence::IsPartitioned {
        10
    } else {
        0
    });
    simulation.run_for(lease_duration.max(delay) + from_s(1))?;

    let height = get_block_height(&simulation, node);
    let get_proposal = |height| {
        let mut blocks = simulation.history().blocks();
        let block = blocks.find(|it| it.proposal.height() == height);
        block.unwrap().proposal.clone()
    };
    let (parent, committed) = (
        get_proposal(ProposalHeight(height.0)),
        get_proposal(ProposalHeight::from_block_height(height + 1)),
    );
    let [abandoned, ..] = build_branch(&hostile[0], &parent, parent.time.unwrap());
    assert_ne!(abandoned.tip(), committed.tip());
    let replies = Arc::new(Mutex::new(Vec::new()));
    add_behavior(&simulation, node, RecordReplies(replies.clone()));
    let message = PeerMessage::CommitCertificate(build_certificate(&abandoned, &signers));
    let inputs = build_inputs(hostile[0].node, [message]);
    add_behavior(&simulation, node, InjectInputs(inputs));
    simulation.run_for(from_ms(500))?;

    let replies = replies.lock().unwrap();
    let Some(reply) = (replies.iter()).find(|it| it.chain_hash == abandoned.digest()) else {
        return Ok(false);
    };
    let header = *reply.content();
    let signed = (hostile.iter().map(|it| it.sign(header))).chain([reply.clone()]);
    let signatures = signed.map(|it| ReplySignature {
        node: it.signer(),
        signature: *it.signature(),
    });
    let replies = signatures.collect();
    let committee = simulation.history().cluster().committee();
    Ok(BlockCertificate { header, replies }
        .verify(committee)
        .is_ok())
}

#[test]
fn node_that_has_executed_the_key_replacement_signs_no_abandoned_proposal() -> TestResult {
    assert!(!certify_abandoned_proposal(
        Absence::StopsAfterReplacement,
        4,
        Duration::ZERO
    )?);
    Ok(())
}

/// In the control a second correct node has missed the replacement, which exceeds the assumption.
#[test]
fn node_that_has_missed_the_key_replacement_signs_no_abandoned_proposal() -> TestResult {
    for absence in [Absence::StopsBeforeReplacement, Absence::IsPartitioned] {
        assert!(!certify_abandoned_proposal(absence, 3, Duration::ZERO)?);
        assert!(certify_abandoned_proposal(absence, 4, Duration::ZERO)?);
    }
    Ok(())
}

#[test]
fn delayed_confirmations_of_the_keys_grant_no_lease() -> TestResult {
    assert!(!certify_abandoned_proposal(
        Absence::StopsBeforeReplacement,
        4,
        from_s(10)
    )?);
    Ok(())
}

/// The run without the revocation is the control. `revoked_locks` has the run without a lagging node.
#[test]
fn hidden_locks_stall_the_ledger_if_one_node_has_missed_the_key_replacement() -> TestResult {
    hide_locks_in_two_views(false, false, 1)?;
    let violation = hide_locks_in_two_views(true, false, 1).unwrap_err();
    assert_eq!(violation.property, Property::Progress);
    Ok(())
}
