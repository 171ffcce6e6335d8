//! The commands that a record repeats.

use dimora_types::{Amount, Currency, Money, encode};

use super::{DATA_DIRECTORIES, create_backup, remove_directories, send_transfer};
use crate::administration::commands::{CLUSTER, execute_command, run_as_operator};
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
    let plan = "resume plan backup --command command-1.json --base base --output record.json";
    cluster.run(&format!("{plan} {CLUSTER}")).expect_code(0);
    for operator in [1, 2] {
        let review = run_as_operator(&cluster, operator, "sign record.json").expect_code(0);
        assert!(review.stdout.contains("7654321.09"), "{review:?}");
    }
    let mut record: serde_json::Value = cluster.read_file("record.json").parse().unwrap();
    record["sealing_key"] = "11".repeat(32).into();
    cluster.write_file("altered.json", &record.to_string());
    run_as_operator(&cluster, 1, "sign altered.json").expect_error(2, "sealing_key");

    (cluster.run("local resume --dir . --backup backup --command command-1.json")).expect_code(0);
    assert_eq!(cluster.get_balance(2), "8654322.09");
    cluster
        .run("cluster update --cluster bank.toml")
        .expect_code(0);
    assert!(cluster.read_file("bank.toml").contains("start_era"));
    for name in ["bank.toml", "cluster.toml"] {
        assert_funding_is_unreadable(&cluster.read_file(name));
    }
}

#[test]
fn plan_warns_of_a_missing_command_before_a_supplied_one() {
    let cluster = Fixture::start_cluster(4);
    send_transfer(&cluster, 1);
    create_backup(&cluster);
    execute_command(&cluster, "withdraw --bank bank-2 --amount 5.00+EUR").expect_code(0);
    execute_command(&cluster, FUNDING).expect_code(0);
    remove_directories(&cluster, &DATA_DIRECTORIES);
    let run_plan = |name: &str, options: &str| {
        let plan = format!("resume plan backup {options} --base {name} --output {name}.json");
        cluster.run(&format!("{plan} {CLUSTER}")).expect_code(0)
    };

    let partial = run_plan("partial", "--command command-2.json");
    let warning = "the commands from number 1 to 1 are missing";
    assert!(partial.stderr.contains(warning), "{partial:?}");
    let whole = run_plan("whole", "--command command-1.json --command command-2.json");
    assert!(!whole.stderr.contains("are missing"), "{whole:?}");
}

/// A known issue: no source shows that the command has existed.
#[test]
#[should_panic(expected = "the last command is rolled back without a warning")]
fn plan_warns_of_a_missing_command_after_the_supplied_ones() {
    let cluster = Fixture::start_cluster(4);
    send_transfer(&cluster, 1);
    create_backup(&cluster);
    execute_command(&cluster, FUNDING).expect_code(0);
    execute_command(&cluster, "withdraw --bank bank-2 --amount 5.00+EUR").expect_code(0);
    remove_directories(&cluster, &DATA_DIRECTORIES);
    let plan = "resume plan backup --command command-1.json --base base --output record.json";
    let run = cluster.run(&format!("{plan} {CLUSTER}")).expect_code(0);
    assert!(
        run.stderr.contains("the commands from number 2"),
        "the last command is rolled back without a warning"
    );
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
    let plan = "resume plan backup --command command-1.json --base base --output record.json";
    cluster.run(&format!("{plan} {CLUSTER}")).expect_code(0);
    (cluster.run("local resume --dir . --backup backup --command command-1.json")).expect_code(0);
    remove_directories(&cluster, &DATA_DIRECTORIES);

    let plan = format!("resume plan older --base second --output second.json --json {CLUSTER}");
    cluster
        .run(&plan)
        .expect_error(2, "era 1 is lost as a whole");
    let report = (cluster.run(&format!("{plan} --omit-sealed-commands"))).expect_json(0);
    // That is the start of era 1.
    assert_eq!(report["command_count"], 1);
    (cluster.run("local resume --dir . --backup older --command record.json")).expect_code(0);
    assert_eq!(cluster.get_balance(2), "8654321.09");
}
