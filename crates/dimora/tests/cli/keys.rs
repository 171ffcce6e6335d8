//! The rotation of a bank's key with an overlap, and keys in a PKCS #11 token.

use std::process::Command;

use serde_json::json;

use crate::fixture::{Fixture, Run, wait_until};
use crate::gateway_fixture::Gateway;

const OPERATOR_KEYS: [&str; 2] = ["operators/operator-1.key", "operators/operator-2.key"];

fn execute_action(run: impl Fn(&str) -> Run, sequence: u32, action: &str, keys: &[&str]) {
    let run_step = |step: String| drop(run(&format!("admin {step}")).expect_code(0));
    let file = format!("{sequence}.json --cluster cluster.toml");
    run_step(format!(
        "create --sequence {sequence} --output {file} {action}"
    ));
    keys.iter()
        .for_each(|key| run_step(format!("sign {file} --key {key}")));
    run_step(format!("submit {file} --key {}", keys[0]));
    run("cluster update --cluster cluster.toml").expect_code(0);
}

#[test]
fn both_keys_pay_until_the_overlap_ends() {
    let fixture = Fixture::start_cluster(4);
    let old_gateway = Gateway::start(&fixture, 1);
    let send_payment = |gateway: &Gateway, id: &str, status| {
        gateway.post_json(
            "/v1/transfers",
            &json!({"id": id, "payee": "bank-2", "amount": "1", "currency": "EUR"}),
            status,
        )
    };
    fixture.run("keygen --output banks/new.key").expect_code(0);
    let operands = "--bank bank-1 --public-key banks/new.key.pub";
    execute_action(
        |it| fixture.run(it),
        1,
        &format!("add-bank-key {operands}"),
        &OPERATOR_KEYS,
    );
    let new_gateway = Gateway::start_with_options(&fixture, "--key banks/new.key");
    send_payment(&old_gateway, "A", 200);
    assert_eq!(send_payment(&new_gateway, "A", 200)["is_duplicate"], true);
    let cluster = dimora_types::ClusterFile::from_toml(&fixture.read_file("cluster.toml")).unwrap();
    let directory: &dimora_types::Directory = cluster.directory();
    assert_eq!(
        dimora_types::decode::<dimora_types::Directory>(&dimora_types::encode(directory)).unwrap(),
        *directory
    );

    execute_action(
        |it| fixture.run(it),
        2,
        &format!("set-bank-key {operands}"),
        &OPERATOR_KEYS,
    );
    send_payment(&new_gateway, "B", 200);
    send_payment(&old_gateway, "C", 403);
    wait_until("the old key is not ready", || {
        old_gateway.send_request("GET", "/ready", &[], "").status() == 503
    });
    assert_eq!(fixture.get_balance(2), "1000002.00");
}

#[test]
#[ignore = "needs SoftHSM under SOFTHSM_ROOT, as .ci/check-pkcs11 provides"]
fn bank_and_operator_sign_in_a_pkcs11_token() {
    let root = std::env::var("SOFTHSM_ROOT").unwrap();
    let module = format!(
        "{root}/usr/lib/{}-linux-gnu/softhsm/libsofthsm2.so",
        std::env::consts::ARCH
    );
    let fixture = Fixture::start_cluster(4);
    let tokens = tempfile::tempdir().unwrap();
    fixture.write_file(
        "softhsm.conf",
        &format!("directories.tokendir = {}\n", tokens.path().display()),
    );
    let run_program = |command: &mut Command| {
        Run::from(
            command
                .env("SOFTHSM2_CONF", fixture.get_path("softhsm.conf"))
                .output()
                .unwrap(),
        )
    };
    let arguments = "--init-token --free --label test --pin 1234 --so-pin 5678 --module";
    run_program(
        Command::new(format!("{root}/usr/bin/softhsm2-util"))
            .args(arguments.split(' '))
            .arg(&module),
    )
    .expect_code(0);
    let run = |arguments: &str| run_program(&mut fixture.build_command(arguments));
    fixture.write_file("pin", "1234\n");
    for label in ["bank", "operator"] {
        fixture.write_file(
            &format!("{label}.pkcs11"),
            &format!("module = '{module}'\ntoken = 'test'\nlabel = '{label}'\npin_file = 'pin'"),
        );
        run(&format!("keygen --output {label}.pkcs11")).expect_code(0);
    }
    let keys = [OPERATOR_KEYS[0], OPERATOR_KEYS[1], "operator.pkcs11"];
    execute_action(
        run,
        1,
        "set-operators --threshold 1 --operator operator.pkcs11.pub",
        &keys,
    );
    execute_action(
        run,
        2,
        "add-bank-key --bank bank-1 --public-key bank.pkcs11.pub",
        &keys[2..],
    );
    let send = "transfer send --to bank-2 --amount 1 --cluster cluster.toml --key bank.pkcs11";
    run(send).expect_code(0);
    let configuration = fixture.get_path("softhsm.conf");
    let variables = [("SOFTHSM2_CONF", configuration.as_path())];
    let gateway = Gateway::start_with_variables(&fixture, "--key bank.pkcs11", &variables);
    let wait_for_readiness = |text: &str| {
        wait_until(text, || {
            let response = gateway.send_request("GET", "/ready", &[], "");
            response
                .into_body()
                .read_to_string()
                .unwrap()
                .contains(text)
        });
    };
    wait_for_readiness("ready\n");
    fixture.write_file("pin", "4321\n");
    run(send).expect_error(2, "PIN");
    assert_eq!(fixture.get_balance(2), "1000001.00");

    // Without its objects the token fails to sign, and the gateway logs in again.
    let token = std::fs::read_dir(tokens.path()).unwrap().next().unwrap();
    let paths = std::fs::read_dir(token.unwrap().path()).unwrap();
    let mut paths: Vec<_> = paths.map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| {
        path.extension().is_some_and(|it| it == "object") && !path.ends_with("token.object")
    });
    paths
        .iter()
        .for_each(|path| std::fs::remove_file(path).unwrap());
    wait_for_readiness("has rejected the PIN");
    // The search for the key follows a successful login.
    fixture.write_file("pin", "1234\n");
    wait_for_readiness("0 Ed25519 objects");
}
