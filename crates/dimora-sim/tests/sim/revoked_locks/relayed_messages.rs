//! A correct node can relay a message under a key that the receiver already knows to be revoked.

use dimora_sim::Property;
use dimora_sim::adversary::Identity;
use dimora_types::*;

use super::{build_branch, build_certificate, build_inputs};
use crate::support::*;

/// Node 2 relays to node 1 what node 0 has signed under its revoked key, or else under an unknown key.
fn relay_message(
    is_key_unknown: bool,
    build_message: fn(&[Identity], &SignedProposal, View) -> PeerMessage,
) -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(16, 4))?;
    let mut signers = [0, 1, 2].map(|index| simulation.get_identity(NodeId(index)));
    let parent = simulation
        .history()
        .blocks()
        .last()
        .unwrap()
        .proposal
        .clone();
    simulation.replace_node_key(NodeId(0), from_s(30))?;
    simulation.check_progress(from_s(10))?;
    if is_key_unknown {
        signers[0].key = SecretKey::from_seed([77; 32]);
    }
    // Node 1 leads this view, and so takes relayed view changes for it.
    let message = build_message(&signers, &parent, View(5));
    add_behavior(
        &simulation,
        NodeId(1),
        InjectInputs(build_inputs(NodeId(2), [message])),
    );
    simulation.run_for(from_ms(200))?;
    assert!(simulation.get_view() < View(5));
    Ok(())
}

fn check_relay(build_message: fn(&[Identity], &SignedProposal, View) -> PeerMessage) -> TestResult {
    let violation = relay_message(true, build_message).unwrap_err();
    assert_eq!(violation.property, Property::CorrectMessages);
    relay_message(false, build_message)
}

/// Seed 231653.
#[test]
fn relay_of_a_proposal_under_a_revoked_key_is_not_blamed() -> TestResult {
    check_relay(|signers, parent, _| {
        let [proposal, ..] = build_branch(&signers[0], parent, parent.time.unwrap());
        PeerMessage::Proposal(proposal)
    })
}

#[test]
fn relay_of_a_view_certificate_with_a_revoked_key_is_not_blamed() -> TestResult {
    check_relay(|signers, parent, view| {
        let view = view.into();
        let proposal = signers[0].sign(Proposal {
            view,
            ..parent.content().clone()
        });
        let certificate = ViewCertificate {
            instance: InstanceId::MASTER,
            view,
            vote_vectors: build_certificate(&proposal, signers).vote_vectors.clone(),
        };
        PeerMessage::ViewCertificate(certificate.into())
    })
}

#[test]
fn relay_of_a_view_change_under_a_revoked_key_is_not_blamed() -> TestResult {
    check_relay(|signers, _, view| PeerMessage::ViewChange {
        view_change: signers[0].sign(ViewChange {
            instance: InstanceId::MASTER,
            view: view.into(),
            lock_rank: Rank::default(),
            certified_heights: vec![LaneHeight(0); 4],
        }),
        lock: None,
        certified: Default::default(),
    })
}
