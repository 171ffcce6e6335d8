//! Commands from a CSV file.

use dimora_types::ClusterFile;
use serde_json::{Value, json};

use crate::administration::commands::{CLUSTER, create_command, run_as_operator};
use crate::fixture::Fixture;
use crate::ledger::reports::{ONLINE, read_ledger, select_fields};
use crate::storage::released_formats::copy_fixture;

const HEADER: &str = "action,bank,public_key,amount,currency,reference\n";

fn format_registrations(numbers: std::ops::Range<u32>) -> String {
    let format_rows = |number| {
        let key = dimora_ledger::testing::derive_test_key(dimora_types::Submitter::Bank(
            dimora_types::BankId(number),
        ));
        // With long names, two batches exceed one message, and the positions exceed one page.
        let name = format!("{number:x>140}");
        format!("register-bank,{name},{},,,\n", key.public_key())
    };
    numbers.map(format_rows).collect()
}

#[test]
fn one_signing_round_registers_and_funds_many_banks() {
    let fixture = Fixture::start_cluster(4);
    let genesis = fixture.read_file("cluster.toml");
    fixture
        .run("keygen --output banks/bank-4.key")
        .expect_code(0);
    let rows = "register-bank,New,banks/bank-4.key.pub,,,\nfund,New,,\"7,654.32\",EUR,RTGS 1\nfund,bank-1,,0.68,EUR,\n";
    fixture.write_file(
        "first.csv",
        &format!("{HEADER}{rows}{}", format_registrations(100..8100)),
    );
    let name = create_command(&fixture, "batch first.csv");
    for operator in [1, 2] {
        let review =
            &run_as_operator(&fixture, operator, &format!("sign {name}")).expect_json(0)["review"];
        assert_eq!(
            review["action_counts"],
            json!({ "fund": 2, "register-bank": 8001 })
        );
        assert_eq!(
            select_fields(&review["totals"], "currency fundings"),
            json!([["EUR", "7655.00"]])
        );
    }
    run_as_operator(&fixture, 1, &format!("submit {name} --timeout 60s")).expect_code(0);
    fixture.write_file(
        "second.csv",
        &format!("{HEADER}{}", format_registrations(8100..16_100)),
    );
    let name = create_command(&fixture, "batch second.csv");
    for operator in [1, 2] {
        run_as_operator(&fixture, operator, &format!("sign {name}")).expect_code(0);
    }
    run_as_operator(&fixture, 2, &format!("submit {name} --timeout 60s")).expect_code(0);

    fixture.write_file("cluster.toml", &genesis);
    fixture
        .run(&format!("cluster update {CLUSTER} --timeout 60s"))
        .expect_code(0);
    let updated = fixture.read_file("cluster.toml");
    assert_eq!(updated.matches("[[update]]").count(), 2);
    assert!(!updated.contains("7654.32") && !updated.contains("RTGS"));
    let statement = fixture.run_as_bank(4, "account statement").expect_json(0);
    assert_eq!(
        select_fields(&statement["entries"], "balance reference"),
        json!([["7654.32", "RTGS 1"]])
    );
    assert_eq!(
        read_ledger(&fixture, ONLINE, "positions")["totals"][0]["balance"],
        "3007655.00"
    );
}

#[test]
fn a_wrong_row_is_refused_by_its_number() {
    let fixture = copy_fixture();
    for (row, cause) in [
        ("pay,bank-1,,5,EUR,", "is not one of"),
        ("fund,bank-9,,5,EUR,", "not in the cluster file"),
        ("fund,bank-1,,1.250,EUR,", "ambiguous"),
        ("fund,bank-1,,5,,", "currency: the value is missing"),
        ("fund,bank-1,,0,EUR,", "zero"),
        ("fund,bank-1,,5 USD,EUR,", "USD"),
        ("resume-bank,bank-1,,5,EUR,", "takes no amount"),
    ] {
        fixture.write_file(
            "actions.csv",
            &format!("{HEADER}set-credit-limit,bank-1,,0,EUR,\n{row}\n"),
        );
        let run = fixture.run(&format!(
            "admin create {CLUSTER} --sequence 50 -o 50.json batch actions.csv"
        ));
        assert!(run.stderr.contains("row 3"), "{run:#?}");
        run.expect_error(2, cause);
    }
}

#[test]
fn each_form_of_a_file_gives_the_same_actions() {
    let fixture = copy_fixture();
    let create = |content: &str| {
        fixture.write_file("actions.csv", content);
        let _ = std::fs::remove_file(fixture.get_path("50.json"));
        fixture.run(&format!(
            "admin create {CLUSTER} --json --sequence 50 -o 50.json batch actions.csv"
        ))
    };
    let expected = json!([
        "fund \"bank-1\" (id 1) with 1250.50 EUR",
        "set the credit limit of \"bank-2\" (id 2) to 0.00 EUR",
    ]);
    for content in [
        "action,bank,amount,currency\nfund,bank-1,1250.50,EUR\nset-credit-limit,bank-2,0,EUR",
        "\u{feff}Onboarding\r\n\r\nAction;Bank;Amount;Currency\r\nFund;BANK-1;1.250,50;eur\r\n;;;\r\n\
         Set credit limit;bank-2;0,00;eur\r\n",
        "bank\tamount\taction\nbank-1\tEUR 1,250.50\tfund\nbank-2\t0 EUR\tset_credit_limit\n",
    ] {
        let review = &create(content).expect_json(0)["review"];
        assert_eq!(review["actions"], expected, "{content}");
    }
    create("action,bank,currency,amount,reference\nfund,bank-1,EUR,1,250.50\n")
        .expect_error(2, "may have split");
    for (column, text) in [("name", "bank-2"), ("note", "for DIMOZZ02")] {
        let build = |text: &str| format!("action,bank,amount,{column}\nfund,bank-1,5 EUR,{text}\n");
        create(&build(text)).expect_error(2, "which is another bank");
        create(&build(&text.replace('2', "1"))).expect_code(0);
    }
    create("action,bank\nsuspend-debits,bank-1\nresume-bank,bank-1\n")
        .expect_error(2, "would execute before");
    for content in [
        "Total: 1250.50\n#,action,bank,Amount (EUR),Notes,\n1,fund,bank-1,1250.50,\"two\nlines\",\n2,set-credit-limit,bank-2,0,,\n",
        "action;bank;amount;Währung\nfund;bank-1;1250,50;EUR;\nset-credit-limit;bank-2;0;EUR;\n",
    ] {
        assert_eq!(
            create(content).expect_json(0)["review"]["actions"],
            expected,
            "{content}"
        );
    }
    let key = dimora_types::SecretKey::generate().public_key();
    create(&format!(
        "action,bank,public_key,member_id,amount\nfund,2,,,5 EUR\nregister-bank,New,{key},002,\n"
    ))
    .expect_error(2, "may be \"002\"");
    let content = b"action;bank;amount;reference;Desk\nfund;bank-1;1,250 EUR;Liquidit\xe4t;7\n";
    std::fs::write(fixture.get_path("excel.csv"), content).unwrap();
    let options = "--encoding windows-1252 --decimal-separator point --ignore-column desk";
    let run = fixture.run(&format!(
        "admin create {CLUSTER} --sequence 51 -o 51.json batch excel.csv {options}"
    ));
    let review = run.expect_code(0).stdout;
    assert!(
        review.contains("1250.00 EUR") && review.contains("Liquidität"),
        "{review}"
    );
    create("action,bank\n").expect_error(2, "has 0 actions");
}

#[test]
fn commands_that_are_prepared_together_do_not_collide() {
    let fixture = Fixture::start_cluster(4);
    for number in [4, 5] {
        let keygen = format!("keygen --output banks/bank-{number}.key");
        fixture.run(&keygen).expect_code(0);
    }
    let rows = "register-bank,Fifth,banks/bank-5.key.pub,,,\nfund,Fifth,,55,EUR,\n";
    fixture.write_file("actions.csv", &format!("{HEADER}{rows}"));
    let registration = "register-bank --name Fourth --public-key banks/bank-4.key.pub";
    for (sequence, action) in [(1, registration), (2, "batch actions.csv")] {
        let creation = format!("admin create {CLUSTER} --sequence {sequence} -o {sequence}.json");
        fixture.run(&format!("{creation} {action}")).expect_code(0);
        for operator in [1, 2] {
            run_as_operator(&fixture, operator, &format!("sign {sequence}.json")).expect_code(0);
        }
    }
    for sequence in [1, 2] {
        run_as_operator(&fixture, 1, &format!("submit {sequence}.json")).expect_code(0);
    }
    let statement = fixture.run_as_bank(5, "account statement").expect_json(0);
    assert_eq!(statement["entries"][0]["balance"], "55.00");
    for (bank, expected) in [
        ("Fourth", json!([["register-bank", "Fourth"]])),
        (
            "Fifth",
            json!([["register-bank", "Fifth"], ["fund", "Fifth"]]),
        ),
    ] {
        let log = read_ledger(&fixture, ONLINE, &format!("commands --bank {bank}"));
        assert_eq!(log["commands"].as_array().unwrap().len(), 1);
        let actions = &log["commands"][0]["actions"];
        assert_eq!(select_fields(actions, "action bank"), expected);
    }

    // The public form of the batch has the same digest, and hides the funding from a signer.
    let cluster = ClusterFile::from_toml(&fixture.read_file("cluster.toml")).unwrap();
    let mut file: Value = serde_json::from_str(&fixture.read_file("2.json")).unwrap();
    file["command"] = json!(cluster.updates()[1].command);
    fixture.write_file("2.json", &file.to_string());
    run_as_operator(&fixture, 3, "sign 2.json").expect_error(2, "redacted");
}
