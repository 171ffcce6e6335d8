//! The identifiers in a payment file must agree on its payer and its payees.

use crate::admin::execute_command;
use crate::fixture::{Fixture, Run};
use crate::gateway_fixture::{Gateway, read_body};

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
        "<Envelope>{header}<FIToFICstmrCdtTrf><GrpHdr><MsgId>M</MsgId></GrpHdr><CdtTrfTxInf>\
         <PmtId><UETR>{id}</UETR></PmtId><IntrBkSttlmAmt Ccy='EUR'>1</IntrBkSttlmAmt>{agents}\
         </CdtTrfTxInf></FIToFICstmrCdtTrf></Envelope>"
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
        ("DbtrAgt", FOREIGN_BIC),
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
    let header = format!(
        "<AppHdr><Fr>{}</Fr></AppHdr>",
        build_agent("FIId", FOREIGN_BIC)
    );
    import_message(&fixture, &header, &[("CdtrAgt", BIC_2)]).expect_error(2, "the payer");
    import(&[
        ("PrvsInstgAgt1", BIC_1),
        ("DbtrAgt", BIC_3),
        ("CdtrAgt", BIC_2),
    ])
    .expect_error(2, "InstgAgt: the value is missing");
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
        ("Sent by: bank-3", "", "the payer"),
        ("Payments to bank-3", "", "the payee"),
        ("Beneficiary: Third Bank (DIMOZZ03)", "", "the payee"),
        ("Payments from bank-1 to bank-2", "Bank-3", "payee name"),
    ] {
        let rows = format!("{title}\nid,payee,amount,currency,Payee Name\nA,bank-2,1,EUR,{name}\n");
        fixture.write_file("rows.csv", &rows);
        (fixture.run_as_bank(1, "transfer import rows.csv")).expect_error(2, cause);
    }
    assert_eq!(fixture.get_balance(1), "1000000.00");

    let payee = format!("{BIC_2}{}<Nm>Second Bank plc</Nm>", build_member_id(2));
    let header = format!("<AppHdr><Fr>{}</Fr></AppHdr>", build_agent("FIId", BIC_1));
    import_message(
        &fixture,
        &header,
        &[("DbtrAgt", FOREIGN_BIC), ("CdtrAgt", &payee)],
    )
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

#[test]
fn branch_that_registers_later_is_paid_instead_of_its_head_office() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    let pay_branch = |id| {
        let rows = format!("id,payee,amount,currency\n{id},DIMOZZ02ROM,1,EUR\n");
        read_body(gateway.send_request("POST", "/v1/files", &[], &rows), 200)
    };
    pay_branch("A");
    fixture
        .run("keygen --output banks/bank-4.key")
        .expect_code(0);
    let register = "register-bank --name Rome --bic DIMOZZ02ROM --public-key banks/bank-4.key.pub";
    execute_command(&fixture, register).expect_code(0);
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
    for column in [
        "Beneficiary Name",
        "Creditor Name",
        "Debtor Name",
        "Account Name",
        "Name of beneficiary",
        "Payee Name 2",
        "Creditor company",
        "Debtor company name",
        "Supplier",
        "Notes",
    ] {
        for text in ["bank-3", "DIMOZZ03", "Harbour Estates (DIMOZZ03XXX)"] {
            import(column, text).expect_error(2, "does not identify");
        }
    }
    let ignore_notes = "transfer import rows.csv --ignore-column Notes";
    fixture.run_as_bank(1, ignore_notes).expect_code(0);
    for (column, name) in [
        ("Notes", "From DIMOZZ01 to DIMOZZ02 for DEUTDEFF"),
        ("Cost centre", "3"),
        ("Beneficiary Name", "Harbour Estates"),
        ("Creditor Name", "3"),
        ("Account Name", "bank-1"),
        ("Account Name", "bank-2"),
    ] {
        import(column, name).expect_code(0);
    }
    assert_eq!(fixture.get_balance(2), "1000001.00");
}

#[test]
fn unknown_debtor_agent_hides_no_other_payer() {
    let fixture = Fixture::start_cluster(4);
    let unknown = "<Othr><Id>NOTPROVIDED</Id></Othr>";
    let import = |agent| import_message(&fixture, "", &[("DbtrAgt", agent), ("CdtrAgt", BIC_2)]);
    let other_payer = format!("{BIC_3}{unknown}");
    import(&other_payer).expect_error(2, "does not identify the payer");
    import(unknown).expect_code(0);
    let message = (fixture.read_file("message.xml"))
        .replace("FIToFICstmrCdtTrf", "FICdtTrf")
        .replace("<DbtrAgt>", &(build_agent("Dbtr", BIC_3) + "<DbtrAgt>"));
    fixture.write_file("message.xml", &message);
    (fixture.run_as_bank(1, "transfer import message.xml")).expect_error(2, "Dbtr: ");
}

#[test]
fn envelope_party_applies_to_every_message_up_to_the_next() {
    let fixture = Fixture::start_cluster(4);
    let [to_2, to_3] = [BIC_2, BIC_3].map(|bic| {
        format!(
            "<FICdtTrf><GrpHdr><MsgId>{}</MsgId></GrpHdr><CdtTrfTxInf>\
             <IntrBkSttlmAmt Ccy='EUR'>1</IntrBkSttlmAmt>{}</CdtTrfTxInf></FICdtTrf>",
            dimora_types::TransferId::generate(),
            build_agent("Cdtr", bic)
        )
    });
    let import = |parts: &[&str]| {
        fixture.write_file("batch.xml", &format!("<Batch>{}</Batch>", parts.concat()));
        fixture.run_as_bank(1, "transfer import batch.xml")
    };
    let [receiver_2, receiver_3] = ["<To>DIMOZZ02</To>", "<To>DIMOZZ03</To>"];
    import(&[receiver_2, &to_2, &to_3]).expect_error(2, "envelope's receiver");
    import(&[&to_2, "<Sender>DIMOZZ03</Sender>"]).expect_error(2, "no message follows");
    assert_eq!(fixture.get_balance(1), "1000000.00");
    import(&[receiver_2, &to_2, receiver_3, &to_3]).expect_code(0);
}
