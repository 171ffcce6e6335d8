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

#[test]
fn loss_drops_real_packets_or_is_refused_by_a_host_without_namespaces() {
    let network = "network = { nodes_per_region = [4], rtt_ms = [[2]], loss_percent = 3 }";
    let fixture = Fixture::new(3, network, "");
    let mut without_tools = fixture.build_command("run scenario.toml");
    let output = without_tools.env("PATH", "").output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("need a network namespace"));

    let unshare_output = std::process::Command::new("unshare")
        .args(["-Urn", "ip", "tuntap", "add", "mode", "tun"])
        .output();
    if !unshare_output.is_ok_and(|it| it.status.success()) {
        assert_eq!(
            fixture.run_command("run scenario.toml").status.code(),
            Some(2)
        );
        return;
    }
    let report = fixture.run_scenario("", 0);
    let dropped_percent = report["forwarder"]["dropped_percent"].as_f64().unwrap();
    assert!((1.5..4.5).contains(&dropped_percent), "{dropped_percent}");
}

#[test]
fn banks_that_are_cut_off_wait_until_the_event_ends() {
    let events = "event = [{ at_s = 0, until_s = 3, kind = 'cut_off_banks' }, \
                  { at_s = 1, kind = 'drop_cache', nodes = 'all' }]\n\
                  expect = { goodput_window_s = [1, 2.9] }";
    let report = Fixture::new(4, events, "details_bytes = 500").run_scenario("", 0);
    assert_eq!(report["goodput_per_s"], 0.0);
    assert_eq!(
        report["transfers"]["settled"],
        report["transfers"]["submitted"]
    );
}

#[test]
fn instant_payments_are_timed_to_their_outcome_while_the_master_is_killed() {
    let keys = "
        network = { nodes_per_region = [2, 2], rtt_ms = [[2, 20], [20, 2]], bank_rtt_ms = 2 }
        event = [{ at_s = 1, kind = 'kill', nodes = ['master'] }]";
    let report = Fixture::new(4, keys, "instant_ranks = [1, 12]").run_scenario("", 0);
    assert_eq!(report["instant_count"], report["transfers"]["submitted"]);
    // The reservation and the decision each take two round trips between the regions.
    assert!(report["instant_ms"]["p50"].as_f64().unwrap() > 80.0);
}

#[test]
fn backup_of_a_running_node_is_reported_with_its_duration() {
    let events = "event = [{ at_s = 1, kind = 'create_backup', nodes = [1] }]";
    let report = Fixture::new(2, events, "").run_scenario("", 0);
    let nodes = report["nodes"].as_array().unwrap().iter();
    let backup_counts = nodes.map(|node| node["backup_ms"].as_array().unwrap().len());
    assert_eq!(Vec::from_iter(backup_counts), [0, 1, 0, 0]);
}
