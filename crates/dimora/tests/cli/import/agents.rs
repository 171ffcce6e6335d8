//! The identifiers in a payment file must agree on its payer and its payees.

use serde_json::json;

use crate::administration::commands::{execute_command, execute_with_consent};
use crate::fixture::{Fixture, Run};
use crate::gateway::fixture::{Gateway, read_body};

const BIC_1: &str = "<BICFI>DIMOZZ01</BICFI>";
const BIC_2: &str = "<BICFI>DIMOZZ02</BICFI>";
const BIC_3: &str = "<BICFI>DIMOZZ03</BICFI>";
const FOREIGN_BIC: &str = "<BICFI>FORNDEFF</BICFI>";

fn build_agent(name: &str, identifiers: &str) -> String {
    format!("<{name}><FinInstnId>{identifiers}</FinInstnId></{name}>")
}

fn build_member_id(id: u32) -> String {
    format!("<ClrSysMmbId><MmbId>{id}</MmbId></ClrSysMmbId>")
}

/// Imports one transaction of 1 EUR as bank-1.
fn import_message(fixture: &Fixture, header: &str, agents: &[(&str, &str)]) -> Run {
    let agents: String = agents.iter().map(|it| build_agent(it.0, it.1)).collect();
    let id = dimora_types::TransferId::generate();
    let message = format!(
        "<E>{header}<FIToFICstmrCdtTrf><GrpHdr><MsgId>M</MsgId></GrpHdr><CdtTrfTxInf>\
         <PmtId><UETR>{id}</UETR></PmtId><IntrBkSttlmAmt Ccy='EUR'>1</IntrBkSttlmAmt>{agents}\
         </CdtTrfTxInf></FIToFICstmrCdtTrf></E>"
    );
    fixture.write_file("message.xml", &message);
    fixture.run_as_bank(1, "transfer import message.xml")
}

#[test]
fn identifiers_that_disagree_pay_nothing() {
    let fixture = Fixture::start_cluster(4);
    let import = |agents: &[(&str, &str)]| import_message(&fixture, "", agents);
    for other in [
        build_member_id(3),
        build_member_id(77),
        "<Nm>bank-3</Nm>".into(),
    ] {
        import(&[("CdtrAgt", &format!("{BIC_2}{other}"))])
            .expect_error(2, "does not identify the payee, which is bank-2");
    }
    import(&[("CdtrAgt", "<BICFI>bank-2</BICFI>")]).expect_error(2, "does not identify the payee");
    for sender in [
        ("InstgAgt", BIC_3),
        ("InstgAgt", FOREIGN_BIC),
        ("DbtrAgt", BIC_3),
    ] {
        import(&[sender, ("CdtrAgt", BIC_2)])
            .expect_error(2, "does not identify the payer, which is bank-1");
    }
    for name in ["Fr", "To"] {
        let header = format!(
            "<AppHdr><{name}>{}</{name}></AppHdr>",
            build_agent("FIId", BIC_3)
        );
        import_message(&fixture, &header, &[("CdtrAgt", BIC_2)]).expect_error(2, name);
    }
    let header = "<Header><Sender><X1>DIMOZZ03XXX</X1></Sender></Header>";
    import_message(&fixture, header, &[("CdtrAgt", BIC_2)]).expect_error(2, "envelope's sender");
    let header = "<Header><Receiver><DN>OU=xxx,O=dimozz03,O=swift</DN></Receiver></Header>";
    import_message(&fixture, header, &[("CdtrAgt", BIC_2)]).expect_error(2, "envelope's receiver");
    for (column, cause) in [("payer", "the payer"), ("BIC", "the payee")] {
        let rows = format!("id,payee,amount,currency,{column}\nA,bank-2,1,EUR,DIMOZZ03\n");
        fixture.write_file("rows.csv", &rows);
        (fixture.run_as_bank(1, "transfer import rows.csv")).expect_error(2, cause);
    }
    for (title, name, cause) in [
        ("Payer: bank-3", "", "the payer"),
        ("Ordering bank,DIMOZZ03", "", "the payer"),
        ("Payments from bank-3 for May", "", "the payer"),
        ("Payments to bank-3", "", "the payee"),
        ("Payments from bank-1 to bank-2", "Bank-3", "payee name"),
    ] {
        let rows = format!("{title}\nid,payee,amount,currency,Payee Name\nA,bank-2,1,EUR,{name}\n");
        fixture.write_file("rows.csv", &rows);
        (fixture.run_as_bank(1, "transfer import rows.csv")).expect_error(2, cause);
    }
    assert_eq!(fixture.get_balance(1), "1000000.00");

    let payee = format!("{BIC_2}{}<Nm>Second Bank plc</Nm>", build_member_id(2));
    import(&[
        ("InstgAgt", BIC_1),
        ("DbtrAgt", FOREIGN_BIC),
        ("CdtrAgt", &payee),
    ])
    .expect_code(0);
    import(&[("InstgAgt", BIC_1), ("DbtrAgt", BIC_3), ("CdtrAgt", BIC_2)]).expect_code(0);
    assert_eq!(fixture.get_balance(2), "1000002.00");
}

#[test]
fn every_unknown_payee_is_named() {
    let fixture = Fixture::start_cluster(4);
    let rows = "id,payee,amount,currency\nA,west,1,EUR\nB,bank-2,1,EUR\nC,east,1,EUR\n";
    fixture.write_file("rows.csv", rows);
    let run = (fixture.run_as_bank(1, "transfer import rows.csv")).expect_code(2);
    for cause in ["row 2: payee \"west\"", "row 4: payee \"east\""] {
        assert!(run.stderr.contains(cause), "{run:?}");
    }
}

/// Registers bank 4 as the branch `DIMOZZ02ROM` of bank 2.
pub fn register_branch(fixture: &Fixture) {
    (fixture.run("keygen --output banks/bank-4.key")).expect_code(0);
    let register = "register-bank --name Rome --bic DIMOZZ02ROM --public-key banks/bank-4.key.pub";
    execute_with_consent(fixture, register, 2);
}

#[test]
fn retry_after_the_registration_of_a_branch_is_a_duplicate() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    let send = |id: &str, payee: &str, amount: u32| {
        let command = format!("transfer send --id {id} --to {payee} --amount {amount}");
        fixture.run_as_bank(1, &command)
    };
    send("A", "DIMOZZ02ROM", 1).expect_code(0);
    register_branch(&fixture);
    assert_eq!(
        send("A", "DIMOZZ02ROM", 1).expect_json(0)["is_duplicate"],
        true
    );
    let body = json!({ "id": "A", "payee": "DIMOZZ02ROM", "amount": "1", "currency": "EUR" });
    assert_eq!(
        gateway.post_json("/v1/transfers", &body, 200)["is_duplicate"],
        true
    );
    fixture.write_file(
        "rows.csv",
        "id,payee,amount,currency\nA,DIMOZZ02ROM,1.00,EUR\n",
    );
    let report = fixture
        .run_as_bank(1, "transfer import rows.csv")
        .expect_json(0);
    assert_eq!(report["counts"]["duplicate"], 1);

    // The branch is another payee than its head office under its name, and for later transfers.
    send("A", "DIMOZZ02ROM", 2).expect_code(4);
    send("A", "Rome", 1).expect_code(4);
    send("B", "bank-2", 1).expect_code(0);
    send("B", "DIMOZZ02ROM", 1).expect_code(4);
    assert_eq!(fixture.get_balance(1), "999998.00");
}

#[test]
fn branch_that_registers_later_is_paid_instead_of_its_head_office() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    let pay_branch = |id| {
        let rows = format!("id,payee,amount,currency\n{id},DIMOZZ02ROM,1,EUR\n");
        read_body(gateway.send_request("POST", "/v1/files", &[], &rows), 200)
    };
    pay_branch("A");
    register_branch(&fixture);
    pay_branch("B");
    assert_eq!(
        [2, 4].map(|bank| fixture.get_balance(bank)),
        ["1000001.00", "1.00"]
    );
}

#[test]
fn party_name_column_may_not_name_another_member() {
    let fixture = Fixture::start_cluster(4);
    let import = |column, name| {
        let rows = format!("id,payee,amount,currency,{column}\nA,bank-2,1.00,EUR,{name}\n");
        fixture.write_file("rows.csv", &rows);
        fixture.run_as_bank(1, "transfer import rows.csv")
    };
    for column in ["Beneficiary Name", "Creditor Name", "Debtor Name"] {
        let run = import(column, "bank-3").expect_code(2);
        assert!(run.stderr.contains("does not identify"), "{run:?}");
    }
    import("Beneficiary Name", "Harbour Estates").expect_code(0);
    assert_eq!(fixture.get_balance(2), "1000001.00");
}

#[test]
fn message_of_another_sender_is_not_paid() {
    let fixture = Fixture::start_cluster(4);
    let build_header = |bic| format!("<AppHdr><Fr>{}</Fr></AppHdr>", build_agent("FIId", bic));
    let payee = ("CdtrAgt", BIC_2);
    for (header, agents, cause) in [
        (
            String::new(),
            &[("DbtrAgt", FOREIGN_BIC), payee][..],
            "DbtrAgt",
        ),
        (build_header(FOREIGN_BIC), &[payee], "AppHdr/Fr"),
        (
            String::new(),
            &[("PrvsInstgAgt1", BIC_3), ("DbtrAgt", BIC_3), payee],
            "InstgAgt",
        ),
    ] {
        import_message(&fixture, &header, agents).expect_error(2, cause);
    }
    assert_eq!(fixture.get_balance(1), "1000000.00");
    import_message(
        &fixture,
        &build_header(BIC_1),
        &[("DbtrAgt", FOREIGN_BIC), payee],
    )
    .expect_code(0);
    let unknown_agent = ("DbtrAgt", "<Othr><Id>NOTPROVIDED</Id></Othr>");
    import_message(&fixture, "", &[unknown_agent, payee]).expect_code(0);
}

#[test]
fn ignored_cell_or_title_may_not_name_a_third_member() {
    let fixture = Fixture::start_cluster(4);
    let import = |title, column, cell| {
        let rows =
            format!("{title}\nid,payee,amount,currency,{column}\nA,bank-2,1.00,EUR,{cell}\n");
        fixture.write_file("rows.csv", &rows);
        fixture.run_as_bank(1, "transfer import rows.csv")
    };
    for (title, column, cell) in [
        ("", "Account Name", "bank-3"),
        ("", "Name of beneficiary", "bank-1"),
        ("", "Note", "via DIMOZZ03"),
        ("Sent by: bank-3", "Note", ""),
    ] {
        import(title, column, cell).expect_error(2, "does not identify");
    }
    import("Bank: bank-1", "Account Name", "bank-1").expect_error(0, "Ignored columns");
    import("", "Creditor Name", "3").expect_code(0);
    assert_eq!(fixture.get_balance(2), "1000001.00");
}

#[test]
fn any_number_of_customer_names_is_compared() {
    let fixture = Fixture::start_cluster(4);
    let header = "id,payee,amount,currency,Payee Name,Debtor Name\nA,bank-2,1.00,EUR,bank-3,\n";
    let rows = (0..200_001).map(|index| format!("R{index},bank-2,1.00,EUR,C{index},D{index}\n"));
    fixture.write_file("rows.csv", &(header.to_owned() + &rows.collect::<String>()));
    (fixture.run_as_bank(1, "transfer import rows.csv")).expect_error(2, "row 2: payee name");
}

#[test]
fn short_rows_to_two_payees_that_have_lost_their_line_end_pay_nothing() {
    let fixture = Fixture::start_cluster(4);
    let import = |row: &str| {
        let rows = format!("id,payee,amount,reference,invoice no\n{row}\n");
        fixture.write_file("rows.csv", &rows);
        fixture.run_as_bank(1, "transfer import rows.csv --currency EUR --timeout 60s")
    };
    for row in ["A,bank-2,102,bank-3,20", "B,2,10.52,3,20"] {
        import(row).expect_error(2, "row 2: the row can also be read as two rows");
    }
    for row in [
        "C,bank-2,1.00,\"bank-3\",20",
        "D,bank-2,1.00,3,20",
        "E,2,1.00,4711,20",
    ] {
        import(row).expect_code(0);
    }
    assert_eq!(fixture.get_balance(2), "1000003.00");
}

#[test]
fn second_payee_in_an_ignored_column_pays_nothing_if_another_row_is_short() {
    let fixture = Fixture::start_cluster(4);
    let import = |rows: [&str; 2]| {
        let header = "id,payee,amount,reference,route,invoice no";
        fixture.write_file("rows.csv", &format!("{header}\n{}\n", rows.join("\n")));
        let options = "--currency EUR --ignore-column route --timeout 60s";
        fixture.run_as_bank(1, &format!("transfer import rows.csv {options}"))
    };
    let (joined_row, short_row) = ("A,bank-2,1.00,RentB,bank-3,20", "C,bank-2,1.00");
    import([joined_row, short_row]).expect_error(2, "row 2: the row can also be read as two rows");
    import([short_row, joined_row]).expect_error(2, "row 3: the row can also be read as two rows");
    import(["A,bank-2,1.00,RentB,bank-3,20.00", "C,bank-2,1.00,,,"]).expect_error(2, "as two rows");
    import([joined_row, "C,bank-2,1.00,,,"]).expect_code(0);
    import(["D,bank-2,1.00,Rent,North,4711", "E,bank-2,1.00"]).expect_code(0);
    assert_eq!(fixture.get_balance(2), "1000004.00");
}

#[test]
fn second_reading_refuses_its_row_only_if_it_pays_a_member() {
    let fixture = Fixture::start_cluster(4);
    let import = |rows: &str| {
        fixture.write_file("rows.csv", rows);
        fixture.run_as_bank(1, "transfer import rows.csv --currency EUR --timeout 60s")
    };
    let build_address =
        |line| format!("id,payee,amount,address\nA,bank-2,1.00,\"Main St\n{line}\"\n");
    import(&build_address("B, bank-3, 20")).expect_error(2, "as two rows");
    import(&build_address("Springfield, IL, 62704")).expect_code(0);
    let build_row = |column, cells| format!("id,amount,reference,payee,{column}\n{cells}\n");
    import(&build_row("invoice no", "B,1.00,Invoices 1,2,3")).expect_error(2, "inside a text");
    import(&build_row("invoice no", "B,1.00,Rent,2,4711")).expect_code(0);
    import(&build_row("BIC", "C,1.00,Rent,bank-2,DIMOZZ02")).expect_code(0);
    assert_eq!(fixture.get_balance(2), "1000003.00");
}

#[test]
fn payee_that_may_be_another_member_id_without_its_zeros_pays_nothing() {
    let fixture = Fixture::start_cluster(4);
    let import = |id: &str, payee: &str| {
        let rows = format!("id,payee,amount,currency\n{id},{payee},1.00,EUR\n");
        fixture.write_file("rows.csv", &rows);
        fixture.run_as_bank(1, "transfer import rows.csv --timeout 60s")
    };
    import("A", "2").expect_code(0);
    for (number, member_id) in [(4, "077"), (5, "002")] {
        let key = format!("banks/bank-{number}.key");
        fixture
            .run(&format!("keygen --output {key}"))
            .expect_code(0);
        let options =
            format!("--name bank-{number} --member-id {member_id} --public-key {key}.pub");
        execute_command(&fixture, &format!("register-bank {options}")).expect_code(0);
    }
    import("B", "2").expect_error(2, "row 2: payee: \"2\" may be \"002\"");
    for (id, payee) in [("B", "002"), ("C", "bank-2"), ("D", "3")] {
        import(id, payee).expect_code(0);
    }
    let balances = [2, 5].map(|bank| fixture.get_balance(bank));
    assert_eq!(balances, ["1000002.00", "1.00"]);
}
