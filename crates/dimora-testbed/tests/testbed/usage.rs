use std::fs;

use crate::{Fixture, assert_cannot_run};

#[test]
fn unmet_expectation_exits_with_1_writes_every_output_and_leaves_no_data() {
    let fixture = Fixture::new(
        1,
        "expect = { min_replacements = 100, max_node_cores = 0 }",
        "",
    );
    let report = fixture.run_scenario("--history history.csv --html report.html", 1);
    assert!(
        report["violations"][0]
            .as_str()
            .unwrap()
            .contains("min_replacements"),
        "{report}"
    );
    assert!(
        report["violations"][1]
            .to_string()
            .contains("max_node_cores"),
        "{report}"
    );
    let row_count = fs::read_to_string(fixture.get_path("history.csv"))
        .unwrap()
        .lines()
        .count();
    let call_count =
        report["transfers"]["settled"].as_u64().unwrap() + report["read_count"].as_u64().unwrap();
    assert_eq!(row_count as u64, call_count + 1);
    assert!(
        fs::read_to_string(fixture.get_path("report.html"))
            .unwrap()
            .contains("<polyline")
    );
    assert_eq!(fs::read_dir(fixture.directory.path()).unwrap().count(), 4);
}

#[test]
fn run_that_is_not_possible_exits_with_2_and_names_the_cause() {
    for (keys, arguments, expected_message) in [
        (
            "event = [{ at_s = 0, kind = 'reboot', nodes = [0] }]",
            "run scenario.toml",
            "`reboot`",
        ),
        (
            "event = [{ at_s = 0, kind = 'wipe_disk', nodes = [1] }]",
            "run scenario.toml",
            "node 1 is running",
        ),
        (
            "network = { nodes_per_region = [4], rtt_ms = [[2]], loss_percent = 1 }",
            "run scenario.toml --attach .",
            "so not --attach",
        ),
        (
            "event = [{ at_s = 0, kind = 'traffic', transfers_per_s = 1e9 }]",
            "run scenario.toml --presign --load-factor 1000",
            "GiB of memory",
        ),
        ("", "run missing.toml", "cannot read missing.toml"),
        ("", "run scenario.toml --dir .", "is not empty"),
        (
            "",
            "prepare scenario.toml --dir out --addresses 127.0.0.1:1",
            "1 addresses for 4 nodes",
        ),
    ] {
        let output = Fixture::new(1, keys, "").run_command(arguments);
        assert_cannot_run(&output, expected_message);
    }
}
