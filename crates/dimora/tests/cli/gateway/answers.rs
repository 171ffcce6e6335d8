//! The gateway's answers say only what the ledger has decided, and come in time.

use std::io::{BufRead as _, BufReader};
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::time::Duration;

use dimora_client::{
    Client, ClientConfig, ClusterContext, DetailsKeyring, Signer, read_wall_clock,
};
use dimora_gateway::account::AccountList;
use dimora_gateway::banks::BankResolver;
use dimora_gateway::http::{ServerOptions, Token, Tokens, bind_listener, serve};
use dimora_gateway::import::{ImportOptions, PaymentFile, Submission};
use dimora_gateway::time::format_time;
use dimora_types::{
    Amount, BankId, ClusterFile, Currency, Operation, PublicKey, SecretKey, Signature,
    SignedRequest, Transfer, TransferId,
};
use serde_json::{Value, json};

use crate::administration::commands::execute_command;
use crate::fixture::{Fixture, Run};
use crate::gateway::fixture::{Gateway, read_body};
use crate::import::agents::register_branch;

fn build_transfer(id: &str, payee: &str) -> Value {
    json!({ "id": id, "payee": payee, "amount": "1.00", "currency": "EUR" })
}

pub fn read_key(fixture: &Fixture) -> SecretKey {
    SecretKey::from_text(&fixture.read_file("banks/bank-1.key")).unwrap()
}

pub fn create_client(fixture: &Fixture, signer: impl Signer) -> Client {
    let cluster = ClusterFile::from_toml(&fixture.read_file("cluster.toml")).unwrap();
    let config = ClientConfig {
        timeout: Duration::from_secs(120),
        unavailable_timeout: None,
        probe_interval: None,
        ..ClientConfig::default()
    };
    Client::new(ClusterContext::new(cluster), signer, config).unwrap()
}

pub fn create_keyring(fixture: &Fixture, client: Client) -> DetailsKeyring {
    DetailsKeyring::new(client, fixture.get_path("banks/details-1.secret"), None)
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

#[test]
fn status_read_of_the_payee_names_the_missing_payer() {
    let fixture = Fixture::start_cluster(4);
    (fixture.run_as_bank(1, "transfer send --to bank-2 --amount 1 --id A")).expect_code(0);
    let gateway = Gateway::start(&fixture, 2);
    let get_message = |answer: Value| answer["message"].as_str().unwrap().to_owned();
    let show = |arguments| fixture.run_as_bank(2, &format!("transfer show {arguments}"));
    assert!(get_message(gateway.get_json("/v1/transfers/A", 404)).ends_with("?payer="));
    assert!(get_message(show("A").expect_json(3)).ends_with("--from"));
    gateway.get_json("/v1/transfers/A?payer=bank-1", 200);
    show("A --from bank-1").expect_code(0);
    assert!(!get_message(show("A --from bank-3").expect_json(3)).contains("--from"));
}

#[tokio::test(flavor = "multi_thread")]
async fn nil_uuid_is_refused_as_a_new_id_and_its_status_can_be_read() {
    let fixture = Fixture::start_cluster(4);
    let id = TransferId::default();
    let transfer = Transfer::new(id, BankId(2), Amount(100), Currency::EUR, read_wall_clock());
    let client = create_client(&fixture, read_key(&fixture));
    // The library refuses this id too, so the request is signed as an earlier release did it.
    let request = SignedRequest::sign(
        client.cluster().cluster_id(),
        client.submitter().unwrap(),
        &read_key(&fixture),
        &Operation::Transfers(vec![transfer]),
    );
    client.submit(request.unwrap().into()).await.unwrap();

    let gateway = Gateway::start(&fixture, 1);
    let body = build_transfer(&id.to_string(), "bank-2");
    gateway.post_json("/v1/transfers", &body, 400);
    gateway.post_json("/v1/bulk-transfers", &json!({ "transfers": [body] }), 400);
    let send = format!("transfer send --to bank-2 --amount 1 --id {id}");
    (fixture.run_as_bank(1, &send)).expect_error(2, "a missing value");
    gateway.get_json(&format!("/v1/transfers/{id}"), 200);
    (fixture.run_as_bank(1, &format!("transfer show {id}"))).expect_code(0);
}

#[test]
fn end_of_the_year_9999_is_an_expiry() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    for time in [
        "9999-12-31T23:59:59Z",
        "9999-12-31T23:59:59.9999999-08:00",
        "9999-12-31",
    ] {
        let mut body = build_transfer(&TransferId::generate().to_string(), "bank-2");
        body["expires_at"] = json!(time);
        gateway.post_json("/v1/transfers", &body, 200);
    }
}

/// Calls `hook` with the number of each request that it is about to sign.
struct HookedSigner<F> {
    key: SecretKey,
    state: Mutex<(usize, F)>,
}

impl<F: FnMut(usize) -> std::io::Result<()> + Send + 'static> Signer for HookedSigner<F> {
    fn public_key(&self) -> PublicKey {
        self.key.public_key()
    }

    fn sign(&self, message: &[u8]) -> std::io::Result<Signature> {
        // A handshake's message is longer.
        if message.len() == 32 {
            let (request_count, hook) = &mut *self.state.lock().unwrap();
            *request_count += 1;
            hook(*request_count)?;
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
        Ok(())
    };
    let (key, state) = (read_key(&fixture), Mutex::new((0, hook)));
    let client = create_client(&fixture, HookedSigner { key, state });
    let list = AccountList::read(&client).await.unwrap();
    assert!(list.is_suspended);
    assert!(list.answer.height() >= receiver.recv().unwrap());
}

fn create_client_whose_request_fails(fixture: &Fixture, failing_number: usize) -> Client {
    let hook = move |request_number| match request_number == failing_number {
        true => Err(std::io::Error::other("the key is unavailable")),
        false => Ok(()),
    };
    let (key, state) = (read_key(fixture), Mutex::new((0, hook)));
    create_client(fixture, HookedSigner { key, state })
}

/// Starts a gateway of bank 1, and returns a function that posts a body to `path` and expects a status.
fn serve_with_failing_second_request(
    fixture: &Fixture,
    path: &str,
) -> impl Fn(&Value, u16) -> Value + use<> {
    let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
    let url = format!("http://{}{path}", listener.local_addr().unwrap());
    let token = Token::load_or_create(&fixture.get_path("token")).unwrap();
    let client = create_client_whose_request_fails(fixture, 2);
    tokio::spawn(serve(
        listener,
        create_keyring(fixture, client),
        ServerOptions {
            tokens: Tokens {
                full: token,
                read_only: None,
            },
            tls: None,
            access_log: None,
            instant_timeout: Duration::from_secs(10),
        },
        std::future::pending(),
    ));
    let authorization = format!("Bearer {}", fixture.read_file("token").trim());
    move |body, expected_status| {
        let request = ureq::post(&url).header("authorization", &authorization);
        let request = request.config().http_status_as_error(false).proxy(None);
        let response = tokio::task::block_in_place(|| request.build().send(body.to_string()));
        serde_json::from_str(&read_body(response.unwrap(), expected_status)).unwrap()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_read_of_the_payees_reason_gives_no_reason_code() {
    let fixture = Fixture::start_cluster(4);
    let mut transfer = build_transfer("A", "bank-2");
    transfer["is_two_phase"] = json!(true);
    Gateway::start(&fixture, 1).post_json("/v1/transfers", &transfer, 202);
    let rejection = json!({"payer": "bank-1", "id": "A", "decision": "reject", "reason": "AC04"});
    Gateway::start(&fixture, 2).post_json("/v1/resolutions", &rejection, 200);
    let post_json = serve_with_failing_second_request(&fixture, "/v1/transfers");
    for expected in [Value::Null, json!("AC04")] {
        let answer = post_json(&transfer, 422);
        assert_eq!(answer["reason"], "rejected_by_payee");
        assert_eq!(answer["iso_reason"], expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_second_request_keeps_the_outcomes_of_a_bulk_request() {
    let fixture = Fixture::start_cluster(4);
    let mut repeat = build_transfer("A", "DIMOZZ02ROM");
    repeat["created_at"] = json!(format_time(read_wall_clock()));
    Gateway::start(&fixture, 1).post_json("/v1/transfers", &repeat, 200);
    register_branch(&fixture);
    let post_json = serve_with_failing_second_request(&fixture, "/v1/bulk-transfers");
    let body = json!({ "transfers": [repeat, build_transfer("B", "bank-2")] });
    for expected in [["unknown", "settled"], ["settled", "settled"]] {
        let answer = post_json(&body, 200);
        assert_eq!(
            [0, 1].map(|it| &answer["transfers"][it]["status"]),
            expected
        );
    }
    assert_eq!(fixture.get_balance(2), "1000002.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_second_request_keeps_the_outcomes_of_an_import() {
    let fixture = Fixture::start_cluster(4);
    let now = read_wall_clock();
    let text = format!(
        "id,payee,amount,currency,date\nA,bank-2,1.00,EUR,\nB,bank-2,2.00,EUR,{}\n",
        format_time(now)
    );
    // Row A is dated ahead, so the suspension is read first, and the third request dates A anew.
    let modified_at = now.saturating_add(Duration::from_hours(1));
    let banks = BankResolver::new(create_keyring(
        &fixture,
        create_client_whose_request_fails(&fixture, 3),
    ));
    for expected in [["unknown", "settled"], ["settled", "settled"]] {
        let file = PaymentFile::read(text.as_bytes(), &ImportOptions::default()).unwrap();
        let mut submission = (Submission::prepare(&banks, file, modified_at).await).unwrap();
        let reports = submission.send_next_requests().await.unwrap().unwrap();
        assert_eq!([0, 1].map(|it| reports[it].1.status.as_str()), expected);
    }
    assert_eq!(fixture.get_balance(2), "1000003.00");
}

#[test]
fn feeds_report_the_cursor_after_a_debit() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    gateway.post_json("/v1/transfers", &build_transfer("A", "bank-2"), 200);
    let mut events = gateway.watch_credits("", &[]);
    let (_, cursor, _) = events.find(|event| event.0 == "cursor").unwrap();
    assert!(cursor.starts_with("EUR:1-"), "{cursor}");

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
    assert_eq!(cursors, ["cursor start", &format!("cursor {cursor}")]);
    assert!(lines.next().unwrap().contains("cursor EUR:2-"));
}
