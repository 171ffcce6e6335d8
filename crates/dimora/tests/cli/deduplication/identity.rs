//! A payment keeps its identity whatever happens to the ledger between two copies of it.

use dimora_client::read_wall_clock;
use dimora_gateway::guards::{IdSource, derive_id_guards};
use dimora_gateway::import::derive_text_id;
use dimora_types::{Amount, BankId, Currency, RepeatChecks, Transfer, TransferResult};
use serde_json::{Value, json};

use crate::administration::commands::{execute_command, execute_with_consent};
use crate::fixture::{Fixture, format_id};
use crate::gateway::answers::{create_client, read_key};
use crate::gateway::fixture::{Gateway, read_body};
use crate::import::agents::register_branch;
use crate::iso20022::fixture::*;

/// Both are unregistered at first.
const PAYER_BRANCH: &str = "DIMOZZ01MIL";
const PAYEE_BRANCH: &str = "DIMOZZ02ROM";

enum Input {
    /// The sender's index, and the document.
    Message(usize, String),
    File(String),
    Json(Value),
    Command(String),
}

impl Input {
    /// Returns the status, without the mark of a duplicate, and the transfer's id in a message.
    fn send(&self, fixture: &Fixture, gateways: &[Gateway; 2]) -> (String, String) {
        let post = |path, body: &str| {
            let headers = [("accept", "application/json")];
            let response = gateways[0].send_request("POST", path, &headers, body);
            let status = response.status().as_u16();
            serde_json::from_str::<Value>(&read_body(response, status)).unwrap()
        };
        let report = match self {
            Self::Message(sender, document) => {
                let report = gateways[*sender].post_message("", document, 200);
                let status = report.list_statuses()[0].replace(" DUPL", "");
                return (status, report.get_text("ClrSysRef").to_owned());
            }
            Self::File(content) => post("/v1/files", content)["transfers"][0].clone(),
            Self::Json(body) => post("/v1/transfers", &body.to_string()),
            Self::Command(options) => {
                let run = fixture.run_as_bank(1, &format!("transfer send {options}"));
                serde_json::from_str(&run.stdout).unwrap()
            }
        };
        let status = report["status"].as_str();
        (
            status.unwrap_or_else(|| panic!("{report}")).into(),
            String::new(),
        )
    }
}

/// Returns every kind of input with its status, and changed copies that must be conflicts.
fn build_inputs() -> (Vec<(Input, &'static str)>, Vec<Input>) {
    let build_message =
        |number, elements: &str| build_pacs008(&build_payment(number, PAYEE_BRANCH, elements));
    let build_json = |id: &str, amount: &str, is_two_phase: bool| {
        Input::Json(
            json!({"id": id, "payee": PAYEE_BRANCH, "amount": amount, "currency": "EUR",
            "is_two_phase": is_two_phase}),
        )
    };
    let build_csv = |id: &str| {
        Input::File(format!(
            "id,payee,amount,currency\n{id},{PAYEE_BRANCH},3,EUR\n"
        ))
    };
    let build_command =
        |id: &str| Input::Command(format!("--id {id} --to {PAYEE_BRANCH} --amount 4"));
    let rename = |message: &str| message.replace("<MsgId>M1", "<MsgId>M2");
    let to_branches = |message: String| message.replace(PAYER, PAYER_BRANCH);
    let original = |number| format_uetr(number) + &build_agent("InstdAgt", PAYER_BRANCH);
    let without_uetr = remove_uetr(&build_message(2, ""), 2);
    let file_without_uetr = remove_uetr(&build_message(3, ""), 3);
    let from_branch = remove_uetr(&build_message(5, &build_agent("InstgAgt", PAYER_BRANCH)), 5);
    let answer = build_recall_answer(&format!(
        "<Sts><Conf>RJCR</Conf></Sts><CxlDtls><TxInfAndSts><CxlStsId>S1</CxlStsId>{}</TxInfAndSts></CxlDtls>",
        format_uetr(1)
    ));
    let return_request = format_original_group("M1", "pacs.004.001.09")
        + "<OrgnlInstrId>R1</OrgnlInstrId>"
        + &original(1);
    let copies = vec![
        Input::Message(0, remove_uetr(&build_message(1, ""), 1)),
        Input::Message(0, build_message(2, "")),
        Input::Message(0, rename(&without_uetr)),
        Input::Message(0, rename(&from_branch)),
        Input::File(rename(&file_without_uetr)),
        Input::File(build_message(3, "")),
        build_csv("42"),
        build_json("inv 7", "1", false),
        build_command("77"),
    ];
    let inputs = vec![
        (Input::Message(0, build_message(1, "")), "ACSC"),
        (Input::Message(0, without_uetr), "ACSC"),
        (Input::Message(0, from_branch), "ACSC"),
        (
            Input::Message(0, build_message(6, "").replace(">10<", ">99999999<")),
            "RJCT AM04",
        ),
        (Input::File(file_without_uetr), "settled"),
        (build_csv("0042"), "settled"),
        (build_json("INV-007", "1", false), "settled"),
        (build_command("0077"), "settled"),
        (
            Input::Message(
                0,
                build_recall(&format_uetr(1)).replace(PAYEE, PAYEE_BRANCH),
            ),
            "ACTC",
        ),
        (Input::Message(0, build_recall(&format_uetr(99))), "ACTC"),
        (Input::Message(1, to_branches(answer)), "ACTC"),
        (
            Input::Message(1, build_return("R1", &original(1), "2")),
            "ACSC",
        ),
        (
            Input::Message(1, build_status_request(&return_request)),
            "ACSC",
        ),
    ];
    (inputs, copies)
}

fn count_entries(gateways: &[Gateway; 2]) -> [u64; 2] {
    gateways.each_ref().map(|gateway| {
        let accounts = &gateway.get_json("/v1/accounts", 200)["accounts"];
        let accounts = accounts.as_array().unwrap().iter();
        accounts.map(|it| it["entry_count"].as_u64().unwrap()).sum()
    })
}

fn apply_change(fixture: &Fixture, change: &str) {
    match change.split_once(' ').unwrap_or((change, "")) {
        ("branch", PAYEE_BRANCH) => {
            register_branch(fixture);
            fixture.run_as_bank(4, "account details-key").expect_code(0);
        }
        ("branch", bic) => {
            fixture
                .run("keygen --output banks/bank-5.key")
                .expect_code(0);
            let options = format!("--name Milan --bic {bic} --public-key banks/bank-5.key.pub");
            execute_with_consent(fixture, &format!("register-bank {options}"), 1);
        }
        ("details-key", number) => {
            let run = fixture.run_as_bank(number.parse().unwrap(), "account details-key --rotate");
            run.expect_code(0);
        }
        ("signing-key", number) => {
            let key = format!("banks/bank-{number}.key");
            std::fs::remove_file(fixture.get_path(&key)).unwrap();
            fixture
                .run(&format!("keygen --output {key}"))
                .expect_code(0);
            let action = format!("set-bank-key --bank bank-{number} --public-key {key}.pub");
            execute_command(fixture, &action).expect_code(0);
        }
        _ => drop(execute_command(fixture, change).expect_code(0)),
    }
}

#[test]
fn every_input_keeps_its_first_outcome_after_every_change() {
    let fixture = Fixture::start_cluster(4);
    let gateways = start_gateways(&fixture);
    let (mut inputs, copies) = build_inputs();
    // This one is decided only after the registration.
    let instant = build_pacs008(&build_payment(4, PAYEE_BRANCH, INSTANT));
    assert_eq!(gateways[0].send_transaction(&instant), "ACSP");
    let mut outcomes = Vec::new();
    for (input, expected) in &inputs {
        outcomes.push(input.send(&fixture, &gateways));
        assert_eq!(
            outcomes.last().unwrap().0,
            *expected,
            "input {}",
            outcomes.len()
        );
    }
    drop(gateways);
    for change in [
        "fund --bank bank-1 --amount 5+CHF",
        "fund --bank bank-2 --amount 5+CHF",
        &format!("branch {PAYEE_BRANCH}"),
        &format!("branch {PAYER_BRANCH}"),
        "details-key 1",
        "details-key 2",
        "signing-key 1",
        "withdraw --bank bank-1 --amount 900000+EUR",
        "set-credit-limit --bank bank-1 --amount 999999999+EUR",
        "set-cut-off --time 00:01",
        "suspend-bank --bank bank-1 --debits-only",
        "suspend-bank --bank bank-2",
    ] {
        apply_change(&fixture, change);
        let gateways = start_gateways(&fixture);
        if change.ends_with(PAYER_BRANCH) {
            let original = format_uetr(4) + &build_agent("InstdAgt", PAYER_BRANCH);
            let decision = build_decision(&original, "ACCP", "");
            for input in [
                Input::Message(1, decision),
                Input::Message(0, instant.clone()),
            ] {
                outcomes.push(("ACSC".into(), format_id(4).replace('-', "")));
                assert_eq!(input.send(&fixture, &gateways), *outcomes.last().unwrap());
                inputs.push((input, "ACSC"));
            }
        }
        let entry_counts = count_entries(&gateways);
        for (index, ((input, _), outcome)) in inputs.iter().zip(&outcomes).enumerate() {
            let actual = input.send(&fixture, &gateways);
            assert_eq!(actual, *outcome, "input {index} after {change}");
        }
        // The ledger records a conflict under the copy's id, so the first must follow the registrations.
        for (index, copy) in copies.iter().enumerate().filter(|_| inputs.len() > 13) {
            let (status, _) = copy.send(&fixture, &gateways);
            let is_conflict = matches!(status.as_str(), "PDNG AM05" | "conflict");
            assert!(is_conflict, "copy {index} is {status} after {change}");
        }
        assert_eq!(count_entries(&gateways), entry_counts, "after {change}");
    }
}

/// Two spellings of each id. The first has one guard, and the others have two.
const SPELLINGS: [(&str, &str); 3] = [
    ("INV-000007", "inv 7"),
    ("0042", "42"),
    ("OKT-1", "2027-10-01"),
];

/// Pays `payee` 1.00 EUR under the first of `ids`, 2.00 EUR under the second, and so on.
fn send_as_release_0_3(fixture: &Fixture, payee: BankId, ids: [&str; 3]) -> Vec<TransferResult> {
    let transfers = ids.iter().zip(1..).map(|(id, amount)| {
        let (amount, now) = (Amount(100 * amount), read_wall_clock());
        let mut transfer = Transfer::new(derive_text_id(id), payee, amount, Currency::EUR, now);
        transfer.repeat_checks = RepeatChecks {
            is_undated: true,
            guards: derive_id_guards(&transfer, id, IdSource::Call),
            extra_guards: [None; 2],
            customer_digest: None,
        };
        transfer
    });
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = create_client(fixture, read_key(fixture));
        let answer = client.send_transfers(transfers.collect()).await;
        answer.unwrap().value
    })
}

#[test]
fn release_0_3_finds_the_guards_of_a_payment_to_a_branch() {
    let fixture = Fixture::start_cluster(4);
    register_branch(&fixture);
    for ((id, _), amount) in SPELLINGS.into_iter().zip(1..) {
        let command = format!("transfer send --id {id} --to Rome --amount {amount}");
        fixture.run_as_bank(1, &command).expect_code(0);
    }
    for result in send_as_release_0_3(&fixture, BankId(4), SPELLINGS.map(|it| it.1)) {
        assert!(result.status.is_conflict(), "{result:?}");
    }
    assert_eq!(fixture.get_balance(4), "6.00");
}

#[test]
fn guards_that_release_0_3_wrote_for_a_branch_still_find_their_payments() {
    let fixture = Fixture::start_cluster(4);
    register_branch(&fixture);
    send_as_release_0_3(&fixture, BankId(4), SPELLINGS.map(|it| it.0));
    let gateway = Gateway::start(&fixture, 1);
    let send = |id: &str, payee: &str, amount: u32, expected_status| {
        let body =
            json!({"id": id, "payee": payee, "amount": amount.to_string(), "currency": "EUR"});
        gateway.post_json("/v1/transfers", &body, expected_status)
    };
    for ((id, other_spelling), amount) in SPELLINGS.into_iter().zip(1..) {
        assert_eq!(send(id, PAYEE_BRANCH, amount, 200)["is_duplicate"], true);
        assert_eq!(
            send(other_spelling, "Rome", amount, 409)["reason"],
            "similar_id"
        );
    }
    fixture.write_file("rows.csv", "id,payee,amount,currency\n042,Rome,2,EUR\n");
    fixture
        .run_as_bank(1, "transfer import rows.csv")
        .expect_code(4);
    // All names of the branch give one identity, and one file never conflicts with itself.
    send("0043", "Rome", 2, 200);
    send("43", PAYEE_BRANCH, 2, 409);
    fixture.write_file(
        "rows.csv",
        "id,payee,amount,currency\n044,Rome,2,EUR\n44,bank-2,2,EUR\n",
    );
    fixture
        .run_as_bank(1, "transfer import rows.csv")
        .expect_code(0);
    assert_eq!(fixture.get_balance(4), "10.00");
}

#[test]
fn first_copy_that_arrives_after_the_registration_and_a_rewritten_copy_pays_nothing() {
    let fixture = Fixture::start_cluster(4);
    register_branch(&fixture);
    let gateway = Gateway::start(&fixture, 1);
    for ((_, id), amount) in SPELLINGS.into_iter().zip(1..) {
        let body = json!({"id": id, "payee": PAYEE_BRANCH, "amount": amount.to_string(), "currency": "EUR"});
        gateway.post_json("/v1/transfers", &body, 200);
    }
    // Before the registration, the branch's BIC named the head office.
    for result in send_as_release_0_3(&fixture, BankId(2), SPELLINGS.map(|it| it.0)) {
        assert!(result.status.is_conflict(), "{result:?}");
    }
    assert_eq!(fixture.get_balance(2), "1000000.00");
}
