//! A bank's second key, and keys in a PKCS #11 token.

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::json;

use crate::administration::commands::{create_command, execute_command};
use crate::fixture::{Fixture, Run, wait_until};
use crate::gateway::fixture::Gateway;

/// Where Debian's package `softhsm2` installs it.
const SOFTHSM_MODULE: &str = "/usr/lib/softhsm/libsofthsm2.so";

fn pay_one_euro(gateway: &Gateway, id: &str, expected_status: u16) {
    let body = json!({"id": id, "payee": "bank-2", "amount": "1", "currency": "EUR", "details": {"Cdtr": {"Nm": "Ann"}}});
    gateway.post_json("/v1/transfers", &body, expected_status);
}

#[test]
fn bank_changes_its_key_without_a_failed_payment() {
    let fixture = Fixture::start_cluster(4);
    let change_key = |action: &str, name: &str| {
        execute_command(
            &fixture,
            &format!("{action} --bank bank-1 --public-key banks/{name}.key.pub"),
        )
    };
    let old_gateway = Gateway::start(&fixture, 1);
    for name in ["unused", "new"] {
        (fixture.run(&format!("keygen --output banks/{name}.key"))).expect_code(0);
        change_key("add-bank-key", name).expect_code(0);
    }
    // The second key is part of the state that a node stores.
    fixture.run("local stop --dir .").expect_code(0);
    fixture.run("local start --dir .").expect_code(0);
    let new_gateway = Gateway::start_with_options(&fixture, "--key banks/new.key");
    let get_readiness = |gateway: &Gateway| gateway.send_request("GET", "/ready", &[], "").status();
    wait_until("the old gateway has reconnected", || {
        get_readiness(&old_gateway) == 200
    });
    pay_one_euro(&old_gateway, "T:first", 200);
    pay_one_euro(&new_gateway, "T:first", 200);
    let read_balance = "account balance --cluster cluster.toml --bank-id 1 --key banks/unused.key";
    fixture.run(read_balance).expect_error(2, "key");

    let is_done = AtomicBool::new(false);
    let payment_count = std::thread::scope(|scope| {
        let payer = scope.spawn(|| {
            let numbers = (1..).take_while(|_| !is_done.load(Ordering::Relaxed));
            numbers
                .map(|it| pay_one_euro(&new_gateway, &format!("T{it}"), 200))
                .count()
        });
        let change = change_key("set-bank-key", "new");
        is_done.store(true, Ordering::Relaxed);
        change.expect_code(0);
        payer.join().unwrap()
    });
    pay_one_euro(&new_gateway, "T:last", 200);
    assert_eq!(
        fixture.get_balance(2),
        format!("{}.00", 1_000_002 + payment_count)
    );
    wait_until("the old gateway is not ready", || {
        get_readiness(&old_gateway) == 503
    });
    // The requests that a former key has signed must not become valid again.
    change_key("add-bank-key", "unused").expect_code(1);
}

#[test]
#[ignore = "needs SoftHSM, which .ci/run installs"]
fn bank_and_operator_sign_in_a_pkcs11_token() {
    let fixture = Fixture::start_cluster(4);
    let tokens = tempfile::tempdir().unwrap();
    let configuration = fixture.get_path("softhsm.conf");
    fixture.write_file(
        "softhsm.conf",
        &format!("directories.tokendir = {}\n", tokens.path().display()),
    );
    let run_program = |command: &mut Command| {
        Run::from(
            command
                .env("SOFTHSM2_CONF", &configuration)
                .output()
                .unwrap(),
        )
    };
    let arguments = "--init-token --free --label test --pin 1234 --so-pin 5678";
    run_program(Command::new("softhsm2-util").args(arguments.split(' '))).expect_code(0);
    let run = |arguments: &str| run_program(&mut fixture.build_command(arguments));
    fixture.write_file("pin", "1234\n");
    for label in ["bank", "operator"] {
        let location = format!(
            "module = '{SOFTHSM_MODULE}'\ntoken = 'test'\nlabel = '{label}'\npin_file = 'pin'"
        );
        fixture.write_file(&format!("{label}.pkcs11"), &location);
        run(&format!("keygen --output {label}.pkcs11")).expect_code(0);
    }
    execute_command(
        &fixture,
        "add-bank-key --bank bank-1 --public-key bank.pkcs11.pub",
    )
    .expect_code(0);
    let send = "transfer send --to bank-2 --amount 1 --cluster cluster.toml --key bank.pkcs11";
    run(send).expect_code(0);
    let options = "--key bank.pkcs11 --details-secret banks/details-1.secret";
    let gateway =
        Gateway::start_with_variables(&fixture, options, &[("SOFTHSM2_CONF", &configuration)]);
    pay_one_euro(&gateway, "T1", 200);
    assert_eq!(fixture.get_balance(2), "1000002.00");

    let name = create_command(
        &fixture,
        "set-operators --threshold 1 --operator operator.pkcs11.pub",
    );
    let keys = [
        "operators/operator-1.key",
        "operators/operator-2.key",
        "operator.pkcs11",
    ];
    for key in keys {
        run(&format!(
            "admin sign {name} --cluster cluster.toml --key {key}"
        ))
        .expect_code(0);
    }
    run(&format!(
        "admin submit {name} --cluster cluster.toml --key {}",
        keys[0]
    ))
    .expect_code(0);

    // A token that was briefly away signs again.
    let wait_for_readiness = |status: u16| {
        wait_until("the readiness changes", || {
            gateway.send_request("GET", "/ready", &[], "").status() == status
        });
    };
    let other_path = tokens.path().with_extension("away");
    std::fs::rename(tokens.path(), &other_path).unwrap();
    wait_for_readiness(503);
    gateway.get_json("/v1/accounts", 503);
    std::fs::rename(&other_path, tokens.path()).unwrap();
    wait_for_readiness(200);

    fixture.write_file("pin", "4321\n");
    run(send).expect_error(2, "PIN");
    // Without its objects the token fails to sign, and the gateway logs in again.
    let token = std::fs::read_dir(tokens.path()).unwrap().next().unwrap();
    for entry in std::fs::read_dir(token.unwrap().path()).unwrap() {
        let path = entry.unwrap().path();
        if path.extension().is_some_and(|it| it == "object") && !path.ends_with("token.object") {
            std::fs::remove_file(path).unwrap();
        }
    }
    let wait_for_cause = |text: &str| {
        wait_until(text, || {
            let response = gateway.send_request("GET", "/ready", &[], "");
            response
                .into_body()
                .read_to_string()
                .unwrap()
                .contains(text)
        });
    };
    wait_for_cause("has rejected the PIN");
    // The search for the key follows a successful login.
    fixture.write_file("pin", "1234\n");
    wait_for_cause("0 Ed25519 objects");
}
