//! The files and statements that a plan refuses, so that no command executes twice, in part, or for the
//! first time.

use serde_json::{Value, json};

use super::{
    DATA_DIRECTORIES, create_backup, remove_directories, run_plan, send_transfer, verify_receipt,
};
use crate::administration::commands::{CLUSTER, execute_command, run_as_operator};
use crate::fixture::{Fixture, Run};
use crate::ledger::reports::{ONLINE, read_ledger, select_fields};
use crate::ledger::watch::read_lines;

fn resume_from_backup(cluster: &Fixture, options: &str) {
    (cluster.run(&format!("local resume --dir . --backup backup {options}"))).expect_code(0);
}

fn fund_bank(cluster: &Fixture, amount: u32) {
    execute_command(
        cluster,
        &format!("fund --bank bank-2 --amount {amount}.00+EUR"),
    )
    .expect_code(0);
}

pub fn get_next_sequence(cluster: &Fixture) -> Value {
    run_as_operator(cluster, 1, "sequence").expect_json(0)["sequence"].take()
}

/// Signs and submits `action` under the number `sequence`, in the file `early-<sequence>.json`.
pub fn submit_early_command(cluster: &Fixture, sequence: u64, action: &str) -> Run {
    let name = format!("early-{sequence}.json");
    let create = format!("admin create {CLUSTER} --sequence {sequence} -o {name} {action}");
    cluster.run(&create).expect_code(0);
    for operator in [1, 2] {
        run_as_operator(cluster, operator, &format!("sign {name}")).expect_code(0);
    }
    run_as_operator(cluster, 1, &format!("submit {name}"))
}

fn list_statuses(cluster: &Fixture) -> Value {
    let commands = read_ledger(cluster, ONLINE, "commands")["commands"].take();
    select_fields(&commands, "sequence status")
}

#[test]
fn plan_accounts_for_every_number_up_to_the_stated_last_one() {
    let cluster = Fixture::start_cluster(4);
    create_backup(&cluster);
    (1..=3).for_each(|amount| fund_bank(&cluster, amount));
    remove_directories(&cluster, &DATA_DIRECTORIES);
    let second = "--command command-2.json";
    for (options, expected) in [
        (String::new(), "with --last-command"),
        (second.to_owned(), "with --last-command"),
        (
            format!("{second} --last-command 3"),
            "commands 1,3 are missing",
        ),
        (
            format!("{second} --last-command 1 --omit-command 1"),
            "command 2 is later than",
        ),
        (
            format!("{second} --last-command 3 --omit-command 1"),
            "commands 3 are missing",
        ),
        (
            "--last-command 2027011001".to_owned(),
            "would skip 2027011001 command numbers",
        ),
        (
            format!("--last-command {0} --omit-command 1-{0}", u64::MAX),
            "would skip",
        ),
        (
            "--last-command 0 --era 65535".to_owned(),
            "would skip 65534",
        ),
        (
            "--last-command 3 --omit-command 3-1".to_owned(),
            "ends before its start",
        ),
    ] {
        run_plan(&cluster, &format!("backup {options}")).expect_error(2, expected);
    }
    resume_from_backup(
        &cluster,
        &format!("{second} --last-command 3 --omit-command 1,3"),
    );
    assert_eq!(cluster.get_balance(2), "1000002.00");
    assert_eq!(get_next_sequence(&cluster), 5);
}

#[test]
fn early_command_stays_rejected_and_keeps_its_number() {
    let cluster = Fixture::start_cluster(4);
    for sequence in [2, 5, 2_027_011_001] {
        submit_early_command(&cluster, sequence, "suspend-bank --bank bank-1").expect_code(1);
    }
    create_backup(&cluster);
    submit_early_command(&cluster, 7, "suspend-bank --bank bank-1").expect_code(1);
    fund_bank(&cluster, 1);
    remove_directories(&cluster, &DATA_DIRECTORIES);
    let options = "--last-command 1 --command command-1.json";
    for (sequence, expected) in [
        (2, "command 2 was rejected"),
        (2_027_011_001, "command 2027011001 was rejected"),
        (7, "command 7 is later than --last-command 1"),
    ] {
        run_plan(
            &cluster,
            &format!("backup {options} --command early-{sequence}.json"),
        )
        .expect_error(2, expected);
    }
    resume_from_backup(&cluster, options);
    fund_bank(&cluster, 4);
    assert_eq!(get_next_sequence(&cluster), 6);
    let statuses = list_statuses(&cluster);
    assert_eq!(
        json!(statuses.as_array().unwrap()[..5]),
        json!([
            [1, "executed"],
            [2, "rejected"],
            [3, "executed"],
            [4, "executed"],
            [5, "rejected"]
        ])
    );
    send_transfer(&cluster, 1);
}

/// The second file of number 2 stands for a command that has executed in an era of rule version 4.
#[test]
fn early_number_may_have_been_used_again_in_a_lost_era() {
    let cluster = Fixture::start_cluster(4);
    submit_early_command(&cluster, 2, "suspend-bank --bank bank-1").expect_code(1);
    create_backup(&cluster);
    remove_directories(&cluster, &DATA_DIRECTORIES);
    resume_from_backup(&cluster, "--last-command 0");
    remove_directories(&cluster, &DATA_DIRECTORIES);
    let create = format!("admin create {CLUSTER} --sequence 2 -o reused.json fund --bank bank-2");
    let mut create = cluster.build_command(&create);
    assert!(
        create
            .args(["--amount", "3.00 EUR"])
            .output()
            .unwrap()
            .status
            .success()
    );
    for operator in [1, 2] {
        run_as_operator(&cluster, operator, "sign reused.json").expect_code(0);
    }
    run_plan(&cluster, "backup --last-command 2").expect_error(2, "commands 2 are missing");
    run_plan(&cluster, "backup --last-command 2 --command early-2.json")
        .expect_error(2, "command 2 was rejected");
    resume_from_backup(&cluster, "--last-command 2 --command reused.json");
    assert_eq!(cluster.get_balance(2), "1000003.00");
}

#[test]
fn command_that_an_era_has_rolled_back_never_executes() {
    let cluster = Fixture::start_cluster(4);
    create_backup(&cluster);
    std::fs::rename(cluster.get_path("backup"), cluster.get_path("older")).unwrap();
    fund_bank(&cluster, 1);
    create_backup(&cluster);
    (2..=6).for_each(|sequence| fund_bank(&cluster, 10u32.pow(sequence - 1)));
    remove_directories(&cluster, &DATA_DIRECTORIES);
    // Era 1 skips number 2, repeats 3, and takes 4, although the operators had used 4 to 6 too.
    let options = "--last-command 3 --omit-command 2 --command command-3.json";
    run_plan(&cluster, &format!("backup {options}")).expect_code(0);
    std::fs::copy(
        cluster.get_path("record.json"),
        cluster.get_path("era-1.json"),
    )
    .unwrap();
    resume_from_backup(&cluster, options);
    cluster.get_balance(2);
    remove_directories(&cluster, &[]);
    (cluster.run(&format!("backup create node-0/data newer {CLUSTER}"))).expect_code(0);
    remove_directories(&cluster, &DATA_DIRECTORIES);

    let older = "older --command era-1.json";
    for (source, sequence, expected) in [
        ("newer", 2, "command 2 was rejected"),
        ("newer", 4, "another command has its number"),
        ("newer", 5, "command 5 was rolled back by era 1"),
        ("backup", 2, "command 2 was rolled back by era 1"),
        ("backup", 4, "another command has its number"),
        ("backup", 6, "command 6 was rolled back by era 1"),
        (older, 1, "whether era 1 has kept or rolled back command 1"),
        (older, 2, "whether era 1 has kept or rolled back command 2"),
        (older, 5, "command 5 was rolled back by era 1"),
    ] {
        let options = format!("{source} --last-command 6 --command command-{sequence}.json");
        run_plan(&cluster, &options).expect_error(2, expected);
    }
    let options = "--last-command 4 --command command-1.json --command command-3.json";
    run_plan(&cluster, &format!("backup {options}")).expect_code(0);
    let waivers = "--kept-command 1 --omit-command 2";
    (cluster.run(&format!(
        "local resume --dir . --backup {older} {options} {waivers}"
    )))
    .expect_code(0);
    assert_eq!(cluster.get_balance(2), "1000101.00");
}

#[test]
fn command_that_a_later_era_has_omitted_does_not_return_from_an_earlier_record() {
    let cluster = Fixture::start_cluster(4);
    create_backup(&cluster);
    fund_bank(&cluster, 1);
    for (options, expected) in [
        ("--last-command 1 --command command-1.json", "1000001.00"),
        ("--last-command 2 --omit-command 1", "1000000.00"),
        ("--last-command 3", "1000000.00"),
    ] {
        remove_directories(&cluster, &DATA_DIRECTORIES);
        resume_from_backup(&cluster, options);
        assert_eq!(cluster.get_balance(2), expected, "{options}");
    }
}

#[test]
fn batch_without_its_file_is_refused_and_never_reads_as_executed() {
    let cluster = Fixture::start_cluster(4);
    create_backup(&cluster);
    cluster.run("keygen --output new.key").expect_code(0);
    let rows = "register-bank,new-bank,new.key.pub,,\nfund,bank-2,,5.00,EUR";
    cluster.write_file(
        "batch.csv",
        &format!("action,bank,public_key,amount,currency\n{rows}\n"),
    );
    execute_command(&cluster, "batch batch.csv").expect_code(0);
    remove_directories(&cluster, &DATA_DIRECTORIES);
    run_plan(&cluster, "backup --last-command 1").expect_error(2, "command 1 is a batch");
    run_plan(&cluster, "backup --last-command 1 --command command-1.json").expect_code(0);

    resume_from_backup(&cluster, "--last-command 1 --omit-command 1");
    assert_eq!(cluster.get_balance(2), "1000000.00");
    assert_eq!(
        list_statuses(&cluster),
        json!([[1, "rejected"], [2, "executed"]])
    );
    let submission = run_as_operator(&cluster, 1, "submit command-1.json").expect_json(1);
    assert!(
        submission
            .to_string()
            .contains("only this batch's changes of members")
    );
    (cluster.run_as_bank(1, "transfer send --to new-bank --amount 1")).expect_code(0);
    let lines = read_lines(&cluster, ONLINE);
    assert_eq!(lines[0]["status"], "rejected");

    // The operators may have signed its funding anew by now.
    remove_directories(&cluster, &DATA_DIRECTORIES);
    run_plan(&cluster, "backup --last-command 2 --command command-1.json")
        .expect_error(2, "command 1 was rolled back by era 1");
    run_plan(&cluster, "backup --last-command 2").expect_code(0);
}

#[test]
fn withdrawal_without_cover_at_the_base_needs_consent() {
    let cluster = Fixture::start_cluster(4);
    create_backup(&cluster);
    send_transfer(&cluster, 20);
    execute_command(&cluster, "withdraw --bank bank-2 --amount 1000020.00+EUR").expect_code(0);
    remove_directories(&cluster, &DATA_DIRECTORIES);
    let options = "backup --last-command 1 --command command-1.json";
    run_plan(&cluster, options).expect_error(2, "withdraws 20.00 EUR more than bank-2 has");
    run_plan(&cluster, &format!("{options} --allow-overdraft 1")).expect_code(0);
}

#[test]
fn advice_on_a_rolled_back_receipt_resends_only_what_had_settled() {
    let cluster = Fixture::start_cluster(4);
    send_transfer(&cluster, 1);
    create_backup(&cluster);
    send_transfer(&cluster, 1);
    send_transfer(&cluster, 2);
    let send = |number: u32, options: &str| {
        let receipt = format!("--receipt receipt-{number}.json");
        cluster.run_as_bank(1, &format!("transfer send --to bank-2 {options} {receipt}"))
    };
    send(3, "--amount 2000000").expect_code(1);
    send(4, "--amount 4 --two-phase --expires-in 1h");
    remove_directories(&cluster, &DATA_DIRECTORIES);
    resume_from_backup(&cluster, "--last-command 0");
    for (number, status, action, text) in [
        (1, "settled", "none", "that stays true"),
        (2, "settled", "resend", "again under the same id"),
        (
            3,
            "rejected",
            "do_not_resend",
            "was rejected (insufficient_funds): do not resend",
        ),
        (
            4,
            "pending",
            "resend_unless_ended",
            "unless it then expired",
        ),
    ] {
        let run = verify_receipt(&cluster, number);
        assert!(run.stderr.contains(text), "{run:#?}");
        let report = run.expect_json(1);
        assert_eq!(report["reason"], "rolled_back");
        let advice = select_fields(&report["advice"], "former_status action");
        assert_eq!(advice, json!([[status, action]]));
    }
}
