use crate::Fixture;

#[test]
fn censoring_primary_is_replaced_and_the_evidence_names_the_bank() {
    let keys = "
        network = { nodes_per_region = [2, 2], rtt_ms = [[2, 20], [20, 2]], bank_rtt_ms = 2 }
        event = [{ at_s = 1, kind = 'censor', nodes = ['master'], payers = [3, 3] }]";
    let report = Fixture::new(5, keys, "").run_scenario("", 0);
    let replacement = &report["replacements"][0];
    assert_eq!(
        (&replacement["old_primary"], &replacement["is_false"]),
        (&0.into(), &false.into())
    );
    assert!(
        replacement["bank_ranks"]
            .as_array()
            .unwrap()
            .contains(&3.into()),
        "{replacement}"
    );
    // A receipt takes at least two round trips between the regions.
    assert!(report["latency_ms"]["p50"].as_f64().unwrap() > 40.0);
}

#[test]
fn every_kind_of_transfer_survives_a_power_loss_of_all_nodes() {
    let keys = "event = [
        { at_s = 2, until_s = 2.5, kind = 'power_loss', nodes = ['all'] },
        { at_s = 0, kind = 'bank_fault', payers = [1, 2], mode = 'replay' },
        { at_s = 0, kind = 'bank_fault', payers = [2, 3], mode = 'conflicting_ids' },
    ]";
    let bank_keys = "
        two_phase_ratio = 0.3
        linked_ratio = 0.3
        batching = [{ ranks = [1, 12], size = [1, 3] }]
        balances = [{ ranks = [2, 6], opening = 1000 }]";
    let report = Fixture::new(5, keys, bank_keys).run_scenario("", 0);
    let get_count = |name: &str| report["transfers"][name].as_u64().unwrap();
    assert!(get_count("settled") > 0 && get_count("rejected") > 0);
    assert_eq!(
        get_count("settled") + get_count("rejected"),
        get_count("submitted")
    );
}

#[test]
fn node_with_an_empty_disk_catches_up_and_votes_again() {
    let keys = "event = [
        { at_s = 1, until_s = 1.5, kind = 'kill', nodes = [3] },
        { at_s = 1, kind = 'wipe_disk', nodes = [3] },
    ]";
    let report = Fixture::new(4, keys, "").run_scenario("", 0);
    assert!(report["nodes"][3]["disk_bytes"].as_u64().unwrap() > 0);
}

#[test]
fn ledger_stalls_in_an_even_partition_and_resumes() {
    let keys = "event = [{ at_s = 1, until_s = 5, kind = 'partition', sides = [[0, 1], [2, 3]] }]";
    let report = Fixture::new(6, keys, "").run_scenario("", 0);
    assert_eq!(report["timeline"][3]["saved"], 0);
    assert_eq!(report["transfers"]["unanswered"], 0);
}

/// Peers read its invalid messages slowly, so its links hold a backlog that must be discarded.
#[test]
fn accuser_sends_nothing_invalid_once_its_event_has_ended() {
    let keys = "event = [{ at_s = 0, until_s = 8, kind = 'accuse', nodes = [3] }]";
    let fixture = Fixture::new(12, keys, "");
    fixture.run_scenario("--dir run", 0);
    let log = std::fs::read_to_string(fixture.get_path("run/node-1/node.log")).unwrap();
    let is_new_link = |line: &&str| line.contains(r#"has connected peer=3 channel="control""#);
    let lines: Vec<_> = log.lines().collect();
    let (attack, rest) = lines.split_at(lines.iter().rposition(is_new_link).unwrap());
    let has_invalid = |lines: &[&str]| lines.iter().any(|it| it.contains("an invalid message"));
    assert!(has_invalid(attack) && !has_invalid(rest), "{log}");
}
