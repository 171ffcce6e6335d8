//! The commands that a record repeats.

use dimora_types::{Amount, ClusterSpec, Currency, Money, encode};

use super::{DATA_DIRECTORIES, create_backup, remove_directories, run_plan, send_transfer};
use crate::administration::commands::{CLUSTER, create_command, execute_command, run_as_operator};
use crate::fixture::Fixture;

const FUNDING: &str = "fund --bank bank-2 --amount 7654321.09+EUR --reference TARGET-4711";

fn assert_funding_is_unreadable(text: &str) {
    let amount = Money {
        amount: Amount(765_432_109),
        currency: Currency::EUR,
    };
    let encodings = [hex::encode(encode(&amount)), hex::encode("TARGET-4711")];
    for secret in
        encodings
            .iter()
            .map(String::as_str)
            .chain(["7654321", "TARGET-4711", "sealing_key"])
    {
        assert!(!text.contains(secret), "the cluster file has {secret}");
    }
}

#[test]
fn lost_funding_is_shown_to_its_signers_and_not_to_the_banks() {
    let cluster = Fixture::start_cluster(4);
    cluster.write_file("bank.toml", &cluster.read_file("cluster.toml"));
    send_transfer(&cluster, 1);
    create_backup(&cluster);
    execute_command(&cluster, FUNDING).expect_code(0);
    remove_directories(&cluster, &DATA_DIRECTORIES);
    let plan = "resume plan backup --last-command 1 --command command-1.json --base base --output record.json";
    cluster.run(&format!("{plan} {CLUSTER}")).expect_code(0);
    for operator in [1, 2] {
        let review = run_as_operator(&cluster, operator, "sign record.json").expect_code(0);
        assert!(review.stdout.contains("7654321.09"), "{review:?}");
    }
    let mut record: serde_json::Value = cluster.read_file("record.json").parse().unwrap();
    record["sealing_key"] = "11".repeat(32).into();
    cluster.write_file("altered.json", &record.to_string());
    run_as_operator(&cluster, 1, "sign altered.json").expect_error(2, "sealing_key");

    (cluster.run("local resume --dir . --backup backup --last-command 1 --command command-1.json"))
        .expect_code(0);
    assert_eq!(cluster.get_balance(2), "8654322.09");
    cluster
        .run("cluster update --cluster bank.toml")
        .expect_code(0);
    assert!(cluster.read_file("bank.toml").contains("start_era"));
    for name in ["bank.toml", "cluster.toml"] {
        assert_funding_is_unreadable(&cluster.read_file(name));
    }
}

/// The first record has over half the size that a record may have, so no later one can include it.
#[test]
fn large_record_and_its_changes_of_members_are_repeated_from_the_same_backup() {
    let cluster = Fixture::start_cluster(4);
    create_backup(&cluster);
    cluster.run("keygen --output new.key").expect_code(0);
    execute_command(
        &cluster,
        "register-bank --name new-bank --public-key new.key.pub",
    )
    .expect_code(0);
    let row = format!("fund,bank-2,1.00,EUR,{}\n", "x".repeat(120));
    cluster.write_file(
        "batch.csv",
        &format!(
            "action,bank,amount,currency,reference\n{}",
            row.repeat(6000)
        ),
    );
    execute_command(&cluster, "batch batch.csv").expect_code(0);
    cluster.write_file("bank.toml", &cluster.read_file("cluster.toml"));
    for last_sequence in 2..=4 {
        remove_directories(&cluster, &DATA_DIRECTORIES);
        let options = format!("--command command-2.json --last-command {last_sequence}");
        (cluster.run(&format!("local resume --dir . --backup backup {options}"))).expect_code(0);
        assert_eq!(cluster.get_balance(2), "1006000.00");
    }
    let payment = "transfer send --to new-bank --amount 1 --key banks/bank-1.key";
    (cluster.run(&format!("{payment} --cluster bank.toml --timeout 60s"))).expect_code(0);
    (cluster.run(&format!("verify ledger node-0/data {CLUSTER}"))).expect_code(0);

    execute_command(&cluster, "batch batch.csv").expect_code(0);
    remove_directories(&cluster, &DATA_DIRECTORIES);
    let options = "backup --last-command 6 --command command-6.json";
    run_plan(&cluster, options).expect_error(2, "the limit is 1500000");
    run_plan(&cluster, &format!("{options} --omit-command 2")).expect_code(0);
}

#[test]
fn lost_node_key_that_the_cluster_file_lacks_enters_the_record() {
    let cluster = Fixture::start_cluster(4);
    create_backup(&cluster);
    remove_directories(&cluster, &DATA_DIRECTORIES);
    cluster.run("keygen --output new.key").expect_code(0);
    let action = "set-node-key --node 3 --public-key new.key.pub";
    (cluster.run(&format!(
        "admin create {CLUSTER} --sequence 1 -o key.json {action}"
    )))
    .expect_code(0);
    for operator in [1, 2] {
        run_as_operator(&cluster, operator, "sign key.json").expect_code(0);
    }
    run_plan(&cluster, "backup --last-command 1 --command key.json").expect_code(0);
    let record: serde_json::Value = cluster.read_file("record.json").parse().unwrap();
    let key = &record["command"]["action"]["start_era"]["node_keys"][3];
    assert!(
        cluster
            .read_file("new.key.pub")
            .contains(key.as_str().unwrap())
    );
}

#[test]
fn lost_retention_rule_and_funding_of_former_operators_are_repeated() {
    let cluster = Fixture::start_cluster(4);
    create_backup(&cluster);
    send_transfer(&cluster, 1);
    send_transfer(&cluster, 2);
    let height = &send_transfer(&cluster, 3)["height"];
    execute_command(
        &cluster,
        &format!("set-retention --prune-below-height {height}"),
    )
    .expect_code(0);
    let set_threshold = |threshold: u32| {
        let spec: ClusterSpec = toml::from_str(&cluster.read_file("cluster.toml")).unwrap();
        let keys = spec.operators.keys.iter();
        let keys: String = keys.map(|key| format!(" --operator {key}")).collect();
        execute_command(
            &cluster,
            &format!("set-operators --threshold {threshold} {keys}"),
        )
        .expect_code(0);
    };
    set_threshold(1);
    let name = create_command(&cluster, FUNDING);
    for step in ["sign", "submit"] {
        run_as_operator(&cluster, 1, &format!("{step} {name}")).expect_code(0);
    }
    set_threshold(2);
    remove_directories(&cluster, &DATA_DIRECTORIES);
    let options = "--last-command 4 --command command-1.json --command command-3.json";
    (cluster.run(&format!("local resume --dir . --backup backup {options}"))).expect_code(0);
    assert_eq!(cluster.get_balance(2), "8654321.09");
}

#[test]
fn commands_of_a_lost_era_need_its_record_on_an_older_base() {
    let cluster = Fixture::start_cluster(4);
    create_backup(&cluster);
    std::fs::rename(cluster.get_path("backup"), cluster.get_path("older")).unwrap();
    send_transfer(&cluster, 1);
    create_backup(&cluster);
    execute_command(&cluster, FUNDING).expect_code(0);
    remove_directories(&cluster, &DATA_DIRECTORIES);
    // The plan is deterministic, so this is the record of the first resumption.
    let plan = "resume plan backup --last-command 1 --command command-1.json --base base --output record.json";
    cluster.run(&format!("{plan} {CLUSTER}")).expect_code(0);
    (cluster.run("local resume --dir . --backup backup --last-command 1 --command command-1.json"))
        .expect_code(0);
    remove_directories(&cluster, &DATA_DIRECTORIES);

    let plan = format!(
        "resume plan older --last-command 2 --base second --output second.json --json {CLUSTER}"
    );
    cluster
        .run(&plan)
        .expect_error(2, "era 1 is lost as a whole");
    let report = (cluster.run(&format!("{plan} --omit-sealed-commands"))).expect_json(0);
    // That is the start of era 1.
    assert_eq!(report["command_count"], 1);
    (cluster.run("local resume --dir . --backup older --last-command 2 --command record.json"))
        .expect_code(0);
    assert_eq!(cluster.get_balance(2), "8654321.09");
}
