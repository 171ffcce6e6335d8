//! Runs `machine` once per machine, all on loopback, and merges the results.

use std::fs;
use std::net::TcpListener;
use std::process::Stdio;
use std::time::SystemTime;

use serde_json::{Value, json};

use crate::{Fixture, lock_cluster};

#[test]
fn timetable_adds_the_time_of_the_preload() {
    let fixture = Fixture::new(5, "drain_s = 6", "");
    let path = fixture.get_path("scenario.toml");
    let cluster_keys = "node_count = 4, preloaded_id_count = 3000000";
    let text = fs::read_to_string(path).unwrap();
    let text = text.replace("node_count = 4", cluster_keys);
    fs::write(fixture.get_path("large.toml"), text).unwrap();
    let output = fixture.run_command(
        "machine scenario.toml large.toml --node-hosts 127.0.0.1 --bank-hosts 127.0.0.1 \
         --start-at 0 --preloaded-ids-per-s 100000 --timetable",
    );
    let timetable = String::from_utf8_lossy(&output.stdout);
    assert!(timetable.contains("01-scenario takes 37 s"), "{output:?}");
    assert!(timetable.contains("02-large takes 67 s"), "{output:?}");
}

#[test]
fn machines_kill_the_master_by_their_own_clocks_and_merge_into_one_report() {
    let events =
        "drain_s = 6\nevent = [{ at_s = 1, until_s = 4, kind = 'kill', nodes = 'master' }]";
    let fixture = Fixture::new(5, events, "two_phase_ratio = 0.2");
    // These ports are below the ephemeral range, so no outgoing connection takes one meanwhile.
    let is_free = |port: u16| TcpListener::bind(("127.0.0.1", port)).is_ok();
    let mut first_ports = (10_000..12_000).step_by(4).skip(rand::random_range(0..400));
    let first_port = first_ports
        .find(|first| (*first..first + 4).all(is_free))
        .unwrap();
    let guard = lock_cluster();
    let start_at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 1;
    let machines = [0, 1, 2, 3].map(|index| {
        let arguments = format!(
            "machine scenario.toml --node-hosts 127.0.0.1,127.0.0.1 --bank-hosts 127.0.0.1,127.0.0.1 \
             --index {index} --start-at {start_at} --first-port {first_port} --closing-s 6 \
             --output results/{index} --dir data"
        );
        let mut command = fixture.build_command(&arguments);
        command.stderr(Stdio::piped()).spawn().unwrap()
    });
    for output in machines.map(|machine| machine.wait_with_output().unwrap()) {
        assert!(output.status.success(), "{output:?}");
    }
    drop(guard);
    assert_eq!(fs::read_dir(fixture.get_path("data")).unwrap().count(), 0);

    let output = fixture.run_command("merge results --output reports");
    assert!(output.status.success(), "{output:?}");
    let report = fs::read(fixture.get_path("reports/01-scenario.json")).unwrap();
    let report: Value = serde_json::from_slice(&report).unwrap();
    let transfers = &report["transfers"];
    let submitted_count = transfers["submitted"].as_u64().unwrap();
    assert!((400..600).contains(&submitted_count), "{transfers}");
    assert_eq!(transfers["settled"], transfers["submitted"]);
    assert_eq!(report["events"][0]["nodes"], json!([0]));
    assert_eq!(report["nodes"].as_array().unwrap().len(), 4);
    let replacement = &report["replacements"][0];
    assert_eq!(replacement["old_primary"], 0, "{report}");
    assert_eq!(replacement["is_false"], false);

    fs::remove_dir_all(fixture.get_path("results/2")).unwrap();
    let output = fixture.run_command("merge results");
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stdout).contains("machines [2] have no result"));
}
