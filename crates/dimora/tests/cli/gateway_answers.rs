//! The gateway's answers say only what the ledger has decided, and come in time.

use std::io::{BufRead as _, BufReader};
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::time::Duration;

use dimora_client::{Client, ClientConfig, ClusterContext, Signer, read_wall_clock};
use dimora_gateway::account::AccountList;
use dimora_gateway::time::format_time;
use dimora_types::{
    Amount, BankId, ClusterFile, Currency, PublicKey, SecretKey, Signature, Transfer,
};
use serde_json::{Value, json};

use crate::admin::execute_command;
use crate::fixture::{Fixture, Run, format_id};
use crate::gateway_fixture::Gateway;

fn build_transfer(id: &str, payee: &str) -> Value {
    json!({ "id": id, "payee": payee, "amount": "1.00", "currency": "EUR" })
}

fn read_key(fixture: &Fixture) -> SecretKey {
    SecretKey::from_text(&fixture.read_file("banks/bank-1.key")).unwrap()
}

fn create_client(fixture: &Fixture, signer: impl Signer) -> Client {
    let cluster = ClusterFile::from_toml(&fixture.read_file("cluster.toml")).unwrap();
    let config = ClientConfig {
        timeout: Duration::from_secs(120),
        unavailable_timeout: None,
        probe_interval: None,
        ..ClientConfig::default()
    };
    Client::new(ClusterContext::new(cluster), signer, config).unwrap()
}

#[test]
fn bulk_request_looks_up_each_branch_once() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    let first_height = gateway.get_json("/v1/accounts", 200)["height"]
        .as_u64()
        .unwrap();
    let build_item =
        |index| build_transfer(&format!("T{index}"), &format!("DIMOZZ02A{:02}", index % 20));
    let mut transfers: Vec<_> = (0..500).map(build_item).collect();
    let response = gateway.post_json(
        "/v1/bulk-transfers",
        &json!({ "transfers": transfers }),
        200,
    );
    assert_eq!(response["counts"]["settled"], 500);
    // Lookups that wait for each other take one block each.
    let block_count = response["transfers"][0]["height"].as_u64().unwrap() - first_height;
    assert!(block_count < 500, "{block_count} blocks");

    transfers[300]["payee"] = json!("NONEZZ02ABC");
    let error = gateway.post_json(
        "/v1/bulk-transfers",
        &json!({ "transfers": transfers }),
        400,
    );
    assert!(
        error["message"]
            .as_str()
            .unwrap()
            .starts_with("transfers[300].payee"),
        "{error}"
    );
}

#[test]
fn status_of_a_transfer_that_was_not_executed_is_404() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    let mut transfer = build_transfer("A", "bank-2");
    transfer["created_at"] = json!(format_time(
        read_wall_clock().saturating_add(Duration::from_hours(1))
    ));
    gateway.post_json("/v1/transfers", &transfer, 409);
    let answer = gateway.get_json("/v1/transfers/A", 404);
    assert_eq!(
        [&answer["status"], &answer["amount"]],
        [&json!("unknown"), &Value::Null]
    );
}

#[test]
fn start_that_cannot_write_the_token_leaves_no_token_file() {
    let fixture = Fixture::start_cluster(4);
    let arguments = "gateway --listen 127.0.0.1:0 --cluster cluster.toml --key banks/bank-1.key";
    let output = Command::new("sh")
        .args([
            "-c",
            &format!("trap '' XFSZ; ulimit -f 0; exec \"$0\" {arguments}"),
        ])
        .arg(env!("CARGO_BIN_EXE_dimora"))
        .current_dir(fixture.get_path(""))
        .output();
    Run::from(output.unwrap()).expect_error(2, "token file");
    assert!(!fixture.get_path("banks/bank-1.token").exists());
    Gateway::start(&fixture, 1).get_json("/v1/accounts", 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn repeat_of_a_reference_that_was_sent_as_written_is_no_conflict() {
    const REFERENCE: &str = " Mu\u{308}ller";
    let fixture = Fixture::start_cluster(4);
    let (id, now) = (format_id(1), read_wall_clock());
    let transfer = Transfer {
        reference: REFERENCE.parse().unwrap(),
        ..Transfer::new(
            id.parse().unwrap(),
            BankId(2),
            Amount(100),
            Currency::EUR,
            now,
        )
    };
    let client = create_client(&fixture, read_key(&fixture));
    client.send_transfer(transfer).await.unwrap();
    let gateway = Gateway::start(&fixture, 1);
    let mut repeat = build_transfer(&id, "bank-2");
    repeat["reference"] = json!(REFERENCE);
    assert_eq!(
        gateway.post_json("/v1/transfers", &repeat, 200)["is_duplicate"],
        true
    );
    let bulk = json!({ "transfers": [repeat, build_transfer("B", "bank-2")] });
    let counts = gateway.post_json("/v1/bulk-transfers", &bulk, 200)["counts"].take();
    assert_eq!([&counts["settled"], &counts["duplicate"]], [2, 1]);
    repeat["amount"] = json!("2.00");
    gateway.post_json("/v1/transfers", &repeat, 409);
    assert_eq!(fixture.get_balance(1), "999998.00");
}

/// Calls `hook` with the number of each request that it is about to sign.
struct HookedSigner<F> {
    key: SecretKey,
    state: Mutex<(usize, F)>,
}

impl<F: FnMut(usize) + Send + 'static> Signer for HookedSigner<F> {
    fn public_key(&self) -> PublicKey {
        self.key.public_key()
    }

    fn sign(&self, message: &[u8]) -> std::io::Result<Signature> {
        // A handshake's message is longer.
        if message.len() == 32 {
            let (request_count, hook) = &mut *self.state.lock().unwrap();
            *request_count += 1;
            hook(*request_count);
        }
        Ok(self.key.sign_bytes(message))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn balances_and_suspension_are_of_one_block() {
    let fixture = std::sync::Arc::new(Fixture::start_cluster(4));
    let (sender, receiver) = std::sync::mpsc::channel();
    let weak_fixture = std::sync::Arc::downgrade(&fixture);
    let hook = move |request_number| {
        if request_number == 2 {
            let run = execute_command(
                &weak_fixture.upgrade().unwrap(),
                "suspend-bank --bank bank-1",
            );
            sender
                .send(run.expect_json(0)["height"].as_u64().unwrap())
                .unwrap();
        }
    };
    let (key, state) = (read_key(&fixture), Mutex::new((0, hook)));
    let client = create_client(&fixture, HookedSigner { key, state });
    let list = AccountList::read(&client).await.unwrap();
    assert!(list.is_suspended);
    assert!(list.answer.height() >= receiver.recv().unwrap());
}

#[test]
fn feeds_report_the_cursor_after_a_debit() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    gateway.post_json("/v1/transfers", &build_transfer("A", "bank-2"), 200);
    let mut events = gateway.watch_credits("", &[]);
    let (_, cursor, _) = events.find(|event| event.0 == "cursor").unwrap();
    assert_eq!(cursor, "EUR:1");

    let access = "--cluster cluster.toml --key banks/bank-1.key";
    let mut command =
        fixture.build_command(&format!("account watch --all-cursors --count 1 {access}"));
    let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(process.stdout.take().unwrap())
        .lines()
        .map(Result::unwrap);
    let cursors: Vec<_> = lines.by_ref().take(2).collect();
    fixture
        .run_as_bank(2, "transfer send --to bank-1 --amount 1 --timeout 60s")
        .expect_code(0);
    assert!(process.wait().unwrap().success());
    assert_eq!(cursors, ["cursor start", "cursor EUR:1"]);
    assert!(lines.next().unwrap().ends_with("cursor EUR:2"));
}
