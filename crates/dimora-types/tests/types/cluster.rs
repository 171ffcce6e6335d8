use dimora_types::*;

use crate::example::*;

type SpecChange = fn(&mut ClusterSpec);

fn build_changed(change: SpecChange) -> Result<ClusterFile, ClusterFileError> {
    let mut spec = build_spec();
    change(&mut spec);
    ClusterFile::new(spec)
}

fn sign_update(sequence: u64, action: AdminAction, seed: u8) -> ClusterUpdate {
    let mut command = SignedCommand::new(sequence, action);
    command.add_signature(&compute_cluster_id(), &derive_key(seed));
    command.into()
}

fn build_suspension(sequence: u64, seed: u8) -> ClusterUpdate {
    sign_update(sequence, AdminAction::SuspendBank { bank: BankId(1) }, seed)
}

#[test]
fn the_cluster_id_covers_the_genesis_content_but_no_address() {
    let moved = build_changed(|spec| spec.nodes[0].address = "localhost:0".to_owned()).unwrap();
    assert_eq!(*moved.cluster_id(), compute_cluster_id());
    let changes: [SpecChange; 6] = [
        |spec| spec.name.push('x'),
        |spec| spec.id_window_s += 1,
        |spec| spec.nodes[0].region.push('x'),
        |spec| spec.banks.swap(0, 1),
        |spec| spec.banks[0].balances[0].amount.0 += 1,
        |spec| spec.operators.keys.push(derive_key(9).public_key()),
    ];
    for change in changes {
        assert_ne!(
            *build_changed(change).unwrap().cluster_id(),
            compute_cluster_id()
        );
    }
}

#[test]
fn an_invalid_file_is_refused_with_its_cause() {
    let cases: [(SpecChange, &str); 10] = [
        (
            |spec| spec.id_window_s = 0,
            "id_window_s must be at least 1",
        ),
        (|spec| spec.nodes.truncate(3), "3f+1 nodes"),
        (
            |spec| spec.nodes[2].address = "localhost".to_owned(),
            "node 2: address \"localhost\"",
        ),
        (|spec| spec.operators.threshold = 2, "a threshold of 2"),
        (
            |spec| spec.banks[1].public_key = spec.nodes[0].public_key,
            "already belongs",
        ),
        (
            |spec| spec.banks[1].public_key = PublicKey([0; 32]),
            "small order",
        ),
        (
            |spec| spec.banks[1].member_id = "BANK-1".parse().ok(),
            "already identifies bank 1",
        ),
        (
            |spec| spec.banks[0].balances.push("1 EUR".parse().unwrap()),
            "repeats a currency",
        ),
        (
            |spec| spec.updates.push(build_suspension(1, 1)),
            "update 1: the command has 0 valid",
        ),
        (
            |spec| spec.updates = vec![build_suspension(3, OPERATOR_SEED); 2],
            "sequence number 3",
        ),
    ];
    for (change, expected) in cases {
        let message = build_changed(change).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    let text = ClusterFile::new(build_spec()).unwrap().to_toml();
    let cases = [
        (format!("colour = 1\n{text}"), "unknown field `colour`"),
        (
            "format_version = 3\ncolour = 1".to_owned(),
            "format_version is 3",
        ),
        (text.replace("1000.00", "1000.001"), "too many decimals"),
    ];
    for (text, expected) in cases {
        let message = ClusterFile::from_toml(&text).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn a_bank_is_found_by_name_bic_or_member_id() {
    let file = build_changed(|spec| {
        spec.banks[0].bic = "AAAADEFFXXX".parse().ok();
        spec.banks[0].member_id = "50070010".parse().ok();
        spec.banks[1].bic = "AAAADEFF500".parse().ok();
        spec.banks[1].name = "NORDBANK".parse().unwrap();
    });
    let cases = [
        ("Bank-1", Some(1)),
        ("50070010", Some(1)),
        ("aaaadeff", Some(1)),
        ("AAAADEFFXXX", Some(1)),
        ("AAAADEFF123", Some(1)),
        ("AAAADEFF500", Some(2)),
        ("NORDBANK123", None),
        ("1", None),
        ("", None),
    ];
    let file = file.unwrap();
    for (alias, expected) in cases {
        assert_eq!(
            file.directory().find_bank(alias).map(|bank| bank.id.0),
            expected,
            "{alias}"
        );
    }
}
