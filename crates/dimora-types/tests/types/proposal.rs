//! The encodings of a proposal under each rule version.

use dimora_types::{
    Cut, InstanceId, Proposal, RuleVersion, Signable, Timestamp, Tip, View, decode, encode,
};

fn build_proposal(time: Option<Timestamp>) -> Proposal {
    Proposal {
        instance: InstanceId(1),
        view: View(7).into(),
        parent: Tip::GENESIS,
        cut: Cut::genesis(4),
        time,
    }
}

#[test]
fn a_version_1_proposal_is_encoded_as_its_four_fields() {
    let proposal = build_proposal(None);
    let bytes = encode(&(
        proposal.instance,
        proposal.view,
        proposal.parent,
        &proposal.cut,
    ));
    assert_eq!(encode(&proposal), bytes);
    let decoded: Proposal = decode(&bytes).unwrap();
    assert_eq!(decoded.rule_version(), RuleVersion::V1);
    assert_eq!(decoded, proposal);
}

#[test]
fn the_digest_of_a_version_2_proposal_covers_its_time() {
    let proposal = build_proposal(Some(Timestamp(5)));
    let decoded: Proposal = decode(&encode(&proposal)).unwrap();
    assert_eq!(decoded.rule_version(), RuleVersion::V2);
    assert_eq!(decoded, proposal);
    for other_time in [None, Some(Timestamp(6))] {
        let other_digest = build_proposal(other_time).compute_digest();
        assert_ne!(other_digest, proposal.compute_digest());
    }
}

#[test]
fn a_later_rule_version_is_refused_by_name() {
    let mut bytes = encode(&build_proposal(Some(Timestamp(5))));
    bytes[0] += 1;
    let message = decode::<Proposal>(&bytes).unwrap_err().to_string();
    assert!(
        message.contains("rule version 3 is not supported"),
        "{message}"
    );
}
