//! The encodings of a proposal under each rule version.

use dimora_types::{
    Cut, InstanceId, Proposal, RuleVersion, Signable, Timestamp, Tip, View, decode, encode,
};

fn build_proposal(time: Option<Timestamp>) -> Proposal {
    Proposal {
        rule_version: time.map_or(RuleVersion::V1, |_| RuleVersion::V2),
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
    assert_eq!(decoded.rule_version, RuleVersion::V1);
    assert_eq!(decoded, proposal);
}

#[test]
fn the_digest_of_a_version_2_proposal_covers_its_time() {
    let proposal = build_proposal(Some(Timestamp(5)));
    let decoded: Proposal = decode(&encode(&proposal)).unwrap();
    assert_eq!(decoded.rule_version, RuleVersion::V2);
    assert_eq!(decoded, proposal);
    for other_time in [None, Some(Timestamp(6))] {
        let other_digest = build_proposal(other_time).compute_digest();
        assert_ne!(other_digest, proposal.compute_digest());
    }
}

#[test]
fn a_later_rule_version_is_refused_by_name() {
    let mut bytes = encode(&build_proposal(Some(Timestamp(5))));
    bytes[0] += 4;
    let message = decode::<Proposal>(&bytes).unwrap_err().to_string();
    assert!(
        message.contains("rule version 6 is not supported"),
        "{message}"
    );
}

#[test]
fn each_version_has_its_own_digest_and_one_text_form() {
    let version_2 = build_proposal(Some(Timestamp(5)));
    let version_3 = Proposal {
        rule_version: RuleVersion::V3,
        ..version_2.clone()
    };
    assert_ne!(version_2.compute_digest(), version_3.compute_digest());
    for proposal in [build_proposal(None), version_2, version_3] {
        assert_eq!(decode::<Proposal>(&encode(&proposal)).unwrap(), proposal);
        let mut table = toml::Table::try_from(&proposal).unwrap();
        assert_eq!(table.clone().try_into::<Proposal>().unwrap(), proposal);
        for number in [0, 1, 2, 6] {
            table.insert("rule_version".to_owned(), number.into());
            assert!(table.clone().try_into::<Proposal>().is_err(), "{table}");
        }
    }
}
