//! Builds ISO 20022 messages, and reads those of a gateway.
//!
//! If `ISO20022_SCHEMA_DIRECTORY` names a directory of official XSD files, `xmllint` validates each
//! document whose schema is there.

use std::io::Write as _;
use std::process::{Command, Stdio};

use dimora_client::read_wall_clock;
use dimora_gateway::time::format_time;

use crate::fixture::{Fixture, format_id};
use crate::gateway::fixture::{Gateway, read_body};

pub const PAYER: &str = "DIMOZZ01";
pub const PAYEE: &str = "DIMOZZ02";
pub const INSTANT: &str = "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>";

#[derive(Debug, PartialEq)]
pub struct Document(pub String);

impl Document {
    pub fn new(text: String) -> Self {
        let document = Self(text);
        if let Ok(directory) = std::env::var("ISO20022_SCHEMA_DIRECTORY")
            && let schema = format!("{directory}/{}.xsd", document.get_name())
            && std::fs::exists(&schema).unwrap()
        {
            let mut command = Command::new("xmllint");
            command.args(["--noout", "--schema", &schema, "-"]);
            let mut process = command.stdin(Stdio::piped()).spawn().unwrap();
            let input = document.0.as_bytes();
            process.stdin.take().unwrap().write_all(input).unwrap();
            assert!(process.wait().unwrap().success(), "{}", document.0);
        }
        document
    }

    /// Returns a name such as `pacs.002.001.10`.
    pub fn get_name(&self) -> &str {
        let (_, rest) = self.0.split_once("tech:xsd:").unwrap();
        rest.split('"').next().unwrap()
    }

    /// Returns the escaped content of each element `name`.
    pub fn list_texts(&self, name: &str) -> Vec<&str> {
        let end_tag = format!("</{name}>");
        let find_content = |part| {
            let start =
                [format!("<{name}>"), format!("<{name} ")].map(|tag| str::rfind(part, &tag));
            let (_, content) = str::split_once(&part[start.into_iter().max()??..], '>')?;
            Some(content)
        };
        let parts = self
            .0
            .split(&end_tag)
            .take(self.0.matches(&end_tag).count());
        parts.filter_map(find_content).collect()
    }

    #[track_caller]
    pub fn get_text(&self, name: &str) -> &str {
        let text = self.list_texts(name).first().copied();
        text.unwrap_or_else(|| panic!("no {name} in {}", self.0))
    }

    /// Returns each `TxSts` with its reason codes, such as `RJCT AC04`.
    pub fn list_statuses(&self) -> Vec<String> {
        let format_status = |text: &str| {
            let transaction = Self(text.to_owned());
            let codes = [
                transaction.list_texts("TxSts"),
                transaction.list_texts("Cd"),
            ];
            codes.concat().join(" ")
        };
        let transactions = self.list_texts("TxInfAndSts");
        transactions.into_iter().map(format_status).collect()
    }
}

impl Gateway {
    #[track_caller]
    pub fn post_message(&self, query: &str, body: &str, expected_status: u16) -> Document {
        let response = self.send_request("POST", &format!("/v1/messages{query}"), &[], body);
        assert_eq!(response.headers()["content-type"], "application/xml");
        Document::new(read_body(response, expected_status))
    }

    /// Returns the status of the one transaction in `body`.
    #[track_caller]
    pub fn send_transaction(&self, body: &str) -> String {
        let statuses = self.post_message("", body, 200).list_statuses();
        let [status] = statuses.try_into().unwrap();
        status
    }

    #[track_caller]
    pub fn expect_refusal(&self, body: &str, cause: &str) {
        let refusal = self.post_message("", body, 400);
        assert_eq!(refusal.get_text("RjctgPtyRsn"), "invalid_message");
        assert!(refusal.get_text("RsnDesc").contains(cause), "{refusal:?}");
    }

    /// Returns each message with its cursor.
    pub fn watch_messages(&self, query: &str) -> impl Iterator<Item = (Document, String)> + use<> {
        let events = self.watch_events(&format!("/v1/messages{query}"), &[]);
        let messages = events.filter(|(name, ..)| !matches!(name.as_str(), "ready" | "cursor"));
        messages.map(|(name, cursor, data)| {
            assert!(data.starts_with("<?xml"), "{name}: {data}");
            let document = Document::new(data);
            assert!(document.get_name().starts_with(&name), "{document:?}");
            (document, cursor)
        })
    }
}

pub fn start_gateways(fixture: &Fixture) -> [Gateway; 2] {
    // No test depends on the machine's speed to meet a deadline.
    [1, 2].map(|bank| {
        let options = format!("--key banks/bank-{bank}.key --instant-timeout 10m");
        Gateway::start_with_options(fixture, &options)
    })
}

pub fn build_agent(name: &str, bank: &str) -> String {
    format!("<{name}><FinInstnId><BICFI>{bank}</BICFI></FinInstnId></{name}>")
}

fn build_document(name: &str, root: &str, content: &str) -> String {
    format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:{name}'><{root}>{content}</{root}></Document>"
    )
}

pub fn build_pacs(name: &str, root: &str, content: &str) -> String {
    let now = format_time(read_wall_clock());
    let header = format!("<GrpHdr><MsgId>M1</MsgId><CreDtTm>{now}</CreDtTm></GrpHdr>");
    build_document(name, root, &(header + content))
}

/// Returns a transaction of 10 EUR with the UETR `format_id(number)`.
pub fn build_payment(number: u32, payee: &str, other_elements: &str) -> String {
    format!(
        "<CdtTrfTxInf><PmtId><EndToEndId>E{number}</EndToEndId><UETR>{}</UETR></PmtId>{other_elements}\
         <IntrBkSttlmAmt Ccy='EUR'>10</IntrBkSttlmAmt><Dbtr><Nm>Rossi &lt;/Nm&gt; &amp;\nCo</Nm></Dbtr>{}\
         <Cdtr><Nm>Harbour Estates</Nm></Cdtr><CdtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></CdtrAcct>\
         <RmtInf><Ustrd>Rent</Ustrd></RmtInf></CdtTrfTxInf>",
        format_id(number),
        build_agent("CdtrAgt", payee)
    )
}

/// Returns `payment`, which [`build_payment`] has built with `number`, without its UETR.
pub fn remove_uetr(payment: &str, number: u32) -> String {
    payment.replace(&format!("<UETR>{}</UETR>", format_id(number)), "")
}

pub fn build_pacs008(transactions: &str) -> String {
    build_pacs("pacs.008.001.08", "FIToFICstmrCdtTrf", transactions)
}

/// Returns the element by which an answer names the delivered `payment`.
pub fn build_original_group(payment: &Document) -> String {
    format_original_group(payment.get_text("MsgId"), payment.get_name())
}

pub fn build_reason(name: &str, code: &str) -> String {
    format!("<{name}><Rsn><Cd>{code}</Cd></Rsn><AddtlInf>See &lt;letter&gt;</AddtlInf></{name}>")
}

pub fn build_decision(original: &str, status: &str, reason: &str) -> String {
    let transaction =
        format!("<TxInfAndSts>{original}<TxSts>{status}</TxSts>{reason}</TxInfAndSts>");
    build_pacs("pacs.002.001.10", "FIToFIPmtStsRpt", &transaction)
}

pub fn build_status_request(original: &str) -> String {
    build_pacs(
        "pacs.028.001.03",
        "FIToFIPmtStsReq",
        &format!("<TxInf>{original}</TxInf>"),
    )
}

pub fn build_return(return_id: &str, original: &str, amount: &str) -> String {
    let transaction = format!(
        "<TxInf><RtrId>{return_id}</RtrId>{original}\
         <RtrdIntrBkSttlmAmt Ccy='EUR'>{amount}</RtrdIntrBkSttlmAmt>{}</TxInf>",
        build_reason("RtrRsnInf", "FOCR")
    );
    build_pacs("pacs.004.001.09", "PmtRtr", &transaction)
}

/// Returns a camt.056 or a camt.029 from one BIC to another.
pub fn build_investigation(name: &str, root: &str, banks: [&str; 2], content: &str) -> String {
    let [sender, receiver] = banks.map(|bank| build_agent("Agt", bank));
    let assignment = format!(
        "<Assgnmt><Id>A1</Id><Assgnr>{sender}</Assgnr><Assgne>{receiver}</Assgne><CreDtTm>{}</CreDtTm></Assgnmt>",
        format_time(read_wall_clock())
    );
    build_document(name, root, &(assignment + content))
}

pub fn format_uetr(number: u32) -> String {
    format!("<OrgnlUETR>{}</OrgnlUETR>", format_id(number))
}

/// Returns a camt.056 from the payer, with `content` after its assignment.
pub fn build_recall_message(content: &str) -> String {
    build_investigation(
        "camt.056.001.08",
        "FIToFIPmtCxlReq",
        [PAYER, PAYEE],
        content,
    )
}

/// Returns a camt.056 whose one transaction has the `CxlId` `C1`.
pub fn build_recall(original: &str) -> String {
    let reason = build_reason("CxlRsnInf", "DUPL");
    build_recall_message(&format!(
        "<Undrlyg><TxInf><CxlId>C1</CxlId>{original}{reason}</TxInf></Undrlyg>"
    ))
}

/// Returns a camt.029 from the payee, with `content` after its assignment.
pub fn build_recall_answer(content: &str) -> String {
    build_investigation(
        "camt.029.001.09",
        "RsltnOfInvstgtn",
        [PAYEE, PAYER],
        content,
    )
}

pub fn format_original_group(message_id: &str, message_name: &str) -> String {
    format!(
        "<OrgnlGrpInf><OrgnlMsgId>{message_id}</OrgnlMsgId><OrgnlMsgNmId>{message_name}</OrgnlMsgNmId></OrgnlGrpInf>"
    )
}
