//! The two limits in "A missed revocation" of `docs/threat-model.md`, and the steps that avoid them.
//!
//! The tests assert the limits too, so a change that removes one must also update that document.

use std::sync::{Arc, Mutex};

use dimora_sim::{CrashKind, Fault, Property, Violation};
use dimora_types::*;

use super::{
    RecordReplies, build_branch, build_certificate, build_inputs, hide_locks_in_two_views,
};
use crate::support::*;

/// Node 6 stops before a key's revocation. After its restart it receives a commit
/// certificate for a proposal outside the ledger, from f hostile nodes, the revoked key and f correct
/// nodes, whose votes are scripted. Returns true if its reply completes a false block certificate.
fn certify_abandoned_proposal(
    has_executed_replacement: bool,
    is_file_updated: bool,
) -> Result<bool, Violation> {
    let (mut simulation, _) = start_cluster(build_small_config(15, 7))?;
    let signers = [0, 1, 2, 3, 4].map(|index| simulation.get_identity(NodeId(index)));
    let (hostile, revoked, node) = (&signers[..2], signers[2].node, NodeId(6));
    if has_executed_replacement {
        simulation.submit_key_change(revoked);
        assert!(simulation.run_until(from_s(10), |it| !it.has_queued_command())?);
        simulation.check_progress(from_s(10))?;
    }
    simulation.crash_node(node, CrashKind::Kill);
    simulation.mark_faulty(node);
    simulation.replace_node_key(revoked, from_s(30))?;
    if is_file_updated {
        simulation.update_cluster_file(node);
    }
    let sides = vec![(0..6).map(NodeId).collect(), vec![node]];
    simulation.start_fault(Fault::Partition { sides });
    simulation.start_node(node);
    simulation.run_for(from_s(1))?;

    let height = get_block_height(&simulation, node);
    let get_proposal = |height| {
        let mut blocks = simulation.history().blocks();
        let block = blocks.find(|it| it.proposal.height() == height);
        block.unwrap().proposal.clone()
    };
    let (parent, committed) = (get_proposal(height), get_proposal(height + 1));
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
    assert!(!certify_abandoned_proposal(true, false)?);
    Ok(())
}

#[test]
fn node_that_has_missed_the_key_replacement_needs_an_updated_cluster_file() -> TestResult {
    assert!(certify_abandoned_proposal(false, false)?);
    assert!(!certify_abandoned_proposal(false, true)?);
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
