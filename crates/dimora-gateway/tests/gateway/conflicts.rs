//! Every report of a conflict has the first outcome, and none invites a second payment.

use dimora_gateway::export::{ReportBuilder, ReportFormat};
use dimora_gateway::report::{TransferReport, describe_status};
use dimora_types::{
    ConflictReason, FirstStatus, RejectReason, Timestamp, TransferResult, TransferStatus,
};

use crate::support::*;

fn build_report(format: ReportFormat, first_status: FirstStatus) -> String {
    let instruction = &import_file(build_pacs008("", &build_transaction("", "1", "")))[0];
    let result = TransferResult {
        status: TransferStatus::Conflict(first_status),
        height: 7,
        is_duplicate: true,
        is_replay: false,
    };
    let mut builder = ReportBuilder::new(format, Timestamp(0));
    builder.add_transfer(
        instruction,
        &TransferReport::from_result(instruction.id, &result),
    );
    builder.take_output()
}

#[test]
fn conflict_with_a_live_transfer_is_neither_rejected_nor_accepted() {
    for (first_status, name) in [
        (FirstStatus::Settled, "settled"),
        (FirstStatus::Pending, "pending"),
    ] {
        for (format, expected) in [
            (
                ReportFormat::Csv,
                format!(",conflict,id_conflict,true,{name},"),
            ),
            (ReportFormat::Json, format!("\"first_status\":\"{name}\"")),
            (ReportFormat::Pacs002, format!(">first_status={name}<")),
        ] {
            let report = build_report(format, first_status);
            assert!(
                report.contains(&expected) && report.contains("do not pay again"),
                "{report}"
            );
            assert!(
                !["rejected", "RJCT", "ACSC", "BLCK"]
                    .iter()
                    .any(|it| report.contains(it)),
                "{report}"
            );
        }
    }
}

#[test]
fn conflict_with_a_live_transfer_is_pending_with_am05() {
    let report = build_report(ReportFormat::Pacs002, FirstStatus::Settled);
    assert!(
        report.contains("<TxSts>PDNG<") && report.contains("<Cd>AM05<"),
        "{report}"
    );
}

/// ISO 20022 has no final status that makes a reader neither book nor pay again.
#[test]
#[should_panic(expected = "a conflict has the status of an unknown transfer")]
fn transaction_status_alone_shows_that_a_conflict_is_final() {
    assert!(
        !build_report(ReportFormat::Pacs002, FirstStatus::Settled).contains("<TxSts>PDNG<"),
        "a conflict has the status of an unknown transfer"
    );
}

#[test]
fn conflict_with_a_rejected_transfer_names_its_reason() {
    let first_status = FirstStatus::Rejected(RejectReason::InsufficientFunds);
    assert!(build_report(ReportFormat::Pacs002, first_status).contains("<TxSts>RJCT<"));
    let report = build_report(ReportFormat::Json, first_status);
    assert!(report.contains("\"first_reason\":\"insufficient_funds\""));
}

#[test]
fn description_of_each_conflict_names_its_cause_and_fits_pacs_002() {
    let rejected = FirstStatus::Rejected(RejectReason::InsufficientFunds);
    for (reason, cause) in [
        (ConflictReason::SimilarId, "a similar id"),
        (ConflictReason::IdReused, "before the id window"),
        (ConflictReason::CustomersUnknown, "unrecorded customers"),
    ] {
        for first_status in [FirstStatus::Settled, FirstStatus::Pending, rejected] {
            let status = TransferStatus::CheckConflict(reason, first_status);
            let (iso_code, text) = describe_status(status).unwrap();
            assert!(
                iso_code == "AM05" && text.contains(cause) && text.len() <= 105,
                "{text}"
            );
        }
    }
}

#[test]
fn status_report_repeats_a_long_identifier_in_full() {
    let identifier = "PAYMENT-BATCH-20270109-CUSTOMER-0001";
    let transaction = build_transaction(&format!("<EndToEndId>{identifier}</EndToEndId>"), "1", "");
    let instruction = &import_file(build_pacs008("", &transaction))[0];
    let mut builder = ReportBuilder::new(ReportFormat::Pacs002, Timestamp(0));
    let report = TransferReport::from_failure(instruction.id, "not_sent", "".into());
    builder.add_transfer(instruction, &report);
    assert!(
        builder
            .take_output()
            .contains(&format!(">{identifier}</OrgnlEndToEndId>"))
    );
}
