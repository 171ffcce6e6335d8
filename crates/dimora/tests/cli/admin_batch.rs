//! Commands from a CSV file, and the confirmation of a new currency.

use std::fs::File;
use std::io::Write as _;

use rustix::pty;
use serde_json::json;

use crate::admin::{CLUSTER, create_command, execute_command, run_as_operator};
use crate::fixture::Fixture;
use crate::format_1::copy_fixture;
use crate::ledger::{ONLINE, read_ledger, select_fields};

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
        &format!("{HEADER}{rows}{}", format_registrations(100..6100)),
    );
    let name = create_command(&fixture, "batch first.csv");
    for operator in [1, 2] {
        let review =
            &run_as_operator(&fixture, operator, &format!("sign {name}")).expect_json(0)["review"];
        assert_eq!(
            review["action_counts"],
            json!({ "fund": 2, "register-bank": 6001 })
        );
        assert_eq!(
            select_fields(&review["totals"], "currency fundings"),
            json!([["EUR", "7655.00"]])
        );
    }
    run_as_operator(&fixture, 1, &format!("submit {name} --timeout 60s")).expect_code(0);
    fixture.write_file(
        "second.csv",
        &format!("{HEADER}{}", format_registrations(6100..12_100)),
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
        ("fund,bank-1,,5,,", "currency is missing"),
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
fn only_a_terminal_is_asked_to_confirm_a_new_currency() {
    let fixture = Fixture::start_cluster(4);
    let name = create_command(&fixture, "fund --bank bank-1 --amount 5+USD");
    for operator in [1, 2] {
        run_as_operator(&fixture, operator, &format!("sign {name}")).expect_code(0);
    }
    for (answer, expected_code, expected_sequence) in [("y\n", 2, 1), ("USD\n", 0, 2)] {
        let mut master =
            File::from(pty::openpt(pty::OpenptFlags::RDWR | pty::OpenptFlags::NOCTTY).unwrap());
        pty::unlockpt(&master).unwrap();
        let path = pty::ptsname(&master, Vec::new())
            .unwrap()
            .into_string()
            .unwrap();
        let open_terminal = || File::options().read(true).write(true).open(&path).unwrap();
        let mut command = fixture.build_command(&format!("admin submit {name} {CLUSTER} {ONLINE}"));
        command.stdin(open_terminal()).stderr(open_terminal());
        master.write_all(answer.as_bytes()).unwrap();
        assert_eq!(command.output().unwrap().status.code(), Some(expected_code));
        assert_eq!(
            run_as_operator(&fixture, 1, "sequence").expect_json(0)["sequence"],
            expected_sequence
        );
    }
    for (currency, is_new) in [("USD", false), ("CHF", true)] {
        let run = execute_command(
            &fixture,
            &format!("fund --bank bank-2 --amount 5+{currency}"),
        )
        .expect_code(0);
        assert_eq!(run.stderr.contains("first use"), is_new, "{run:#?}");
    }
}
