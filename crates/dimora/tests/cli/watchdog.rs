use dimora_types::*;
use dimora_watchdog::EvidenceFile;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::administration::commands::execute_command;
use crate::fixture::{Fixture, wait_until};

/// Returns copies of `value`, each with one number or string altered.
fn list_alterations(value: &Value) -> Vec<Value> {
    let replace_child = |key: &dyn Fn(&mut Value) -> &mut Value, child: &Value| {
        let alterations = list_alterations(child).into_iter().map(|altered| {
            let mut copy = value.clone();
            *key(&mut copy) = altered;
            copy
        });
        alterations.collect::<Vec<_>>()
    };
    match value {
        Value::Number(number) => vec![(number.as_u64().unwrap() + 1).into()],
        Value::String(text) => {
            let first = if text.starts_with('0') { '1' } else { '0' };
            vec![format!("{first}{}", &text[1..]).into()]
        }
        Value::Array(items) => (items.iter().enumerate())
            .flat_map(|(index, item)| replace_child(&|copy| &mut copy[index], item))
            .collect(),
        Value::Object(fields) => (fields.iter())
            .flat_map(|(name, field)| replace_child(&|copy| &mut copy[name], field))
            .collect(),
        Value::Null | Value::Bool(_) => Vec::new(),
    }
}

#[test]
fn a_replacement_leaves_evidence_of_which_no_field_can_be_altered() {
    let fixture = Fixture::start_cluster(4);
    let run = |arguments: &str| fixture.run(&format!("{arguments} --cluster cluster.toml"));
    let status = fixture.get_status();
    let (view, primary) = (&status["view"], &status["master_primary"]);
    run("watchdog explain 1000").expect_error(2, "view 1000 has not ended");

    fixture.signal_node(primary.as_u64().unwrap(), Signal::KILL);
    wait_until("the evidence is recorded", || {
        run(&format!("watchdog export {view} --output evidence.json")).code == 0
    });
    let history = run("watchdog history --json").expect_json(0);
    assert_eq!(
        &history[view.as_u64().unwrap() as usize]["old_primary"],
        primary
    );
    let explanation = run(&format!("watchdog explain {view}"))
        .expect_code(0)
        .stdout;
    assert!(
        explanation.contains(&format!("node {primary} was replaced")),
        "{explanation}"
    );

    fixture.run("local stop --dir .").expect_code(0);
    assert_eq!(
        run("verify evidence evidence.json --json").expect_json(0)["is_valid"],
        true
    );
    run("watchdog history").expect_code(3);
    run("verify evidence cluster.toml").expect_code(2);
    let genuine: Value = serde_json::from_str(&fixture.read_file("evidence.json")).unwrap();
    let mut alterations = list_alterations(&genuine);
    for format in ["dimora-evidence-1", "dimora-evidence-2"] {
        let mut altered = genuine.clone();
        altered["format"] = format.into();
        altered.as_object_mut().unwrap().remove("attestations");
        alterations.push(altered);
    }
    assert!(alterations.len() > 40);
    for altered in alterations {
        fixture.write_file("altered.json", &altered.to_string());
        run("verify evidence altered.json").expect_error(1, "invalid file of evidence");
    }
}

#[test]
fn history_dates_a_handover() {
    let fixture = Fixture::start_cluster(4);
    let status = fixture.get_status();
    let config = format!("node-{}/node.toml", status["master_primary"]);
    (fixture.run(&format!("node handover --config {config} --timeout 60s"))).expect_code(0);
    let mut entry = Value::Null;
    wait_until("the handover is recorded", || {
        let history = fixture.run("watchdog history --cluster cluster.toml --json");
        entry = history.expect_json(0)[status["view"].as_u64().unwrap() as usize].clone();
        entry["rule"] == "handover"
    });
    let later_status = fixture.get_status();
    let times = [
        &status["ledger_time"],
        &entry["time"],
        &later_status["ledger_time"],
    ];
    assert!(
        times.map(|time| time.as_str().unwrap()).is_sorted(),
        "{times:?}"
    );
}

/// Such a record has findings, and no node that endorses a cause.
#[test]
fn unconfirmed_evidence_verifies() {
    let fixture = Fixture::start_cluster(4);
    let cluster = ClusterFile::from_toml(&fixture.read_file("cluster.toml")).unwrap();
    let keys = [0, 1].map(|index| {
        let text = fixture.read_file(&format!("node-{index}/node.key"));
        (NodeId(index), SecretKey::from_text(&text).unwrap())
    });
    let (view, committee) = (View(0), cluster.committee());
    let finding = Finding {
        rule: Rule::Lag,
        measured_ms: 60_000,
        transfers_per_s: Vec::new(),
        held_batches: Vec::new(),
        banks: Vec::new(),
    };
    let endorsement = Endorsement {
        view,
        cause: None,
        finding: Some(finding),
        needs_attestations: true,
    };
    let endorsements = keys.iter().map(|(node, key)| {
        Signed::sign(endorsement.clone(), *node, key, cluster.cluster_id()).into()
    });
    let proof = Proof::Endorsed {
        proof: Box::new(Proof::Complaints(Vec::new())),
        endorsements: endorsements.collect(),
    };
    let mut file = EvidenceFile::new(Evidence { view, proof }, committee).unwrap();
    for (node, key) in &keys {
        let attestation = Signed::sign(
            file.evidence.build_attestation(),
            *node,
            key,
            cluster.cluster_id(),
        );
        file.add_attestation(attestation.into(), committee);
    }
    fixture.write_file("evidence.json", &serde_json::to_string(&file).unwrap());
    let run = fixture.run("verify evidence evidence.json --cluster cluster.toml --json");
    assert_eq!(run.expect_json(0)["verdict"]["rule"], "unconfirmed");
}

#[test]
fn barred_node_hands_over_and_stays_barred_after_a_restart() {
    let fixture = Fixture::start_cluster(4);
    let primary = fixture.get_status()["master_primary"].as_u64().unwrap();
    execute_command(&fixture, &format!("bar-node --node {primary}")).expect_code(0);
    wait_until("the barred node has handed over", || {
        let status = fixture.get_status();
        status["master_primary"] != primary && status["barred_nodes"] == json!([primary])
    });
    let second_bar = execute_command(&fixture, &format!("bar-node --node {}", (primary + 1) % 4));
    assert!(second_bar.expect_code(1).stdout.contains("at most 1 nodes"));

    fixture.run("local stop --dir .").expect_code(0);
    fixture.run("local start --dir .").expect_code(0);
    let text = fixture
        .run("status --cluster cluster.toml")
        .expect_code(0)
        .stdout;
    assert!(
        text.contains(&format!("Barred    node {primary} ")),
        "{text}"
    );
    execute_command(&fixture, &format!("unbar-node --node {primary}")).expect_code(0);
    wait_until("the bar is lifted", || {
        fixture.get_status()["barred_nodes"] == json!([])
    });
}
