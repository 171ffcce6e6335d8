use rustix::process::Signal;

use crate::fixture::{Fixture, format_id, wait_until};

#[test]
fn ledger_survives_4_failures_stalls_at_5_and_resumes() {
    let cluster = Fixture::start_cluster(13);
    let status = cluster.get_status();
    assert_eq!(status["instances"].as_array().unwrap().len(), 5);
    let master = status["master_primary"].as_u64().unwrap();
    let victims: Vec<_> = (0..5).map(|index| (master + 3 * index) % 13).collect();
    victims[..4]
        .iter()
        .for_each(|node| cluster.signal_node(*node, Signal::KILL));
    cluster
        .run_as_bank(1, "transfer send --to bank-2 --amount 1 --timeout 30s")
        .expect_code(0);
    let status = cluster.get_status();
    assert_ne!(status["master_primary"], master);
    assert!(status["nodes"][master as usize]["error"].is_string());

    cluster
        .run("status --cluster cluster.toml --wait 1ms")
        .expect_error(3, "not every node");

    cluster.signal_node(victims[4], Signal::KILL);
    let send = format!(
        "transfer send --to bank-2 --amount 10 --id {}",
        format_id(1)
    );
    let run = cluster.run_as_bank(1, &send);
    assert!(run.stderr.contains("no quorum"), "{run:#?}");
    let result = run.expect_json(3);
    assert_eq!(
        (&result["status"], &result["reason"]),
        (&"unknown".into(), &"no_quorum".into())
    );
    cluster
        .run("status --cluster cluster.toml")
        .expect_error(3, "no quorum");

    let restart = cluster.run("local start --dir . --json").expect_json(0);
    assert_eq!(restart["started_nodes"].as_array().unwrap().len(), 5);
    cluster.run_as_bank(1, &send).expect_code(0);
    assert_eq!(cluster.get_balance(2), "1000011.00");
}

#[test]
fn transfer_survives_sigkill_of_every_node() {
    let cluster = Fixture::start_cluster(4);
    let id = format_id(1);
    cluster
        .run_as_bank(
            1,
            &format!("transfer send --to bank-2 --amount 7 --id {id}"),
        )
        .expect_code(0);
    (0..4).for_each(|node| cluster.signal_node(node, Signal::KILL));
    cluster.run("local start --dir .").expect_code(0);
    let record = cluster
        .run_as_bank(1, &format!("transfer show {id}"))
        .expect_json(0);
    assert_eq!(record["status"], "settled");
    assert_eq!(cluster.get_balance(2), "1000007.00");
}

#[test]
fn intact_disk_is_never_logged_as_damaged() {
    let cluster = Fixture::start_cluster(4);
    cluster.signal_node(0, Signal::KILL);
    for command in ["start", "stop", "start"] {
        cluster
            .run(&format!("local {command} --dir ."))
            .expect_code(0);
    }
    for node in 0..4 {
        let log = cluster.read_file(&format!("node-{node}/node.log"));
        assert!(!log.contains("stored data is damaged"), "{log}");
    }
}

#[test]
fn stop_ends_a_paused_node_and_never_signals_a_stale_pid() {
    let cluster = Fixture::start_cluster(4);
    cluster.signal_node(1, Signal::STOP);
    assert_eq!(
        cluster.run("local stop --dir . --json").expect_json(0)["stopped_node_count"],
        4
    );
    cluster
        .run_as_bank(1, "account balance")
        .expect_error(3, "Connection refused");

    let mut bystander = std::process::Command::new("sleep")
        .arg("60")
        .spawn()
        .unwrap();
    cluster.write_file("node-0/node.pid", &bystander.id().to_string());
    let report = cluster.run("local stop --dir . --json").expect_json(0);
    let is_alive = bystander.try_wait().unwrap().is_none();
    bystander.kill().unwrap();
    bystander.wait().unwrap();
    assert!(is_alive && report["stopped_node_count"] == 0);
}

#[test]
fn owner_hands_over_the_master() {
    let cluster = Fixture::start_cluster(4);
    wait_until("a handover finds its node still the master", || {
        let master = cluster.get_status()["master_primary"].clone();
        let handover = format!("node handover --config node-{master}/node.toml --json");
        let report = cluster.run(&handover).expect_json(0);
        assert_ne!(report["master_primary"], master);
        report["was_master"] == true
    });
    cluster
        .run_as_bank(1, "transfer send --to bank-2 --amount 1")
        .expect_code(0);
}
