use std::process::Stdio;

use dimora_types::ClusterSpec;
use serde_json::Value;

use crate::fixture::{Fixture, Run};

pub const CLUSTER: &str = "--cluster cluster.toml";

pub fn run_as_operator(cluster: &Fixture, number: u32, arguments: &str) -> Run {
    cluster.run(&format!(
        "admin {arguments} --json {CLUSTER} --key operators/operator-{number}.key"
    ))
}

/// Writes the next command, unsigned, and returns the name of its file. `action` is split at
/// whitespace, and a `+` in it stands for a space inside an argument.
pub fn create_command(cluster: &Fixture, action: &str) -> String {
    let sequence = &run_as_operator(cluster, 1, "sequence").expect_json(0)["sequence"];
    let name = format!("command-{sequence}.json");
    let mut command = cluster.build_command(&format!(
        "admin create {CLUSTER} --sequence {sequence} -o {name}"
    ));
    let output = command
        .args(action.split_whitespace().map(|word| word.replace('+', " ")))
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    name
}

pub fn create_signed_command(cluster: &Fixture, action: &str) -> String {
    let name = create_command(cluster, action);
    for operator in [1, 2] {
        run_as_operator(cluster, operator, &format!("sign {name}")).expect_code(0);
    }
    name
}

pub fn execute_command(cluster: &Fixture, action: &str) -> Run {
    let name = create_signed_command(cluster, action);
    run_as_operator(cluster, 1, &format!("submit {name}"))
}

/// Executes a command that `bank-<number>` must sign too, such as the registration of its branch.
pub fn execute_with_consent(cluster: &Fixture, action: &str, number: u32) {
    let name = create_command(cluster, action);
    for operator in [1, 2] {
        run_as_operator(cluster, operator, &format!("sign {name}")).expect_code(0);
    }
    (cluster.run_as_bank(number, &format!("admin sign {name}"))).expect_code(0);
    run_as_operator(cluster, 1, &format!("submit {name}")).expect_code(0);
}

/// Returns the transfer's reason, or its status if it has none.
fn send_from_bank(cluster: &Fixture, number: u32, amount: &str) -> Value {
    let run = cluster.run_as_bank(
        number,
        &format!("transfer send --to bank-1 --amount {amount}"),
    );
    let result: Value = serde_json::from_str(&run.stdout).unwrap_or_else(|_| panic!("{run:#?}"));
    result[if result["reason"].is_null() {
        "status"
    } else {
        "reason"
    }]
    .clone()
}

#[test]
fn a_bank_is_registered_funded_limited_suspended_and_rekeyed() {
    let cluster = Fixture::start_cluster(4);
    let execute = |action: &str| execute_command(&cluster, action).expect_code(0);
    for number in [4, 5] {
        cluster
            .run(&format!("keygen --output banks/bank-{number}.key"))
            .expect_code(0);
    }
    let stale_file = cluster.read_file("cluster.toml");
    execute("register-bank --name New+Bank --bic NEWBZZ22 --public-key banks/bank-4.key.pub");
    cluster.run("keygen --output branch.key").expect_code(0);
    let action = "register-bank --name Branch --bic NEWBZZ22500 --public-key branch.key.pub";
    let name = create_command(&cluster, action);
    for operator in [1, 2] {
        run_as_operator(&cluster, operator, &format!("sign {name}")).expect_code(0);
    }
    let submit_branch = || run_as_operator(&cluster, 1, &format!("submit {name}"));
    submit_branch().expect_error(2, "is a branch of a registered bank");
    (cluster.run(&format!(
        "admin sign {name} {CLUSTER} --key banks/bank-4.key"
    )))
    .expect_code(0);
    submit_branch().expect_code(0);
    execute("fund --bank NEWBZZ22 --amount 100+EUR");
    assert_eq!(send_from_bank(&cluster, 4, "60"), "settled");
    assert_eq!(send_from_bank(&cluster, 4, "60"), "insufficient_funds");

    let result =
        execute_command(&cluster, "withdraw --bank new+bank --amount 41+EUR").expect_json(1);
    assert!(
        result["reason"]
            .as_str()
            .unwrap()
            .contains("only 40.00 EUR")
    );
    execute("withdraw --bank NEWBZZ22 --amount 40+EUR");
    execute("set-credit-limit --bank NEWBZZ22 --amount 70+EUR");
    assert_eq!(send_from_bank(&cluster, 4, "60"), "settled");

    execute("suspend-bank --bank NEWBZZ22");
    assert_eq!(send_from_bank(&cluster, 4, "1"), "payer_suspended");
    execute("resume-bank --bank NEWBZZ22");
    execute("set-bank-key --bank NEWBZZ22 --public-key banks/bank-5.key.pub");

    // The nodes start from the updated cluster file, and must derive the same genesis from it.
    cluster.run("local stop --dir .").expect_code(0);
    cluster.run("local start --dir .").expect_code(0);
    assert_eq!(send_from_bank(&cluster, 5, "1"), "settled");
    cluster
        .run_as_bank(4, "account balance --bank-id 4")
        .expect_error(2, "not the current key");

    cluster.write_file("cluster.toml", &stale_file);
    cluster
        .run_as_bank(1, "transfer send --to NEWBZZ22 --amount 5")
        .expect_code(0);
    let accounts = cluster
        .run_as_bank(5, "account balance --bank-id 4")
        .expect_json(0);
    assert_eq!(accounts[0]["balance"], "-56.00");
}

#[test]
fn copies_signed_apart_execute_once_and_an_altered_copy_not_at_all() {
    let cluster = Fixture::start_cluster(4);
    let name = create_command(&cluster, "fund --bank bank-1 --amount 5+EUR");
    for (operator, copy) in [(2, "a.json"), (3, "b.json")] {
        cluster.write_file(copy, &cluster.read_file(&name));
        run_as_operator(&cluster, operator, &format!("sign {copy}")).expect_code(0);
    }
    let shown = cluster
        .run(&format!("admin show a.json --json {CLUSTER}"))
        .expect_json(0);
    assert_eq!(shown["description"], "fund \"bank-1\" (id 1) with 5.00 EUR");
    assert_eq!(shown["signers"].as_array().unwrap().len(), 1);

    let signed = cluster.read_file("b.json");
    cluster.write_file("altered.json", &signed.replace("5.00 EUR", "6.00 EUR"));
    cluster.write_file(
        "version.json",
        &signed.replace("version\": 1", "version\": 2"),
    );
    let cases = [
        (
            "submit a.json a.json",
            1,
            "has 1 valid operator signatures, and needs 2",
        ),
        ("submit altered.json", 1, "has 0 valid operator signatures"),
        ("submit a.json altered.json", 2, "hold different commands"),
        ("sign version.json", 2, "format_version is 2"),
        (
            "sign missing.json",
            2,
            "cannot read command file missing.json",
        ),
    ];
    for (arguments, code, cause) in cases {
        run_as_operator(&cluster, 1, arguments).expect_error(code, cause);
    }
    for arguments in ["admin sign a.json", "admin submit a.json b.json"] {
        cluster
            .run_as_bank(1, arguments)
            .expect_error(2, "not the key of an operator");
    }

    let submit = || {
        run_as_operator(&cluster, 1, "submit a.json b.json --receipt receipt.json").expect_json(0)
    };
    assert_eq!(submit(), submit());
    cluster
        .run(&format!("verify receipt receipt.json {CLUSTER}"))
        .expect_code(0);
    assert_eq!(cluster.get_balance(1), "1000005.00");
}

#[test]
fn new_operators_replace_the_old_ones() {
    let cluster = Fixture::start_cluster(4);
    cluster
        .run("keygen --output operators/operator-4.key")
        .expect_code(0);
    let old_file = cluster.read_file("cluster.toml");
    let action = "set-operators --threshold 1 --operator operators/operator-4.key.pub";
    execute_command(&cluster, action).expect_error(2, "0 of the new operators have signed");
    run_as_operator(&cluster, 4, "sign command-1.json").expect_code(0);
    run_as_operator(&cluster, 1, "submit command-1.json").expect_code(0);

    let create =
        format!("admin create {CLUSTER} --sequence 2 -o suspend.json suspend-bank --bank 2");
    cluster.run(&create).expect_code(0);
    run_as_operator(&cluster, 1, "sign suspend.json").expect_error(2, "not the key of an operator");
    run_as_operator(&cluster, 4, "sign suspend.json").expect_code(0);
    run_as_operator(&cluster, 4, "submit suspend.json").expect_code(0);
    assert_eq!(send_from_bank(&cluster, 2, "1"), "payer_suspended");

    cluster.write_file("cluster.toml", &old_file);
    run_as_operator(&cluster, 1, "sequence")
        .expect_error(2, "belongs to no bank, operator or node");
}

#[test]
fn executed_command_exits_with_0_and_has_its_receipt_if_standard_output_fails() {
    let cluster = Fixture::start_cluster(4);
    let (reader, closed_pipe) = std::io::pipe().unwrap();
    drop(reader);
    let full_disk = std::fs::File::options().write(true).open("/dev/full");
    for stdout in [Stdio::from(full_disk.unwrap()), closed_pipe.into()] {
        let name = create_command(&cluster, "fund --bank bank-1 --amount 5+EUR");
        for operator in [1, 2] {
            run_as_operator(&cluster, operator, &format!("sign {name}")).expect_code(0);
        }
        let options = format!("{CLUSTER} --key operators/operator-1.key --receipt receipt-{name}");
        let mut command = cluster.build_command(&format!("admin submit {name} {options}"));
        Run::from(command.stdout(stdout).output().unwrap()).expect_error(0, "executed in block");
        cluster
            .run(&format!("verify receipt receipt-{name} {CLUSTER}"))
            .expect_code(0);
    }
    assert_eq!(cluster.get_balance(1), "1000010.00");
}

#[test]
fn repeated_change_of_operators_returns_its_result_to_new_and_removed_ones() {
    let cluster = Fixture::start_cluster(4);
    let mut action = "set-operators --threshold 17".to_owned();
    for number in 4..36 {
        cluster
            .run(&format!("keygen --output operators/operator-{number}.key"))
            .expect_code(0);
        action += &format!(" --operator operators/operator-{number}.key.pub");
    }
    let name = create_command(&cluster, &action);
    for operator in 1..36 {
        run_as_operator(&cluster, operator, &format!("sign {name}")).expect_code(0);
    }
    let submit = |operator| run_as_operator(&cluster, operator, &format!("submit {name}"));
    let result = submit(1).expect_json(0);
    for operator in [4, 1] {
        assert_eq!(submit(operator).expect_json(0), result);
    }
}

/// The repeat reads its key from a pipe, which holds it between its update of the file and its first request.
#[test]
fn repeat_exits_with_0_if_the_change_of_operators_executes_during_it() {
    let cluster = Fixture::start_cluster(4);
    let spec: ClusterSpec = toml::from_str(&cluster.read_file("cluster.toml")).unwrap();
    let keys = spec.operators.keys;
    let operators = format!("--operator {} --operator {}", keys[1], keys[0]);
    let name = create_signed_command(
        &cluster,
        &format!("set-operators --threshold 2 {operators}"),
    );
    let path = cluster.get_path("pipe.key");
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, 0o600.into()).unwrap();
    std::thread::scope(|scope| {
        let arguments = format!("admin submit {name} {CLUSTER} --key pipe.key --timeout 60s");
        let (cluster, path) = (&cluster, &path);
        // If the repeat ends early, this second reader keeps the writer from blocking.
        let open_pipe = move || std::fs::File::options().read(true).write(true).open(path);
        let repeat = scope.spawn(move || (cluster.run(&arguments), open_pipe()));
        let mut pipe = std::fs::File::options().write(true).open(path).unwrap();
        run_as_operator(cluster, 1, &format!("submit {name} --timeout 60s")).expect_code(0);
        let key = cluster.read_file("operators/operator-1.key");
        std::io::Write::write_all(&mut pipe, key.as_bytes()).unwrap();
        drop(pipe);
        repeat.join().unwrap().0.expect_code(0);
    });
}
